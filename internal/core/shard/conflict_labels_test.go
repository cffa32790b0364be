package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// shopping returns shards that both have a stock of 5 and an open order, and that order's ETag.
func shopping(t *testing.T) (east, west *lone, etag string) {
	return shoppingAt(t, release.Newest)
}

func shoppingAt(t *testing.T, level release.Level) (east, west *lone, etag string) {
	east, west = peerShardsAt(t, level)
	etag = east.make(putOp("stock", `{"n":5}`), putOp("order", `{"s":"open"}`)).Etag
	east.deliverAll(west)
	return east, west, etag
}

func takeStock(n int64) *pb.Op { return addOp("stock", "/n", -n) }

func ifMatch(op *pb.Op, etag string) *pb.Op {
	op.IfMatch = &etag
	return op
}

func cancellation(etag string) []*pb.Op {
	return []*pb.Op{ifMatch(mergeOp("order", `{"s":"cancelled"}`), etag), takeStock(-1)}
}

// strand has West take over, and make some commits before East rejoins.
func strand(east, west *lone, since ...[]*pb.Op) {
	west.takeOver()
	for _, ops := range since {
		west.make(ops...)
	}
	east.rejoin(west)
	west.deliverAll(east)
}

func TestForceWorksNoAddOutBeneathAConditionThatFails(t *testing.T) {
	for name, commit := range map[string]func(etag string) []*pb.Op{
		"a merge by ETag": cancellation,
		"a put by ETag": func(etag string) []*pb.Op {
			return []*pb.Op{ifMatch(putOp("order", "{}"), etag), takeStock(-1)}
		},
		"a delete by ETag": func(etag string) []*pb.Op {
			return []*pb.Op{ifMatch(putOp("order", ""), etag), takeStock(-1)}
		},
		"an add by ETag": func(etag string) []*pb.Op { return []*pb.Op{ifMatch(takeStock(-1), etag)} },
		"a delete of what exists": func(string) []*pb.Op {
			return []*pb.Op{ifMatch(putOp("order", ""), "*"), takeStock(-1)}
		},
		"a put of what is absent": func(string) []*pb.Op {
			return []*pb.Op{{Key: "new", Value: []byte("{}"), IfAbsent: true}, takeStock(-1)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			east, west, etag := shopping(t)
			east.make(commit(etag)...)
			strand(east, west, commit(etag))
			for _, force := range []bool{false, true} {
				refusal := west.tryReplay(west.ledger()[0], force).GetError()
				if len(refusal.GetFailed()) != 1 || !strings.Contains(refusal.Detail, "twice") {
					t.Fatalf("with force %v, the replay was answered %v", force, refusal)
				}
			}
			west.mustHold("stock", `{"n":6}`)
			bothSay(t, east, west, rules.ConflictGuard)
		})
	}
}

func TestForceStillPassesTheConditionOfACommitWithNoAdd(t *testing.T) {
	east, west, etag := shopping(t)
	east.make(cancellation(etag)[0])
	strand(east, west, []*pb.Op{putOp("order", `{"s":"packed"}`)})
	bothSay(t, east, west, rules.ConflictWritten)
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id, Force: true})
	west.mustHold("order", `{"s":"cancelled"}`)
}

// cancelInTwoBranches has each of two takeovers strand a cancellation of one order. It returns the owner.
func cancelInTwoBranches(east, west *lone, etag string) *lone {
	east.make(cancellation(etag)...)
	strand(east, west)
	west.make(cancellation(etag)...)
	east.takeOverIn(3)
	west.rejoin(east)
	return east
}

func TestTwoStrandedCancellationsOfOneOrderRestockOnce(t *testing.T) {
	owner := cancelInTwoBranches(shopping(t))
	for _, item := range owner.ledger() {
		owner.tryReplay(item, false)
	}
	owner.mustHold("stock", `{"n":6}`)
}

// Release 0.3.0 applies the same commands, and no replica may differ from its own.
func TestBeforeAnUpgradeIsFinishedReplicasPassSuchConditions(t *testing.T) {
	east, west, etag := shoppingAt(t, release.Identities)
	east.make(cancellation(etag)...)
	strand(east, west, cancellation(etag))
	bothSay(t, east, west, rules.ConflictGuard)
	west.resolve(&pb.ResolveRequest{Id: west.ledger()[0].Id, Force: true})
	west.mustHold("stock", `{"n":7}`)
}

