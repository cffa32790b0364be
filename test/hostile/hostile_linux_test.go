package hostile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

const pause = 20 * time.Millisecond

func TestAttacks(t *testing.T) {
	s := newSiege(t)
	for _, c := range []struct {
		name   string
		attack func(*assault)
	}{
		{"nothing", func(*assault) {}},
		{"reflection left unread", reflectionLeftUnread},
		{"many connections with endless headers", endlessHeaders},
		{"messages half sent", messagesHalfSent},
		{"frames half sent", framesHalfSent},
		{"frames left unread", framesLeftUnread},
		{"endless pings", endlessPings},
		{"uploads half sent", uploadsHalfSent},
		{"large lists", func(a *assault) { a.flood(4, a.tokens[hog], pause, batch(256, list(hog, ""))) }},
		{"large lists under the neighbour's token", func(a *assault) { a.flood(4, a.tokens["shop"], pause, batch(256, list(hog, ""))) }},
		{"large gets", func(a *assault) { a.flood(4, a.tokens[hog], pause, batch(1024, get(hog, ""))) }},
		{"reads of many keys, and lists in reverse", wideReads},
		{"summaries of the ledger", summaries},
		{"feeds begun again and again", feedsBegunAgain},
		{"feeds left unread", feedsLeftUnread},
		{"streams left unread", func(a *assault) {
			a.floodUnread(32, a.tokens[hog], pb.Homeport_Exchange_FullMethodName, batch(64, list(hog, "")))
		}},
		{"calls left unread", func(a *assault) { callsLeftUnread(a, 4) }},
		{"calls left unread on many connections", func(a *assault) { callsLeftUnread(a, 600) }},
		{"calls that are reset at once", callsReset},
		{"streams with large indexed headers", streamsWithIndexedHeaders},
		{"refusals left unread", refusalsLeftUnread},
		{"pages left unread", func(a *assault) {
			request := []byte(head("GET", "/v1/tenants/hog/records", a.tokens[hog]) + "\r\n")
			a.from(200, func(target clusterfile.Node) { a.hold(target.HTTP, request) })
		}},
		{"routes", func(a *assault) {
			a.flood(4, a.tokens[hog], 0, batch(limits.BatchRequests, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}))
		}},
		{"questions for every shard", func(a *assault) {
			a.flood(1, a.tokens["shop"], pause, batch(1024, &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}},
				&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}))
		}},
		{"large commits", func(a *assault) { a.flood(4, a.tokens[hog], pause, batch(2, largeCommit(hog))) }},
		{"large commits across the link", func(a *assault) { a.flood(4, a.tokens[visitor], pause, batch(2, largeCommit(visitor))) }},
		{"commits that delete one large record many times", repeatedDeletes},
		{"commits of many tiny operations", tinyOperations},
		{"requests that swell as they are decoded", swellingRequests},
		{"idle strangers", idleStrangers},
		{"creations", creations},
		{"possible losses", func(a *assault) {
			a.flood(4, a.tokens["shop"], pause, batch(limits.BatchRequests, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}}))
		}},
		{"pipelined probes", pipelinedProbes},
		{"handshakes on the peers' port", peerHandshakes},
		{"console ranges", consoleRanges},
		{"bad content types", badContentTypes},
		{"scrapes left unread", scrapesLeftUnread},
		{"long waits that are over at once", func(a *assault) {
			request := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: hog, WaitMs: 30_000}}}
			a.flood(4, a.tokens[hog], 0, batch(1024, request))
		}},
	} {
		t.Run(c.name, func(t *testing.T) { s.withstand(t, c.attack) })
	}
	t.Run("commits that read much and fail", func(t *testing.T) {
		a := s.withstand(t, func(a *assault) { a.flood(1, a.tokens[hog], pause, batch(16, failingCommit())) })
		if a.answers.Load() > a.writes {
			t.Errorf("the shard made %d of these, and only %d of the neighbour's small writes", a.answers.Load(), a.writes)
		}
	})
	t.Run("edits that ask much work", s.withstandEdits)
	t.Run("deletions", s.withstandDeletions)
	t.Run("nothing is left held", func(t *testing.T) {
		for _, target := range s.targets {
			harness.Eventually(t, target.Name+" holds no request", func() error {
				if page := s.Do(target.Name, "GET", "/metrics", "").Body; !strings.Contains(page, `homeport_callers_memory_bytes{pool="requests"} 0`) {
					return errors.New("it holds some")
				}
				return nil
			})
		}
	})
	t.Run("padded gets that wait", func(t *testing.T) { s.withstandWaiting(t, paddedGets) })
	t.Run("gets that wait on streams that have ended", func(t *testing.T) { s.withstandWaiting(t, abandonedGets) })
	t.Run("gets that wait with many parameters", func(t *testing.T) { s.withstandWaiting(t, manyParameters) })
	t.Run("lists that wait", func(t *testing.T) {
		s.withstandWaiting(t, func(a *assault, after string) {
			a.flood(1, a.tokens[visitor], time.Minute, batch(limits.BatchRequests, list(visitor, after)))
		})
	})
}

