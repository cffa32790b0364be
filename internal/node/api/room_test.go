package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Under the hash without a secret, these two accounts have the same two cells.
func TestNobodyCanNameATenantThatIsTakenForANeighbour(t *testing.T) {
	s, _ := start(t, &script{})
	s.memory.Charge(quota.Holding{Account: quota.AccountOf("app", "t21501517"), Bytes: memoryBytes * 5 / 8})
	if !s.memory.Fits(quota.Holding{Account: quota.AccountOf("shop", "shop"), Bytes: 1 << 20}) {
		t.Error("the neighbour is charged for what the application holds")
	}
}

func commitOf(id uint64, documents, size int) *pb.Request {
	commit := &pb.CommitRequest{Tenant: "acme"}
	for i := range documents {
		commit.Ops = append(commit.Ops, &pb.Op{Key: string(rune('a' + i)), Value: bytes.Repeat([]byte("1"), size)})
	}
	return &pb.Request{Id: id, Body: &pb.Request_Commit{Commit: commit}}
}

// Two large commits are let in, and then a flood takes all that it may, which leaves their tenant over its share.
func TestASmallWriteIsServedBesideLargeOnesAndANeighboursFlood(t *testing.T) {
	backend := &script{serve: func(request *pb.Request, reply func(*pb.Response)) {
		if request.SizeVT() < 1000 {
			reply(&pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{}}})
		}
	}}
	s, _ := start(t, backend)
	caller := dialFrames(t, s, tenantToken)
	caller.send(commitOf(1, 4, 1_000_000))
	caller.send(commitOf(2, 4, 1_000_000))
	await(func() bool { return backend.submitted.Load() == 2 })
	takeShare(s, quota.AccountOf("hog", "hog"))
	caller.send(commitOf(3, 1, 1))
	if refusal := caller.answers(t, 1)[3].GetError(); refusal != nil {
		t.Errorf("the small write got %v", refusal)
	}
}

// The credential's two floods take its share. Another's then takes half of the rest, which leaves it over that share.
func TestAListIsServedBesideItsOwnCredentialsFloodAndAnothers(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }))
	caller := dialFrames(t, s, tenantToken)
	takeShare(s, quota.AccountOf("shop", "statuses"))
	takeShare(s, quota.AccountOf("shop", "takeovers"))
	takeShare(s, quota.AccountOf("hog", "hog"))
	for name, read := range map[string]*pb.Request{
		"list":     {Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme"}}},
		"get many": {Body: &pb.Request_GetMany{GetMany: &pb.GetManyRequest{Tenant: "acme", Keys: []string{"k"}}}},
		"snapshot": {Body: &pb.Request_Snapshot{Snapshot: &pb.SnapshotRequest{Tenant: "acme"}}},
	} {
		caller.send(read, commitOf(1, 1, 1))
		for id, answer := range caller.answers(t, 2) {
			if refusal := answer.GetError(); refusal != nil {
				t.Errorf("of a %s and a write, request %d got %v", name, id, refusal)
			}
		}
	}
}

// takeShare holds all that a flood could.
func takeShare(s *Server, account quota.Account) {
	for s.memory.Reserve(quota.Holding{Account: account, Bytes: 16 << 10}) {
	}
}

// largestItem has as many documents as an item of the ledger can show.
func largestItem() *pb.StrandedWrite {
	item, document := &pb.StrandedWrite{Id: "id", Tenant: "acme", State: pb.StrandedState_STRANDED_STATE_OPEN}, bytes.Repeat([]byte("1"), limits.RecordBytes)
	for range limits.CommitBytes / limits.RecordBytes {
		item.Ops = append(item.Ops, &pb.StrandedOp{Key: "k", Before: document, Value: document, Current: document})
	}
	return item
}

func TestTheSmallestNodeListsTheLargestItemOfTheLedger(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response {
		return &pb.Response{Body: &pb.Response_ListStranded{ListStranded: &pb.ListStrandedResponse{Items: []*pb.StrandedWrite{largestItem()}}}}
	}))
	s.memory = quota.NewMemory(32 << 20)
	if answer := serveHTTPFor(tenantToken, s, httptest.NewRequest(http.MethodGet, "/v1/stranded?tenant=acme&limit=1", nil)); answer.Code != http.StatusOK {
		t.Errorf("an idle node answered %s", answer.Body)
	}
}

