package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ownership"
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
		l.ProposeCommit(l.Pack(commit), func(r Result) {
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

// deliver gives the twin the outbox through an offset.
func (l *lone) deliver(to *lone, through uint64) {
	for next := to.Account().Inbox.End + 1; next <= through; next = to.Account().Inbox.End + 1 {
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
		l.do(l.Tick(&shardpb.Tick{Term: l.Account().Term, ElapsedMs: 1000, Delivered: delivered}, 1))
	}
}

func (l *lone) rejoin(ruler *lone) (steps int) {
	l.do(&shardpb.Command{Body: &shardpb.Command_Meet{Meet: &shardpb.Meet{Twin: ruler.Account().CloneVT(), Echo: l.Account().Incarnation}}})
	for ; l.Account().Phase == ownership.Phase_PHASE_UNDOING; steps++ {
		l.do(UndoStep(0))
	}
	ruler.deliver(l, ruler.Account().Outbox.End)
	l.deliver(ruler, l.Account().Outbox.End)
	return steps
}

func TestAnUndoOutlivesTheDeliveryOfWhatItRefersTo(t *testing.T) {
	for _, between := range []int{0, farthestReference - 1, farthestReference} {
		east, west := twins(t)
		east.put("a", `"first"`)
		east.putAll(between, func(int) (string, string) { return "b", "1" })
		cut := east.Account().Outbox.End
		east.put("a", `"stranded"`)
		east.deliver(west, cut)
		east.age(cut)
		if trimmed := east.Account().Outbox.Trimmed; between == farthestReference && trimmed != cut-farthestReference {
			t.Errorf("with %d entries delivered, the outbox was trimmed through %d", cut, trimmed)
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
	east, west := twins(t)
	document := func(i int) string { return fmt.Sprintf(`[%d,"%s"]`, i, strings.Repeat("x", i%200)) }
	east.putAll(writes, func(i int) (string, string) { return fmt.Sprint(i % kept), document(i) })
	cut := east.Account().Outbox.End - writes + kept
	east.deliver(west, cut)
	east.age(cut)
	west.takeOver()
	east.rejoin(west)
	for _, l := range []*lone{east, west} {
		response, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: "acme", Limit: writes}}})
		items := response.GetListStranded().GetItems()
		if len(items) != writes-kept {
			t.Fatalf("%v has %d stranded writes: %v", l.region, len(items), response.GetError())
		}
		for i, item := range items {
			if op := item.Ops[0]; string(op.Before) != document(i) || string(op.Value) != document(i+kept) || string(op.Current) != document(i%kept) {
				t.Fatalf("%v's stranded write %d is %v", l.region, i, op)
			}
		}
	}
}

func TestWhatIsTrimmedFromARunIsNotShown(t *testing.T) {
	east, _ := twins(t)
	east.putAll(farthestReference+100, func(int) (string, string) { return "a", "1" })
	east.age(farthestReference + 50)
	if east.ReadBatch(50, 1) != nil || east.ReadBatch(51, 1) == nil {
		t.Fatalf("the outbox should begin at 51, and is trimmed through %d", east.Account().Outbox.Trimmed)
	}
}

func TestStrandedWritesReferToEachOtherButAreSalvagedWhole(t *testing.T) {
	const writes = 2*UndoStepEntries + 1
	east, west := twins(t)
	east.put("a", `"saved"`)
	cut := east.Account().Outbox.End
	east.deliver(west, cut)
	east.putAll(writes, func(i int) (string, string) { return "a", fmt.Sprint(i) })
	west.takeOver()
	east.rejoin(west)
	if got := east.get("a"); got != `"saved"` {
		t.Errorf("the undo left %s", got)
	}
	var last shardpb.Entry
	if err := last.UnmarshalVT(east.ReadBatch(cut+writes, 1).Entries[0]); err != nil {
		t.Fatal(err)
	}
	if _, refers := reference(last.Undo.Before[0]); !refers {
		t.Error("a document crossed the link twice")
	}
	for _, l := range []*lone{east, west} {
		salvage, _ := l.ReadSalvage(pb.East, cut+writes, nil, nil)
		before, _ := compression.Unpack(nil, nil, parseRecord(salvage.Entries[0].Undo.Before[0]).packed)
		if string(before) != fmt.Sprint(writes-2) {
			t.Errorf("%v salvages the last write as having overwritten %q", l.region, before)
		}
	}
}

