package ordering

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/numbering"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func shop(t *testing.T) *Cluster {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Converge()
	return c
}

// order puts a record, and numbers it.
func order(key string) *pb.Request {
	request := Put("acme", key, "{}", key)
	commit := request.GetCommit()
	commit.Ops = append(commit.Ops, &pb.Op{Key: key, Next: &pb.Next{Sequence: "no", Path: "/no"}})
	return request
}

func take(count int, sequence string) *pb.Request {
	request := Put("acme", "", "", "")
	request.GetCommit().Ops = slices.Repeat([]*pb.Op{{Next: &pb.Next{Sequence: sequence}}}, count)
	return request
}

// lastNumber makes a commit, once the region takes writes, and returns the number of its last operation.
func lastNumber(c *Cluster, region pb.Region, request *pb.Request) int64 {
	c.Helper()
	made := func(r *pb.Response) bool { return r.GetCommit() != nil }
	results := c.Poll(region, request, made).GetCommit().Results
	return results[len(results)-1].GetValue()
}

func wantAbove(c *Cluster, number, earlier int64) {
	c.Helper()
	if number <= earlier || number > limits.HighestNumber {
		c.Fatalf("number %d came after %d", number, earlier)
	}
}

func TestNumbersRiseByOneThroughRefusalsRepeatsAndMoves(t *testing.T) {
	c := shop(t)
	Equal(c, "the first number", lastNumber(c, East, order("a")), 1)
	Equal(c, "a repeat's", lastNumber(c, West, order("a")), 1)
	refused := order("a")
	refused.GetCommit().IdempotencyKey, refused.GetCommit().Ops[0].IfAbsent = nil, true
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, refused)
	Equal(c, "another sequence's", lastNumber(c, East, take(3, "invoice")), 3)
	for range 7 { // More epochs than a tenant remembers.
		c.MoveThereAndBack("acme")
	}
	Equal(c, "the second number", lastNumber(c, West, order("b")), 2)
	c.Converge()
	c.WantRecord("b", `{"no":2}`)
}

// The tenant's history has 32 epochs, and must tell the takeover from the moves all the same.
func TestNumbersPassATakeoverAndNoMoveHoweverManyFollow(t *testing.T) {
	c := shop(t)
	moveOften := func() {
		for range 20 {
			c.Done(West, c.Begin(West, Move(East, "acme")), 1)
			c.Done(East, c.Begin(East, Move(West, "acme")), 1)
		}
	}
	c.Must(East, order("a"))
	c.Converge()
	c.Strand("acme", order("b"))
	c.BringBack(East)
	moveOften()
	passed := lastNumber(c, West, order("c"))
	wantAbove(c, passed, 2)
	moveOften()
	Equal(c, "the number after moves alone", lastNumber(c, West, order("d")), passed+1)
	c.Converge()
}

func TestAStrandedOrderKeepsANumberThatNobodyElseGets(t *testing.T) {
	c := shop(t)
	c.Must(East, order("a"))
	c.Converge()
	c.Strand("acme", order("b"), take(1, "begun in the cut"), take(1, "left in the cut"), order("c"))
	after := lastNumber(c, West, order("d"))
	wantAbove(c, after, 3)
	wantAbove(c, lastNumber(c, West, take(1, "begun in the cut")), 1)

	c.BringBack(East)
	Equal(c, "the number in the ledger", c.ItemsFor("b")[0].Asked[1].Next.Number, 2)
	Equal(c, "the refused replays", c.ReplayAll(West), "")
	c.Converge() // A read without a token may go to a follower.
	c.WantRecord("b", `{"no":2}`)
	c.WantRecord("c", `{"no":3}`)
	Equal(c, "a repeat's number", lastNumber(c, East, order("c")), 3)
	last := lastNumber(c, West, order("e"))
	wantAbove(c, last, after)
	c.FailBack("acme")
	Equal(c, "the number after the failback", lastNumber(c, East, order("f")), last+1)
	c.Converge()
}

func TestATakeoverLeavesNoGapInTheSurvivorsOwnTenant(t *testing.T) {
	c := shop(t)
	c.Must(East, order("a"))
	c.Create("other", West)
	c.Converge()
	c.Kill(West)
	c.AwaitOwner("other", East)
	Equal(c, "the second number", lastNumber(c, East, order("b")), 2)
}

func TestNumbersPassThoseThatWereLostWithTheirDisks(t *testing.T) {
	c := shop(t)
	c.Must(East, order("a"))
	c.Converge()
	c.Cut()
	lost := lastNumber(c, East, take(500, "no"))
	c.Heal()
	c.RestartWith(East, nil)
	c.Attend()
	wantAbove(c, lastNumber(c, West, order("b")), lost)
}