// withstandWaiting gives an attack a token that East cannot reach during a cut. It then heals the cut
// in the midst of the attack, so that all the reads that wait are due at once.
func (s *siege) withstandWaiting(t *testing.T, attack func(a *assault, after string)) {
	s.Must(s.Cut())
	written, err := s.Client().In(pb.West).Put(t.Context(), visitor, "small", []byte("1"))
	s.Must(err)
	s.withstand(t, func(a *assault) {
		attack(a, written.Token)
		time.Sleep(leastTime * 2 / 3)
		if err := s.Heal(); err != nil {
			t.Error(err)
		}
	})
	harness.Eventually(t, "East has the token's write", func() error { return once(s.operator, get(visitor, written.Token)) })
}

func paddedGets(a *assault, after string) {
	request := get(visitor, after)
	request.ProtoReflect().SetUnknown(padding(4 << 20))
	a.flood(4, a.tokens[visitor], 0, batch(1, request))
}

// abandonedGets leaves a small get waiting on each of many streams. The batches' padding has the node close
// those streams, while gRPC holds megabytes that they have not read.
func abandonedGets(a *assault, after string) {
	a.flood(64, a.tokens[visitor], 0, append(batch(1, get(visitor, after)), padding(7<<20)...))
}

func reflectionLeftUnread(a *assault) {
	frame, _ := proto.Marshal(&reflectionpb.ServerReflectionRequest{
		Host: strings.Repeat("h", 8_000_000), MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{},
	})
	a.floodUnread(limits.TokenlessCalls, "", reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName, frame)
}

func endlessHeaders(a *assault) {
	var headers strings.Builder
	for i := 0; headers.Len() < limits.HeaderBytes; i++ {
		fmt.Fprintf(&headers, "%x:\r\n", i)
	}
	request, preface := []byte(head("GET", "/healthz", "")+headers.String()), calls(0, "", "", 0, nil)
	a.from(1500, func(target clusterfile.Node) { a.hold(target.HTTP, request) })
	a.from(500, func(target clusterfile.Node) { a.hold(target.GRPC, preface) })
}

