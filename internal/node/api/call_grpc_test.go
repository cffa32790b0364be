package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/node/api/conn"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// rawCaller writes the frames of gRPC calls by hand, and sends them all at once.
type rawCaller struct {
	*http2.Framer
	conn          net.Conn
	wire, headers bytes.Buffer
	encoder       *hpack.Encoder
	calls         uint32
}

func newRawCaller(t *testing.T, s *Server) *rawCaller {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go s.ServeGRPCOn(listener)
	c := &rawCaller{conn: must(net.Dial("tcp", listener.Addr().String()))}
	t.Cleanup(func() { c.conn.Close() })
	c.Framer, c.encoder = http2.NewFramer(&c.wire, c.conn), hpack.NewEncoder(&c.headers)
	c.wire.WriteString(http2.ClientPreface)
	must(0, c.WriteSettings())
	must(0, c.WriteWindowUpdate(0, 1<<30))
	return c
}

func (c *rawCaller) begin(method string, more ...[2]string) (stream uint32) {
	c.headers.Reset()
	for _, field := range append([][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + tenantToken}, {"host", "h"}}, more...) {
		must(0, c.encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	c.calls++
	must(0, c.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*c.calls - 1, BlockFragment: c.headers.Bytes(), EndHeaders: true}))
	return 2*c.calls - 1
}

func (c *rawCaller) message(stream uint32, m codec.Message, last bool) {
	encoded := codec.Encode(m)
	must(0, c.WriteData(stream, last, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)))
}

// exchange sends what has been written, and reads until so many frames of a type have come.
func (c *rawCaller) exchange(count int, of http2.FrameType) {
	must(c.wire.WriteTo(c.conn))
	for c.wire = (bytes.Buffer{}); count > 0; {
		if must(c.ReadFrame()).Header().Type == of {
			count--
		}
	}
}

// settle returns once gRPC has read all that has been written.
func (c *rawCaller) settle() {
	must(0, c.WritePing(false, [8]byte{}))
	c.exchange(1, http2.FramePing)
}

// indexedHeaders take 9 KB once gRPC has decoded them, and four bytes on the wire when they are repeated.
var indexedHeaders = slices.Repeat([][2]string{{"x-bin", strings.Repeat("a", 3000)}}, 4)

// One read of 8 KiB has the headers of hundreds of calls, which take megabytes.
func TestNoCallBeginsOnAConnectionThatWasClosedForItsMemory(t *testing.T) {
	const room, sent = 10, 200
	s, _ := start(t, &script{})
	s.connections.Known.Limit = conn.QuietBytes + room*grpcCallBytes
	c := newRawCaller(t, s)
	for range sent {
		c.begin(pb.Homeport_Get_FullMethodName, indexedHeaders...)
	}
	for range sent {
		c.begin(pb.Homeport_Get_FullMethodName, [2]string{"authorization", "counted when it is refused"})
	}
	_, _ = c.wire.WriteTo(c.conn)
	_, _ = io.Copy(io.Discard, c.conn)
	s.grpc.GracefulStop() // which waits for whatever gRPC still does for the connection
	if refused := s.meter.unknown.byCode[pb.Code_CODE_UNAUTHENTICATED].Load(); refused > 0 {
		t.Errorf("%d calls were looked at after the pool was full", refused)
	}
}

// The charge is read as soon as gRPC has read the calls, whether or not their goroutines have run. Only the heap is
// measured, since the race detector makes stacks larger. Three goroutines have stacks of leastStackBytes at the least.
func TestCallsTakeNoMoreThanTheyAreChargedFor(t *testing.T) {
	const calls, leastStackBytes = 250, 6 << 10
	forbidden := &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "rival", Key: strings.Repeat("k", 40)}}}
	for name, open := range map[string]func(*rawCaller) (answers int){
		"streams with indexed headers": func(c *rawCaller) int {
			c.begin(pb.Homeport_Exchange_FullMethodName, indexedHeaders...)
			return 0
		},
		"unary calls with indexed headers": func(c *rawCaller) int {
			c.begin(pb.Homeport_Get_FullMethodName, indexedHeaders...)
			return 0
		},
		"streams that have carried a batch": func(c *rawCaller) int {
			c.message(c.begin(pb.Homeport_Exchange_FullMethodName), &pb.RequestBatch{Requests: slices.Repeat([]*pb.Request{forbidden}, 120)}, false)
			return 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := start(t, &script{})
			c, before := newRawCaller(t, s), liveHeapBytes()
			for range calls {
				c.exchange(open(c), http2.FrameHeaders)
			}
			c.settle()
			charged := s.connections.Known.Held()
			took := liveHeapBytes() - before + calls*leastStackBytes
			if t.Logf("each took %d bytes, and was charged for %d", took/calls, charged/calls); took > charged {
				t.Error("that is too much")
			}
		})
	}
}

