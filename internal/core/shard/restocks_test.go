package shard

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These tests go through every small history of one order, which up to three branches prepare and cancel. The oracle
// knows nothing of the ledger's rules: an order can be cancelled once, so its stock rises by at most one.

var everyOrder = flag.Bool("every-order", false, "try every order of decisions on each history, and not a sample")

// shelf names the records of one history. Many histories share a pair of shards.
type shelf string

func (s shelf) order() string  { return string(s) + "/order" }
func (s shelf) stock() string  { return string(s) + "/stock" }
func (s shelf) refund() string { return string(s) + "/refund" }
func (s shelf) parcel() string { return string(s) + "/parcel" }

// sight is what a branch knows of the order.
type sight struct{ etag, status string }

const openOrder = `{"status":"open","open":1,"gone":0,"boxes":0}`

func under(condition string, op *pb.Op) *pb.Op {
	op.If = []byte(condition)
	return op
}

// closing is a way to cancel an order. Its operation has a guard, which it makes false.
type closing struct {
	name string
	op   func(s shelf, seen sight) *pb.Op
}

var closings = []closing{
	{"a merge with an if", func(s shelf, seen sight) *pb.Op {
		return under(fmt.Sprintf(`{"/status":%q}`, seen.status), mergeOp(s.order(), `{"status":"cancelled"}`))
	}},
	{"a merge by ETag", func(s shelf, seen sight) *pb.Op {
		return ifMatch(mergeOp(s.order(), `{"status":"cancelled"}`), seen.etag)
	}},
	{"a put by ETag", func(s shelf, seen sight) *pb.Op {
		return ifMatch(putOp(s.order(), `{"status":"cancelled","boxes":0}`), seen.etag)
	}},
	{"a delete of what exists", func(s shelf, _ sight) *pb.Op { return ifMatch(putOp(s.order(), ""), "*") }},
	{"a put of what is absent", func(s shelf, _ sight) *pb.Op {
		return &pb.Op{Key: s.refund(), Value: []byte("{}"), IfAbsent: true}
	}},
	{"a min", func(s shelf, _ sight) *pb.Op { return addOp(s.order(), "/open", -1) }},
	{"a max", func(s shelf, _ sight) *pb.Op {
		return &pb.Op{Key: s.order(), Add: &pb.Add{Path: "/gone", By: 1, Max: new(int64(1))}}
	}},
}

// preparing is what a branch may do to an order that it sees open, before it cancels that.
type preparing struct {
	name   string
	ops    func(s shelf, seen sight) []*pb.Op
	status string // that it leaves
	// undoing, if set, takes back what the commit made, and has a guard on that. The cancellation then has no other.
	undoing func(s shelf) *pb.Op
}

func oneCommit(ops ...*pb.Op) []*pb.Op { return ops }

var preparings = []preparing{
	{name: "a put", status: "open", ops: func(s shelf, _ sight) []*pb.Op {
		return oneCommit(putOp(s.order(), openOrder))
	}},
	{name: "a put of the status", status: "packed", ops: func(s shelf, _ sight) []*pb.Op {
		return oneCommit(putOp(s.order(), strings.Replace(openOrder, `"open",`, `"packed",`, 1)))
	}},
	{name: "a merge of the status", status: "packed", ops: func(s shelf, _ sight) []*pb.Op {
		return oneCommit(mergeOp(s.order(), `{"status":"packed"}`))
	}},
	{name: "a merge by ETag", status: "packed", ops: func(s shelf, seen sight) []*pb.Op {
		return oneCommit(ifMatch(mergeOp(s.order(), `{"status":"packed"}`), seen.etag))
	}},
	{name: "a merge of the counts", status: "open", ops: func(s shelf, _ sight) []*pb.Op {
		return oneCommit(mergeOp(s.order(), `{"open":1,"gone":0}`))
	}},
	{name: "a delete of the refund", status: "open", ops: func(s shelf, _ sight) []*pb.Op {
		return oneCommit(putOp(s.refund(), ""), mergeOp(s.order(), `{"note":1}`))
	}},
	{
		name: "a merge of another field", status: "open",
		ops:     func(s shelf, _ sight) []*pb.Op { return oneCommit(mergeOp(s.order(), `{"packed":true}`)) },
		undoing: func(s shelf) *pb.Op { return under(`{"/packed":true}`, mergeOp(s.order(), `{"packed":null}`)) },
	},
	{
		name: "an add to another field", status: "open",
		ops:     func(s shelf, _ sight) []*pb.Op { return oneCommit(addOp(s.order(), "/boxes", 1)) },
		undoing: func(s shelf) *pb.Op { return under(`{"/boxes":1}`, mergeOp(s.order(), `{"boxes":0}`)) },
	},
	{
		name: "a merge and a parcel", status: "open",
		ops: func(s shelf, _ sight) []*pb.Op {
			return oneCommit(mergeOp(s.order(), `{"packed":true}`), putOp(s.parcel(), "{}"))
		},
		undoing: func(s shelf) *pb.Op { return ifMatch(putOp(s.parcel(), ""), "*") },
	},
}

