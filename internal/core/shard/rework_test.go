package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const stockDocument = `{"n":10,"m":10,"o":{"p":10,"q":10},"l":[10],"s":"open"}`

// stocked returns shards that both have that document under the key a.
func stocked(t *testing.T) (east, west *lone, etag string) {
	east, west = peerShards(t)
	etag = east.make(putOp("a", stockDocument)).Etag
	east.deliverAll(west)
	return east, west, etag
}

func (l *lone) makeEach(ops []*pb.Op) {
	for _, op := range ops {
		l.make(op)
	}
}

func (l *lone) tryReplay(item *pb.StrandedWrite, force bool) *pb.Response {
	request := &pb.ResolveRequest{Id: item.Id, Force: force}
	response := l.do(resolveCommand(request))
	if apply.MayAdviseForce(request, response.GetError()) {
		return l.ExplainRefusal(item.Id, response.GetError()).Response()
	}
	return response
}

func TestWhatAStrandedChangeConflictsWith(t *testing.T) {
	add := func(path string) *pb.Op { return addOp("a", path, -4) }
	merge := func(patch string) *pb.Op { return mergeOp("a", patch) }
	put, remove := putOp("a", stockDocument), putOp("a", "")
	type since = []*pb.Op
	for _, c := range []struct {
		stranded *pb.Op
		since    since
		want     pb.StrandedConflict
	}{
		{add("/n"), nil, rules.NoConflict},
		{add("/n"), since{add("/n"), merge(`{"m":1,"o":null}`)}, rules.NoConflict},
		{add("/o/p"), since{merge(`{"o":{"q":1}}`)}, rules.NoConflict},
		{add("/n"), since{put}, rules.ConflictWritten},
		{add("/n"), since{put, add("/m")}, rules.ConflictWritten},
		{add("/n"), since{add("/m"), put}, rules.ConflictWritten},
		{add("/n"), since{add("/m"), remove}, rules.ConflictWritten},
		{add("/n"), since{remove, put, add("/m")}, rules.ConflictWritten},
		{add("/n"), since{merge(`{"n":10}`), add("/n"), merge(`{"m":1}`)}, rules.ConflictWritten},
		{add("/o/p"), since{merge(`{"o":null}`)}, rules.ConflictWritten},
		{add("/l/0"), since{merge(`{"l":[20]}`)}, rules.ConflictWritten},
		{add("/n"), since{add("/n"), add("/n")}, rules.ConflictGuard},

		{merge(`{"n":1,"o":{"p":null}}`), since{add("/m"), add("/o/q"), merge(`{"s":1,"o":{"r":1}}`)}, rules.NoConflict},
		{merge(`{"new":{"x":1}}`), since{merge(`{"new":{"y":1}}`)}, rules.NoConflict},
		{merge(`{"n":1}`), since{put, add("/m")}, rules.ConflictWritten},
		{merge(`{"n":1}`), since{remove}, rules.ConflictWritten},
		{merge(`{"n":1}`), since{add("/n"), addOp("a", "/n", 4)}, rules.ConflictWritten},
		{merge(`{"s":"packed"}`), since{merge(`{"\u0073":"open"}`)}, rules.ConflictWritten},
		{merge(`{"o":null}`), since{add("/o/q")}, rules.ConflictWritten},
		{merge(`{"o":{"p":1}}`), since{merge(`{"o":null}`)}, rules.ConflictWritten},
		{merge(`{"n":{"x":1}}`), since{add("/n")}, rules.ConflictWritten},
		{merge(`{"l":{"x":1}}`), since{add("/l/0")}, rules.ConflictWritten},
		{merge(`7`), since{add("/o/q")}, rules.ConflictWritten},

		{checkOp("a", `{"/s":"open"}`), since{put}, rules.NoConflict},
		{checkOp("a", `{"/s":"open"}`), since{merge(`{"s":"shut"}`)}, rules.ConflictGuard},
		{checkOp("a", ""), since{remove}, rules.ConflictGuard},
		{&pb.Op{Key: "a", Check: true, IfMatch: new("its")}, nil, rules.NoConflict},
		{&pb.Op{Key: "a", Check: true, IfMatch: new("its")}, since{add("/m")}, rules.ConflictGuard},
		{&pb.Op{Key: "b", Check: true, IfAbsent: true}, since{putOp("b", "1")}, rules.ConflictGuard},
		{&pb.Op{Key: "a", Add: add("/n").Add, If: []byte(`{"/m":10}`)}, since{add("/m")}, rules.ConflictGuard},
		{&pb.Op{Key: "a", Add: add("/n").Add, IfMatch: new("its")}, since{add("/m")}, rules.ConflictWritten},
		{put, since{add("/m")}, rules.ConflictWritten},
	} {
		t.Run(fmt.Sprint(c.stranded, c.since), func(t *testing.T) {
			east, west, etag := stocked(t)
			if c.stranded.GetIfMatch() != "" {
				c.stranded.IfMatch = pb.NilIfEmpty(etag)
			}
			east.make(c.stranded)
			west.takeOver()
			west.makeEach(c.since)
			east.rejoin(west)
			east.wantVerdicts(c.want)
			west.wantVerdicts(c.want)
			item, inEast := west.ledger()[0], east.ledger()[0]
			if refusal := west.tryReplay(item, false).GetError(); (refusal == nil) != (c.want == rules.NoConflict) {
				t.Errorf("the replay was answered %v", refusal)
			}
			refusal, want := west.tryReplay(item, true).GetError(), c.want
			if refusal != nil {
				want = rules.ConflictGuard
			}
			if want == rules.ConflictGuard && len(refusal.GetFailed()) != 1 {
				t.Errorf("force was answered %v", refusal)
			}
			if item.Conflict != want || inEast.Conflict != want {
				t.Errorf("the conflicts were %v and %v, want %v", item.Conflict, inEast.Conflict, want)
			}
		})
	}
}

