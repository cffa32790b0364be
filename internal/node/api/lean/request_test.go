package lean

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"testing"
)

// spoiled returns a plain request with a few changes, most of which mean something to a parser.
func spoiled(random *rand.Rand) []byte {
	head := []byte("PUT /v1/tenants/acme/records/k HTTP/1.1\r\nHost: h\r\nauthorization:  Bearer t \r\n" +
		"Content-Length: 1\r\nConnection: keep-alive\r\nIf-Match: \"e\"\r\n\r\n1")
	pieces := []string{
		"\r", "\n", "\r\n", " ", "\t", ":", "\x00", "\x7f", "\xff", "%", "%2F", "?", "#", "/", "0", "+", "-", ",", "é", ",close",
		"\r\nHost: g", "\r\nContent-Length: 1", "\r\nIf-Match:", "\r\ntransfer-encoding: chunked", "\r\nTrailer: X",
	}
	for range random.IntN(4) {
		at := random.IntN(len(head))
		head = slices.Replace(head, at, at+random.IntN(2), []byte(pieces[random.IntN(len(pieces))])...)
	}
	return head
}

// isTaken demands that a head which is taken is read as net/http reads it.
func isTaken(t *testing.T, sent []byte) bool {
	x := exchanges.Get().(*exchange)
	defer x.release()
	headBytes := x.parse(t.Context(), sent, "/v1/tenants/")
	if headBytes == 0 {
		return false
	}
	rest := bufio.NewReaderSize(bytes.NewReader(sent), len(sent))
	want, err := http.ReadRequest(rest)
	if err != nil {
		t.Fatalf("%q was read as %v, and net/http refused it: %v", sent, meaning(&x.request), err)
	}
	if rest.Buffered() != len(sent)-headBytes || !reflect.DeepEqual(meaning(&x.request), meaning(want)) {
		t.Fatalf("%q was read as %v, and by net/http as %v", sent, meaning(&x.request), meaning(want))
	}
	return true
}

func FuzzHead(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		f.Add(spoiled(random))
	}
	f.Fuzz(func(t *testing.T, sent []byte) { isTaken(t, sent) })
}

func TestAHeadThatIsTakenIsReadAsNetHTTPReadsIt(t *testing.T) {
	random, taken := rand.New(rand.NewPCG(1, 1)), 0
	for range 100_000 {
		if isTaken(t, spoiled(random)) {
			taken++
		}
	}
	if taken < 30_000 {
		t.Fatalf("only %d heads were taken", taken)
	}
}

func meaning(r *http.Request) []any {
	return []any{r.Method, r.RequestURI, *r.URL, r.Proto, r.Host, r.Header, r.ContentLength, r.Close, r.TransferEncoding}
}