func TestAWriteBetweenAScreeningAndItsReplayIsNotPassed(t *testing.T) {
	east, west, etag := shoppingAt(t, release.Identities)
	east.make(cancellation(etag)...)
	strand(east, west)
	force := &pb.ResolveRequest{Id: west.ledger()[0].Id, Force: true}
	found := west.Screen(&pb.Request{Body: &pb.Request_Resolve{Resolve: force}})
	if found.Refusal != nil {
		t.Fatal(found.Refusal)
	}
	west.make(cancellation(etag)...)
	var answer *pb.Response
	west.ProposeScreened(resolveCommand(force), found, func(r Result) { answer = r.Response })
	west.world.Run(time.Second)
	if answer.GetError().GetCode() != pb.Code_CODE_PRECONDITION_FAILED {
		t.Errorf("force was answered %v", answer)
	}
	west.mustHold("stock", `{"n":6}`)
}

func TestAConflictSaysWhatForceWouldMeetInItsTurn(t *testing.T) {
	type commits = [][]*pb.Op
	pack := mergeOp("order", `{"s":"packed"}`)
	cancelIfOpen := &pb.Op{Key: "order", Merge: true, Value: []byte(`{"s":"cancelled"}`), If: []byte(`{"/s":"open"}`)}
	for name, c := range map[string]struct {
		stranded, since commits
		want            string
	}{
		"it waits for a delivery": {commits{{takeStock(-10)}, {takeStock(12)}}, nil, "/earlier"},
		"its `if` fails":          {commits{{cancelIfOpen}}, commits{{pack}}, "guard"},
		"its record is gone":      {commits{{takeStock(1)}}, commits{{putOp("stock", "")}}, "guard"},
		"an earlier item takes it all": {
			commits{{takeStock(2)}, {takeStock(2)}}, commits{{putOp("stock", `{"n":3}`)}}, "written/guard",
		},
		"it waits for a forced put": {
			commits{{putOp("stock", `{"n":50}`)}, {checkOp("stock", `{"/n":50}`), pack}}, commits{{takeStock(1)}},
			"written/earlier",
		},
		"only a forced put would meet its min": {
			commits{{putOp("stock", `{"n":50}`)}, {takeStock(20)}}, commits{{takeStock(1)}}, "written/guard",
		},
		"the delivery is too small": {commits{{takeStock(-1)}, {takeStock(6)}}, commits{{takeStock(1)}}, "/guard"},
		"only a forced item would take its stock": {
			commits{{takeStock(-3)}, {pack, takeStock(3)}, {takeStock(3)}},
			commits{{putOp("order", "{}"), takeStock(5)}}, "/earlier/earlier",
		},
		"it would replay ahead of an earlier item": {
			commits{{takeStock(2)}, {takeStock(2)}}, commits{{takeStock(2)}}, "/",
		},
	} {
		t.Run(name, func(t *testing.T) {
			east, west, _ := shopping(t)
			for _, ops := range c.stranded {
				east.make(ops...)
			}
			strand(east, west, c.since...)
			for _, l := range []*lone{east, west} {
				var got []string
				for _, item := range l.ledger() {
					got = append(got, l.listedAlone(item).Conflict.Name())
				}
				if strings.Join(got, "/") != c.want {
					t.Errorf("%s lists %q, want %q", l.Region.Name(), got, c.want)
				}
			}
		})
	}
}

func (l *lone) listedAlone(item *pb.StrandedWrite) *pb.StrandedWrite {
	list := &pb.ListStrandedRequest{Cursor: item.Id, Limit: 1}
	response, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}})
	return response.GetListStranded().GetItems()[0]
}

func TestAQuotaIsNotHiddenByAConflictThatForcePasses(t *testing.T) {
	east, west, _ := shopping(t)
	large := `"` + strings.Repeat("x", 1000) + `"`
	east.put("order", large)
	strand(east, west, []*pb.Op{putOp("order", "{}")})
	quota := &pb.SetQuotaRequest{Tenant: "acme", MaxBytes: new(uint64(500))}
	west.do(&shardpb.Command{Body: &shardpb.Command_SetQuota{SetQuota: &shardpb.SetQuota{Request: quota}}})
	bothSay(t, west, west, rules.ConflictQuota)
	if refusal := west.tryReplay(west.ledger()[0], false).GetError(); refusal.GetCode() != pb.Code_CODE_QUOTA_EXCEEDED {
		t.Errorf("the replay was answered %v", refusal)
	}
}

