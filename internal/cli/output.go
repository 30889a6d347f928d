package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/codec"
)

// printedJSONAnnotation marks a command whose standard output holds a JSON value.
const printedJSONAnnotation = "printed-json"

func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool("json", false, "print the result as JSON")
}

func isJSON(command *cobra.Command) bool {
	isSet, err := command.Flags().GetBool("json")
	return err == nil && isSet
}

// printJSON writes value to standard output as one line of JSON.
func printJSON(command *cobra.Command, value any) error {
	command.Annotations = map[string]string{printedJSONAnnotation: "true"}
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := command.OutOrStdout().Write(codec.EscapeJSON(line.Bytes()))
	return err
}

// printResult prints value with --json, and otherwise calls printText.
func printResult(command *cobra.Command, value any, printText func(io.Writer)) error {
	if isJSON(command) {
		return printJSON(command, value)
	}
	output := bufio.NewWriter(command.OutOrStdout()) // a table writes each cell separately
	printText(output)
	return output.Flush()
}

// checkedWriter keeps the first error of writer, for callers that ignore errors.
// It writes nothing after that error, so the output has no gap.
type checkedWriter struct {
	writer io.Writer
	mutex  sync.Mutex
	err    error
}

func (w *checkedWriter) Write(data []byte) (byteCount int, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		byteCount, w.err = w.writer.Write(data)
	}
	return byteCount, w.err
}

func (w *checkedWriter) getError() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.err
}

// table prints rows of escaped cells in aligned columns.
type table struct{ writer *tabwriter.Writer }

func newTable(output io.Writer) table { return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = codec.EscapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// addField adds an indented name and its value, unless the value is empty.
func (t table) addField(name string, value any) {
	if fmt.Sprint(value) != "" {
		t.addRow("  "+name, value)
	}
}

func (t table) flush() { _ = t.writer.Flush() } // Run reports an error of standard output

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }
