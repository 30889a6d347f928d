package audit

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/audit/logrecord"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const (
	// MaxShardCount keeps the arithmetic on shards from overflowing.
	MaxShardCount = 1 << 20
	shardVersion  = 1

	// The boundaries of shards ignore the log's last entries, up to 1/shardRoundingDivisor of a shard, so that
	// shards which start at different times agree on them. A short log ignores up to minShardRounding.
	shardRoundingDivisor = 8
	minShardRounding     = 4096
)

// Shard selects part Number of Count parts of a range, from 1. The zero value is the whole range.
type Shard struct {
	Number uint64 `json:"number"`
	Count  uint64 `json:"count"`
}

// ParseShard parses K/N.
func ParseShard(text string) (shard Shard, err error) {
	number, count, _ := strings.Cut(text, "/")
	shard.Number, err = strconv.ParseUint(number, 10, 64)
	if err == nil {
		shard.Count, err = strconv.ParseUint(count, 10, 64)
	}
	if err != nil || !shard.isValid() {
		return Shard{}, fmt.Errorf("%q is not K/N with 1 <= K <= N <= %d", text, MaxShardCount)
	}
	return shard, nil
}

func (s Shard) isValid() bool {
	return s.Number >= 1 && s.Number <= s.Count && s.Count <= MaxShardCount
}

func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Number, s.Count) }

// ShardBoundary is one end of a shard.
type ShardBoundary struct {
	position
	// StateDigest is the hash of the state there. It is zero before the genesis, and without ReplayOptions.Full.
	StateDigest certificate.Hash `json:"state_digest,omitzero"`
}

// ShardReport is the part of a ReplayResult with which JoinShards fits it between its neighbours.
type ShardReport struct {
	Version int `json:"version"`
	Shard
	CouncilID certificate.Hash `json:"council_id"`
	Range     logrecord.Range  `json:"range,omitzero"`
	Start     ShardBoundary    `json:"start"`
	End       ShardBoundary    `json:"end"`
	// LastHeader is the encoded header before End. A shard without blocks has none.
	LastHeader []byte `json:"last_header,omitzero"`
	// Checksum is the SHA-256 of the result with this field left out. It shows an edit, but not a forgery.
	Checksum certificate.Hash `json:"checksum,omitzero"`
}

func (r *ReplayResult) computeChecksum() certificate.Hash {
	result, report := *r, *r.Shard
	result.Shard, report.Checksum = &report, certificate.Hash{}
	return sha256.Sum256(codec.EncodeJSON(result))
}

// computeBoundary returns the index of the entry whose block follows the first shardCount shards of the entries [first, end).
func (s Shard) computeBoundary(shardCount, first, end uint64, isEndFixed bool) uint64 {
	if span := end - first; !isEndFixed {
		rounding := max(span/(shardRoundingDivisor*s.Count), min(span/2, minShardRounding), 1)
		end &^= 1<<(bits.Len64(rounding)-1) - 1
	}
	high, low := bits.Mul64(end-first, shardCount)
	offset, _ := bits.Div64(high, low, s.Count)
	return first + offset
}

// findShardBounds narrows start and end, which bound selection, to shard.
func (r *Reader) findShardBounds(ctx context.Context, tip *certificate.Header, selection logrecord.Range, shard Shard, start, end position) (shardStart, shardEnd position, err error) {
	isEndFixed := selection.IsEndedBy(tip.LogSize, tip.Time)
	findBoundary := func(shardCount uint64) (position, error) {
		index := shard.computeBoundary(shardCount, start.LogSize, end.LogSize, isEndFixed)
		switch {
		case shardCount == shard.Count:
			return end, nil
		case index == start.LogSize:
			return start, nil
		}
		return r.searchBlocks(ctx, tip, start.Height, func(block *certificate.Block) bool { return block.LogSize > index })
	}
	shardStart, err = findBoundary(shard.Number - 1)
	if err != nil {
		return start, end, err
	}
	shardEnd, err = findBoundary(shard.Number)
	return shardStart, shardEnd, err
}

// ShardOutput is the saved JSON of one shard's ReplayResult.
type ShardOutput struct {
	Name string
	Data []byte
}

// JoinResult describes the entries that a set of shards has verified together.
type JoinResult struct {
	ReplayResult
	CouncilID  certificate.Hash `json:"council_id"`
	ShardCount uint64           `json:"shard_count"`
}

type namedShard struct {
	name string
	*ReplayResult
}

