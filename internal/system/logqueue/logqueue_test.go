package logqueue

import (
	"io"
	"strings"
	"testing"
)

func TestALogThatNobodyReadsHoldsNobodyUp(t *testing.T) {
	reader, writer := io.Pipe()
	q, line := &Queue{To: writer}, strings.Repeat("x", 1023)+"\n"
	_, _ = q.Write([]byte("first\n"))
	for range 3 * logQueueBytes / len(line) {
		_, _ = q.Write([]byte(line))
	}
	go func() {
		q.Flush()
		_ = writer.Close()
	}()
	log, _ := io.ReadAll(reader)
	if text := string(log); !strings.HasPrefix(text, "first\n"+line) || !strings.Contains(text, "dropped_lines") {
		t.Errorf("the log has %d bytes, and ends with %q", len(text), text[max(0, len(text)-100):])
	}
}