// Each request reserves less than its answer takes, and no answer leaves.
func TestUnreadAnswersStayWithinTheirTenantsShare(t *testing.T) {
	discard := &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: "id", Discard: true}}}
	for name, c := range map[string]struct {
		request  *pb.Request
		response *pb.Response
		count    int
	}{
		"small records": {get(0, "acme"), record(make([]byte, 3900)), 20_000},
		"discards":      {discard, &pb.Response{Body: &pb.Response_Resolved{Resolved: largestItem()}}, 20},
	} {
		s, _ := start(t, &script{})
		caller, passes := &pb.Credential{Name: "shop", Tenant: "acme"}, make([]pass, c.count)
		for i := range passes {
			passes[i] = s.passFor(caller, c.request, c.request.SizeVT())
			s.memory.Charge(passes[i].held)
		}
		b := s.newBatch(nil, caller, passes, 1, func(a answer) {
			if refusal := a.GetError(); refusal != nil && refusal.OutcomeUnknown != c.request.Writes() {
				t.Fatalf("%s: in place of an answer came %v", name, refusal)
			}
		})
		for i := range passes {
			c.response.Id = uint64(i)
			b.answer(c.response)
		}
		if held := s.memory.Held(); held > memoryBytes/2 {
			t.Errorf("%s: one tenant holds %d of %d bytes", name, held, memoryBytes)
		}
	}
}

// The caller has a stream open throughout, so its connection is never without a call.
func TestCallsThatAreResetLeaveNothingOnTheirConnection(t *testing.T) {
	s, _ := start(t, &script{})
	c := newRawCaller(t, s)
	c.begin(pb.Homeport_Exchange_FullMethodName)
	c.settle()
	quiet := s.connections.Known.Held()
	expectQuiet := func(what string) {
		const headers = 4 << 10
		for end := time.Now().Add(30 * time.Second); s.connections.Known.Held() > quiet+headers; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%s left %d bytes on the connection", what, s.connections.Known.Held()-quiet)
			}
		}
	}

	upload := c.begin(pb.Homeport_Commit_FullMethodName)
	must(0, c.WriteData(upload, false, []byte("\x00\x00\x10\x00\x00"+strings.Repeat("x", 16_000))))
	must(0, c.WriteRSTStream(upload, http2.ErrCodeCancel))
	must(0, c.WriteData(upload, false, make([]byte, 16_000)))
	c.settle()
	expectQuiet("an upload")

	// gRPC frees an answer that is waiting when its call is reset, but not one that it is handed just after.
	call := &grpcCall{from: &grpcConnection{securedConnection: &securedConnection{raw: onlyConnection(s).Value()}}, serving: true}
	p := newParcel(call.from.raw)
	response := record(make([]byte, 200_000))
	p.encode(response, response.SizeVT())
	p.handOver().buffer(call)
	call.served()
	expectQuiet("an answer")
}

// untaken is the connection of a caller who reads nothing until the test ends.
type untaken struct {
	*httptest.ResponseRecorder
	t *testing.T
	// answered is given the status and the length of the answer.
	answered chan<- [2]int
}

func (w untaken) Write(body []byte) (int, error) {
	w.answered <- [2]int{w.Code, len(body)}
	<-w.t.Context().Done()
	return len(body), nil
}

func TestAnAdminsUnreadAnswersAreCharged(t *testing.T) {
	const callers = 48
	text := `"` + strings.Repeat("x", limits.RecordBytes) + `"`
	for path, response := range map[string]*pb.Response{
		"/v1/changes": {Body: &pb.Response_Changes{Changes: &pb.ChangesResponse{Next: text}}},
		"/v1/tenants": {Body: &pb.Response_ListTenants{ListTenants: &pb.ListTenantsResponse{Next: text}}},
	} {
		s, _ := start(t, answering(func(*pb.Request) *pb.Response { return response.CloneVT() }))
		answered := make(chan [2]int)
		for range callers {
			request := httptest.NewRequest(http.MethodGet, path, nil)
			go serveHTTPTo(untaken{httptest.NewRecorder(), t, answered}, adminToken, s, request)
		}
		unread := 0
		for range callers {
			if answer := <-answered; answer[0] == http.StatusOK {
				unread += answer[1]
			}
		}
		if held := s.memory.Held() + s.operatorMemory.Held(); unread == 0 || unread > held {
			t.Errorf("%s: %d bytes of answers are unread, and %d are charged for", path, unread, held)
		}
	}
}

func TestPagesOfDocumentsTakeNoneOfTheOperatorsMemory(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	caller := dialFrames(t, s, adminToken)
	caller.send(
		&pb.Request{Body: &pb.Request_Changes{Changes: &pb.ChangesRequest{}}},
		&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	<-held
	<-held
	if taken := s.operatorMemory.Held(); taken > 0 {
		t.Errorf("they hold %d bytes of it", taken)
	}
}
