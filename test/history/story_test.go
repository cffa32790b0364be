package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// story is a small, correct history of the tenant "shop", which each test spoils in one way:
//
//	East writes a=1 and b=2. The link is cut, East writes a=3 and dies. West takes over and writes
//	a=4, then deletes b. East returns, and a=3 is in the ledger.
type story struct {
	History
	now time.Duration

	a1, b2, a3, a4, deleteB *Call
	cut                     *Fault
	// final is what each region will show at the end.
	final map[pb.Region]*ending
}

type ending struct {
	losses   []*pb.Loss
	tenant   *pb.Tenant
	records  map[string]*pb.Record
	logs     map[pb.Region][]*pb.LogEntry
	ledger   []*pb.StrandedWrite
	takeover *pb.Takeover
	tokens   map[string]*pb.Response
	digest   string
}

func newStory() *story {
	s := &story{}
	s.call(pb.East, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "shop", Home: pb.East}}},
		&pb.Response{Body: &pb.Response_CreateTenant{CreateTenant: &pb.CreateTenantResponse{Created: true}}})
	s.a1 = s.commit(pb.East, "k1", put("a", "1"), acknowledged(1, 1))
	s.b2 = s.commit(pb.East, "k2", put("b", "2"), acknowledged(1, 2))
	s.get(pb.West, "b", "token-1.2", found("2", "etag-1.2"))
	s.cut = &Fault{Start: s.now, End: s.now + 10*time.Second, Kind: Cut}
	s.Faults = append(s.Faults, s.cut)
	s.a3 = s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	s.get(pb.East, "a", "token-1.3", found("3", "etag-1.3"))
	s.now = s.cut.End
	s.a4 = s.commit(pb.West, "k4", &pb.Op{Key: "a", Value: []byte("4"), IfMatch: new("etag-1.1")}, acknowledged(2, 3))
	s.deleteB = s.commit(pb.West, "", put("b", ""), acknowledged(2, 4))
	s.get(pb.West, "a", "token-1.3", refused(pb.Code_CODE_STRANDED))
	s.final = map[pb.Region]*ending{pb.East: newEnding(), pb.West: newEnding()}
	return s
}

func newEnding() *ending {
	e := &ending{
		tenant:  &pb.Tenant{Name: "shop", Home: pb.East, Owner: pb.West, Epoch: 2, Seq: 4},
		records: map[string]*pb.Record{"a": {Key: "a", Value: []byte("4"), Etag: "etag-2.3"}},
		logs: map[pb.Region][]*pb.LogEntry{
			pb.East: {entry(1, 1, 1, put("a", "1")), entry(2, 1, 2, put("b", "2")), entry(3, 1, 3, put("a", "3"))},
			pb.West: {entry(1, 2, 3, put("a", "4")), entry(2, 2, 4, put("b", ""))},
		},
		ledger: []*pb.StrandedWrite{{
			Id: "item", Tenant: "shop", Epoch: 1, Seq: 3, Token: "token-1.3", IdempotencyKey: "k3", Term: 2,
			State: pb.StrandedState_STRANDED_STATE_OPEN, Conflict: pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN, ConflictKey: "a",
			Ops: []*pb.StrandedOp{{Key: "a", Before: []byte("1"), Value: []byte("3"), Current: []byte("4")}},
		}},
		takeover: &pb.Takeover{Term: 2, From: pb.East, StrandedWrites: 1},
		tokens:   map[string]*pb.Response{"token-1.3": refused(pb.Code_CODE_STRANDED)},
	}
	e.logs[pb.East][2].Stranded = true
	return e
}

// inBoth changes how the story ends in both regions.
func (s *story) inBoth(change func(*ending)) {
	for _, e := range s.final {
		change(e)
	}
}

