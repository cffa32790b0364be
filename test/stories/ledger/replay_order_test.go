package ledger

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A client writes a=1, deletes a, and writes a=3. All three are stranded, and are replayed in order. West dies after the first two
// replays, and the third is made in East. If those two were stranded they are new items, and must not undo a=3 without force.
func TestAStrandedReplayIsNoNewerThanItsOriginal(t *testing.T) {
	t.Parallel()
	for name, stranded := range map[string]bool{"control": false, "two replays are stranded": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Strand("acme", Put("acme", "a", "1", ""), Put("acme", "a", "", ""), Put("acme", "a", "3", ""))
			c.BringBack(East)
			items := c.Ledger(West)
			if stranded {
				c.Cut()
			}
			c.Must(West, Resolve(items[0].Id, false))
			c.Must(West, Resolve(items[1].Id, false))
			c.Run(time.Second)
			c.Kill(West)
			c.AwaitOwner("acme", East)
			c.Must(East, Resolve(items[2].Id, false))
			c.BringBack(West)
			Equal(c, "the record", c.Document("acme", "a"), "3")

			shown := c.Outline()
			c.ReplayAll(East)
			if got := c.Document("acme", "a"); got != "3" {
				t.Fatalf("the last write was a=3, and nothing was forced, but a=%q. The items were: %s. They are now: %s", got, shown, c.Outline())
			}
		})
	}
}

// journal/details/the-ledger.md: "If an earlier takeover stranded that write, only its replay is no conflict: a client that retried it was answered after this item was written."
func TestAClientsRetryIsNotTakenForTheStrandedReplayOfItsWrite(t *testing.T) {
	t.Parallel()
	for name, replayed := range map[string]bool{"control": false, "a stranded replay": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Strand("acme", Put("acme", "a", "1", "once"))
			c.BringBack(East)
			if remove := Put("acme", "a", "", ""); replayed {
				c.StrandInWest(Resolve(c.Ledger(West)[0].Id, false), remove)
			} else {
				c.StrandInWest(remove)
			}
			c.Must(East, Put("acme", "a", "1", "once"))
			c.BringBack(West)
			shown := c.Outline()
			c.ReplayAll(East)
			if got := c.Document("acme", "a"); got != "1" {
				t.Fatalf("the last write that a client made was a=1, and nothing was forced, but a=%q. The items were: %s", got, shown)
			}
		})
	}
}

// The operator forces one item over a client's write. The next was never looked at, and must still be a conflict.
func TestAForcedReplayDoesNotEndTheNextItemsConflict(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1", ""), Put("acme", "a", "", ""))
	c.Must(West, Put("acme", "a", "3", ""))
	c.BringBack(East)
	Equal(c, "the ledger", c.Outline(), "open written, open written")
	c.Must(West, Force(c.Ledger(West)[0].Id))
	if refused := c.ReplayAll(West); refused != "a" {
		t.Fatalf("a stranded delete was made without force, though a client has written the record since the takeover: a=%q", c.Document("acme", "a"))
	}
}

// Nobody writes the tenant after the takeover. The replays' own deletes use up the tombstones.
func TestTheDeletesOfReplaysUseUpNoTombstones(t *testing.T) {
	t.Parallel()
	for name, commits := range map[string]int{"control, 100,000 deletes": 100, "101,000 deletes": 101} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			var writes []*pb.Request
			for i := range commits {
				commit := &pb.CommitRequest{Tenant: "acme"}
				for j := range 1000 {
					commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint("old-", i, "-", j)})
				}
				writes = append(writes, &pb.Request{Body: &pb.Request_Commit{Commit: commit}})
			}
			c.Strand("acme", append(writes, Put("acme", "order", "1", ""), Put("acme", "order", "2", ""))...)
			c.BringBack(East)
			for _, item := range WholeLedger(c, West) {
				if e := c.Do(West, Resolve(item.Id, false)).GetError(); e != nil {
					t.Fatalf("nobody has written the tenant, but the replay of seq %d was refused: %s", item.Seq, e.Detail)
				}
			}
		})
	}
}

// The retry of a=1 replaces a=3, which is newer than the stranded delete. So the delete may not follow that retry as it otherwise would.
func TestARetryOverANewerWriteDoesNotEndTheNextItemsConflict(t *testing.T) {
	for _, when := range []string{"before the rejoin", "after the rejoin"} {
		for newer, refused := range map[string]string{"a": "a", "b": ""} {
			t.Run(when+", after a write to "+newer, func(t *testing.T) {
				c := NewCluster(t)
				c.Create("acme", East)
				first, second := Put("acme", "a", "1", "first"), Put("acme", "a", "2", "second")
				c.Strand("acme", first.CloneVT(), second.CloneVT(), Put("acme", "a", "", ""))
				around(c, when, func() {
					c.Must(West, Put("acme", newer, "3", ""))
					c.Must(West, first)
					c.Must(West, second)
				})
				Equal(c, "what was refused", c.ReplayAll(West), refused)
			})
		}
	}
}
