package conn

import (
	"bufio"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

const probe = "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n"

// probedOverTLS returns a server, and a connection to it on which one request has been answered.
func probedOverTLS(t *testing.T, config *tls.Config) (*testServer, *tls.Conn) {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	s := newTestServer()
	s.serve(t, &tls.Config{Certificates: lender.TLS.Certificates}, nil)
	config.InsecureSkipVerify = true
	c := must(tls.Dial("tcp", s.address, config))
	t.Cleanup(func() { c.Close() })
	must(io.WriteString(c, probe))
	must(0, must(http.ReadResponse(bufio.NewReader(c), nil)).Body.Close())
	return s, c
}

// sealer makes the records of TLS 1.3 that follow a client's first, since crypto/tls would not send these.
func sealer(t *testing.T, c *tls.Conn, keyLog string) func(kind byte, content []byte) []byte {
	if c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor has chosen another cipher")
	}
	_, line, _ := strings.Cut(keyLog, "CLIENT_TRAFFIC_SECRET_0")
	secret := must(hex.DecodeString(strings.Fields(line)[1]))
	expand := func(label string, size byte) []byte {
		return must(hkdf.Expand(sha256.New, secret, string([]byte{0, size, byte(len(label))})+label+"\x00", int(size)))
	}
	aead, number := must(cipher.NewGCM(must(aes.NewCipher(expand("tls13 key", 16))))), byte(0)
	return func(kind byte, content []byte) []byte {
		number++
		nonce, size := expand("tls13 iv", 12), len(content)+1+aead.Overhead()
		nonce[11] ^= number
		header := []byte{23, 3, 3, byte(size >> 8), byte(size)}
		return aead.Seal(bytes.Clone(header), nonce, append(bytes.Clone(content), kind), header)
	}
}

func TestACallerCannotMakeTLSKeepALargeMessage(t *testing.T) {
	const handshake, certificate = 22, 11
	var keyLog strings.Builder
	_, c := probedOverTLS(t, &tls.Config{KeyLogWriter: &keyLog})
	seal := sealer(t, c, keyLog.String())
	unfinished := append([]byte{certificate, 4, 0, 0}, make([]byte, 200<<10)...) // of 256 KiB
	for piece := range slices.Chunk(unfinished, 16<<10) {
		_, _ = c.NetConn().Write(seal(handshake, piece))
	}
	must(0, c.NetConn().SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, c.NetConn()); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection was left open")
	}
}

func TestTheChargeForALargeHelloOutlastsTheFirstRequest(t *testing.T) {
	s, _ := probedOverTLS(t, &tls.Config{NextProtos: slices.Repeat([]string{strings.Repeat("p", 255)}, 240)})
	if held := s.connections.Strangers.held.Load(); held < QuietBytes+60<<10 {
		t.Errorf("the connection is charged for %d bytes", held)
	}
}

// deaf is a connection on which a handshake gets no further than the server's first answer.
type deaf struct{ net.Conn }

func (d deaf) Read(p []byte) (int, error) {
	must(d.Conn.Read(p))
	return 0, io.ErrClosedPipe
}

func (deaf) Close() error { return nil }

func TestAHelloIsChargedAsItIsKeptUntilTheHandshakeEnds(t *testing.T) {
	const names = 10_000 // of 2 bytes on the wire, and 16 once parsed
	config := &tls.Config{NextProtos: slices.Repeat([]string{"p"}, names)}
	s, finished := probedOverTLS(t, config)
	before := s.connections.Strangers.held.Load()
	if before > QuietBytes+names*8 {
		t.Errorf("after its handshake a connection is charged for %d bytes", before)
	}
	const warning = "\x15\x03\x01\x00\x02\x01\x5a"
	for _, first := range []string{"", warning} {
		conn := must(net.Dial("tcp", finished.RemoteAddr().String()))
		defer conn.Close()
		must(io.WriteString(conn, first))
		_ = tls.Client(deaf{conn}, config).Handshake()
		held := s.connections.Strangers.held.Load()
		if held-before < QuietBytes+names*16 {
			t.Errorf("in a handshake that began with %q, a connection is charged for %d bytes", first, held-before)
		}
		before = held
	}
}

// TLS answers each change of key by itself, in the turn that read it.
func TestAConnectionOnProbationIsNotWrittenToWithoutEnd(t *testing.T) {
	_, open := opener()
	c := open("192.0.2.1", "", 0)
	near, far := net.Pipe()
	c.Conn = near
	go io.Copy(io.Discard, far)
	defer c.Close()
	for i := range 1000 {
		if _, err := c.Write([]byte{0}); err != nil {
			if i < mostTurns {
				t.Errorf("it was closed after %d writes", i)
			}
			return
		}
	}
	t.Error("it was never closed")
}