// survives adds a last write of West's to the ending.
func (s *story) survives(op *pb.Op) {
	s.inBoth(func(e *ending) {
		e.tenant.Seq++
		e.logs[pb.West] = append(e.logs[pb.West], entry(e.tenant.Seq, 2, e.tenant.Seq, op))
		delete(e.records, op.Key)
		if len(op.Value) > 0 {
			e.records[op.Key] = &pb.Record{Key: op.Key, Value: op.Value, Etag: fmt.Sprintf("etag-2.%d", e.tenant.Seq)}
		}
		e.ledger[0].Ops[0].Current = e.records["a"].GetValue()
	})
}

// goesBack has West's client put a=1 again, which is what the stranded write found.
func (s *story) goesBack() {
	s.commit(pb.West, "k5", put("a", "1"), acknowledged(2, 5))
	s.survives(put("a", "1"))
}

func (s *story) conflictIs(conflict pb.StrandedConflict) {
	s.inBoth(func(e *ending) { e.ledger[0].Conflict = conflict })
}

// vanishes takes a=3 out of the log and the ledger.
func (s *story) vanishes() {
	s.inBoth(func(e *ending) {
		e.logs[pb.East], e.ledger, e.takeover.StrandedWrites = e.logs[pb.East][:2], nil, 0
		e.tokens["token-1.3"] = refused(pb.Code_CODE_LOST)
	})
}

// rivalWrites has East take over in turn and write c=5 under epoch 3, which ends in the ledger too.
// As seq 4 it is built on a=3, and as seq 3 it replaces it.
func (s *story) rivalWrites(seq uint64) {
	s.fault(Rivals, "east")
	token := s.commit(pb.East, "k5", put("c", "5"), acknowledged(3, seq)).Response.GetCommit().Token
	s.inBoth(func(e *ending) {
		e.logs[pb.East] = append(e.logs[pb.East], entry(4, 3, seq, put("c", "5")))
		e.logs[pb.East][3].Stranded = true
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "rival", Tenant: "shop", Epoch: 3, Seq: seq, Token: token, IdempotencyKey: "k5", Term: 2,
			State: pb.StrandedState_STRANDED_STATE_OPEN, Ops: []*pb.StrandedOp{{Key: "c", Value: []byte("5")}},
		})
		e.takeover.StrandedWrites++
		e.tokens[token] = refused(pb.Code_CODE_STRANDED)
	})
}

// strandsInWest has a later takeover strand a fifth write of West's, to the record a, as the item "second".
func (s *story) strandsInWest(key, value string, state pb.StrandedState, conflict pb.StrandedConflict) {
	s.inBoth(func(e *ending) {
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "second", Tenant: "shop", Epoch: 2, Seq: 5, Token: "token-2.5", IdempotencyKey: key, Term: 3, State: state, Conflict: conflict, ConflictKey: "a",
			Ops: []*pb.StrandedOp{{Key: "a", Before: []byte("4"), Value: []byte(value), Current: []byte("4")}},
		})
		e.takeover.StrandedWrites++
		e.tenant.Epoch, e.tokens["token-2.5"] = 4, refused(pb.Code_CODE_STRANDED)
	})
}

// strandsResolvingCommit strands a commit that resolves a=3 and puts a record of stock, which a client then puts again.
// The commit is listed with the conflict `guard`, on that key. If that state is discarded, so is a=3.
func (s *story) strandsResolvingCommit(key string, state pb.StrandedState) {
	stock := put("stock-1", `{"n":1}`)
	first := s.commit(pb.West, "k5", put("c", "5"), acknowledged(2, 5)).Request.GetCommit()
	first.Ops = append(first.Ops, stock)
	first.Resolves = []string{"item"}
	s.strandsInWest("k5", "5", pb.StrandedState_STRANDED_STATE_OPEN, pb.StrandedConflict_STRANDED_CONFLICT_GUARD)
	later := put("stock-1", `{"n":2}`)
	s.commit(pb.West, "k6", later, unknown())
	s.survives(later)
	s.inBoth(func(e *ending) {
		e.logs[pb.West][2].Epoch = 4
		item := e.ledger[1]
		item.ConflictKey, item.Resolves = key, first.Resolves
		item.Ops = []*pb.StrandedOp{
			{Key: "c", Value: []byte("5")}, {Key: stock.Key, Value: stock.Value, Current: later.Value},
		}
	})
	if state == discarded {
		s.resolve(&pb.ResolveRequest{Discard: true}, discarded)
		s.ledgerSays(discarded)
	}
}