// conduct is what one branch does.
type conduct struct{ prepares, cancels bool }

var conducts = []conduct{{}, {prepares: true}, {cancels: true}, {prepares: true, cancels: true}}

// restocking is where a cancellation has its add.
type restocking string

const (
	atOnce      restocking = "at once"
	thenPut     restocking = "at once, and then the order is put again"
	checkBefore restocking = "beforehand, under a check that the order is packed"
	checkAfter  restocking = "afterwards, under a check that the order is cancelled"
)

// orderHistory has two branches that a takeover strands in turn, and the one that survives.
type orderHistory struct {
	closing   closing
	preparing preparing
	branches  [3]conduct
	restocks  restocking
}

func (h orderHistory) String() string {
	return fmt.Sprintf("prepared by %s, closed by %s, restocked %s, in branches %+v",
		h.preparing.name, h.closing.name, h.restocks, h.branches)
}

// restockingIn returns how a branch restocks. Only one that has packed the order can check that.
func (h orderHistory) restockingIn(b conduct) restocking {
	if h.restocks == checkBefore && !b.prepares {
		return atOnce
	}
	return h.restocks
}

func (h orderHistory) count(branches int) (commits, cancellations int) {
	for _, b := range h.branches[:branches] {
		if b.prepares {
			commits++
		}
		if b.cancels {
			commits++
			cancellations++
		}
		if b.cancels && h.restockingIn(b) != atOnce {
			commits++
		}
	}
	return commits, cancellations
}

// canHappenOnce leaves out the histories in which no guard keeps two cancellations apart. One is guarded only by what
// was prepared, and the other leaves that in place: it comes later and knows nothing of it, or never writes the order.
func (h orderHistory) canHappenOnce() bool {
	stranded := h.branches[:2]
	if h.preparing.undoing == nil || !slices.Contains(stranded, conduct{true, true}) {
		return true
	}
	writesOrder := h.closing.op("", sight{}).Key == shelf("").order()
	return writesOrder && !slices.Contains(stranded, conduct{cancels: true})
}

func allOrderHistories() (all []orderHistory) {
	const closingsOfStatus = 3
	packings := slices.DeleteFunc(slices.Clone(preparings), func(p preparing) bool { return p.status != "packed" })
	all = orderHistories(atOnce, closings, preparings)
	for _, restocks := range []restocking{thenPut, checkBefore, checkAfter} {
		all = append(all, orderHistories(restocks, closings[:closingsOfStatus], packings)...)
	}
	return all
}

func orderHistories(restocks restocking, closings []closing, preparings []preparing) (all []orderHistory) {
	const mostItems = 5
	for _, closing := range closings {
		for _, preparing := range preparings {
			for i := range len(conducts) * len(conducts) * len(conducts) {
				branches := [3]conduct{conducts[i%4], conducts[i/4%4], conducts[i/16]}
				h := orderHistory{closing, preparing, branches, restocks}
				items, _ := h.count(2)
				_, cancellations := h.count(3)
				if branches[0] != (conduct{}) && cancellations > 0 && items <= mostItems && h.canHappenOnce() {
					all = append(all, h)
				}
			}
		}
	}
	return all
}

type placeInOrder struct{ epoch, seq uint64 }

// act makes one branch's commits, and returns their places.
func (h orderHistory) act(l *lone, branch int, s shelf, etag string) (places []placeInOrder) {
	seen, does := sight{etag, "open"}, h.branches[branch]
	if does.prepares {
		made := l.makeUnder(fmt.Sprint(s, "/", branch), h.preparing.ops(s, seen)...)
		seen = sight{made.Etag, h.preparing.status}
		places = append(places, placeInOrder{made.Epoch, made.Seq})
	}
	if !does.cancels {
		return places
	}
	closing := h.closing.op(s, seen)
	restock := addOp(s.stock(), "/n", 1)
	ops := []*pb.Op{closing, restock}
	if does.prepares && h.preparing.undoing != nil {
		closing.If, closing.IfMatch, closing.IfAbsent = nil, nil, false
		if closing.Add != nil {
			closing.Add.Min, closing.Add.Max = nil, nil
		}
		ops = slices.Insert(ops, 0, h.preparing.undoing(s))
	}
	isIn := func(status string) *pb.Op {
		return under(fmt.Sprintf(`{"/status":%q}`, status), &pb.Op{Key: s.order(), Check: true})
	}
	commits := map[restocking][][]*pb.Op{
		atOnce:      {ops},
		thenPut:     {ops, {putOp(s.order(), `{"status":"cancelled","note":1}`)}},
		checkBefore: {{isIn("packed"), restock}, {closing}},
		checkAfter:  {{closing}, {isIn("cancelled"), restock}},
	}
	for _, ops := range commits[h.restockingIn(does)] {
		made := l.makeUnder("", ops...)
		places = append(places, placeInOrder{made.Epoch, made.Seq})
	}
	return places
}