func TestNumbersPassThoseThatOldDisksHaveForgotten(t *testing.T) {
	c := NewCluster(t, WithOneLog, ManualFailover)
	c.Create("acme", East)
	c.Must(East, order("a"))
	c.Converge()
	old := c.Disks(East)
	c.Cut()
	forgotten := lastNumber(c, East, take(500, "no"))
	c.RestartWith(East, old)
	c.Heal()
	wantAbove(c, lastNumber(c, East, order("b")), forgotten)
	Equal(c, "the takeovers", len(c.Takeovers(East)), 0)
}

func TestATenantTakesNoMoreNumbersInACutThanATakeoverPasses(t *testing.T) {
	c := shop(t)
	c.Cut()
	for range limits.UnreplicatedNumbers / limits.CommitOps {
		c.Must(East, take(limits.CommitOps, "n"))
	}
	refusal := c.Expect(pb.Code_CODE_OVERLOADED, East, take(1, "n")).GetError()
	Equal(c, "the refusal names its cause", strings.Contains(refusal.Detail, "numbers"), true)
	c.Must(East, Put("acme", "plain", "1", ""))
	c.Kill(East)
	c.AwaitOwner("acme", West)
	wantAbove(c, lastNumber(c, West, take(1, "n")), limits.UnreplicatedNumbers)
}

func TestATenantHasOnlySoManySequences(t *testing.T) {
	c := shop(t)
	for i := 0; i < limits.Sequences; i += limits.CommitOps {
		request := take(limits.CommitOps, "")
		for j := range limits.CommitOps {
			request.GetCommit().Ops[j] = &pb.Op{Next: &pb.Next{Sequence: fmt.Sprint(i + j)}}
		}
		c.Must(East, request)
	}
	c.Expect(pb.Code_CODE_TOO_LARGE, East, take(1, "one more"))
	Equal(c, "an old sequence's number", lastNumber(c, East, take(1, "7")), 2)
}

func TestANumberStaysBelowWhatADoubleHolds(t *testing.T) {
	c := shop(t)
	restore := take(1, "")
	restore.GetCommit().Ops[0].Next.RestoresAbove = limits.HighestNumber - 1
	c.Must(East, restore)
	Equal(c, "the last number", lastNumber(c, East, order("a")), limits.HighestNumber)
	refusal := c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, order("b")).GetError()
	Equal(c, "the reason", refusal.Failed[0].Reason, pb.ReasonOverflow)
}

// A leader that was cut off keeps an order that it never committed, and its successor gives the same number. The
// successor's disks are lost, so the old leader's order is committed after all, and then stranded.
func TestAnOrderThatOnlyOneDiskHadIsNotReplayed(t *testing.T) {
	for name, emptied := range map[string]bool{"empty disks": true, "old disks": false} {
		t.Run(name, func(t *testing.T) {
			c := shop(t)
			leader, others := c.LeaderOf(East, "acme")
			c.Cut()
			Equal(c, "the sound order's number", lastNumber(c, East, order("sound")), 1)
			c.Run(5 * time.Second)
			cut := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || (from == leader.Peer) != (to == leader.Peer) }
			leader.Core.Submit("test", []*pb.Request{order("uncommitted")}, func(*pb.Response) {})
			c.Run(100 * time.Millisecond)
			disks := c.Disks(East)
			c.Run(5 * time.Second)
			Equal(c, "the lost order's number", c.DoAt(others[0], order("lost")).GetCommit().GetResults()[1].GetValue(), 2)
			c.Kill(East)
			c.AwaitOwner("acme", West)

			for _, n := range others {
				if emptied {
					disks[slices.Index(c.Nodes[East], n)] = memfs.NewCrashable()
				}
			}
			c.RestartWith(East, disks)
			c.Heal()
			c.Attend()
			c.Converge()
			doubted := c.ItemsFor("uncommitted")[0]
			Equal(c, "its conflict", doubted.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_GUARD)
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(doubted.Id))
			c.Must(West, Resolve(c.ItemsFor("sound")[0].Id, false))
		})
	}
}

// This order was acknowledged, by the leader and one follower. That follower's disk is lost, which leaves the same three
// disks as in the story above.
func TestAnOrderThatOnlyOneDiskStillHasKeepsItsNumber(t *testing.T) {
	knownissue.Expect(t, 2202, "number may have been given to another")
	c := shop(t)
	_, others := c.LeaderOf(East, "acme")
	c.Cut()
	cut, behind := c.Blocked, others[0].Peer
	c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || (from == behind) != (to == behind) }
	Equal(c, "the order's number", c.DoAt(others[1], order("acknowledged")).GetCommit().GetResults()[1].GetValue(), 1)
	c.Kill(East)
	c.AwaitOwner("acme", West)

	disks := c.Disks(East)
	disks[slices.Index(c.Nodes[East], others[1])] = memfs.NewCrashable()
	c.RestartWith(East, disks)
	c.Heal()
	c.Attend()
	c.Converge()
	c.Must(West, Resolve(c.ItemsFor("acknowledged")[0].Id, false))
}