// filesRequest sends a write that is refused, and has the ledger list one of some value with an unknown outcome.
func (s *story) filesRequest(value string, state pb.StrandedState) {
	s.commit(pb.West, "k5", put("c", "5"), refused(pb.Code_CODE_QUOTA_EXCEEDED))
	s.inBoth(func(e *ending) {
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "request", Tenant: "shop", Epoch: 2, IdempotencyKey: "k5", State: state, OutcomeUnknown: true,
			Ops: []*pb.StrandedOp{{Key: "c", Value: []byte(value)}},
		})
	})
}

// filesRecord is filesRequest for an item that was made up from a record after a loss of disks, and so has no idempotency key.
func (s *story) filesRecord(value string) {
	s.filesRequest(value, pb.StrandedState_STRANDED_STATE_OPEN)
	s.fault(LostDisks, "west")
	s.inBoth(func(e *ending) {
		item := e.ledger[len(e.ledger)-1]
		item.IdempotencyKey, item.Incomplete = "", true
	})
}

// filesAttemptAt is filesRecord for the record of a4, which was also sent to East at that time, and not answered there.
func (s *story) filesAttemptAt(at time.Duration) {
	attempt := s.commit(pb.East, "k4", s.a4.Request.GetCommit().Ops[0], unknown())
	attempt.Start, attempt.End = at, at+time.Millisecond
	s.filesRecord("5")
	s.inBoth(func(e *ending) { e.ledger[len(e.ledger)-1].Ops = []*pb.StrandedOp{{Key: "a", Value: []byte("4")}} })
}

// filesHalfACommit is filesRecord for a commit that also put d=5.
func (s *story) filesHalfACommit() {
	s.filesRecord("5")
	commit := s.Calls[len(s.Calls)-1].Request.GetCommit()
	commit.Ops = append(commit.Ops, put("d", "5"))
}

// filesUnansweredRequest is filesRequest for a write whose client was told no outcome, and lists a possible loss.
func (s *story) filesUnansweredRequest(window *pb.LossWindow) {
	s.commit(pb.West, "k5", put("c", "5"), unknown())
	s.filesRequest("5", pb.StrandedState_STRANDED_STATE_OPEN)
	s.listsLoss(window)
}

// writesMuchLater has West acknowledge a write, at offset 5, when no earlier request can still start.
func (s *story) writesMuchLater() {
	s.now += time.Minute
	s.commit(pb.West, "k6", put("d", "6"), acknowledged(2, 5))
	s.survives(put("d", "6"))
}

// filesKeylessDelete sends the same delete without a key once for each answer. The ledger has it once, with an unknown outcome.
func (s *story) filesKeylessDelete(answers ...*pb.Response) {
	for _, answer := range answers {
		s.commit(pb.West, "", put("c", ""), answer)
	}
	s.inBoth(func(e *ending) {
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "request", Tenant: "shop", Epoch: 2, State: pb.StrandedState_STRANDED_STATE_OPEN, OutcomeUnknown: true,
			Ops: []*pb.StrandedOp{{Key: "c"}},
		})
	})
	s.listsLoss(&pb.LossWindow{Log: "west.0"})
}