func TestTheETagOfACheckIsNotThatOfAnAddBesideIt(t *testing.T) {
	east, west, etag := stocked(t)
	east.make(&pb.Op{Key: "a", Check: true, IfMatch: pb.NilIfEmpty(etag)}, addOp("a", "/n", -4))
	west.takeOver()
	west.make(addOp("a", "/n", 1))
	east.rejoin(west)
	west.wantVerdicts(rules.ConflictGuard)
	bothSay(t, east, west, rules.ConflictGuard)
	if refusal := west.tryReplay(west.ledger()[0], true).GetError(); len(refusal.GetFailed()) != 1 {
		t.Errorf("force was answered %v", refusal)
	}
}

func TestStrandedOrdersComeBackWithTheStockRight(t *testing.T) {
	for _, note := range []string{"", strings.Repeat("a large item has its parts apart ", 1000)} {
		east, west, _ := stocked(t)
		order := func(key string, n int64) []*pb.Op {
			return []*pb.Op{
				addOp("a", "/n", -n), mergeOp("a", fmt.Sprintf(`{%q:%q}`, key, note)),
				mergeOp("a", fmt.Sprintf(`{%q:null}`, key)),
				{Key: key, Value: []byte(`{"s":"open"}`), IfAbsent: true},
			}
		}
		placed := east.ask("first", order("first", 1)...).GetCommit()
		east.make(order("large", 6)...)
		east.make(order("last", 2)...)
		east.make(mergeOp("first", `{"s":"packed"}`), &pb.Op{
			Key: "first", Check: true, IfMatch: pb.NilIfEmpty(placed.Etag),
		})
		east.make(mergeOp("first", `{"s":"sent"}`))
		east.make(putOp("last", ""))
		west.takeOver()
		west.make(order("wests", 5)...)
		east.rejoin(west)
		bothSay(t, east, west, rules.NoConflict, rules.ConflictGuard, rules.NoConflict, rules.ConflictEarlier, rules.ConflictEarlier, rules.ConflictEarlier)

		items := west.ledger()
		if !slices.EqualFunc(items[0].Asked, order("first", 1), func(a, b *pb.Op) bool { return proto.Equal(a, b) }) {
			t.Errorf("the ledger shows that it asked %v", items[0].Asked)
		}
		for i, item := range items {
			if refusal := west.tryReplay(item, false).GetError(); (refusal != nil) != (i == 1) {
				t.Fatalf("replay %d was answered %v", i, refusal)
			}
		}
		west.deliverAll(east)
		for _, l := range []*lone{east, west} {
			if got := sums(l.ask("first", order("first", 1)...).GetCommit()); got != "4 _ _ _ " {
				t.Errorf("a repeat after the replay has the results %s", got)
			}
			l.mustHold("a", strings.Replace(stockDocument, "10", "2", 1))
			l.mustHold("first", `{"s":"sent"}`)
			l.mustHold("large", "")
			l.mustHold("last", "")
		}
	}
}

