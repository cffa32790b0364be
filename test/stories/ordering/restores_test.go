package ordering

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// declaration is what a restore writes before its first change of a record, or after its last.
func declaration(undoes *pb.Seqs, ended bool) *pb.Request {
	request := take(1, "")
	request.GetCommit().Ops[0].Next = &pb.Next{RestoreUndoes: undoes, RestoreEnded: ended}
	return request
}

func wantInDoubt(c *Cluster, region pb.Region, key string) {
	c.Helper()
	refusal := c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, region, order(key)).GetError()
	Equal(c, "whether the outcome is unknown", refusal.OutcomeUnknown, true)
}

func TestARepeatFollowsTheRestoresThatTheRecordsComeFrom(t *testing.T) {
	c := shop(t)
	now := func() *pb.CommitResponse { return c.Must(East, Put("acme", "clock", "1", "")).GetCommit() }
	begin := func(to *pb.CommitResponse) (end func()) {
		last := now()
		undoes := &pb.Seqs{First: to.Seq + 1, Last: last.Seq, Epoch: last.Epoch}
		c.Must(East, declaration(undoes, false))
		return func() { c.Must(East, declaration(undoes, true)) }
	}
	tooEarly := now()
	c.Must(East, order("sale"))
	right := now()
	c.Must(East, order("bad"))

	begin(tooEarly)()
	wantInDoubt(c, East, "sale")
	withoutTheSale := now()

	end := begin(right)
	wantInDoubt(c, East, "sale") // It may not be back yet.
	end()
	Equal(c, "the repeat's number", lastNumber(c, East, order("sale")), 1)
	wantInDoubt(c, East, "bad")

	begin(withoutTheSale)()
	wantInDoubt(c, East, "sale")
	for range 20 { // More restores than are told apart.
		begin(now())()
		wantInDoubt(c, East, "sale")
	}
}

// replayARestore strands two orders and a restore to before a third, and replays them after an order of the survivor's.
func replayARestore(t *testing.T) *Cluster {
	c := shop(t)
	first := c.Must(East, order("replicated")).GetCommit()
	c.Converge()
	undoes := &pb.Seqs{First: first.Seq, Last: first.Seq + 2, Epoch: first.Epoch}
	c.Strand("acme", order("stranded"), order("stranded too"), declaration(undoes, false))
	lastNumber(c, West, order("survivor's"))
	c.BringBack(East)
	Equal(c, "the refused replays", c.ReplayAll(West), "")
	return c
}

func TestAReplayedRestoreNamesNoWriteOfTheSurvivor(t *testing.T) {
	c := replayARestore(t)
	c.Must(West, order("survivor's"))
	wantInDoubt(c, West, "replicated")
}

func TestAReplayedRestoreNamesTheWritesThatWereReplayedWithIt(t *testing.T) {
	knownissue.Expect(t, 2524, "is confirmed")
	c := replayARestore(t)
	answered := func(*pb.Response) bool { return true }
	if c.Poll(West, order("stranded too"), answered).GetCommit() != nil {
		t.Error("the repeat of a write that the restore undoes is confirmed")
	}
}