// losesDeleteAndMakesOne has West acknowledge a delete and lose it with its disks. The log has a delete that no answer names.
func (s *story) losesDeleteAndMakesOne() {
	token := s.commit(pb.West, "k5", put("b", ""), acknowledged(2, 6)).Response.GetCommit().Token
	s.fault(LostDisks, "west")
	s.survives(put("b", ""))
	s.inBoth(func(e *ending) {
		e.tokens[token], e.takeover.LossWindows = refused(pb.Code_CODE_LOST), []*pb.LossWindow{{Log: "west.0"}}
	})
	s.listsLoss(&pb.LossWindow{Log: "west.0"})
}

// filesCreation has the ledger list the tenant's creation with an unknown outcome.
func (s *story) filesCreation() {
	s.inBoth(func(e *ending) {
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "creation", Kind: pb.KindCreation, Tenant: "shop", Home: pb.East, OutcomeUnknown: true,
			State: pb.StrandedState_STRANDED_STATE_OPEN, Conflict: pb.StrandedConflict_STRANDED_CONFLICT_TENANT,
		})
	})
}

// replaysBeforeStrandedDelete strands a delete of a, and then has a=3 replayed. The delete is listed with that conflict.
func (s *story) replaysBeforeStrandedDelete(conflict pb.StrandedConflict) {
	s.commit(pb.West, "k5", put("a", ""), acknowledged(2, 5))
	s.strandsInWest("k5", "", pb.StrandedState_STRANDED_STATE_OPEN, conflict)
	s.resolve(&pb.ResolveRequest{Force: true}, replayed)
	s.survives(put("a", "3"))
	s.ledgerSays(replayed)
	s.inBoth(func(e *ending) { e.logs[pb.West][2].Epoch, e.ledger[1].Ops[0].Current = 4, []byte("3") })
}

// forcesOutOfOrder is like replaysBeforeStrandedDelete, but East's a=7 was stranded after a=3, and is forced before it.
func (s *story) forcesOutOfOrder(conflict pb.StrandedConflict) {
	s.commit(pb.East, "k7", put("a", "7"), acknowledged(1, 4))
	s.Calls[len(s.Calls)-1].Start, s.Calls[len(s.Calls)-1].End = s.a3.End+1, s.a3.End+2
	s.commit(pb.West, "k5", put("a", ""), acknowledged(2, 5))
	s.strandsInWest("k5", "", pb.StrandedState_STRANDED_STATE_OPEN, conflict)
	s.call(pb.West, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: "next", Force: true}}}, unknown())
	s.survives(put("a", "7"))
	s.resolve(&pb.ResolveRequest{Force: true}, replayed)
	s.survives(put("a", "3"))
	s.ledgerSays(replayed)
	s.inBoth(func(e *ending) {
		e.logs[pb.West][2].Epoch, e.logs[pb.West][3].Epoch, e.ledger[1].Ops[0].Current = 4, 4, []byte("3")
		e.logs[pb.East] = append(e.logs[pb.East], entry(4, 1, 4, put("a", "7")))
		e.logs[pb.East][3].Stranded, e.tokens["token-1.4"] = true, refused(pb.Code_CODE_STRANDED)
		e.ledger = slices.Insert(e.ledger, 1, &pb.StrandedWrite{
			Id: "next", Tenant: "shop", Epoch: 1, Seq: 4, Token: "token-1.4", IdempotencyKey: "k7", Term: 2, State: replayed,
			Ops: []*pb.StrandedOp{{Key: "a", Before: []byte("3"), Value: []byte("7"), Current: []byte("3")}},
		})
		e.takeover.StrandedWrites++
	})
}

// forcesOverLaterWrite is like replaysBeforeStrandedDelete, but a client has put a=6 since the delete, and a=3 is forced over that.
func (s *story) forcesOverLaterWrite(conflict pb.StrandedConflict) {
	s.commit(pb.West, "k5", put("a", ""), acknowledged(2, 5))
	s.strandsInWest("k5", "", pb.StrandedState_STRANDED_STATE_OPEN, conflict)
	s.commit(pb.West, "k6", put("a", "6"), unknown())
	s.survives(put("a", "6"))
	s.resolve(&pb.ResolveRequest{Force: true}, replayed)
	s.survives(put("a", "3"))
	s.ledgerSays(replayed)
	s.inBoth(func(e *ending) {
		e.logs[pb.West][2].Epoch, e.logs[pb.West][3].Epoch, e.ledger[1].Ops[0].Current = 4, 4, []byte("3")
	})
}