func liveHeapBytes() int64 {
	liveBytes()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// gRPC ends some calls without running a handler.
func TestACallThatNoHandlerSawHoldsNothing(t *testing.T) {
	s, _ := start(t, &script{})
	c := newRawCaller(t, s)
	c.begin(pb.Homeport_Get_FullMethodName + "Nothing")
	c.begin(pb.Homeport_Get_FullMethodName, [2]string{"grpc-timeout", "1n"})
	c.begin(pb.Homeport_Get_FullMethodName, [2]string{"grpc-encoding", "unknown"})
	c.begin(pb.Homeport_Get_FullMethodName, [2]string{"UPPER-CASE", "is malformed"})
	c.begin(pb.Homeport_Get_FullMethodName, slices.Repeat([][2]string{{"too", "many"}}, 500)...)
	must(0, c.WriteRSTStream(c.begin(pb.Homeport_Get_FullMethodName, [2]string{"x-bin", "?"}), http2.ErrCodeCancel))
	must(0, c.WriteRSTStream(c.begin(pb.Homeport_Exchange_FullMethodName), http2.ErrCodeCancel))
	c.settle()
	await(func() bool { return s.connections.Known.Held() < conn.QuietBytes+grpcStreamBytes/2 })
}

// gRPC's writer goes through all the streams for each setting, and it has no turn.
func TestAFrameWithThousandsOfSettingsEndsItsConnection(t *testing.T) {
	s, _ := start(t, &script{})
	c := newRawCaller(t, s)
	must(0, c.WriteSettings(slices.Repeat([]http2.Setting{{ID: http2.SettingInitialWindowSize, Val: 1}}, 2000)...))
	must(0, c.WritePing(false, [8]byte{}))
	_, _ = c.wire.WriteTo(c.conn)
	for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
		if frame.Header().Type == http2.FramePing {
			t.Fatal("the settings were accepted")
		}
	}
}

// gRPC quotes the caller's headers in the refusals that it makes by itself, at four bytes for each of these.
func TestRefusalsThatACallerDoesNotTakeAreCharged(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that gRPC's reader gets ahead of its writer
	const callers, unrelatedBytes = 10, 1 << 20
	long := strings.Repeat("\xff", 3500)
	for name, call := range map[string]func(*rawCaller){
		"before the screen": func(c *rawCaller) { c.begin(pb.Homeport_Get_FullMethodName, [2]string{"x-bin", long}) },
		"after it":          func(c *rawCaller) { c.begin(pb.Homeport_Get_FullMethodName, [2]string{"grpc-encoding", long}) },
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := start(t, &script{})
			before := liveHeapBytes()
			for range callers {
				c := newRawCaller(t, s)
				c.settle()
				for range 1000 {
					call(c)
				}
				go c.wire.WriteTo(c.conn)
				await(func() bool { return c.isStuck(s.connections) })
			}
			took, charged := liveHeapBytes()-before, s.connections.Known.Held()+s.connections.Strangers.Held()
			if t.Logf("they took %d bytes, and were charged for %d", took, charged); took > charged*3/2+unrelatedBytes {
				t.Error("that is too much")
			}
		})
	}
}

