package lean

import (
	"bufio"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
)

// writeBytes has room for most answers, which then leave in one system call. A connection has such a buffer only while
// it writes.
const writeBytes = 16 << 10

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

// response is the [http.ResponseWriter] of the request being served. A failed write fails all later ones, so only the
// last is checked.
type response struct {
	of     *connection
	header http.Header
	writer *bufio.Writer // nil until the head has been written
	last   bool          // the head says that the connection closes
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.writer != nil {
		return
	}
	if r.of.server.draining.Err() != nil {
		r.header.Set("Connection", "close")
	}
	r.last = slices.Contains(r.header["Connection"], "close")
	r.writer = writers.Get().(*bufio.Writer)
	r.writer.Reset(r.of.conn)
	head := appendStatus(r.writer.AvailableBuffer(), status)
	for name, values := range r.header {
		for _, value := range values {
			head = appendHeader(head, name, value)
		}
	}
	_, _ = r.writer.Write(append(appendDate(head, time.Now()), "\r\n"...))
}

func appendStatus(head []byte, status int) []byte {
	head = strconv.AppendInt(append(head, "HTTP/1.1 "...), int64(status), 10)
	return append(append(append(head, ' '), http.StatusText(status)...), lineEnd...)
}

// appendHeader turns any line's end in the value into a space, as net/http does.
func appendHeader(head []byte, name, value string) []byte {
	head = append(append(append(head, name...), ": "...), value...)
	for i := len(head) - len(value); i < len(head); i++ {
		if head[i] == '\r' || head[i] == '\n' {
			head[i] = ' '
		}
	}
	return append(head, "\r\n"...)
}

func (r *response) Write(p []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	return r.writer.Write(p)
}

// SetWriteDeadline is for [http.ResponseController].
func (r *response) SetWriteDeadline(deadline time.Time) error {
	return r.of.conn.SetWriteDeadline(deadline)
}

// finish sends what is left, and reports whether the connection can take another request.
func (r *response) finish() bool {
	r.WriteHeader(http.StatusOK)
	err := r.writer.Flush()
	r.writer.Reset(nil)
	writers.Put(r.writer)
	r.writer = nil
	clear(r.header)
	return err == nil && !r.last
}