// strandsForcedReplay strands a replay of a=3, which had been forced over a=4. The record is as the replay found it, but not as its original did.
func (s *story) strandsForcedReplay(conflict pb.StrandedConflict) {
	s.call(pb.West, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: "item", Force: true}}}, unknown())
	s.strandsInWest("k3", "3", pb.StrandedState_STRANDED_STATE_OPEN, conflict)
}

// discardsAfterStrandedReplay strands a replay of a=3, and then has a=3 discarded. The replay ends in that state.
func (s *story) discardsAfterStrandedReplay(state pb.StrandedState) {
	s.call(pb.West, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: "item", Force: true}}}, unknown())
	s.strandsInWest("k3", "3", state, 0)
	s.resolve(&pb.ResolveRequest{Discard: true}, discarded)
	s.ledgerSays(discarded)
}

// discardsRequestAfterStrandedReplay files a request for a=5 that has no key and was made at the time 7. A replay with some key
// and value is stranded, and ends discarded, as does the request. Only the item with that ID is asked to be.
func (s *story) discardsRequestAfterStrandedReplay(id, key, value string) {
	s.commit(pb.West, "", put("a", "5"), unknown())
	s.commit(pb.West, key, put("a", "6"), unknown())
	s.fault(LostDisks, "west")
	s.call(pb.West, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: "request", Force: true}}}, unknown())
	s.strandsInWest(key, value, discarded, 0)
	s.call(pb.West, &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Discard: true}}}, unknown())
	s.inBoth(func(e *ending) {
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "request", Tenant: "shop", Epoch: 2, State: discarded, OutcomeUnknown: true, WrittenUnixMs: 7,
			Ops: []*pb.StrandedOp{{Key: "a", Value: []byte("5")}},
		})
	})
}

// repeatsSeq has West lose its disks, and much later give the epoch and seq of its last write to another.
func (s *story) repeatsSeq() {
	s.now += 2 * longestLease
	twin := acknowledged(2, 3)
	twin.GetCommit().Token, twin.GetCommit().Etag = "token-twin", "etag-twin"
	s.commit(pb.West, "k5", put("c", "5"), twin)
	s.fault(LostDisks, "west")
}

func (s *story) vouchesFor(region pb.Region) {
	s.call(region, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "region"}}}, &pb.Response{})
}

// losesWrite has East take over in turn and write a key, which it then loses with its disks.
func (s *story) losesWrite(key string, epoch, seq uint64) {
	s.fault(Rivals, "east")
	token := s.commit(pb.East, key, put(key, "5"), acknowledged(epoch, seq)).Response.GetCommit().Token
	s.fault(LostDisks, "east")
	s.inBoth(func(e *ending) {
		e.tokens[token] = refused(pb.Code_CODE_LOST)
		e.takeover.LossWindows = []*pb.LossWindow{{Log: "east.0", AfterOffset: 3}}
	})
}

// repeatsLostWrite has East repeat the answer for seq 4 after it has written under a later epoch.
func (s *story) repeatsLostWrite(laterSeq uint64) {
	s.listsLoss(&pb.LossWindow{Log: "east.0"})
	s.losesWrite("c", 3, 4)
	s.losesWrite("d", 5, laterSeq)
	s.commit(pb.East, "c", put("c", "5"), acknowledged(3, 4))
}