func TestACommitIsNotGivenUpForTheOpenWriteThatItResolves(t *testing.T) {
	east, west, _ := shopping(t)
	east.put("order", "1")
	strand(east, west)
	merged := []*pb.Op{putOp("order", "2"), takeStock(1)}
	west.do(commitOf(&pb.CommitRequest{Tenant: "acme", Ops: merged, Resolves: []string{west.ledger()[0].Id}}))
	strandIn(3, west, east)
	east.put("order", "3")
	bothSay(t, east, east, rules.ConflictWritten, rules.ConflictWritten)
}

func TestAnItemTooFarBackToForeseeIsNotCalledGuard(t *testing.T) {
	east, west, _ := shopping(t)
	east.makeEach([]*pb.Op{takeStock(1), takeStock(-1), takeStock(1), takeStock(4)})
	strand(east, west, []*pb.Op{takeStock(5)})
	bothSay(t, west, west, rules.ConflictGuard, rules.NoConflict, rules.ConflictEarlier, rules.ConflictGuard)
	west.TrialBytes = 1
	bothSay(t, west, west, rules.ConflictGuard, rules.NoConflict, rules.ConflictEarlier, rules.ConflictEarlier)
}

func TestAnItemBehindTenThousandOperationsSaysGuard(t *testing.T) {
	knownissue.Expect(t, 2082, "says STRANDED_CONFLICT_EARLIER")
	east, west, _ := shopping(t)
	for commit := range 11 {
		east.putAll(1000, func(i int) (string, string) { return fmt.Sprint(commit, "/", i), "1" })
	}
	east.make(takeStock(5))
	strand(east, west, []*pb.Op{takeStock(1)})
	items := west.storedItems()
	last := &pb.StrandedWrite{Id: ledger.IDSpelling.EncodeToString(ledger.NameOf(items[len(items)-1]))}
	if says := west.listedAlone(last).Conflict; says != rules.ConflictGuard {
		t.Errorf("an order whose stock is gone says %v", says)
	}
}

func TestAPageSeesWhatHasChangedSinceThePageBefore(t *testing.T) {
	for name, test := range map[string]struct {
		change func(west *lone, first *pb.StrandedWrite)
		want   pb.StrandedConflict
	}{
		"nothing":   {func(*lone, *pb.StrandedWrite) {}, rules.ConflictGuard},
		"the stock": {func(west *lone, _ *pb.StrandedWrite) { west.put("stock", `{"n":4}`) }, rules.ConflictWritten},
		"an item":   {(*lone).discard, rules.ConflictWritten},
	} {
		t.Run(name, func(t *testing.T) {
			east, west, _ := shopping(t)
			east.makeEach([]*pb.Op{takeStock(2), takeStock(2)})
			strand(east, west, []*pb.Op{putOp("stock", `{"n":3}`)})
			items := west.ledger()
			test.change(west, west.listedAlone(items[0]))
			if got := west.listedAlone(items[1]).Conflict; got != test.want {
				t.Errorf("the second page says %v, want %v", got, test.want)
			}
		})
	}
}

// shopStory has both regions place, cancel and pack orders, and restock. It knows nothing of the ledger's rules, and
// can be told again from its seed, to see what else would have come of the same ledger.
type shopStory struct {
	*lone
	random *rand.Rand
	told   []string
	// writtenSince has the records that the survivor has written.
	writtenSince map[string]bool
}

func tellShopStory(t *testing.T, seed uint64) *shopStory {
	east, west, _ := shopping(t)
	s := &shopStory{lone: east, random: rand.New(rand.NewPCG(seed, 1)), writtenSince: map[string]bool{}}
	for range 10 {
		s.trade()
	}
	west.takeOver()
	s.lone = west
	for range s.random.IntN(6) {
		s.trade()
	}
	east.rejoin(west)
	return s
}

