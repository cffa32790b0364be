package lean

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// largestBody is less than what net/http reads past, in order to keep a connection whose handler has not read the body.
const largestBody = 128 << 10

// headReader gives net/http's parser a request's head and nothing more, so that it can neither wait nor take the body.
type headReader struct {
	head     bytes.Reader
	buffered *bufio.Reader
}

var headReaders = sync.Pool{New: func() any { return &headReader{buffered: bufio.NewReaderSize(nil, readBytes)} }}

// parse returns the request that some bytes begin with, and the length of its head. It returns nil unless the head is
// whole and plain.
func parse(arrived []byte, prefix string) (_ *http.Request, headBytes int) {
	const blankLine = "\r\n\r\n"
	end := bytes.Index(arrived, []byte(blankLine))
	if end < 0 {
		return nil, 0
	}
	headBytes = end + len(blankLine)
	r := headReaders.Get().(*headReader)
	defer headReaders.Put(r)
	r.head.Reset(arrived[:headBytes])
	r.buffered.Reset(&r.head)
	request, err := http.ReadRequest(r.buffered)
	// The parser also takes a bare line feed for the end of a line, and may so have stopped at an earlier blank one.
	if err != nil || r.buffered.Buffered() > 0 || !plain(request, prefix) {
		return nil, 0
	}
	return request, headBytes
}

// plain reports whether net/http would do no more with a request than give it to the handler, and then wait for the
// next.
func plain(r *http.Request, prefix string) bool {
	switch r.Method {
	case http.MethodGet, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete:
	default:
		return false
	}
	for name := range r.Header { // The parser has checked their values.
		if name == "Expect" || !httpguts.ValidHeaderFieldName(name) {
			return false
		}
	}
	return r.Proto == "HTTP/1.1" && strings.HasPrefix(r.RequestURI, prefix) && r.Host != "" &&
		httpguts.ValidHostHeader(r.Host) &&
		!r.Close && r.TransferEncoding == nil && r.ContentLength <= largestBody
}