// writesBelowLostEpoch has West go on under epoch 2, long after East lost a write of epoch 3.
func (s *story) writesBelowLostEpoch() {
	s.listsLoss(&pb.LossWindow{Log: "east.0"})
	s.losesWrite("c", 3, 4)
	s.now += time.Hour
	s.commit(pb.West, "k6", put("d", "6"), acknowledged(2, 5))
	s.survives(put("d", "6"))
}

// revivesFirstAttempt has West acknowledge c=5, and return on old disks that hold an uncommitted attempt at it, with that ETag.
func (s *story) revivesFirstAttempt(etag string) {
	s.commit(pb.West, "k5", put("c", "5"), acknowledged(2, 5))
	s.fault(LostDisks, "west")
	s.fault(OldDisks, "west")
	s.survives(put("c", "5"))
	s.commit(pb.West, "k6", put("d", "6"), acknowledged(2, 6))
	s.survives(put("d", "6"))
	s.listsLoss(&pb.LossWindow{Log: "west.0"})
	s.inBoth(func(e *ending) { e.records["c"].Etag, e.tokens["token-2.5"] = etag, refused(pb.Code_CODE_LOST) })
}

func (s *story) forgetsBefore() {
	s.inBoth(func(e *ending) { e.ledger[0].BeforeUnknown, e.ledger[0].Ops[0].Before = true, nil })
}

func (s *story) itemHasKey(key string, incomplete bool) {
	s.inBoth(func(e *ending) { e.ledger[0].IdempotencyKey, e.ledger[0].Incomplete = key, incomplete })
}

// lacks adds an operation to the commit of a=3, whose item is incomplete and goes without it.
func (s *story) lacks(op *pb.Op) {
	commit := s.a3.Request.GetCommit()
	commit.Ops = append(commit.Ops, op)
	s.itemHasKey("", true)
}

// lacksAfterLoss is like lacks, and East has lost its disks.
func (s *story) lacksAfterLoss(op *pb.Op) {
	s.lacks(op)
	s.fault(LostDisks, "east")
}

// renames is like lacksAfterLoss. The item has a token that no client was given, and the client's own gets that answer.
func (s *story) renames(answer pb.Code) {
	s.lacksAfterLoss(put("c", ""))
	s.inBoth(func(e *ending) {
		e.ledger[0].Token, e.tokens["token-1.3"] = "another", refused(answer)
		e.takeover.LossWindows = []*pb.LossWindow{{Log: "east.0", AfterOffset: 2}}
		e.losses = []*pb.Loss{{Window: e.takeover.LossWindows[0], Tenants: []string{"shop"}}}
	})
}

// strandsNext has East write once more after a=3.
func (s *story) strandsNext(op *pb.Op) {
	next := s.commit(pb.East, "k7", op, acknowledged(1, 4))
	next.Start, next.End = s.a3.End+1, s.a3.End+2
	s.inBoth(func(e *ending) {
		e.logs[pb.East] = append(e.logs[pb.East], entry(4, 1, 4, op))
		e.logs[pb.East][3].Stranded, e.tokens["token-1.4"] = true, refused(pb.Code_CODE_STRANDED)
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "next", Tenant: "shop", Epoch: 1, Seq: 4, Token: "token-1.4", IdempotencyKey: "k7", Term: 2, BeforeUnknown: true,
			State: pb.StrandedState_STRANDED_STATE_OPEN, Conflict: pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN,
			Ops: []*pb.StrandedOp{{Key: op.Key, Value: op.Value}},
		})
		e.takeover.StrandedWrites++
	})
}