func (s *shopStory) etag(key string) string {
	response, _ := s.Read(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme", Key: key}}})
	return response.GetGet().GetEtag()
}

// trade sends one commit, which may be refused. No order is ever deleted.
func (s *shopStory) trade() {
	order, n := fmt.Sprint("order-", s.random.IntN(3)), 1+s.random.Int64N(3)
	place := &pb.Op{Key: order, Value: []byte(`{"s":"open"}`), IfAbsent: true}
	packIfOpen := &pb.Op{Key: order, Merge: true, Value: []byte(`{"s":"packed"}`), If: []byte(`{"/s":"open"}`)}
	choices := [][]*pb.Op{
		{place, takeStock(n)}, {place, takeStock(n)}, {takeStock(n)}, {takeStock(n)}, {takeStock(-n)}, {packIfOpen},
		{putOp("stock", fmt.Sprintf(`{"n":%d}`, 2*n))},
	}
	if etag := s.etag(order); etag != "" {
		choices[0] = []*pb.Op{ifMatch(mergeOp(order, `{"s":"cancelled"}`), etag), takeStock(-n)}
	}
	ops := choices[s.random.IntN(len(choices))]
	if s.ask("", ops...).GetError() == nil {
		s.told = append(s.told, fmt.Sprint(s.Region.Name(), ops))
		s.writtenSince[ops[0].Key] = s.Region == pb.West
	}
}

func (s *shopStory) replays(item *pb.StrandedWrite, force bool) bool {
	return s.tryReplay(item, force).GetError() == nil
}

func (s *shopStory) require(holds bool, what string, item *pb.StrandedWrite) {
	s.t.Helper()
	if !holds {
		s.t.Fatalf("%s: %v\n%s", what, item, strings.Join(s.told, "\n"))
	}
}

// forceAll discards the items that force cannot make in their turn, and returns their ids.
func (s *shopStory) forceAll() (refused []string) {
	for _, item := range s.ledger() {
		now := s.listedAlone(item)
		made := s.replays(item, true)
		s.require(made == (now.ForceRefusal == ""), "force did not do as the item said", now)
		s.require(made == (now.Conflict != rules.ConflictGuard), "in its turn, the conflict misled", now)
		if !made {
			refused = append(refused, item.Id)
			s.discard(item)
			continue
		}
		for _, op := range item.Asked {
			placesAgain := op.IfAbsent && slices.ContainsFunc(now.Ops, func(o *pb.StrandedOp) bool {
				return o.Key == op.Key && o.Current != nil
			})
			cancelsAnother := op.IfMatch != nil && s.writtenSince[op.Key]
			s.require(!placesAgain && !cancelsAnother, "force made an add beneath a condition that fails", now)
		}
	}
	return refused
}

func TestRandomLedgersSayWhatTheirReplaysWillDo(t *testing.T) {
	seen := map[pb.StrandedConflict]int{}
	for seed := range *ledgerStories / 2 {
		seed += *firstStory
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tellShopStory(t, seed)
			listed := s.ledger()
			for _, item := range slices.Concat(listed, listed[len(listed)/2:]) {
				s.require(proto.Equal(s.listedAlone(item), item), "a page of one item says otherwise", item)
			}
			refused := s.forceAll()

			bulk := tellShopStory(t, seed)
			step := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}, Items: 100}
			bulk.do(&shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: step}})
			for i, after := range bulk.ledger() {
				item := listed[i]
				seen[item.Conflict]++
				needsNoForce := item.Conflict == rules.NoConflict || after.State == ledger.Replayed
				want := slices.Contains(refused, item.Id) && !needsNoForce
				says := item.Conflict == rules.ConflictGuard
				s.require(says == want, fmt.Sprint("that it says guard should be ", want), item)
			}

			single := tellShopStory(t, seed)
			for _, i := range single.random.Perm(len(listed)) {
				now := single.listedAlone(listed[i])
				made := single.replays(now, false)
				s.require(made == (now.Conflict == rules.NoConflict), "a replay did not do as the item said", now)
				if now.Conflict == rules.ConflictWritten {
					s.require(single.replays(now, true), "force was refused", now)
				}
			}
		})
	}
	for _, conflict := range []pb.StrandedConflict{rules.NoConflict, rules.ConflictWritten, rules.ConflictEarlier, rules.ConflictGuard} {
		if seen[conflict] == 0 {
			t.Errorf("no item had the conflict %v", conflict)
		}
	}
}
