// Package plain has the messages of HTTP in the form in which routes read and write them. It has no maps, and its
// memory can be used again, since either would cost a request more than its route does.
package plain

import (
	"net/http"
	"strconv"
	"strings"
)

// Request is one that has arrived whole.
type Request struct {
	// Target is the path and the query, as they were sent.
	Method, Target string
	Header         Header
	Body           []byte
}

// Header is the lines of a request's head, with their names in canonical form.
type Header struct{ Names, Values []string }

// HeaderOf converts that of net/http.
func HeaderOf(header http.Header) Header {
	room := make([]string, 2*len(header))
	h := Header{Names: room[:0:len(header)], Values: room[len(header):len(header)]}
	for name, values := range header {
		for _, value := range values {
			h.Add(name, value)
		}
	}
	return h
}

// Add appends a line.
func (h *Header) Add(name, value string) {
	h.Names = append(h.Names, name)
	h.Values = append(h.Values, value)
}

// Reset empties the header, and keeps its memory.
func (h *Header) Reset() {
	clear(h.Names)
	clear(h.Values)
	h.Names, h.Values = h.Names[:0], h.Values[:0]
}

// All returns the values of a name, or nil. They must not be changed.
func (h *Header) All(name string) (values []string) {
	for i, given := range h.Names {
		switch {
		case given != name:
		case values == nil:
			values = h.Values[i : i+1 : i+1]
		default:
			values = append(values, h.Values[i])
		}
	}
	return values
}

// Get returns the first value of a name, or "".
func (h *Header) Get(name string) string {
	if values := h.All(name); values != nil {
		return values[0]
	}
	return ""
}

// Answer is a response. Its zero value is ready.
type Answer struct {
	Status int
	// Head is the lines of its headers, as they are sent. It has no Date.
	Head []byte
	// Body may lie in memory that is only lent.
	Body []byte
	// Last says that the connection closes after it, as one of its headers does.
	Last bool
	room []byte
}

// Reset makes way for the next response, and keeps a small one's memory.
func (a *Answer) Reset() { *a = Answer{Head: a.Head[:0], room: a.room} }

const roomBytes = 16 << 10

// Room returns an empty slice to make the body in, which is expected to take so many bytes.
func (a *Answer) Room(bytes int) []byte {
	if bytes > cap(a.room) {
		room := make([]byte, 0, bytes)
		if bytes > roomBytes {
			return room
		}
		a.room = room
	}
	return a.room[:0]
}

// Add appends a header whose value is made of these parts. It turns any line's end into a space, as net/http does.
func (a *Answer) Add(name string, parts ...string) {
	head := append(append(a.Head, name...), ": "...)
	for _, part := range parts {
		head = append(head, part...)
	}
	value := head[len(a.Head)+len(name):]
	for i, c := range value {
		if c == '\r' || c == '\n' {
			value[i] = ' '
		}
	}
	a.Head = append(head, "\r\n"...)
}

// AddNumber appends a header.
func (a *Answer) AddNumber(name string, value uint64) {
	a.Head = append(strconv.AppendUint(append(append(a.Head, name...), ": "...), value, 10), "\r\n"...)
}

// Respond sets the status and the body.
func (a *Answer) Respond(status int, contentType string, body []byte) {
	a.Status, a.Body = status, body
	a.Add("Content-Type", contentType)
	a.AddNumber("Content-Length", uint64(len(body)))
}

// Send gives the response to a server that is like net/http's.
func (a *Answer) Send(w http.ResponseWriter) {
	head, header := string(a.Head), w.Header()
	values := make([]string, 0, strings.Count(head, "\n"))
	for line := range strings.Lines(head) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": ")
		values = append(values, value)
		header[name] = values[len(values)-1 : len(values) : len(values)]
	}
	w.WriteHeader(a.Status)
	if len(a.Body) > 0 {
		_, _ = w.Write(a.Body) // It fails only for a client that has left.
	}
}
