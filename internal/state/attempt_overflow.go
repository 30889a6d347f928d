package state

import (
	"encoding/binary"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// From Rules6 a full Directory.openAttempts drops nothing. A further attempt is a reserved row of its redeemer
// in Directory.overflowAttempts, and displaces only that redeemer's oldest row there.

const (
	// A redeemer has up to maxOverflowCount rows. Once the table has sharedOverflowCount, it has room for only guaranteedOverflowCount.
	maxOverflowCount        = 1 << 12
	sharedOverflowCount     = 1 << 17
	guaranteedOverflowCount = 16
)

// makeOverflowKey puts a redeemer's attempts next to each other, oldest first; no name has a space.
func makeOverflowKey(redeemer string, redemptionIndex uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(redeemer+" "), redemptionIndex))
}

func (e *executor) addOverflowAttempt(redeemer string, attempt openAttempt) {
	attempts := &e.overflowAttempts
	count, _ := attempts.ensureOwned().reservedCounts.Get(redeemer)
	if count >= maxOverflowCount || count >= guaranteedOverflowCount && attempts.countRows() >= sharedOverflowCount {
		var oldest string
		for oldest = range attempts.scan(redeemer + " ") {
			break
		}
		attempts.remove(oldest)
	}
	attempts.putFor(makeOverflowKey(redeemer, attempt.redemptionIndex), redeemer, 0, attempt, attempt.deadline)
}

// overflowAttemptSection has the body table<approval_index: u64 ‖ hash>. A row that is read has only those fields, which are all that a result needs.
var overflowAttemptSection = snapshotSection{
	name:      "overflow_attempts",
	countRows: func(d *Directory) int { return d.overflowAttempts.countRows() },
	writeRows: func(d *Directory, stream *codec.Stream) {
		d.overflowAttempts.write(stream, func(attempt openAttempt) {
			stream.AddUint64(attempt.approvalIndex)
			stream.AddBytes(attempt.hash[:])
		})
	},
	read: func(d *Directory, input *cryptobyte.String) bool {
		ok := d.overflowAttempts.read(input, func(attempt *openAttempt) bool {
			return input.ReadUint64(&attempt.approvalIndex) && input.CopyBytes(attempt.hash[:])
		})
		for key := range d.overflowAttempts.scan("") {
			redeemer, _, _ := strings.Cut(key, " ")
			d.overflowAttempts.trees.reserveRow(key, redeemer)
		}
		return ok
	},
	fork: func(d *Directory) { shareAndPrune(&d.overflowAttempts, d) },
}