// askUnder is ask for a caller with a name, as every caller of a node has.
func (l *lone) askUnder(idempotencyKey string, ops ...*pb.Op) (response *pb.Response) {
	commit := l.Compress(&pb.CommitRequest{Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(idempotencyKey), Ops: ops})
	commit.By = "shop"
	l.ProposeCommit(commit, func(r Result) { response = r.Response })
	l.world.RunUntil(time.Second, func() bool { return response != nil })
	return response
}

func (l *lone) makeUnder(idempotencyKey string, ops ...*pb.Op) *pb.CommitResponse {
	l.t.Helper()
	response := l.askUnder(idempotencyKey, ops...)
	if response.GetCommit() == nil {
		l.t.Fatalf("%v was answered %v", ops, response)
	}
	return response.GetCommit()
}

// decisions are an operator's on the items of one history: some are discarded, and the rest replayed in an order.
type decisions struct {
	replayed []int
	force    bool
	// bulk leaves all the items to a bulk replay.
	bulk bool
}

// orderedParts returns each order of each part of some items.
func orderedParts(items int, begun []int) (all [][]int) {
	for i := range items {
		if !slices.Contains(begun, i) {
			longer := append(slices.Clone(begun), i)
			all = append(all, longer)
			all = append(all, orderedParts(items, longer)...)
		}
	}
	return all
}

// orderTrial is one history, with one way to decide on its items.
type orderTrial struct {
	orderHistory
	decisions
	shelf  shelf
	etag   string
	places []placeInOrder
}

// trialsOf returns a history with each way to decide on it. Unless all are asked for, it takes those that go by the
// ledger's order, and a part of the rest that differs from one history to the next.
func trialsOf(h orderHistory, nth int) []*orderTrial {
	items, _ := h.count(2)
	parts := orderedParts(items, nil)
	sampled := max(60, len(parts))
	trials := []*orderTrial{{orderHistory: h, decisions: decisions{bulk: true}}}
	for i, replayed := range parts {
		for _, force := range []bool{false, true} {
			inOrder := force && len(replayed) == items && slices.IsSorted(replayed)
			if *everyOrder || inOrder || (i+nth)%sampled == 0 {
				decided := decisions{replayed: replayed, force: force}
				trials = append(trials, &orderTrial{orderHistory: h, decisions: decided})
			}
		}
	}
	return trials
}

// runTrials has each trial's branches made and stranded, and its decisions taken. It returns the tenant's owner.
func runTrials(t *testing.T, level release.Level, trials []*orderTrial) *lone {
	east, west := peerShardsAt(t, level)
	for i, trial := range trials {
		trial.shelf = shelf(fmt.Sprint(i))
		trial.etag = east.make(putOp(trial.shelf.order(), openOrder), putOp(trial.shelf.stock(), `{"n":0}`)).Etag
	}
	east.deliverAll(west)
	for branch, regions := range [][2]*lone{{east, west}, {west, east}} {
		for _, trial := range trials {
			trial.places = append(trial.places, trial.act(regions[0], branch, trial.shelf, trial.etag)...)
		}
		strandIn(uint64(2+branch), regions[0], regions[1])
	}
	ids := map[placeInOrder]string{}
	for _, item := range east.storedItems() {
		ids[placeInOrder{item.Write.Epoch, item.Write.Seq}] = ledger.IDSpelling.EncodeToString(ledger.NameOf(item))
	}
	for _, trial := range trials {
		trial.act(east, 2, trial.shelf, trial.etag)
		for i, place := range trial.places {
			if !trial.bulk && !slices.Contains(trial.replayed, i) {
				east.resolve(&pb.ResolveRequest{Id: ids[place], Discard: true, Brief: true})
			}
		}
		for _, i := range trial.replayed {
			east.replayAsLeader(&pb.ResolveRequest{Id: ids[trial.places[i]], Force: trial.force, Brief: true})
		}
	}
	if trials[0].bulk {
		east.replayInBulkAsLeader()
	}
	return east
}

// isOpen reports whether the order shows no sign of a cancellation.
func (trial *orderTrial) isOpen(owner *lone) bool {
	order := owner.get(trial.shelf.order())
	has := func(sign string) bool { return strings.Contains(order, sign) }
	return has("status") && !slices.ContainsFunc([]string{"cancelled", `"open":0`, `"gone":1`}, has) &&
		owner.get(trial.shelf.refund()) != "{}"
}

