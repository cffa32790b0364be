package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// putAll proposes its writes together, so that they share runs.
func (l *lone) putAll(n int, op func(i int) (key, document string)) {
	applied := 0
	for i := range n {
		key, document := op(i)
		commit := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: key, Value: []byte(document)}}}
		l.ProposeCommit(l.Compress(commit), func(r Result) {
			if applied++; r.Response.GetError() != nil {
				l.t.Fatal(r.Response)
			}
		})
		if i%1000 == 999 || i == n-1 {
			l.world.RunUntil(time.Second, func() bool { return applied > i })
		}
	}
}

func (l *lone) put(key, document string) {
	l.putAll(1, func(int) (string, string) { return key, document })
}

func (l *lone) get(key string) string {
	response, _ := l.Read(&pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme", Key: key}}})
	return string(response.GetGet().GetValue())
}

// deliver gives the peer shard the outbox through an offset.
func (l *lone) deliver(to *lone, through uint64) {
	for next := to.ShardState().Inbox.End + 1; next <= through; next = to.ShardState().Inbox.End + 1 {
		b := l.ReadBatch(next, 1<<20)
		b.Entries = b.Entries[:min(uint64(len(b.Entries)), through+1-next)]
		if e := to.receive(b); e != nil {
			l.t.Fatal(e)
		}
	}
}

// age trims all that may be.
func (l *lone) age(delivered uint64) {
	for range 4 {
		l.do(l.Tick(&shardpb.Tick{Term: l.ShardState().Term, ElapsedMs: 1000, Delivered: delivered}))
	}
}

func (l *lone) rejoin(survivor *lone) (steps int) {
	l.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: survivor.ShardState().CloneVT(), Echo: l.ShardState().Incarnation}}})
	for ; l.ShardState().Phase == ownership.Phase_PHASE_UNDOING; steps++ {
		l.do(UndoStep(0))
	}
	survivor.deliver(l, survivor.ShardState().Outbox.End)
	l.deliver(survivor, l.ShardState().Outbox.End)
	return steps
}

func TestAnUndoOutlivesTheDeliveryOfWhatItRefersTo(t *testing.T) {
	for _, between := range []int{0, apply.FarthestReference - 1, apply.FarthestReference} {
		east, west := peerShards(t)
		east.put("a", `"first"`)
		east.putAll(between, func(int) (string, string) { return "b", "1" })
		forkOffset := east.ShardState().Outbox.End
		east.put("a", `"stranded"`)
		east.deliver(west, forkOffset)
		east.age(forkOffset)
		if trimmed := east.ShardState().Outbox.Trimmed; between == apply.FarthestReference && trimmed != forkOffset-apply.FarthestReference {
			t.Errorf("with %d entries delivered, the outbox was trimmed through %d", forkOffset, trimmed)
		}
		west.takeOver()
		east.rejoin(west)
		if got := east.get("a"); got != `"first"` {
			t.Errorf("with %d entries between the two writes, the undo left %s", between, got)
		}
	}
}

// A run of stranded writes grows by what they overwrote, and the cut falls inside it.
func TestARunIsUndoneInPart(t *testing.T) {
	const writes, kept = 600, 100
	east, west := peerShards(t)
	document := func(i int) string { return fmt.Sprintf(`[%d,"%s"]`, i, strings.Repeat("x", i%200)) }
	east.putAll(writes, func(i int) (string, string) { return fmt.Sprint(i % kept), document(i) })
	forkOffset := east.ShardState().Outbox.End - writes + kept
	east.deliver(west, forkOffset)
	east.age(forkOffset)
	west.takeOver()
	east.rejoin(west)
	for _, l := range []*lone{east, west} {
		response, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
			Tenant: new("acme"), Limit: writes,
		}}})
		items := response.GetListStranded().GetItems()
		if len(items) != writes-kept {
			t.Fatalf("%v has %d stranded writes: %v", l.Region, len(items), response.GetError())
		}
		for i, item := range items {
			if op := item.Ops[0]; string(op.Before) != document(i) || string(op.Value) != document(i+kept) || string(op.Current) != document(i%kept) {
				t.Fatalf("%v's stranded write %d is %v", l.Region, i, op)
			}
		}
	}
}

func TestWhatIsTrimmedFromARunIsNotShown(t *testing.T) {
	east, _ := peerShards(t)
	east.putAll(apply.FarthestReference+100, func(int) (string, string) { return "a", "1" })
	east.age(apply.FarthestReference + 50)
	if east.ReadBatch(50, 1) != nil || east.ReadBatch(51, 1) == nil {
		t.Fatalf("the outbox should begin at 51, and is trimmed through %d", east.ShardState().Outbox.Trimmed)
	}
}