// gRPC keeps a stream that has ended until its last frame has been sent, and the caller's window can forbid that.
func TestACallIsChargedUntilItHasEndedOnTheWire(t *testing.T) {
	const calls = 100
	s, _ := start(t, &script{})
	c := newRawCaller(t, s)
	must(0, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	for range calls {
		c.message(c.begin(pb.Homeport_Exchange_FullMethodName, indexedHeaders...), &pb.RequestBatch{Requests: []*pb.Request{get(1, "rival")}}, true)
	}
	c.exchange(calls, http2.FrameHeaders)
	await(func() bool {
		var open dto.Metric
		return s.meter.streams.Write(&open) == nil && open.Gauge.GetValue() == 0
	})
	if charged := s.connections.Known.Held(); charged < calls*(grpcStreamBytes+9000) {
		t.Errorf("each is charged for %d bytes", charged/calls)
	}
	must(0, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
	c.exchange(calls, http2.FrameHeaders)
	await(func() bool { return s.connections.Known.Held() < conn.QuietBytes+grpcStreamBytes })
}

// gRPC queues up to 64 KiB of a stream's messages, and the answer to a ping is seven bytes of that in a buffer of 4 KiB.
func TestAnswersToPingsThatCannotLeaveAreCharged(t *testing.T) {
	const pings, unrelatedBytes = 2000, 1 << 20
	s, _ := start(t, &script{})
	c := newRawCaller(t, s)
	must(0, c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	stream, before := c.begin(pb.Homeport_Exchange_FullMethodName), liveHeapBytes()
	for range pings {
		c.message(stream, &pb.RequestBatch{}, false)
		must(0, c.WriteSettings()) // gRPC would hang up on so many of HTTP/2's own pings.
		c.exchange(1, http2.FrameSettings)
	}
	took, charged := liveHeapBytes()-before, s.connections.Known.Held()
	if t.Logf("they took %d bytes, and were charged for %d", took, charged); took > charged*5/4+unrelatedBytes {
		t.Error("that is too much")
	}
}

// A connection on probation goes before newcomers, which one that sends call after call for gRPC to refuse must not.
func TestACallThatGRPCRefusesEndsAStrangersProbation(t *testing.T) {
	s, _ := start(t, &script{})
	c := newRawCaller(t, s)
	c.begin(pb.Homeport_Get_FullMethodName, [2]string{"x-bin", "?"})
	c.settle()
	for _, served := range s.connections.All() {
		if served.OnProbation() {
			t.Error("it is still on probation")
		}
	}
}

// isStuck reports whether the server waits for a caller to take its answers, or has closed its connection.
func (c *rawCaller) isStuck(t *conn.Table) bool {
	for _, served := range t.All() {
		if served.RemoteAddr().String() == c.conn.LocalAddr().String() {
			return served.Backlogged()
		}
	}
	return true
}

// gRPC quotes a header that it refuses, and never gives back the buffers in which it has encoded that.
func TestAConnectionStaysChargedForItsLargestRefusal(t *testing.T) {
	long := strings.Repeat("\x80", 15_000)
	for name, call := range map[string]func(*rawCaller){
		"a path":   func(c *rawCaller) { c.begin("/" + long + "/x") },
		"a header": func(c *rawCaller) { c.begin(pb.Homeport_Get_FullMethodName, [2]string{"grpc-encoding", long}) },
	} {
		s, _ := start(t, &script{})
		c, sent := newRawCaller(t, s), 0
		call(c)
		must(c.wire.WriteTo(c.conn))
		for ended := false; !ended; {
			if h := must(c.ReadFrame()).Header(); h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation {
				sent, ended = sent+int(h.Length), h.Flags.Has(http2.FlagHeadersEndHeaders)
			}
		}
		c.settle()
		if held := s.connections.Known.Held() + s.connections.Strangers.Held(); held < int64(conn.QuietBytes+2*sent) {
			t.Errorf("the refusal of %s took %d bytes, and the connection is charged for %d", name, sent, held)
		}
	}
}

// A stock client holds back a call, without a word, for as long as its connection has the most that it may.
func TestCallsThatLastLeaveRoomOnTheirConnection(t *testing.T) {
	const followers = 600
	for name, follow := range map[string]func(context.Context, pb.HomeportClient) error{
		"streams": func(ctx context.Context, c pb.HomeportClient) error {
			stream, err := c.Changes(ctx, &pb.ChangesRequest{Tenant: new("acme")})
			if err == nil {
				_, err = stream.Recv()
			}
			return err
		},
		"long polls": func(ctx context.Context, c pb.HomeportClient) error {
			_, err := c.ReadChanges(ctx, &pb.ChangesRequest{Tenant: new("acme"), WaitMs: 30_000})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var waiting, refused atomic.Int64
			s, _ := start(t, &script{serve: func(request *pb.Request, reply func(*pb.Response)) {
				if request.GetGet() != nil {
					reply(record([]byte("1")))
				} else {
					waiting.Add(1)
				}
			}})
			channel := pb.NewHomeportClient(dial(t, s))
			ctx, cancel := context.WithTimeout(bearing(t, tenantToken), 20*time.Second)
			defer cancel()
			for round := int64(1); round <= 2; round++ { // Those that have ended make room for as many.
				following, leave := context.WithCancel(ctx)
				var all sync.WaitGroup
				for range followers {
					all.Go(func() {
						if codeOf(follow(following, channel)) == pb.Code_CODE_OVERLOADED {
							refused.Add(1)
						}
					})
				}
				await(func() bool { return waiting.Load()+refused.Load() == round*followers || ctx.Err() != nil })
				if _, err := channel.Get(ctx, get(1, "acme").GetGet()); err != nil || waiting.Load() != round*256 {
					t.Errorf("%d were taken and %d refused, and a get got %v", waiting.Load(), refused.Load(), err)
				}
				leave()
				all.Wait()
			}
		})
	}
}