// judge returns what is wrong with the outcome of a trial.
func (trial *orderTrial) judge(owner *lone, level release.Level) string {
	stock := owner.get(trial.shelf.stock())
	commits, _ := trial.count(3)
	own, _ := trial.count(1)
	inOrder := trial.bulk || len(trial.replayed) == own && slices.IsSorted(trial.replayed)
	restockedByReplay := stock == `{"n":1}` && !trial.branches[2].cancels
	mayStopHalfway := trial.restocks == checkBefore && !trial.bulk
	switch {
	case !trial.force && restockedByReplay && !mayStopHalfway && trial.isOpen(owner):
		return "replays without force left its order open, with the goods restocked"
	case stock != `{"n":0}` && stock != `{"n":1}`:
		return "its order was restocked more than once"
	case commits == own && inOrder && level == release.Newest && stock != `{"n":1}`:
		return "its only branch was not replayed"
	}
	return ""
}

func TestNoOrderIsRestockedTwice(t *testing.T) {
	for _, level := range []release.Level{release.Previous, release.Newest} {
		t.Run(fmt.Sprint("at level ", level), func(t *testing.T) {
			t.Parallel()
			var single, bulk []*orderTrial
			for i, h := range allOrderHistories() {
				trials := trialsOf(h, i)
				bulk = append(bulk, trials[0])
				single = append(single, trials[1:]...)
			}
			wrong, restocked := 0, 0
			const perShard = 50
			batches := slices.Collect(slices.Chunk(bulk, perShard))
			for _, trials := range slices.AppendSeq(batches, slices.Chunk(single, perShard)) {
				t.Run("batch", func(t *testing.T) { // Its shards are freed when it ends.
					owner := runTrials(t, level, trials)
					for _, trial := range trials {
						if owner.get(trial.shelf.stock()) == `{"n":1}` && !trial.branches[2].cancels {
							restocked++
						}
						why := trial.judge(owner, level)
						if why == "" {
							continue
						}
						wrong++
						if wrong <= 10 {
							t.Errorf("%s: %v, %+v", why, trial.orderHistory, trial.decisions)
						}
					}
				})
			}
			t.Logf("%d of %d trials went wrong, and a replay restocked %d", wrong, len(single)+len(bulk), restocked)
		})
	}
}

// Branches that begin at one seq give the same seqs to different writes, which histories that share a shard seldom do.
func TestNoOrderIsRestockedTwiceWhereBranchesShareSeqs(t *testing.T) {
	for _, h := range allOrderHistories() {
		items, _ := h.count(2)
		if h.restocks != checkAfter || !h.branches[1].cancels || h.branches[2] != (conduct{cancels: true}) {
			continue
		}
		t.Run("history", func(t *testing.T) {
			trial := &orderTrial{orderHistory: h, decisions: decisions{replayed: []int{items - 1}}}
			if why := trial.judge(runTrials(t, release.Newest, []*orderTrial{trial}), release.Newest); why != "" {
				t.Errorf("%s: %v", why, h)
			}
		})
	}
}

// storedItems returns the ledger. A listing would also forecast each item, which would take as long as all the rest.
func (l *lone) storedItems() (items []*shardpb.Item) {
	source := l.source(l.Group.Store())
	start, end := source.Table(schema.Ledger)
	source.Scan(start, end, func(_, value []byte) bool {
		item := &shardpb.Item{}
		source.Check(item.UnmarshalVT(value))
		items = append(items, item)
		return true
	})
	return items
}

// askAsLeader is do, but first screens a request that needs it, as a node does.
func (l *lone) askAsLeader(request *pb.Request, command *shardpb.Command) (response *pb.Response) {
	if !l.NeedsScreening(request) {
		return l.do(command)
	}
	found := l.Screen(request)
	found.DecisionsEnded = l.DecisionsEnded(request)
	if found.Refusal != nil {
		return found.Refusal.Response()
	}
	l.ProposeScreened(command, found, func(r Result) { response = r.Response })
	l.world.RunUntil(time.Second, func() bool { return response != nil })
	return response
}

func (l *lone) replayAsLeader(r *pb.ResolveRequest) *pb.Response {
	return l.askAsLeader(&pb.Request{Body: &pb.Request_Resolve{Resolve: r}}, resolveCommand(r))
}

func (l *lone) replayInBulkAsLeader() {
	for step := (&pb.ReplayStep{Order: 1}); ; {
		clean := &shardpb.ReplayClean{Step: step, Items: 100}
		command := &shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: clean}}
		response := l.askAsLeader(&pb.Request{Body: &pb.Request_ReplayStep{ReplayStep: step}}, command)
		if response.GetReplayedStep() == nil {
			l.t.Fatalf("a step was answered %v", response)
		}
		if step.From = response.GetReplayedStep().Next; step.From == nil {
			return
		}
	}
}
