package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestLogQueueDropsAndCountsLinesWhileItsReaderStalls(t *testing.T) {
	const lineCount, lineSize = 4000, 1 << 10
	reader, writer := io.Pipe()
	command := new(cobra.Command)
	command.SetErr(writer)
	logger := newQueuedLogger(command, newTextHandler)
	for range lineCount {
		logger.Info(strings.Repeat("x", lineSize))
	}
	queue, _ := command.ErrOrStderr().(*logQueue)
	queue.waitUntilEmpty(time.Millisecond)
	go func() {
		queue.waitUntilEmpty(time.Minute)
		writer.CloseWithError(nil)
	}()
	writtenCount, droppedCount := 0, 0
	for line := range strings.Lines(string(require.Value(io.ReadAll(reader)))) {
		if _, countText, isNotice := strings.Cut(line, "line_count="); isNotice {
			var count int
			require.Value(fmt.Sscan(countText, &count))
			droppedCount += count
		} else {
			writtenCount++
		}
	}
	require.Equal(t, "the count of written and dropped lines", writtenCount+droppedCount, lineCount)
	if writtenCount*lineSize > 2*maxQueuedLogBytes {
		t.Errorf("%d lines of %d bytes waited, expected at most %d bytes", writtenCount, lineSize, 2*maxQueuedLogBytes)
	}
}
