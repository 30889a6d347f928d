package labtest

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// CondenseLogs merges the members' logs into one line for each distinct event,
// with the time of its first and last occurrence and its count.
func CondenseLogs(directory string) string {
	type occurrences struct {
		event string
		times []time.Time
	}
	events := map[string]*occurrences{}
	paths, _ := filepath.Glob(filepath.Join(directory, "members", "*", "member.log"))
	var unparsed, lines []string
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for line := range strings.Lines(string(text)) {
			var fields struct {
				Time        time.Time
				Msg, Cause  string
				Epoch, View json.Number
			}
			if json.Unmarshal([]byte(line), &fields) != nil {
				unparsed = append(unparsed, line) // a panic
				continue
			}
			event := strings.Join(strings.Fields(fmt.Sprint(fields.Msg, " ", fields.Epoch, " ", fields.View, " ", fields.Cause)), " ")
			if events[event] == nil {
				events[event] = &occurrences{event: event}
			}
			events[event].times = append(events[event].times, fields.Time)
		}
	}
	for current := range maps.Values(events) {
		first, last := slices.MinFunc(current.times, time.Time.Compare), slices.MaxFunc(current.times, time.Time.Compare)
		lines = append(lines, fmt.Sprintf("%s +%.2fs x%d %s\n", first.Format("15:04:05.00"), last.Sub(first).Seconds(), len(current.times), current.event))
	}
	slices.Sort(lines)
	return strings.Join(append(lines, unparsed[:min(len(unparsed), 40)]...), "")
}
