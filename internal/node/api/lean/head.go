package lean

import (
	"bytes"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"tidewell.dev/homeport/internal/node/api/plain"
)

const (
	// largestBody is less than what net/http reads past, in order to keep a connection whose handler has not read the body.
	largestBody = 128 << 10
	// usualHeaders is more than a browser sends through a proxy.
	usualHeaders = 24
	lineEnd      = "\r\n"
)

// head is the start of a request, up to its body. Its Host is not among its headers.
type head struct {
	plain.Request
	host                 string
	headBytes, bodyBytes int
}

// parse reads the head that some bytes begin with, as net/http would. It is whole if its end has come. It is also plain
// if net/http would do no more with it than give it to the handler, and then wait for the next.
func (h *head) parse(arrived []byte, prefix string) (whole, isPlain bool) {
	end := bytes.Index(arrived, []byte(lineEnd+lineEnd))
	if end < 0 {
		return false, false
	}
	h.headBytes = end + 2*len(lineEnd)
	line, lines := cutLine(string(arrived[:end+len(lineEnd)])) // Every string of the request lies in this one.
	isPlain = h.parseRequestLine(line, prefix)
	for isPlain && lines != "" {
		line, lines = cutLine(lines)
		isPlain = h.parseHeader(line)
	}
	return true, isPlain && h.host != ""
}

// cutLine takes text that ends with a line's end. A line that has only half of one is returned as empty, which none may be.
func cutLine(text string) (line, rest string) {
	end := strings.IndexByte(text, '\n')
	if end == 0 || text[end-1] != '\r' {
		return "", ""
	}
	return text[:end-1], text[end+1:]
}

// reset empties the head, and keeps its memory unless its request has made that large.
func (h *head) reset() {
	header := h.Header
	header.Reset()
	*h = head{}
	if cap(header.Names) <= 2*usualHeaders {
		h.Header = header
	}
}

func (h *head) parseRequestLine(line, prefix string) (isPlain bool) {
	var rest, version string
	h.Method, rest, _ = strings.Cut(line, " ")
	h.Target, version, _ = strings.Cut(rest, " ")
	switch h.Method {
	case http.MethodGet, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete:
		return version == "HTTP/1.1" && strings.HasPrefix(h.Target, prefix)
	}
	return false
}

func (h *head) parseHeader(line string) (isPlain bool) {
	name, value, found := strings.Cut(line, ":")
	name, valid := canonical(name)
	if !found || !valid || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	value = textproto.TrimString(value)
	switch name {
	case "Host":
		first := h.host == ""
		h.host = value
		return first && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 31)
		if err != nil || length > largestBody || h.Header.All(name) != nil {
			return false
		}
		h.bodyBytes = int(length)
	case "Connection":
		if httpguts.HeaderValuesContainsToken([]string{value}, "close") {
			return false
		}
	case "Expect", "Transfer-Encoding":
		return false
	}
	h.Header.Add(name, value)
	return true
}

// usualNames has the headers that most requests send, as they are spelt and in lower case.
var usualNames = func() map[string]string {
	names := map[string]string{}
	for name := range strings.FieldsSeq("Host Authorization Content-Length Content-Type Accept Accept-Encoding Connection " +
		"User-Agent Traceparent Idempotency-Key If-Match If-None-Match Homeport-After Homeport-Cluster") {
		names[name], names[strings.ToLower(name)] = name, name
	}
	return names
}()

func canonical(name string) (_ string, valid bool) {
	if usual, is := usualNames[name]; is {
		return usual, true
	}
	return textproto.CanonicalMIMEHeaderKey(name), httpguts.ValidHeaderFieldName(name)
}