// filesFirstWriteInWest replaces the story. The tenant is created in West, under epoch 2. Its only write is sent twice and
// survives, and its record is filed all the same. Those are the answers to any further creations.
func (s *story) filesFirstWriteInWest(creations ...*pb.Response) {
	s.History = History{}
	created := &pb.CreateTenantResponse{Created: true, Tenant: &pb.Tenant{Name: "shop", Home: pb.West, Owner: pb.West, Epoch: 2}}
	for _, answer := range append(creations, &pb.Response{Body: &pb.Response_CreateTenant{CreateTenant: created}}) {
		s.call(pb.West, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "shop", Home: pb.West}}}, answer)
	}
	s.commit(pb.West, "k1", put("a", "1"), unknown())
	s.commit(pb.West, "k1", put("a", "1"), acknowledged(2, 1))
	s.fault(LostDisks, "west")
	s.inBoth(func(e *ending) {
		e.tenant.Home, e.tenant.Seq, e.takeover.StrandedWrites = pb.West, 1, 0
		e.records = map[string]*pb.Record{"a": record("a", "1", "etag-2.1")}
		e.logs = map[pb.Region][]*pb.LogEntry{pb.West: {entry(1, 2, 1, put("a", "1"))}}
		e.ledger = []*pb.StrandedWrite{{
			Id: "record", Tenant: "shop", Epoch: 2, State: pb.StrandedState_STRANDED_STATE_OPEN, OutcomeUnknown: true, Incomplete: true,
			Ops: []*pb.StrandedOp{{Key: "a", Value: []byte("1")}},
		}}
	})
}

func (s *story) ledgerSays(state pb.StrandedState) {
	s.inBoth(func(e *ending) { e.ledger[0].State, e.ledger[0].Conflict = state, 0 })
}

func (s *story) fault(kind, target string) {
	s.Faults = append(s.Faults, &Fault{Start: s.now, End: s.now + time.Minute, Kind: kind, Target: target})
}

func (s *story) call(region pb.Region, request *pb.Request, response *pb.Response) *Call {
	c := s.timed(region, request, response)
	s.Calls = append(s.Calls, c)
	return c
}

func (s *story) timed(region pb.Region, request *pb.Request, response *pb.Response) *Call {
	s.now += 30 * time.Millisecond
	return &Call{
		Start: s.now - 20*time.Millisecond, End: s.now - 10*time.Millisecond,
		Region: region, Node: region.Name() + "-0", Request: request, Response: response,
	}
}

func (s *story) commit(region pb.Region, key string, op *pb.Op, response *pb.Response) *Call {
	commit := &pb.CommitRequest{Tenant: "shop", IdempotencyKey: pb.NilIfEmpty(key), Ops: []*pb.Op{op}}
	return s.call(region, &pb.Request{Body: &pb.Request_Commit{Commit: commit}}, response)
}

func (s *story) get(region pb.Region, key, after string, response *pb.Response) *Call {
	return s.call(region, &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: "shop", Key: key, After: pb.NilIfEmpty(after),
	}}}, response)
}

func (s *story) list(region pb.Region, seq uint64, records ...*pb.Record) *Call {
	return s.call(region, &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "shop"}}},
		&pb.Response{Body: &pb.Response_List{List: &pb.ListResponse{Items: records, Epoch: 2, Seq: seq}}})
}

func (s *story) resolve(request *pb.ResolveRequest, state pb.StrandedState) {
	request.Id = "item"
	s.call(pb.West, &pb.Request{Body: &pb.Request_Resolve{Resolve: request}},
		&pb.Response{Body: &pb.Response_Resolved{Resolved: &pb.StrandedWrite{Id: "item", State: state}}})
}

func (s *story) listsLoss(window *pb.LossWindow) {
	s.inBoth(func(e *ending) { e.losses = []*pb.Loss{{Window: window, Tenants: []string{"shop"}}} })
}

// hasListedLoss has a client ask for the possible losses, and be told of one. The one that listsLoss adds has an empty ID.
func (s *story) hasListedLoss(id string) {
	s.call(pb.West, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}},
		&pb.Response{Body: &pb.Response_ListLosses{ListLosses: &pb.ListLossesResponse{Items: []*pb.Loss{{Id: id}}}}})
}

