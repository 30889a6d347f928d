package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/state"
)

// The kinds of Violation.
const (
	// ViolationFork means that the smaller log is not a prefix of the larger.
	ViolationFork = "fork"
	// ViolationRollback means that the smaller log was cosigned at a later time.
	ViolationRollback = "rollback"
)

const violationVersion = 1

// Violation is an offline proof that a quorum cosigned two incompatible checkpoints.
type Violation struct {
	Version int    `json:"version"`
	Kind    string `json:"kind"`
	// Smaller and Larger are signed notes. In a fork they may have one size.
	Smaller string `json:"smaller"`
	Larger  string `json:"larger"`
	// For a fork, PrefixRoot is the root that Larger's log has at Smaller's size,
	// and Proof is the RFC 6962 consistency proof of that.
	PrefixRoot certificate.Hash   `json:"prefix_root,omitzero"`
	Proof      []certificate.Hash `json:"proof,omitzero"`
}

// ParseViolation parses the JSON form of a Violation. It verifies nothing.
func ParseViolation(data []byte) (*Violation, error) {
	violation := new(Violation)
	if err := codec.ParseVersionedJSON(data, violationVersion, violation); err != nil {
		return nil, err
	}
	return violation, nil
}

func (v *Violation) Error() string {
	return "a quorum cosigned two checkpoints that prove a " + v.Kind + " of the log"
}

// Verify checks the proof under the latest membership. For one that needs retired
// keys, which may have leaked, the error matches certificate.ErrSupersededMembership.
func (v *Violation) Verify(council *certificate.Council) error {
	smaller, smallerErr := council.VerifyCheckpoint([]byte(v.Smaller))
	larger, largerErr := council.VerifyCheckpoint([]byte(v.Larger))
	if err := errors.Join(smallerErr, largerErr); err != nil {
		return err
	}
	switch {
	case v.Kind == ViolationRollback && isRollback(newObservation(smaller), newObservation(larger)):
		return nil
	case v.Kind == ViolationFork && v.PrefixRoot != smaller.Root && tlog.CheckTree(convertHashes[tlog.Hash](v.Proof),
		int64(larger.LogSize), tlog.Hash(larger.Root), int64(smaller.LogSize), tlog.Hash(v.PrefixRoot)) == nil:
		return nil
	}
	return fmt.Errorf("the checkpoints of sizes %d and %d do not prove a %.20q violation", smaller.LogSize, larger.LogSize, v.Kind)
}

// verifyPastCheckpoint also accepts retired keys, so the caller must check the
// result against a current tree.
func verifyPastCheckpoint(council *certificate.Council, note string) (*certificate.Checkpoint, error) {
	past, err := certificate.NewCouncil(*council.Genesis())
	for transitions := council.Transitions(); err == nil; transitions = transitions[1:] {
		if checkpoint, err := verifyCurrentCheckpoint(past, []byte(note)); err == nil || len(transitions) == 0 {
			return checkpoint, err
		}
		past, err = past.Follow(transitions[0])
	}
	return nil, err
}

// Observation is a checkpoint that was verified when it was seen.
type Observation struct {
	LogSize uint64           `json:"log_size"`
	Root    certificate.Hash `json:"root"`
	Time    time.Time        `json:"time"`
	Note    string           `json:"note"`
	// SavedAt is the modification time of the state file, if an earlier pass stored this checkpoint.
	SavedAt time.Time `json:"-"`
	// source is the member that served the checkpoint. It is empty for that of the state file.
	source string
}

func newObservation(checkpoint *certificate.Checkpoint) *Observation {
	return &Observation{LogSize: checkpoint.LogSize, Root: checkpoint.Root, Time: checkpoint.Time, Note: string(checkpoint.Note)}
}

// isRollback relies on block times increasing with the log. A lagging or
// Byzantine member can serve an old checkpoint, but not with a new time.
func isRollback(smaller, larger *Observation) bool {
	return smaller.LogSize < larger.LogSize && smaller.Time.After(larger.Time)
}