func TestAReplayedAddHidesNoLaterWrite(t *testing.T) {
	east, west, _ := stocked(t)
	east.makeEach([]*pb.Op{addOp("a", "/n", 1), mergeOp("a", `{"n":0}`), putOp("a", "1")})
	west.takeOver()
	west.make(addOp("a", "/n", 5))
	east.rejoin(west)
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id})
	west.deliverAll(east)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictWritten, rules.ConflictWritten)
}

func TestARetriedAddHidesNoLaterWrite(t *testing.T) {
	for laterWrites, want := range []pb.StrandedConflict{rules.NoConflict, rules.ConflictWritten} {
		east, west, _ := stocked(t)
		east.ask("once", addOp("a", "/n", 1))
		east.make(mergeOp("a", `{"n":0}`))
		west.takeOver()
		west.makeEach(slices.Repeat([]*pb.Op{addOp("a", "/n", 5)}, laterWrites))
		west.ask("once", addOp("a", "/n", 1))
		east.rejoin(west)
		west.deliverAll(east)
		bothSay(t, east, west, rules.NoConflict, want)
	}
}

func TestAddsWaitForAPutOrAMergeAndNotForEachOther(t *testing.T) {
	for _, restock := range []*pb.Op{putOp("a", `{"n":50}`), mergeOp("a", `{"n":50}`)} {
		east, west, _ := stocked(t)
		east.makeEach([]*pb.Op{restock, addOp("a", "/n", -1), addOp("a", "/n", -2), restock})
		west.takeOver()
		east.rejoin(west)
		watched := []schema.Table{schema.Watched}
		east.contentsOf(watched).require(t, "filed in opposite orders", west.contentsOf(watched))
		bothSay(t, east, west, rules.NoConflict, rules.ConflictEarlier, rules.ConflictEarlier, rules.ConflictEarlier)
		for _, i := range []int{0, 2, 1, 3} {
			west.resolve(&pb.ResolveRequest{Id: west.ledger()[i].Id, InOrder: true})
		}
	}
}

func TestAnAddThatWasForcedEarlyIsNotOverwritten(t *testing.T) {
	east, west, _ := stocked(t)
	east.makeEach([]*pb.Op{addOp("a", "/n", 1), mergeOp("a", `{"n":0}`), addOp("a", "/n", 2)})
	west.takeOver()
	east.rejoin(west)
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[2].Id, Force: true})
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id})
	bothSay(t, west, west, rules.NoConflict, rules.ConflictWritten, rules.NoConflict)
	if code := west.forceInOrder(west.ledger()[1]); code != pb.Code_CODE_PRECONDITION_FAILED {
		t.Errorf("to force the merge in order was answered %v", code)
	}
}

func TestMarksAreUndoneWithTheirWrite(t *testing.T) {
	east, west, _ := stocked(t)
	east.makeEach([]*pb.Op{addOp("a", "/n", 1), addOp("a", "/m", 1)})
	west.takeOver()
	west.make(mergeOp("a", `{"m":0}`))
	east.rejoin(west)
	west.makeEach([]*pb.Op{mergeOp("a", `{"n":0,"m":1}`), putOp("a", "")})
	east.takeOverIn(3)
	west.rejoin(east)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictWritten, rules.NoConflict, rules.ConflictEarlier)
}

func TestTooManyMarksLeaveOnlyWhatMightConflictInDoubt(t *testing.T) {
	east, west := peerShardsWithMemory(t, 1<<30)
	east.make(putOp("a", stockDocument), putOp("b", stockDocument), putOp("noise", "{}"))
	east.deliverAll(west)
	east.makeEach([]*pb.Op{addOp("a", "/n", 1), mergeOp("a", `{"m":0}`), addOp("b", "/n", 1)})
	west.takeOver()
	for i := range apply.MostMarks/limits.CommitFields + 1 {
		var patch strings.Builder
		for j := range limits.CommitFields {
			fmt.Fprintf(&patch, `,"%d-%d":null`, i, j)
		}
		west.make(mergeOp("noise", "{"+patch.String()[1:]+"}"))
	}
	west.make(addOp("a", "/m", 1), mergeOp("b", `{"n":0}`))
	east.rejoin(west)
	bothSay(t, east, west, rules.NoConflict, rules.ConflictUnknown, rules.ConflictUnknown)
	if kept := east.kept(); kept > apply.MostMarks+20 {
		t.Errorf("%d keys are kept", kept)
	}
}

