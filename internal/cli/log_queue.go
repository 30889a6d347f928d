package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	maxQueuedLogBytes = 1 << 20
	// logFlushTimeout is how long an exiting command waits for the reader of its standard error.
	logFlushTimeout = 2 * time.Second
)

// newQueuedLogger returns a logger for the standard error of command. From then on, a reader
// of that stream can neither block the command by stalling nor end it by exiting.
func newQueuedLogger(command *cobra.Command, newHandler func(io.Writer) slog.Handler) *slog.Logger {
	// Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	output := command.ErrOrStderr()
	queue := &logQueue{output: output, directLogger: slog.New(newHandler(output))}
	command.SetErr(queue)
	return slog.New(newHandler(queue))
}

func newTextHandler(output io.Writer) slog.Handler { return slog.NewTextHandler(output, nil) }

// commandErrorWriter writes to a command's standard error, so through its queue once newQueuedLogger has set one.
type commandErrorWriter struct{ command *cobra.Command }

func (w commandErrorWriter) Write(line []byte) (int, error) {
	return w.command.ErrOrStderr().Write(line)
}

// flushLog waits up to logFlushTimeout for the queue of newQueuedLogger, if command has one.
func flushLog(command *cobra.Command) {
	if queue, isQueued := command.ErrOrStderr().(*logQueue); isQueued {
		queue.waitUntilEmpty(logFlushTimeout)
	}
}

// logQueue is an io.Writer that never blocks. It drops the lines that exceed maxQueuedLogBytes, and later logs their count.
type logQueue struct {
	output io.Writer
	// directLogger writes to output without the queue.
	directLogger *slog.Logger

	mutex                   sync.Mutex
	lines                   [][]byte
	byteCount, droppedCount int
	// writerDone is nil unless writeLines runs.
	writerDone chan struct{}
}

// Write implements io.Writer.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount >= maxQueuedLogBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.lines, q.byteCount = append(q.lines, slices.Clone(line)), q.byteCount+len(line)
	if q.writerDone == nil {
		q.writerDone = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

// writeLines makes one write for each line, so that processes which share a pipe do not mix theirs.
func (q *logQueue) writeLines() {
	for lines, droppedCount := q.takeLines(); len(lines) > 0; lines, droppedCount = q.takeLines() {
		for _, line := range lines {
			_, _ = q.output.Write(line) // there is no other stream for the error
		}
		if droppedCount > 0 {
			q.directLogger.Error("dropped log lines, because standard error was not read in time", "line_count", droppedCount)
		}
	}
}

// takeLines empties the queue. If it returns no line, writeLines must end.
func (q *logQueue) takeLines() (lines [][]byte, droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lines, droppedCount = q.lines, q.droppedCount
	q.lines, q.byteCount, q.droppedCount = nil, 0, 0
	if len(lines) == 0 {
		close(q.writerDone)
		q.writerDone = nil
	}
	return lines, droppedCount
}

func (q *logQueue) waitUntilEmpty(timeout time.Duration) {
	q.mutex.Lock()
	writerDone := q.writerDone
	q.mutex.Unlock()
	if writerDone != nil {
		select {
		case <-writerDone:
		case <-time.After(timeout):
		}
	}
}
