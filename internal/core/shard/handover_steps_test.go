package shard

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const manyTenants = 10

// withManyTenants adds t0 to t9, of which East has the even ones, and makes a small step two tenants.
func withManyTenants(east, west *lone) {
	east.StepTenants, west.StepTenants = 2*apply.SmallStepsInOne, 2*apply.SmallStepsInOne
	for i := range manyTenants {
		create := &shardpb.Create{Tenant: fmt.Sprint("t", i), Home: pb.East + pb.Region(i%2)}
		east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: create}})
	}
	exchange(east, west)
}

func manyTenantShards(t *testing.T) (east, west *lone) {
	east, west = peerShards(t)
	withManyTenants(east, west)
	return east, west
}

// writeTo returns the write's epoch, or zero if it is not taken.
func (l *lone) writeTo(tenant string) uint64 {
	commit := &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{{Key: "a", Value: []byte("1")}}}
	return l.do(commitOf(commit)).GetCommit().GetEpoch()
}

func (l *lone) finishHandovers() {
	for l.HandoversPending() {
		l.do(HandoverStep())
	}
}

func (l *lone) epochs() map[string]uint64 {
	epochs := map[string]uint64{}
	l.inOneBatch(func(c *apply.Change) {
		for _, t := range c.AllTenants() {
			epochs[t.Name] = t.Epoch
		}
	})
	return epochs
}

// giveWayTo undoes what a takeover has stranded, and takes the survivor's log. It sends nothing back.
func (l *lone) giveWayTo(survivor *lone) {
	reconcile := &shardpb.Reconcile{PeerShard: survivor.ShardState().CloneVT(), Echo: l.ShardState().Incarnation}
	l.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: reconcile}})
	for l.ShardState().Phase == ownership.Phase_PHASE_UNDOING {
		l.do(UndoStep(0))
	}
	survivor.deliver(l, survivor.ShardState().Outbox.End)
}

// Each story ends in a region whose epochs must be the same as if every handover had been made at once.
var steppedStories = map[string]func(east, west *lone) *lone{
	"a takeover": func(_, west *lone) *lone {
		west.takeOver()
		west.writeTo("t8")
		return west
	},
	"a bump during a takeover": func(_, west *lone) *lone {
		west.takeOver()
		west.writeTo("t8")
		west.bumpEpochs(1)
		west.writeTo("t6")
		return west
	},
	"a takeover during the survivor's bump": func(_, west *lone) *lone {
		west.bumpEpochs(1)
		west.takeOver()
		return west
	},
	"a takeover during the other's bump": func(east, west *lone) *lone {
		east.bumpEpochs(1)
		exchange(east, west)
		east.writeTo("t8")
		west.takeOver()
		return west
	},
	"the survivor takes over again": func(_, west *lone) *lone {
		west.takeOverIn(5)
		west.writeTo("t7")
		west.takeOverIn(6)
		west.writeTo("t8")
		west.takeOverIn(9)
		return west
	},
	"the deposed region takes over": func(east, west *lone) *lone {
		west.takeOverIn(5)
		west.writeTo("t7")
		west.createNewco(&shardpb.Create{})
		east.giveWayTo(west)
		west.writeTo("t8")
		east.takeOverIn(6)
		return east
	},
	"it takes over from one that had undone epochs": func(east, west *lone) *lone {
		west.bumpEpochs(1)
		west.finishHandovers()
		east.takeOver()
		west.giveWayTo(east)
		west.takeOverIn(3)
		east.giveWayTo(west)
		east.takeOverIn(4)
		return east
	},
}

func TestStepsGiveTheSameEpochsAsOneEntry(t *testing.T) {
	for name, story := range steppedStories {
		t.Run(name, func(t *testing.T) {
			east, west := manyTenantShards(t)
			east.StepTenants, west.StepTenants = 0, 0
			want := story(east, west).epochs()

			survivor := story(manyTenantShards(t))
			if !survivor.HandoversPending() {
				t.Fatal("no step is left")
			}
			for _, tenant := range []string{"t8", "t9"} {
				if got := survivor.writeTo(tenant); got != want[tenant] {
					t.Errorf("%s is written under epoch %d before its step, want %d", tenant, got, want[tenant])
				}
			}
			survivor.finishHandovers()
			if got := survivor.epochs(); !maps.Equal(got, want) {
				t.Errorf("the epochs are %v, want %v", got, want)
			}
		})
	}
}

func TestATakeoverInOneEntryPassesClaimsThatItLacks(t *testing.T) {
	east, west := manyTenantShards(t)
	west.takeOverIn(5)
	east.giveWayTo(west)
	stranded := west.writeTo("t8")
	east.StepTenants = 0
	east.takeOverIn(6)
	if epoch := east.writeTo("t8"); epoch <= stranded {
		t.Errorf("t8 was written under epoch %d, and then under %d", stranded, epoch)
	}
}

