package consensus_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const effectPrefix = "    "

// Each file in testdata drives one Core, and testdata/README.md lists the events.
// The indented lines are the effects of the event above them, which -update rewrites.
func TestTranscripts(t *testing.T) {
	paths := require.Value(filepath.Glob("testdata/*.txt"))
	if len(paths) == 0 {
		t.Fatal("testdata has no transcript")
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			expected, m := string(require.Value(os.ReadFile(path))), &member{t: t}
			for line := range strings.Lines(expected) {
				if strings.HasPrefix(line, effectPrefix) {
					continue
				}
				m.output.WriteString(line)
				if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
					m.runEvent(fields)
				}
				if actual := m.output.String(); !require.ShouldUpdate() && !strings.HasPrefix(expected, actual) {
					t.Fatalf("%s has other effects for the last event of:\n%s", path, actual)
				}
			}
			require.MatchFixture(t, path, []byte(m.output.String()))
		})
	}
}

// event is one line of a transcript: a name, positional arguments and key=value options.
type event struct {
	arguments []string
	options   map[string]string
}

func (m *member) runEvent(fields []string) {
	parsed := event{options: make(map[string]string)}
	for _, field := range fields[1:] {
		if key, value, isOption := strings.Cut(field, "="); isOption {
			parsed.options[key] = value
		} else {
			parsed.arguments = append(parsed.arguments, field)
		}
	}
	handler := eventHandlers[fields[0]]
	if handler == nil {
		m.t.Fatalf("unknown event %q", fields[0])
	}
	handler(m, parsed)
	if len(parsed.options) > 0 {
		m.t.Fatalf("event %q has the unknown options %v", fields[0], parsed.options)
	}
	m.advance()
}

// takeString removes an option, so that runEvent can refuse those that no handler reads.
func (e event) takeString(key, fallback string) string {
	value, found := e.options[key]
	if !found {
		return fallback
	}
	delete(e.options, key)
	return value
}

func (e event) takeNumber(key string, fallback uint64) uint64 {
	return parseNumber(e.takeString(key, fmt.Sprint(fallback)))
}

func (e event) takeMember(key string, fallback certificate.MemberID) certificate.MemberID {
	return certificate.MemberID(e.takeNumber(key, uint64(fallback)))
}

func (e event) takeSenders() (ids []certificate.MemberID) {
	for field := range strings.SplitSeq(e.takeString("from", "0"), ",") {
		ids = append(ids, certificate.MemberID(parseNumber(field)))
	}
	return ids
}

func parseNumber(text string) uint64 { return require.Value(strconv.ParseUint(text, 10, 64)) }