func messagesHalfSent(a *assault) {
	wire := calls(64, a.tokens[hog], pb.Homeport_Commit_FullMethodName, limits.RequestBytes, make([]byte, 1<<20))
	a.from(12, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
}

// manyParameters has queries that take thirty times their length once they are parsed.
func manyParameters(a *assault, after string) {
	path := []byte("/v1/tenants/visitor/records/small?wait=30s")
	for i := 0; len(path) < limits.HeaderBytes-1000; i++ {
		path = fmt.Appendf(path, "&%x", i)
	}
	request := fmt.Appendf(nil, "%sHomeport-After: %s\r\n\r\n", head("GET", string(path), a.tokens[visitor]), after)
	a.from(1, func(target clusterfile.Node) {
		// Connections that came all at once would be closed for their headers before those were parsed.
		for range 800 {
			a.attackers.Go(func() { a.hold(target.HTTP, request) })
			time.Sleep(time.Millisecond)
		}
		<-a.ctx.Done()
	})
}

func framesHalfSent(a *assault) {
	wire := append(hello(a.tokens[hog]), frames.Wrap(make([]byte, limits.BatchBytes), false)[:3<<20]...)
	a.from(200, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
}

func framesLeftUnread(a *assault) {
	wire := append(hello(a.tokens[hog]), slices.Repeat(frames.Wrap(batch(64, list(hog, "")), false), 64)...)
	a.from(32, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
}

// endlessPings sends empty batches in both protocols. As frames, they are nothing but zeros.
func endlessPings(a *assault) {
	wire := append(hello(a.tokens[hog]), make([]byte, 4<<20)...)
	a.from(300, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
	a.flood(16, a.tokens[hog], 0, codec.Frame{})
}

func hello(token string) []byte {
	return append([]byte(frames.Preface), frames.Wrap([]byte("Bearer "+token), false)...)
}

func uploadsHalfSent(a *assault) {
	for _, size := range []int{60_000, limits.RecordBytes} {
		request := fmt.Appendf(nil, "%sContent-Length: %d\r\n\r\n%s", head("PUT", "/v1/tenants/hog/records/k", a.tokens[hog]), size+1, largeDocument()[:size])
		a.from(300, func(target clusterfile.Node) { a.hold(target.HTTP, request) })
	}
}

func callsLeftUnread(a *assault, connections int) {
	message := codec.Encode(list(hog, "").GetList())
	wire := calls(200, a.tokens[hog], pb.Homeport_List_FullMethodName, len(message), message)
	a.from(connections, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
}

// callsReset starts calls without a pause, and cancels each as soon as it is sent.
func callsReset(a *assault) {
	message := codec.Encode(get(hog, "").GetGet())
	wire := bytes.NewBuffer(calls(0, "", "", 0, nil))
	framer, headers := http2.NewFramer(wire, nil), newCallHeaders(a.tokens[hog], pb.Homeport_Get_FullMethodName)
	for id := uint32(1); wire.Len() < 256<<10; id += 2 {
		_ = framer.WriteHeaders(headers.frame(id))
		_ = framer.WriteData(id, true, grpcMessage(len(message), message))
		_ = framer.WriteRSTStream(id, http2.ErrCodeCancel)
	}
	a.from(600, func(target clusterfile.Node) { a.pump(target.GRPC, wire.Bytes()) })
}

// streamsWithIndexedHeaders opens streams whose headers take 12 KB in a node, and 20 bytes on the wire.
func streamsWithIndexedHeaders(a *assault) {
	wire := openStreams(200, a.tokens[hog], slices.Repeat([][2]string{{"x-bin", strings.Repeat("a", 3000)}}, 4)...)
	a.from(1000, func(target clusterfile.Node) {
		if conn := a.connect(target.GRPC); conn != nil {
			defer conn.Close()
			_, _ = conn.Write(wire)
			_, _ = io.Copy(io.Discard, conn)
		}
	})
}

// refusalsLeftUnread makes calls that gRPC refuses by itself, before or after it has shown them to the node. Each refusal quotes a header in 14 KB.
func refusalsLeftUnread(a *assault) {
	long := strings.Repeat("\xff", 3500)
	for _, wire := range [][]byte{openStreams(500, "", [2]string{"x-bin", long}), openStreams(250, a.tokens[hog], [2]string{"grpc-encoding", long})} {
		a.from(200, func(target clusterfile.Node) { a.hold(target.GRPC, wire) })
	}
}

func largeCommit(tenant string) *pb.Request {
	var ops []*pb.Op
	for i := range 3 {
		ops = append(ops, &pb.Op{Key: fmt.Sprint("large-", i), Value: largeDocument()})
	}
	return commit(tenant, ops...)
}

// tinyOperations sends what takes thirty times the memory once it is decoded.
func tinyOperations(a *assault) {
	ops := make([]*pb.Op, limits.CommitOps)
	for i := range ops {
		ops[i] = &pb.Op{Key: "k"}
	}
	a.flood(4, a.tokens[hog], pause, batch(1000, commit(hog, ops...)))
}

// failingCommit has the shard read all the hog's large records, and only then find a condition unmet.
func failingCommit() *pb.Request {
	var ops []*pb.Op
	for i := range largeRecords {
		ops = append(ops, &pb.Op{Key: fmt.Sprint("large-", i), IfMatch: new("*")})
	}
	ops[largeRecords-1].IfMatch = new("another")
	return commit(hog, ops...)
}

// repeatedDeletes sends 5 KB that has each replica keep 576 MiB to undo it, and then puts the records back.
func repeatedDeletes(a *assault) {
	var deletes []*pb.Request
	for i := range largeRecords {
		deletes = append(deletes, commit(hog, slices.Repeat([]*pb.Op{{Key: fmt.Sprint("large-", i)}}, largeRecords)...))
	}
	a.flood(1, a.tokens[hog], time.Minute, batch(1, deletes...))
	a.attackers.Go(a.putLargeRecordsBack)
}

func (a *assault) putLargeRecordsBack() {
	<-a.ctx.Done()
	for i := range largeRecords {
		for ctx := context.WithoutCancel(a.ctx); ; {
			if _, err := a.operator.Put(ctx, hog, fmt.Sprint("large-", i), largeDocument()); !errors.Is(err, client.ErrOverloaded) {
				break
			}
		}
	}
}

// swellingRequests sends lists of empty items, which take two bytes each on the wire. Most are in orders that the tokens do not allow.
func swellingRequests(a *assault) {
	move := &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{Tenants: make([]string, limits.MoveTenants)}}}
	losses := &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: make([]string, 3_000_000)}}}
	a.flood(16, a.tokens[hog], pause, batch(40, move))
	a.flood(8, a.tokens[hog], pause, batch(1, losses))
	a.flood(4, a.tokens["shop"], pause, batch(1, losses))
}