// JoinShards checks that outputs, in any order, are all the shards of one replay: each starts at the header and in the
// state at which the one before it ends. It trusts that the processes which printed them have done their work.
func JoinShards(outputs []ShardOutput) (*JoinResult, error) {
	shards := make([]namedShard, len(outputs))
	for i, output := range outputs {
		result, err := parseShardOutput(output.Data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", output.Name, err)
		}
		shards[i] = namedShard{output.Name, result}
	}
	if len(shards) == 0 {
		return nil, errors.New("there is no shard to join")
	}
	slices.SortStableFunc(shards, func(a, b namedShard) int { return cmp.Compare(a.Shard.Number, b.Shard.Number) })
	if err := checkShardSet(shards); err != nil {
		return nil, err
	}
	first, last := shards[0], shards[len(shards)-1]
	joined := &JoinResult{CouncilID: first.Shard.CouncilID, ShardCount: first.Shard.Count}
	joined.FirstIndex, joined.LogSize, joined.Full, joined.Coverage = first.FirstIndex, last.LogSize, first.Full, last.Coverage
	joined.RetainedFromIndex, joined.RetainedSince = first.RetainedFromIndex, first.RetainedSince
	for i, shard := range shards {
		if i > 0 {
			if err := checkShardsMeet(shards[i-1], shard); err != nil {
				return nil, err
			}
		}
		joined.EntryCount += shard.EntryCount
		joined.EntriesPerSecond += shard.EntriesPerSecond
		if shard.Shard.LastHeader != nil {
			joined.Root = shard.Root
		}
	}
	if err := checkEndReached(&certificate.Header{LogSize: last.LogSize, Time: certificate.TimestampOf(last.TipTime)}, last.Shard.Range); err != nil {
		return nil, fmt.Errorf("%s: %w", last.name, err)
	}
	return joined, nil
}

func parseShardOutput(data []byte) (*ReplayResult, error) {
	var output struct {
		ReplayResult
		Error string `json:"error"`
	}
	err := json.Unmarshal(data, &output)
	result, report := &output.ReplayResult, output.Shard
	switch {
	case err == nil && output.Error != "":
		return nil, fmt.Errorf("that shard has failed: %.500s", output.Error)
	case err != nil || report == nil:
		return nil, errors.Join(errors.New("it is not the output of `bulwark audit replay --shard K/N --json`"), err)
	case report.Version != shardVersion:
		return nil, fmt.Errorf("it has version %d, expected %d", report.Version, shardVersion)
	case result.computeChecksum() != report.Checksum:
		return nil, errors.New("it does not match its checksum; replay that shard again")
	case !report.isValid() || !result.hasConsistentBounds():
		return nil, errors.New("its counts, its root or its boundaries contradict its last header; replay that shard again")
	}
	return result, nil
}

func (r *ReplayResult) hasConsistentBounds() bool {
	start, end := r.Shard.Start, r.Shard.End
	if r.FirstIndex != start.LogSize || r.LogSize != end.LogSize || end.LogSize < start.LogSize || r.EntryCount != end.LogSize-start.LogSize {
		return false
	}
	if r.Shard.LastHeader == nil {
		return start == end
	}
	var header certificate.Header
	return codec.Parse("header", r.Shard.LastHeader, header.Read) == nil &&
		getPositionAfter(&header) == end.position && header.Root == r.Root && header.CouncilID == r.Shard.CouncilID
}

// checkShardSet checks that the sorted shards are of one replay, and that each is there once.
func checkShardSet(shards []namedShard) error {
	first := shards[0]
	for i, shard := range shards {
		isSameRange := bytes.Equal(codec.EncodeJSON(shard.Shard.Range), codec.EncodeJSON(first.Shard.Range))
		if shard.Shard.CouncilID != first.Shard.CouncilID || shard.Shard.Count != first.Shard.Count || shard.Full != first.Full || !isSameRange {
			return fmt.Errorf("%s and %s are not of one replay: they differ in the council, the number of shards, the range or --full", first.name, shard.name)
		}
		if i > 0 && shard.Shard.Number == shards[i-1].Shard.Number {
			return fmt.Errorf("%s and %s overlap: both are shard %s", shards[i-1].name, shard.name, shard.Shard.Shard)
		}
	}
	missing := Shard{Number: 1, Count: first.Shard.Count}
	for missing.Number <= uint64(len(shards)) && shards[missing.Number-1].Shard.Number == missing.Number {
		missing.Number++
	}
	if missing.Number <= missing.Count {
		return fmt.Errorf("%d of %d shards are missing, the first %s", missing.Count-uint64(len(shards)), missing.Count, missing)
	}
	return nil
}

func checkShardsMeet(previous, next namedShard) error {
	const advice = "the log has changed between their starts, so run all shards with one --from and --to"
	end, start := previous.Shard.End, next.Shard.Start
	switch {
	case end.Height < start.Height:
		return fmt.Errorf("no shard covers the blocks between %s, which ends before index %d, and %s, which starts at index %d; %s", previous.name, end.LogSize, next.name, start.LogSize, advice)
	case end.Height > start.Height:
		return fmt.Errorf("%s, which ends before index %d, and %s, which starts at index %d, overlap; %s", previous.name, end.LogSize, next.name, start.LogSize, advice)
	case end.position != start.position:
		return fmt.Errorf("%s and %s are of different logs: they have the headers %s and %s at height %d", previous.name, next.name, end.Parent, start.Parent, end.Height-1)
	case end.StateDigest != start.StateDigest:
		return fmt.Errorf("%s ends in the state %s, and %s starts in the state %s, at index %d", previous.name, end.StateDigest, next.name, start.StateDigest, end.LogSize)
	}
	return nil
}
