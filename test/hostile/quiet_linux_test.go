package hostile

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"golang.org/x/net/http2"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// Each kind has a node to itself. Every connection is used once when it is opened, and again once all are open.
func TestANodeOfFourGiBHoldsTenThousandQuietConnections(t *testing.T) {
	const connections, openers = 10_000, 50
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil || files.Cur < 2*connections {
		t.Skipf("a process may open only %d files", files.Cur)
	}
	bookCrowd(t)
	cluster := harness.Start(t, local.Options{Binary: harness.PlainBinary(t), Shards: shards, Memory: "4GiB"})
	token, err := cluster.Client().CreateCredential(t.Context(), "shop", "application", "")
	cluster.Must(err)
	s := &siege{Cluster: cluster}
	for i, kind := range []struct {
		name  string
		first []byte
		use   func(net.Conn) error
	}{
		{"HTTP", nil, func(conn net.Conn) error { return askRoutes(conn, token) }},
		{"frames", hello(token), pingOverFrames},
		{"gRPC streams", openStreams(1, token), pingOverGRPC},
	} {
		t.Run(kind.name, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), 2*harness.Timeout)
			defer stop()
			f, node := fleet{&assault{siege: s, ctx: ctx}, t}, cluster.Node(fmt.Sprint("east-", i))
			harness.Eventually(t, "the token is known", func() error {
				return cluster.Do(node.Name, "GET", "/v1/routes", "", "Authorization", "Bearer "+token).OK()
			})
			address, conns, before := node.GRPC, make([]net.Conn, connections), s.peaks(t)[i]
			if kind.first == nil {
				address = node.HTTP
			}
			for _, first := range []bool{true, false} {
				f.together(openers, func(opener int) error {
					for j := opener; j < connections; j += openers {
						if first {
							conns[j] = f.connect(address)
							must(conns[j].Write(kind.first))
						}
						if err := kind.use(conns[j]); err != nil {
							return err
						}
					}
					return nil
				})
			}
			t.Logf("each took %d KiB", (s.peaks(t)[i]-before)<<10/connections)
		})
	}
}

func askRoutes(conn net.Conn, token string) error {
	if _, err := io.WriteString(conn, head("GET", "/v1/routes", token)+"\r\n"); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return harness.Answer{Status: response.StatusCode, Body: string(body), Err: err}.OK()
}

func pingOverFrames(conn net.Conn) error {
	_, _ = conn.Write(frames.Wrap(nil, false))
	_, err := frames.Read(conn, new([]byte), limits.MessageBytes)
	return err
}

// pingOverGRPC sends an empty batch on the connection's one stream, and waits for the answer.
func pingOverGRPC(conn net.Conn) error {
	framer := http2.NewFramer(conn, conn)
	_ = framer.WriteData(1, false, grpcMessage(0, nil))
	for {
		if frame, err := framer.ReadFrame(); err != nil || frame.Header().Type == http2.FrameData {
			return err
		}
	}
}
