package lean

import (
	"bytes"
	"context"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// largestBody is less than what net/http reads past, in order to keep a connection whose handler has not read the body.
const largestBody = 128 << 10

// exchange is the memory of one request and its response. It is pooled and not each connection's, so that it stays in
// the processor's cache, and an idle connection holds none.
type exchange struct {
	request  http.Request
	url      url.URL
	header   http.Header
	values   [usualHeaders]string
	response response
}

// usualHeaders is more than a browser sends through a proxy.
const usualHeaders = 24

var exchanges = sync.Pool{New: func() any {
	return &exchange{header: http.Header{}, response: response{header: http.Header{}}}
}}

// release lets the exchange be used again, unless its request has made it large.
func (x *exchange) release() {
	if len(x.header) <= usualHeaders {
		clear(x.header)
		*x = exchange{header: x.header, response: response{header: x.response.header}}
		exchanges.Put(x)
	}
}

// parse makes the request that some bytes begin with, as net/http would, and returns the length of its head. That is
// zero unless the head is whole and plain: net/http would do no more with it than give it to the handler, and then wait
// for the next.
func (x *exchange) parse(ctx context.Context, arrived []byte, prefix string) (headBytes int) {
	const lineEnd = "\r\n"
	end := bytes.Index(arrived, []byte(lineEnd+lineEnd))
	if end < 0 {
		return 0
	}
	line, lines, _ := strings.Cut(string(arrived[:end]), lineEnd) // Every string of the request lies in this one.
	r := &x.request
	*r = *r.WithContext(ctx) // The copy then stays on the stack.
	r.Proto, r.ProtoMajor, r.ProtoMinor = "HTTP/1.1", 1, 1
	r.Header, r.Body = x.header, http.NoBody
	plain := x.parseRequestLine(line, prefix)
	for count := 0; plain && lines != ""; count++ {
		line, lines, _ = strings.Cut(lines, lineEnd)
		plain = x.parseHeader(line, count)
	}
	if !plain || r.Host == "" {
		return 0
	}
	return end + 2*len(lineEnd)
}

func (x *exchange) parseRequestLine(line, prefix string) (plain bool) {
	r := &x.request
	var rest, version string
	r.Method, rest, _ = strings.Cut(line, " ")
	r.RequestURI, version, _ = strings.Cut(rest, " ")
	switch r.Method {
	case http.MethodGet, http.MethodPut, http.MethodPost, http.MethodPatch, http.MethodDelete:
		return version == r.Proto && strings.HasPrefix(r.RequestURI, prefix) && x.parseTarget()
	}
	return false
}

// parseTarget leaves all but a path that needs no escapes to package url.
func (x *exchange) parseTarget() (valid bool) {
	r := &x.request
	for i := range len(r.RequestURI) {
		if !unescaped[r.RequestURI[i]] {
			var err error
			r.URL, err = url.ParseRequestURI(r.RequestURI)
			return err == nil
		}
	}
	x.url.Path, r.URL = r.RequestURI, &x.url
	return true
}

var unescaped = func() (set [256]bool) {
	for _, c := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:-~/" {
		set[c] = true
	}
	return set
}()

// parseHeader takes a line that so many others have come before.
func (x *exchange) parseHeader(line string, before int) (plain bool) {
	name, value, found := strings.Cut(line, ":")
	if !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	r := &x.request
	name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value)
	switch name {
	case "Host":
		first := r.Host == ""
		r.Host = value
		return first && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 31)
		if err != nil || length > largestBody || x.header[name] != nil {
			return false
		}
		r.ContentLength = int64(length)
	case "Connection":
		if httpguts.HeaderValuesContainsToken([]string{value}, "close") {
			return false
		}
	case "Expect", "Transfer-Encoding":
		return false
	}
	if earlier := x.header[name]; earlier != nil || before >= usualHeaders {
		x.header[name] = append(earlier, value)
	} else {
		x.values[before] = value
		x.header[name] = x.values[before : before+1 : before+1]
	}
	return true
}