// On a false word both regions create one tenant, and each begins its sequence at 1.
func TestANumberOfARivalsTenantIsNotReplayed(t *testing.T) {
	c := NewCluster(t, WithOneLog, TwoSites)
	c.Cut()
	c.Must(West, ConfirmDown(East))
	c.Must(East, ConfirmDown(West))
	c.Run(20 * time.Second)
	for _, region := range []pb.Region{East, West} {
		c.Insist(region, CreationUnder("sign-up", "acme", East), "")
		Equal(c, "the first number", lastNumber(c, region, order(region.Name())), 1)
	}
	c.Heal()
	c.Converge()
	refusals := 0
	for _, item := range c.Ledger(West) {
		if strings.Contains(c.Do(West, Force(item.Id)).GetError().GetDetail(), "number may have been given") {
			refusals++
		}
	}
	Equal(c, "the replays that were refused for their numbers", refusals, 1)
}

func TestTheNewFeaturesWaitForTheUpgrade(t *testing.T) {
	c := NewCluster(t, WithOneLog, BeforeUpgrade)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	requests := []*pb.Request{order("b"), Put("acme", "ann@example.com", "1", ""), latest("a"), firstPage()}
	for _, request := range requests {
		c.Expect(pb.Code_CODE_CONFLICT, East, request)
	}
	c.Upgrade()
	for _, request := range requests {
		c.Insist(West, request, "")
	}
	c.Converge()
}

func TestThePreviousReleasesFeaturesWorkThroughAnUpgrade(t *testing.T) {
	c := NewCluster(t, WithOneLog, AtPreviousLevel)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	for i, step := range []func(){func() {}, c.RollNodes, c.FinishUpgrade} {
		step()
		for _, request := range []*pb.Request{order(fmt.Sprint("b", i)), Put("acme", "ann@example.com", "1", ""), latest("a"), firstPage()} {
			c.Insist(West, request, "")
		}
	}
	c.Converge()
}

// The tenant has moved so often that its next move catches its sequences up.
func TestNumbersPassATakeoverThatStrandsACatchUp(t *testing.T) {
	c := shop(t)
	lastNumber(c, East, order("first"))
	for range 8 {
		c.Done(East, c.Begin(East, Move(West, "acme")), 1)
		c.Done(West, c.Begin(West, Move(East, "acme")), 1)
	}
	c.Converge()
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Begin(East, Move(West, "acme"))
	c.Eventually("East has given it up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	c.Kill(East)
	c.AwaitOwner("acme", West)
	survivors := lastNumber(c, West, order("survivor's"))
	wantAbove(c, survivors, limits.UnreplicatedNumbers)
	c.BringBack(East)
	c.Done(West, c.Begin(West, Move(East, "acme")), 1)
	wantAbove(c, lastNumber(c, East, order("last")), survivors)
}

func TestTheFirstNumberIsOneHoweverManyMovesCameBefore(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("earlier", East)
	c.Strand("earlier")
	c.BringBack(East)
	c.Create("acme", East)
	for range 20 {
		c.Done(East, c.Begin(East, Move(West, "acme")), 1)
		c.Done(West, c.Begin(West, Move(East, "acme")), 1)
	}
	Equal(c, "the first number", lastNumber(c, East, order("a")), 1)
	c.Converge()
}

func TestATenantThatHasOnlyMovedPassesItsStrandedFirstNumber(t *testing.T) {
	c := shop(t)
	for range 20 {
		c.Done(East, c.Begin(East, Move(West, "acme")), 1)
		c.Done(West, c.Begin(West, Move(East, "acme")), 1)
	}
	c.Strand("acme", order("a"))
	wantAbove(c, lastNumber(c, West, order("b")), 1)
	c.BringBack(East)
}

func TestATenantThatIsRestoredIn2040GivesNumbersAfterARecovery(t *testing.T) {
	knownissue.Expect(t, 2702, "has reached 2.53")
	c := NewCluster(t, WithOneLog, TwoSites)
	c.Create("acme", East)
	c.StoppedDate = time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC)
	restore, today := take(1, ""), c.Today().UnixMilli()
	restore.GetCommit().Ops[0].Next.RestoresAbove = numbering.AfterRestore(0, today, today)
	c.Must(East, restore)
	c.Must(East, order("a"))
	c.Converge()
	east, west := c.Disks(East), c.Disks(West)
	c.RestartWith(East, east)
	c.RestartWith(West, west)
	c.Recover()
	c.Must(East, order("b"))
}
