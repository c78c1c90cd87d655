// Package logqueue keeps a blocked log output from blocking the program that logs.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 16 << 20
	// closeTimeout is the time without a completed write after which Close abandons the queue.
	closeTimeout = 2 * time.Second
)

// Writer passes lines to its output in order, on another goroutine. It is safe for concurrent use.
type Writer struct {
	output io.Writer
	// written signals progress of writeLines.
	written chan struct{}

	mutex sync.Mutex
	// lines starts with the one that is being written. writeLines runs while it is not empty.
	lines       [][]byte
	queuedBytes int
	// droppedCount counts the lines that were dropped after the last of lines.
	droppedCount int
}

// NewWriter returns a Writer that ignores the errors of output.
func NewWriter(output io.Writer) *Writer {
	return &Writer{output: output, written: make(chan struct{}, 1)}
}

// Write never blocks or fails. It drops line while maxQueuedBytes are queued, and a later line counts those dropped.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(line), nil
	}
	w.appendLine(append([]byte(nil), line...))
	if len(w.lines) == 1 {
		go w.writeLines(w.lines[0])
	}
	return len(line), nil
}

func (w *Writer) appendLine(line []byte) {
	w.lines = append(w.lines, line)
	w.queuedBytes += len(line)
}

func (w *Writer) writeLines(line []byte) {
	for hasNext := true; hasNext; line, hasNext = w.advanceQueue() {
		_, _ = w.output.Write(line) // There is no other output to report an error to.
	}
}

// advanceQueue removes the line that was written, and returns the next.
func (w *Writer) advanceQueue() (line []byte, hasNext bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queuedBytes -= len(w.lines[0])
	w.lines[0] = nil
	w.lines = w.lines[1:]
	if w.droppedCount > 0 && w.queuedBytes < maxQueuedBytes {
		w.appendLine(fmt.Appendf(nil, "%d log lines were dropped, because the output was blocked with %d bytes queued\n", w.droppedCount, maxQueuedBytes))
		w.droppedCount = 0
	}
	select {
	case w.written <- struct{}{}:
	default:
	}
	if len(w.lines) == 0 {
		return nil, false
	}
	return w.lines[0], true
}

// Close waits until the queue is empty, or until no write has completed for closeTimeout.
func (w *Writer) Close() {
	for !w.isEmpty() {
		select {
		case <-w.written:
		case <-time.After(closeTimeout):
			return
		}
	}
}

func (w *Writer) isEmpty() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.lines) == 0
}