// Going backward, the small writes make it guess that it can read far back at once.
func TestLargeWritesAreUndoneAfterSmallOnes(t *testing.T) {
	east, west := twins(t)
	random := rand.NewChaCha8([32]byte{})
	for i := range 12 {
		document := make([]byte, readBackBytes)
		_, _ = random.Read(document)
		east.put(fmt.Sprint(i), fmt.Sprintf(`"%x"`, document))
	}
	for i := range 20 {
		east.put(fmt.Sprint(i), "1")
	}
	east.deliver(west, east.Account().Outbox.End-32)
	west.takeOver()
	east.rejoin(west)
	for i := range 20 {
		if got := east.get(fmt.Sprint(i)); got != "" {
			t.Errorf("the undo left %d bytes in record %d", len(got), i)
		}
	}
}

// One copy makes a checkpoint before a write is delivered, and another after. A step of an undo that
// took them unequally far would have one of them rejoin, and take writes, while the other refused them.
func TestCopiesUndoAlikeWheneverTheyMadeCheckpoints(t *testing.T) {
	const records = 12
	var steps []int
	for _, early := range []bool{true, false} {
		east, west := twinsWithMemory(t, 256<<20)
		random := rand.NewChaCha8([32]byte{})
		document := make([]byte, undoStepBytes*3/4/records/2) // in hex they fill 3/4 of a step, or 3/2 if each is read twice
		east.putAll(records, func(i int) (string, string) {
			_, _ = random.Read(document)
			return fmt.Sprint(i), fmt.Sprintf(`"%x"`, document)
		})
		cut := east.Account().Outbox.End
		east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), "1" })
		if b := east.group.Store().Batch(); early && east.Settle(b) == nil {
			b.Commit()
		}
		east.deliver(west, cut)
		if east.age(cut); !early && len(east.applier.undos.waiting.undos) != records {
			t.Fatalf("%d undos wait in the late copy, so the two might be alike in any case", len(east.applier.undos.waiting.undos))
		}
		west.takeOver()
		steps = append(steps, east.rejoin(west))
	}
	if steps[0] != steps[1] {
		t.Errorf("one copy took %d steps to undo, and the other %d", steps[0], steps[1])
	}
}

// West's takeover is undone, and it takes over again before it hears that East has raised the tenant past that epoch.
func TestATakeoverPassesTheEpochsThatItsRegionUndid(t *testing.T) {
	east, west := twins(t)
	west.takeOverIn(9)
	east.takeOverIn(9)
	_, undone, _ := west.Owner("acme")
	west.rejoin(east)
	west.takeOverIn(10)
	if _, epoch, _ := west.Owner("acme"); epoch <= undone {
		t.Fatalf("West had epoch %d before, and now has %d", undone, epoch)
	}
}

// The records still show a write that is stranded. Neither an operator's word nor the twin's surrender may put that in force.
func TestAShardThatGaveUpItsUndoNeverTakesOver(t *testing.T) {
	east, west := twins(t)
	east.put("a", "1")
	east.put("a", "2")
	west.takeOver()
	meet := func(twin *ownership.Account, undoLost bool) {
		east.do(&shardpb.Command{Body: &shardpb.Command_Meet{Meet: &shardpb.Meet{Twin: twin, Echo: east.Account().Incarnation, UndoLost: undoLost}}})
	}
	meet(west.Account().CloneVT(), false)
	east.do(UndoStep(1))
	if meet(west.Account().CloneVT(), true); east.Account().Phase != ownership.Phase_PHASE_SALVAGING {
		t.Fatalf("it did not begin a re-seed: %v", east.Account())
	}
	vouched := &shardpb.Takeover{Term: uint64(ownership.TermOf(99, pb.East)), VouchedIncarnation: 1}
	east.do(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: vouched}})
	emptied := ownership.NewAccount(pb.West)
	emptied.Phase, emptied.SurrenderedTo = ownership.Phase_PHASE_SURRENDERED, east.Account().Term
	if meet(emptied, true); east.Account().Readable() {
		t.Fatalf("it serves: %v", east.Account())
	}
}