// Monitor checks that the checkpoints of all members, and the one remembered in
// the file at statePath, belong to one append-only log. It remembers and returns
// the newest, and the number of members that served one of that log. A fork or a
// rollback is a *Violation, and leaves the file unchanged.
func (r *Reader) Monitor(ctx context.Context, statePath string) (newest *Observation, memberCount int, err error) {
	file := stateFile[Observation]{statePath, r.config.Council().ID(), "monitor"}
	observations, err := pollMembers(ctx, r, r.listMembers, func(ctx context.Context, member logSource) (*Observation, error) {
		checkpoint, err := r.fetchCheckpointFrom(ctx, member)
		if err != nil {
			return nil, err
		}
		observation := newObservation(checkpoint)
		observation.source = member.String()
		return observation, nil
	})
	if err != nil {
		return nil, 0, err
	}
	// The poll has brought the trust root up to the membership of the stored note.
	remembered, err := r.loadObservation(file)
	if err != nil {
		return nil, 0, err
	}
	memberCount = len(observations)
	if remembered != nil {
		observations = append(observations, remembered)
	}
	slices.SortFunc(observations, func(a, b *Observation) int { return cmp.Or(cmp.Compare(a.LogSize, b.LogSize), a.Time.Compare(b.Time)) })
	// This comes first because nobody may serve the tiles of a log that was rolled back.
	for i, smaller := range observations {
		for _, larger := range observations[i+1:] {
			if isRollback(smaller, larger) {
				return nil, 0, &Violation{Version: violationVersion, Kind: ViolationRollback, Smaller: smaller.Note, Larger: larger.Note}
			}
		}
	}
	newest = observations[len(observations)-1]
	skippedCount, err := r.checkPrefixes(ctx, observations, memberCount)
	if err != nil {
		return nil, 0, err
	}
	memberCount -= skippedCount
	if remembered == nil || newest.LogSize != remembered.LogSize || !newest.Time.Equal(remembered.Time) {
		return newest, memberCount, file.save(newest)
	}
	info, err := os.Stat(statePath)
	if err != nil {
		return nil, 0, err
	}
	newest.SavedAt = info.ModTime()
	return newest, memberCount, nil
}

// checkPrefixes compares each of the sorted observations with the last. One that cannot be compared hides no violation of another.
// Of the memberCount members that have answered, it skips those of a minority of up to f with a warning, since a faulty member can serve any old checkpoint whose tiles no member can read.
func (r *Reader) checkPrefixes(ctx context.Context, observations []*Observation, memberCount int) (skippedCount int, _ error) {
	const minRetention = state.MinRetentionDays * 24 * time.Hour
	newest := observations[len(observations)-1]
	results := map[tlog.Tree]error{newTree(newest.LogSize, newest.Root): nil}
	var outageErrs []error
	isStateSkipped := false
	for _, observation := range slices.Backward(observations) {
		tree := newTree(observation.LogSize, observation.Root)
		err, isKnown := results[tree]
		if !isKnown {
			err = r.checkPrefix(ctx, observation, newest)
			results[tree] = err
		}
		switch {
		case err == nil:
		case !errors.Is(err, ErrNoSource):
			return 0, err
		// A monitor has no key with which to read the proof of a deletion, so it checks that the retention allows one.
		case observation.source != "" && errors.Is(err, errDeletionRace) && newest.Time.Sub(observation.Time) >= minRetention:
			skippedCount++
			r.config.OnWarning(fmt.Errorf("%s serves a checkpoint of size %d, from %s, which precedes the retained log and is not compared",
				observation.source, observation.LogSize, observation.Time.UTC().Format(time.RFC3339)))
		default:
			isStateSkipped = isStateSkipped || observation.source == ""
			outageErrs = append(outageErrs, fmt.Errorf("compare the checkpoint of %s: %w", cmp.Or(observation.source, "the state file"), err))
		}
	}
	if isStateSkipped || len(outageErrs) > r.countToleratedClaims(memberCount) {
		return 0, outageErrs[0]
	}
	for _, err := range outageErrs {
		r.config.OnWarning(err)
	}
	return skippedCount + len(outageErrs), nil
}

// loadObservation verifies the stored note again, so that a damaged file accuses nobody.
func (r *Reader) loadObservation(file stateFile[Observation]) (*Observation, error) {
	stored, err := file.load()
	if stored == nil {
		return nil, err
	}
	checkpoint, err := verifyPastCheckpoint(r.config.Council(), stored.Note)
	if err == nil && (checkpoint.LogSize != stored.LogSize || checkpoint.Root != stored.Root || !checkpoint.Time.Equal(stored.Time)) {
		err = errors.New("it has another log_size, root or time than the file")
	}
	if err != nil {
		return nil, fmt.Errorf("state file %s: signed note: %w; restore the file, or start again with another", file.path, err)
	}
	return stored, nil
}

func (r *Reader) checkPrefix(ctx context.Context, smaller, larger *Observation) error {
	if isPrefix, err := r.isCheckpointPrefix(ctx, smaller, larger); err != nil || isPrefix {
		return err
	}
	tree := newTree(larger.LogSize, larger.Root)
	prefixRoot, rootErr := r.readPrefixRoot(ctx, tree, smaller.LogSize)
	proof, err := readTree(ctx, r, tree, func(hashes tlog.HashReader) (tlog.TreeProof, error) {
		return tlog.ProveTree(tree.N, int64(smaller.LogSize), hashes)
	})
	if err = cmp.Or(rootErr, err); err != nil { // not wrapped, so that the fork does not pass for an outage
		return fmt.Errorf("%w at size %d, but its proof could not be fetched: %s", ErrFork, smaller.LogSize, err.Error())
	}
	return &Violation{violationVersion, ViolationFork, smaller.Note, larger.Note, prefixRoot, convertHashes[certificate.Hash](proof)}
}