func TestTheLogListsEachTenantOfATakeoverOnceAndInSteps(t *testing.T) {
	_, west := manyTenantShards(t)
	west.takeOver()
	if report := west.Report(); report.TenantsOwned != manyTenants+1 || report.TenantsAway != manyTenants/2+1 {
		t.Errorf("the survivor reports %v", report)
	}
	west.writeTo("t8")
	west.finishHandovers()
	log, _ := west.Read(&pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: pb.West}}})
	var listed []string
	for _, e := range log.GetReadLog().GetItems() {
		if len(e.Tenants) > 2 || len(e.Tenants) > 0 && e.Kind != "takeover" {
			t.Errorf("the log has %v", e)
		}
		for _, tenant := range e.Tenants {
			listed = append(listed, tenant.Name)
		}
	}
	if got := fmt.Sprint(listed, west.State().Takeovers[0].Tenants); got != "[t8 acme t0 t2 t4 t6] 6" {
		t.Errorf("the tenants that are listed, and their count, are %s", got)
	}
}

func TestADeposedShardWritesNoTenantThatIsYetToBeClaimed(t *testing.T) {
	east, west := manyTenantShards(t)
	west.takeOver()
	east.giveWayTo(west)
	if epoch := east.writeTo("t8"); epoch != 0 {
		t.Errorf("East wrote under epoch %d", epoch)
	}
	west.finishHandovers()
	exchange(east, west)
	if !east.ShardState().Writable() {
		t.Error("East has not rejoined")
	}
}

func TestAStrandedWriteMeetsADeleteFromBeforeItsTenantsStep(t *testing.T) {
	east, west := manyTenantShards(t)
	east.writeTo("t6")
	east.writeTo("t8")
	west.takeOver()
	west.do(commitOf(&pb.CommitRequest{Tenant: "t8", Ops: []*pb.Op{{Key: "a"}}}))
	east.rejoin(west)
	items := west.ledger()
	if len(items) != 2 || items[0].Conflict != 0 || items[1].Conflict == 0 {
		t.Errorf("only the write to t8 should conflict: %v", items)
	}
}

// failBack sends the order for one step, and then lets East have the entry if it is to be delivered.
func failBack(east, west *lone, m *shardpb.Move, delivered bool) (r Result) {
	done := false
	west.Propose(&shardpb.Command{Body: &shardpb.Command_Move{Move: m}}, func(result Result) { r, done = result, true })
	west.world.RunUntil(time.Second, func() bool { return done })
	if delivered {
		exchange(east, west)
		tick := &shardpb.Tick{Term: west.ShardState().Term, Delivered: west.ShardState().Outbox.End, RetentionMs: 1}
		west.do(west.Tick(tick))
	}
	return r
}

func readyToFailBack(t *testing.T) (east, west *lone, order *shardpb.Move) {
	east, west = manyTenantShards(t)
	west.takeOver()
	east.rejoin(west)
	west.StepTenants = 2
	return east, west, &shardpb.Move{Order: 1, To: pb.East, Failback: true, Term: west.ShardState().Term}
}

func TestAFailbackHasOneStepInTransit(t *testing.T) {
	east, west, order := readyToFailBack(t)
	west.bumpEpochs(1)
	failBack(east, west, order, true)
	for range 3 {
		failBack(east, west, order, false)
	}
	if tenants, _ := west.InTransit(west.KnownDelivered()); tenants != 2 {
		t.Errorf("%d tenants are in transit, want 2", tenants)
	}
	r := Result{Unfinished: true}
	for r.Unfinished {
		r = failBack(east, west, order, true)
	}
	if r.Tenants != manyTenants/2+1 || r.Response != nil || west.Report().TenantsAway != 0 {
		t.Errorf("the failback ended with %+v, and West reports %v", r, west.Report())
	}
	if home, raised := east.writeTo("t8"), west.writeTo("t9"); home < raised {
		t.Errorf("t8 went home at epoch %d, without the bump to %d", home, raised)
	}
}

func TestAFailbackThatIsCutShortCountsTheStepsThatStand(t *testing.T) {
	east, west, order := readyToFailBack(t)
	failBack(east, west, order, true)
	moved := failBack(east, west, order, true).Tenants
	failBack(east, west, order, false)
	order.Cancel = true
	failBack(east, west, order, false)
	east.takeOverIn(3)
	west.rejoin(east)
	exchange(east, west)
	if r := failBack(east, west, order, true); r.Tenants != moved || r.Response.GetError() == nil || r.Unfinished {
		t.Errorf("the order had moved %d tenants, and ends with %+v", moved, r)
	}
	if got := east.State().PeerOrders[0].EarlierTenants; got != moved {
		t.Errorf("East has it as having moved %d, want %d", got, moved)
	}
}

// BenchmarkHandovers takes over and fails back a shard of 20,000 tenants, half of which change their owner.
func BenchmarkHandovers(b *testing.B) {
	const tenants = 20_000
	east, west := startLone(b, pb.East, 256<<20), startLone(b, pb.West, 256<<20)
	for i := range tenants {
		create := &shardpb.Create{Tenant: fmt.Sprint("tenant-", i), Home: pb.East + pb.Region(i%2)}
		east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: create}})
	}
	exchange(east, west)
	for term := uint64(2); b.Loop(); term++ {
		west.takeOverIn(term)
		west.finishHandovers()
		east.rejoin(west)
		order := &shardpb.Move{Order: term, To: pb.East, Failback: true}
		for unfinished := true; unfinished; {
			unfinished = failBack(east, west, order, true).Unfinished
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tenants), "ns/tenant")
}