// inCut moves a call into the cut, long enough after its start for it to have been noticed.
func (s *story) inCut(c *Call) { c.Start, c.End = s.cut.Start+5*time.Second, s.cut.Start+6*time.Second }

// observed ends the story with the final observations.
func (s *story) observed() (*History, error) {
	return &s.History, s.Observe(func(region pb.Region, request *pb.Request) *Call {
		return s.timed(region, request, s.final[region].answer(request))
	})
}

func (e *ending) answer(request *pb.Request) *pb.Response {
	response := &pb.Response{}
	switch body := request.Body.(type) {
	case *pb.Request_ListTenants:
		tenant := e.tenant.CloneVT()
		for _, r := range e.records {
			tenant.Records, tenant.Bytes = tenant.Records+1, tenant.Bytes+uint64(len(r.Key)+len(r.Value))
		}
		response.Body = &pb.Response_ListTenants{ListTenants: &pb.ListTenantsResponse{Items: []*pb.Tenant{tenant}}}
	case *pb.Request_List:
		page := &pb.ListResponse{Epoch: e.tenant.Epoch, Seq: e.tenant.Seq}
		for _, key := range slices.Sorted(maps.Keys(e.records)) {
			page.Items = append(page.Items, e.records[key])
		}
		response.Body = &pb.Response_List{List: page}
	case *pb.Request_Status:
		response.Body = &pb.Response_Status{Status: &pb.StatusResponse{ShardCount: 1}}
	case *pb.Request_ReadLog:
		page := &pb.ReadLogResponse{}
		if body.ReadLog.After == nil {
			page.Items = e.logs[body.ReadLog.Origin]
		}
		response.Body = &pb.Response_ReadLog{ReadLog: page}
	case *pb.Request_ListStranded:
		response.Body = &pb.Response_ListStranded{ListStranded: &pb.ListStrandedResponse{Items: e.ledger}}
	case *pb.Request_ListTakeovers:
		response.Body = &pb.Response_ListTakeovers{ListTakeovers: &pb.ListTakeoversResponse{Items: []*pb.Takeover{e.takeover}}}
	case *pb.Request_ListLosses:
		response.Body = &pb.Response_ListLosses{ListLosses: &pb.ListLossesResponse{Items: e.losses}}
	case *pb.Request_Digest:
		response.Body = &pb.Response_Digest{Digest: &pb.DigestResponse{Digest: e.digest, Tenants: 1, Records: uint64(len(e.records))}}
	case *pb.Request_Get:
		if refusal := e.tokens[body.Get.GetAfter()]; refusal != nil {
			return refusal
		} else if record := e.records[body.Get.Key]; record != nil {
			return found(string(record.Value), record.Etag)
		}
		return refused(pb.Code_CODE_NOT_FOUND)
	}
	return response
}

func put(key, value string) *pb.Op { return &pb.Op{Key: key, Value: []byte(value)} }

func record(key, value, etag string) *pb.Record {
	return &pb.Record{Key: key, Value: []byte(value), Etag: etag}
}

func entry(offset, epoch, seq uint64, op *pb.Op) *pb.LogEntry {
	return &pb.LogEntry{Offset: offset, Kind: "write", Tenant: "shop", Epoch: epoch, Seq: seq, Ops: []*pb.Op{op}}
}

func acknowledged(epoch, seq uint64) *pb.Response {
	return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{
		Epoch: epoch, Seq: seq, Token: fmt.Sprintf("token-%d.%d", epoch, seq), Etag: fmt.Sprintf("etag-%d.%d", epoch, seq),
	}}}
}

func found(value, etag string) *pb.Response {
	return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: []byte(value), Etag: etag}}}
}

func refused(code pb.Code) *pb.Response { return pb.Errorf(code, "refused").Response() }

func provisional() *pb.Response {
	return (&pb.Error{Code: pb.Code_CODE_STRANDED, Provisional: true}).Response()
}

func unknown() *pb.Response { return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "timed out").Response() }
