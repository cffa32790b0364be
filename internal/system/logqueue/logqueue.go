// Package logqueue keeps a process from waiting for whoever takes its log.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// logWait is how long a line is waited for. Lines are nearly always written within it, so a crash loses none.
	logWait = 10 * time.Millisecond
	// logQueueBytes bounds the lines that wait. Later ones are dropped, and counted.
	logQueueBytes = 1 << 20
)

// Queue keeps the loop from waiting for its log, which may be a file on a disk that hangs, or a pipe that nobody reads.
type Queue struct {
	To io.Writer

	mu      sync.Mutex
	writing bool
	queued  []byte
	dropped int
}

// Write takes one line, and never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	behind := q.writing
	q.writing = true
	if len(q.queued) < logQueueBytes {
		q.queued = append(q.queued, line...)
	} else {
		q.dropped++
	}
	q.mu.Unlock()
	if !behind {
		written := make(chan struct{})
		go q.drain(written)
		select {
		case <-written:
		case <-time.After(logWait):
		}
	}
	return len(line), nil
}

func (q *Queue) drain(written chan<- struct{}) {
	defer close(written)
	for {
		q.mu.Lock()
		lines, dropped := q.queued, q.dropped
		q.queued = nil
		q.dropped = 0
		q.writing = len(lines) > 0
		q.mu.Unlock()
		if len(lines) == 0 {
			return
		}
		if dropped > 0 {
			lines = fmt.Appendf(lines, `{"level":"WARN","msg":"the log could not keep up","dropped_lines":%d}`+"\n", dropped)
		}
		_, _ = q.To.Write(lines)
	}
}

// Flush waits a while for the last lines of a process that is ending.
func (q *Queue) Flush() {
	for range time.Second / logWait {
		q.mu.Lock()
		writing := q.writing
		q.mu.Unlock()
		if !writing {
			return
		}
		time.Sleep(logWait)
	}
}
