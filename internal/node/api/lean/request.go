package lean

import (
	"context"
	"net/http"
	"net/url"
	"sync"
)

// exchange is the memory of one request and its response, as a handler of net/http takes them. It is pooled and not each
// connection's, so that it stays in the processor's cache, and an idle connection holds none.
type exchange struct {
	head     head
	request  http.Request
	url      url.URL
	header   http.Header
	response response
}

var exchanges = sync.Pool{New: func() any {
	return &exchange{header: http.Header{}, response: response{header: http.Header{}}}
}}

// release lets the exchange be used again, unless its request has made it large.
func (x *exchange) release() {
	if len(x.header) <= usualHeaders {
		clear(x.header)
		x.head.reset()
		*x = exchange{head: x.head, header: x.header, response: response{header: x.response.header}}
		exchanges.Put(x)
	}
}

// parse makes the request that some bytes begin with, and returns the length of its head. That is zero unless the head
// is whole and plain.
func (x *exchange) parse(ctx context.Context, arrived []byte, prefix string) (headBytes int) {
	h, r := &x.head, &x.request
	if _, isPlain := h.parse(arrived, prefix); !isPlain {
		return 0
	}
	*r = *r.WithContext(ctx) // The copy then stays on the stack.
	r.Proto, r.ProtoMajor, r.ProtoMinor = "HTTP/1.1", 1, 1
	r.Method, r.RequestURI, r.Host = h.Method, h.Target, h.host
	r.Header, r.Body, r.ContentLength = x.header, http.NoBody, int64(h.bodyBytes)
	for i, name := range h.Header.Names {
		if earlier := x.header[name]; earlier != nil {
			x.header[name] = append(earlier, h.Header.Values[i])
		} else {
			x.header[name] = h.Header.Values[i : i+1 : i+1]
		}
	}
	if !x.parseTarget() {
		return 0
	}
	return h.headBytes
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
