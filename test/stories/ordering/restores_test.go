package ordering

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/vfs"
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
	c := replayARestore(t)
	wantInDoubt(c, West, "stranded")
	wantInDoubt(c, West, "stranded too")
}

// savedEpoch is about what a date gives.
const savedEpoch = 650_000_000_000_000

// passSaved is what a restore writes first, into a tenant that is not the saved one.
func passSaved() *pb.Request {
	request := take(1, "")
	request.GetCommit().Ops[0].Next = &pb.Next{RestoresAbove: savedEpoch, RestoresEpochAbove: savedEpoch}
	return request
}

// wantAPowerLossPassed demands that an epoch bump still raises the tenant, and by no less than it raises any.
func wantAPowerLossPassed(c *Cluster) {
	c.Helper()
	before := c.EpochOfAWrite(West, "acme")
	wantAbove(c, int64(before), savedEpoch)
	c.Converge()
	c.LosePowerAndBeVouchedFor()
	c.Converge()
	wantAbove(c, int64(c.EpochOfAWrite(West, "acme")), int64(before+generation.Step/2))
}

func TestARestoreRaisesTheEpochOfATenantThatExists(t *testing.T) {
	c := shop(t)
	raised := c.Must(East, passSaved()).GetCommit().Epoch
	Equal(c, "the epoch after a second restore", c.Must(East, passSaved()).GetCommit().Epoch, raised)
	stale := order("stale")
	stale.GetCommit().Epoch = 1
	c.Expect(pb.Code_CODE_STALE_EPOCH, East, stale)
	c.Converge()
	c.Cut()
	stranded := lastNumber(c, East, order("stranded"))
	c.Strand("acme")
	wantAbove(c, lastNumber(c, West, order("survivor's")), stranded)
	c.BringBack(East)
	wantAPowerLossPassed(c)
}

func TestAStrandedRaiseOfARestoreSwallowsNoEpochBump(t *testing.T) {
	c := shop(t)
	c.Strand("acme", passSaved())
	first := lastNumber(c, West, order("survivor's"))
	c.BringBack(East)
	wantAbove(c, lastNumber(c, West, order("later")), first)
	wantAPowerLossPassed(c)
}

func TestARestoreRaisesNoEpochBeforeTheUpgradeIsFinished(t *testing.T) {
	c := NewCluster(t, WithOneLog, AtPreviousLevel)
	c.Create("acme", East)
	c.Expect(pb.Code_CODE_CONFLICT, East, passSaved())
	c.Upgrade()
	wantAbove(c, int64(c.Must(East, passSaved()).GetCommit().Epoch), savedEpoch)
	c.Converge()
}

func TestAFullDiskTakesTheWritesOfARestoreThatOnlyDeletes(t *testing.T) {
	c := shop(t)
	last := c.Must(East, order("bad")).GetCommit()
	for _, n := range c.Nodes[East] {
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 8 << 30})
	}
	c.Run(2 * time.Second)
	undoes := &pb.Seqs{First: last.Seq, Last: last.Seq, Epoch: last.Epoch}
	for _, request := range []*pb.Request{passSaved(), declaration(undoes, false), declaration(undoes, true)} {
		c.Expect(pb.Code_CODE_DISK_FULL, East, request)
		request.GetCommit().Ops[0].Next.RestoreOnlyDeletes = true
		c.Must(East, request)
	}
}

func TestATenantShowsItsCreationHoweverOftenItMoves(t *testing.T) {
	c := shop(t)
	created := c.Tenant(East, "acme").History[0].String()
	for range 9 { // More epochs than are kept.
		c.MoveThereAndBack("acme")
	}
	for _, region := range []pb.Region{East, West} {
		tenant := c.Tenant(region, "acme")
		Equal(c, "the creation", tenant.Created.String(), created)
		Equal(c, "the first epoch of the history", tenant.History[0].Epoch, tenant.Epoch-31)
	}
}

