package certificate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// MaxFleetSize bounds the resources of one request.
const MaxFleetSize = 2000

// ResourceSet is the immutable, sorted set of a fleet request's resources. The
// zero value is empty. Each name is encoded as the sizes of the prefix and the
// suffix that it shares with the name before it, and the bytes between them.
type ResourceSet struct {
	encoded         string
	count, nameSize int
}

// NewResourceSet returns the set of 1 to MaxFleetSize distinct names, which may repeat.
func NewResourceSet(names []string) (set ResourceSet, err error) {
	var encoded []byte
	previous := ""
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if err := ValidateResource(name); err != nil {
			return set, err
		}
		prefixSize, suffixSize := measureSharedEnds(previous, name)
		encoded = appendString8(append(encoded, byte(prefixSize), byte(suffixSize)), name[prefixSize:len(name)-suffixSize])
		previous = name
	}
	return parseResourceSet(string(encoded))
}

// measureSharedEnds returns sizes that split no character and do not overlap.
func measureSharedEnds(previous, name string) (prefixSize, suffixSize int) {
	limit := min(len(previous), len(name))
	for prefixSize < limit && previous[prefixSize] == name[prefixSize] {
		prefixSize++
	}
	for !isCharacterBoundary(name, prefixSize) {
		prefixSize--
	}
	for prefixSize+suffixSize < limit && previous[len(previous)-1-suffixSize] == name[len(name)-1-suffixSize] {
		suffixSize++
	}
	for !isCharacterBoundary(name, len(name)-suffixSize) {
		suffixSize--
	}
	return prefixSize, suffixSize
}

func isCharacterBoundary[T string | []byte](text T, offset int) bool {
	return offset == len(text) || utf8.RuneStart(text[offset])
}

// parseResourceSet validates only the bytes that a name adds, so that its work
// is in proportion to the encoding.
func parseResourceSet(encoded string) (ResourceSet, error) {
	set := ResourceSet{encoded: encoded}
	err := set.visitNames(func(previous, name []byte, added string) error {
		switch set.count, set.nameSize = set.count+1, set.nameSize+len(name); {
		case set.count > MaxFleetSize:
			return fmt.Errorf("a request can name at most %d resources", MaxFleetSize)
		case bytes.Compare(previous, name) >= 0:
			return fmt.Errorf("resource %q must sort after %q", name, previous)
		case added != "":
			return ValidateResource(added)
		}
		return nil
	})
	if err == nil && set.count == 0 {
		err = errors.New("a fleet request needs at least one resource")
	}
	if err != nil {
		return ResourceSet{}, err
	}
	return set, nil
}

// visitNames decodes each name into memory that it reuses, until visit fails.
func (s ResourceSet) visitNames(visit func(previous, name []byte, added string) error) error {
	const headerSize = 3
	previous, name := make([]byte, 0, MaxResourceSize), make([]byte, 0, MaxResourceSize)
	for rest := s.encoded; rest != ""; previous, name = name, previous {
		if len(rest) < headerSize || len(rest) < headerSize+int(rest[2]) {
			return errors.New("the resource list is truncated")
		}
		prefixSize, suffixStart, added := int(rest[0]), len(previous)-int(rest[1]), rest[headerSize:headerSize+int(rest[2])]
		if prefixSize > suffixStart || !isCharacterBoundary(previous, prefixSize) || !isCharacterBoundary(previous, suffixStart) ||
			prefixSize+len(added)+int(rest[1]) > MaxResourceSize {
			return fmt.Errorf("the resource after %q has an invalid shared prefix or suffix", previous)
		}
		name, rest = append(append(append(name[:0], previous[:prefixSize]...), added...), previous[suffixStart:]...), rest[headerSize+len(added):]
		if err := visit(previous, name, added); err != nil {
			return err
		}
	}
	return nil
}

var errStopped = errors.New("the iteration was stopped")

// All iterates over the names in increasing byte order. Neighboring names share one allocation.
func (s ResourceSet) All() iter.Seq[string] {
	const maxSharedSize = 1024
	return func(yield func(string) bool) {
		var shared strings.Builder
		remainingSize := s.nameSize
		_ = s.visitNames(func(_, name []byte, _ string) error { // a set is well formed
			if shared.Cap()-shared.Len() < len(name) {
				shared.Reset()
				shared.Grow(min(remainingSize, maxSharedSize))
			}
			shared.Write(name)
			remainingSize -= len(name)
			if !yield(shared.String()[shared.Len()-len(name):]) {
				return errStopped
			}
			return nil
		})
	}
}

// Contains reports whether s has exactly this name.
func (s ResourceSet) Contains(name string) bool {
	for member := range s.All() {
		if member >= name {
			return member == name
		}
	}
	return false
}

// Len returns the number of names.
func (s ResourceSet) Len() int { return s.count }

// NameSize returns the sum of the sizes of the names, in bytes.
func (s ResourceSet) NameSize() int { return s.nameSize }

// IsZero reports whether s is empty.
func (s ResourceSet) IsZero() bool { return s.count == 0 }

// MarshalJSON implements json.Marshaler, with an array of the names.
func (s ResourceSet) MarshalJSON() ([]byte, error) {
	return json.Marshal(slices.AppendSeq([]string{}, s.All()))
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *ResourceSet) UnmarshalJSON(data []byte) (err error) {
	var names []string
	if err = json.Unmarshal(data, &names); err == nil && len(names) > 0 {
		*s, err = NewResourceSet(names)
	}
	return err
}

func (s ResourceSet) write(builder *cryptobyte.Builder) { codec.AddBytes16(builder, []byte(s.encoded)) }

func (s *ResourceSet) read(input *cryptobyte.String) bool {
	var encoded string
	if !readString16(input, &encoded) {
		return false
	}
	var err error
	*s, err = parseResourceSet(encoded)
	return err == nil
}