// idleStrangers opens more HTTP/2 connections than there is room for, and makes no call on them.
func idleStrangers(a *assault) {
	preface := calls(0, "", "", 0, nil)
	for range 3000 {
		a.attackers.Go(func() { a.hold(a.targets[0].GRPC, preface) })
	}
}

// creations has each request name a tenant of its own, in the neighbour's shard.
func creations(a *assault) {
	var requests []*pb.Request
	for i := 0; len(requests) < limits.BatchRequests; i++ {
		if name := fmt.Sprint("new-", i); pb.ShardOf(name, shards) == pb.ShardOf(hog, shards) {
			requests = append(requests, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: name, Home: pb.East}}})
		}
	}
	a.flood(1, a.tokens["importer"], pause, batch(1, requests...))
}

// wideReads asks for the largest answers that are given, for some of a gigabyte, and for the most lookups.
func wideReads(a *assault) {
	many := func(key string, times int) *pb.Request {
		read := &pb.GetManyRequest{Tenant: hog, Keys: slices.Repeat([]string{key}, times)}
		return &pb.Request{Body: &pb.Request_GetMany{GetMany: read}}
	}
	reversed := list(hog, "")
	reversed.GetList().Reverse = true
	a.flood(4, a.tokens[hog], pause,
		batch(64, many("large-0", 3), many("large-0", limits.PageItems), many("k", limits.PageItems), reversed))
}

func summaries(a *assault) {
	for token, tenant := range map[string]string{a.tokens[hog]: hog, a.tokens["shop"]: ""} {
		ask := &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{
			Tenant: pb.NilIfEmpty(tenant),
		}}
		a.flood(1, token, pause, batch(1024, &pb.Request{Body: ask}))
	}
}