func TestARestoreThatHasEndedCountsOnlyUntilAnotherMayUndoIt(t *testing.T) {
	c := shop(t)
	now := func() *pb.CommitResponse { return c.Must(East, Put("acme", "clock", "1", "")).GetCommit() }
	restore := func(to *pb.CommitResponse, ends bool) {
		last := now()
		undoes := &pb.Seqs{First: to.Seq + 1, Last: last.Seq, Epoch: last.Epoch}
		c.Must(East, declaration(undoes, false))
		if ends {
			c.Must(East, declaration(undoes, true))
		}
	}
	early := now()
	c.Must(East, order("sale"))
	late := now()
	restore(early, true)
	withoutTheSale := now()
	restore(late, true)
	restore(now(), false)
	c.Must(East, order("sale"))
	restore(withoutTheSale, false) // as from a backup's file
	wantInDoubt(c, East, "sale")
}

// The ledger does not have the write yet, so the restore can neither keep nor name it.
func TestAWriteWhoseRetryARestoreUndidBeforeTheRejoinStaysOpen(t *testing.T) {
	c := shop(t)
	c.Strand("acme", Put("acme", "sale", "1", "sale"), Put("acme", "other", "1", "other"))
	c.EpochOfAWrite(West, "acme")
	c.Must(West, Put("acme", "other", "1", "other"))
	retry := c.Must(West, Put("acme", "sale", "1", "sale")).GetCommit()
	c.Must(West, declaration(&pb.Seqs{First: retry.Seq, Last: retry.Seq, Epoch: retry.Epoch}, false))
	c.Must(West, Put("acme", "sale", "", ""))
	c.BringBack(East)
	Equal(c, "the state of the write whose retry stands", c.ItemsFor("other")[0].State.Name(), "superseded")
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the conflict", c.Ledger(region)[0].Conflict, pb.StrandedConflict_STRANDED_CONFLICT_KEY)
	}
	Equal(c, "the refused replays", c.ReplayAll(West), "sale")
	c.ForceOpen("sale")
	c.WantRecord("sale", "1")
	Equal(c, "its state", c.ItemsFor("sale")[0].State.Name(), "replayed")
}

func TestARepeatOfAnUndoneWriteIsRefusedBeforeTheUpgradeIsFinished(t *testing.T) {
	knownissue.Expect(t, 2328, "is confirmed")
	c := NewCluster(t, WithOneLog, AtPreviousLevel)
	c.Create("acme", East)
	sale := c.Must(East, order("sale")).GetCommit()
	c.Do(East, declaration(&pb.Seqs{First: sale.Seq, Last: sale.Seq, Epoch: sale.Epoch}, false))
	c.Must(East, Put("acme", "sale", "", ""))
	if c.Do(East, order("sale")).GetCommit() != nil {
		t.Error("the repeat of a write that a restore has undone is confirmed")
	}
}

func TestAStrandedSkipThatIsMadeAgainGivesNoNumberTwice(t *testing.T) {
	for name, makeAgain := range map[string]func(*Cluster){
		"by the restore": func(c *Cluster) { c.Must(West, passSaved()) },
		"by a replay": func(c *Cluster) {
			c.BringBack(East)
			Equal(c, "the refused replays", c.ReplayAll(West), "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := shop(t)
			c.Cut()
			c.Must(East, passSaved())
			stranded := lastNumber(c, East, order("stranded"))
			c.Strand("acme")
			c.EpochOfAWrite(West, "acme")
			makeAgain(c)
			wantAbove(c, lastNumber(c, West, order("survivor's")), stranded)
		})
	}
}

func TestATakeoverPassesTheEpochOfARestoreThatWasCutShort(t *testing.T) {
	knownissue.Expect(t, 2580, "the takeover took the epoch down")
	c := shop(t)
	c.Cut()
	c.Must(East, passSaved())
	stranded := c.Do(East, order("stranded")).GetCommit().GetEpoch()
	c.Strand("acme")
	if epoch := c.EpochOfAWrite(West, "acme"); epoch <= stranded {
		t.Errorf("the takeover took the epoch down from %d to %d", stranded, epoch)
	}
}