func TestStrandedWritesReferToEachOtherButAreSalvagedWhole(t *testing.T) {
	const writes = 2*apply.UndoStepEntries + 1
	east, west := peerShards(t)
	east.put("a", `"saved"`)
	forkOffset := east.ShardState().Outbox.End
	east.deliver(west, forkOffset)
	east.putAll(writes, func(i int) (string, string) { return "a", fmt.Sprint(i) })
	west.takeOver()
	east.rejoin(west)
	if got := east.get("a"); got != `"saved"` {
		t.Errorf("the undo left %s", got)
	}
	var last shardpb.Entry
	if err := last.UnmarshalVT(east.ReadBatch(forkOffset+writes, 1).Entries[0]); err != nil {
		t.Fatal(err)
	}
	if _, refers := rules.Reference(last.Undo.Before[0]); !refers {
		t.Error("a document crossed the link twice")
	}
	for _, l := range []*lone{east, west} {
		salvage, _ := l.ReadSalvage(pb.East, forkOffset+writes, nil, nil)
		before, _ := compression.Decompress(nil, nil, keyspace.ParseRecord(salvage.Entries[0].Undo.Before[0]).Compressed)
		if string(before) != fmt.Sprint(writes-2) {
			t.Errorf("%v salvages the last write as having overwritten %q", l.Region, before)
		}
	}
}

// Going backward, the small writes make it guess that it can read far back at once.
func TestLargeWritesAreUndoneAfterSmallOnes(t *testing.T) {
	east, west := peerShards(t)
	random := rand.NewChaCha8([32]byte{})
	for i := range 12 {
		document := make([]byte, keyspace.ReadBackBytes)
		_, _ = random.Read(document)
		east.put(fmt.Sprint(i), fmt.Sprintf(`"%x"`, document))
	}
	for i := range 20 {
		east.put(fmt.Sprint(i), "1")
	}
	east.deliver(west, east.ShardState().Outbox.End-32)
	west.takeOver()
	east.rejoin(west)
	for i := range 20 {
		if got := east.get(fmt.Sprint(i)); got != "" {
			t.Errorf("the undo left %d bytes in record %d", len(got), i)
		}
	}
}

// One replica makes a checkpoint before a write is delivered, and another after. A step of an undo that
// took them unequally far would have one of them rejoin, and take writes, while the other refused them.
func TestReplicasUndoAlikeWheneverTheyMadeCheckpoints(t *testing.T) {
	const records = 12
	var steps []int
	for _, early := range []bool{true, false} {
		east, west := peerShardsWithMemory(t, 256<<20)
		random := rand.NewChaCha8([32]byte{})
		document := make([]byte, apply.UndoStepBytes*3/4/records/2) // in hex they fill 3/4 of a step, or 3/2 if each is read twice
		east.putAll(records, func(i int) (string, string) {
			_, _ = random.Read(document)
			return fmt.Sprint(i), fmt.Sprintf(`"%x"`, document)
		})
		forkOffset := east.ShardState().Outbox.End
		east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), "1" })
		if b := east.Group.Store().Batch(); early && east.Settle(b) == nil {
			b.Commit()
		}
		east.deliver(west, forkOffset)
		if east.age(forkOffset); !early && east.ProbeWaitingUndos() != records {
			t.Fatalf("%d undos wait in the late replica, so the two might be alike in any case", east.ProbeWaitingUndos())
		}
		west.takeOver()
		steps = append(steps, east.rejoin(west))
	}
	if steps[0] != steps[1] {
		t.Errorf("one replica took %d steps to undo, and the other %d", steps[0], steps[1])
	}
}

// West's takeover is undone, and it takes over again before it hears that East has raised the tenant past that epoch.
func TestATakeoverPassesTheEpochsThatItsRegionUndid(t *testing.T) {
	east, west := peerShards(t)
	west.takeOverIn(9)
	east.takeOverIn(9)
	_, undone, _ := west.Owner("acme")
	west.rejoin(east)
	west.takeOverIn(10)
	if _, epoch, _ := west.Owner("acme"); epoch <= undone {
		t.Fatalf("West had epoch %d before, and now has %d", undone, epoch)
	}
}

// The records still show a write that is stranded. Neither an operator's word nor the peer shard's surrender may put that in force.
func TestAShardThatGaveUpItsUndoNeverTakesOver(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	east.put("a", "2")
	west.takeOver()
	reconcile := func(peerShard *ownership.ShardState, undoLost bool) {
		east.do(&shardpb.Command{Body: &shardpb.Command_Reconcile{Reconcile: &shardpb.Reconcile{PeerShard: peerShard, Echo: east.ShardState().Incarnation, UndoLost: undoLost}}})
	}
	reconcile(west.ShardState().CloneVT(), false)
	east.do(UndoStep(1))
	if reconcile(west.ShardState().CloneVT(), true); east.ShardState().Phase != ownership.Phase_PHASE_SALVAGING {
		t.Fatalf("it did not begin a re-seed: %v", east.ShardState())
	}
	vouched := &shardpb.Takeover{Term: uint64(ownership.TermOf(99, pb.East)), VouchedIncarnation: 1}
	east.do(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: vouched}})
	emptied := ownership.NewShardState(pb.West)
	emptied.Phase, emptied.SurrenderedTo = ownership.Phase_PHASE_SURRENDERED, east.ShardState().Term
	if reconcile(emptied, true); east.ShardState().Readable() {
		t.Fatalf("it serves: %v", east.ShardState())
	}
}