// rescueCommand files a commit of which only the Raft log knows.
func (l *lone) rescueCommand(mayBeInForce bool, ops ...*pb.Op) {
	command := l.Compress(&pb.CommitRequest{Tenant: "acme", Ops: ops}).encoded
	items, _ := salvage.ItemsOf(apply.EveryKind{}, replica.Proposal{Data: command, Order: 1}, l.Region)
	items[0].MayBeInForce = mayBeInForce
	items[0].FirstHome = pb.East
	l.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Items: items}}})
}

func TestARescuedCommandIsWorkedOut(t *testing.T) {
	east, _, _ := stocked(t)
	east.put("buyer", "1")
	east.rescueCommand(false, addOp("a", "/n", -3), mergeOp("a", `{"o":null,"l":null}`), checkOp("buyer", ""),
		putOp("b", "2"))
	item := east.ledger()[0]
	if len(item.Asked) != 4 || len(item.Ops) != 1 || item.Conflict != rules.ConflictUnknown {
		t.Fatalf("the ledger has %v", item)
	}
	east.resolve(&pb.ResolveRequest{Id: item.Id, Force: true})
	east.mustHold("a", `{"n":7,"m":10,"s":"open"}`)
	east.mustHold("buyer", "1")
	east.mustHold("b", "2")
}

func TestARescuedAddIsNeverCountedTwice(t *testing.T) {
	for _, mayBeInForce := range []bool{true, false} {
		east, _, _ := stocked(t)
		east.rescueCommand(mayBeInForce, addOp("a", "/n", -3))
		if mayBeInForce {
			east.put("a", `{"n":7}`)
		} else { // Its record was found too.
			piece := &shardpb.Entry{Tenant: "acme", Ops: []*pb.Op{putOp("a", `{"n":7}`)}, Incomplete: true,
				Incarnation: 2}
			rescue := &shardpb.Rescue{Items: []*shardpb.Item{{Write: piece, Origin: pb.East, FirstHome: pb.East}}}
			east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: rescue}})
			east.resolve(&pb.ResolveRequest{Id: east.ledger()[1].Id, Force: true})
		}
		if got := east.tryReplay(east.ledger()[0], true); !strings.Contains(got.GetError().GetDetail(), "twice") {
			t.Errorf("the replay was answered %v", got)
		}
		east.mustHold("a", `{"n":7}`)
	}
}

func TestAReseedKeepsWhatWasAskedAndTheMarks(t *testing.T) {
	east, west, _ := stocked(t)
	east.makeEach([]*pb.Op{addOp("a", "/n", -1), addOp("a", "/m", -1), checkOp("a", "")})
	west.takeOver()
	first := west.ask("once", addOp("a", "/n", -2), mergeOp("a", `{"m":0}`)).GetCommit()
	east.beginSalvage(west)
	east.salvageTo(west)
	east.stage(west.pieces())
	east.wantVerdicts(rules.NoConflict, rules.ConflictWritten, rules.NoConflict)
	west.wantVerdicts(rules.NoConflict, rules.ConflictWritten, rules.NoConflict)
	if got := sums(west.tryReplay(west.ledger()[0], false).GetResolved().GetMade()); got != "7 " {
		t.Errorf("the replay has the results %s", got)
	}
	if again := east.ask("once", addOp("a", "/n", -2),
		mergeOp("a", `{"m":0}`)); sums(again.GetCommit()) != sums(first) {
		t.Errorf("a repeat is answered %v, want %v", again, first)
	}
}

func TestAStepOfABulkReplayEndsByTheWorkThatItsItemsAsk(t *testing.T) {
	east, west := peerShardsWithMemory(t, 1<<30)
	east.put("a", `{"n":0,"s":"`+strings.Repeat("x", limits.RecordBytes-100)+`"}`)
	east.deliverAll(west)
	east.makeEach(slices.Repeat([]*pb.Op{checkOp("a", `{"/n":0}`)}, 5))
	west.takeOver()
	east.rejoin(west)
	order := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}, Items: 5}
	step := west.do(&shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: order}}).GetReplayedStep()
	if step.GetReplayed() != 1 {
		t.Errorf("the step was answered %v", step)
	}
}
