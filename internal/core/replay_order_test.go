package core_test

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A client writes a=1, deletes a, and writes a=3. All three are stranded, and are replayed in order. West dies after the first two
// replays, and the third is made in East. If those two were stranded they are new items, and must not undo a=3 without force.
func TestAStrandedReplayIsNoNewerThanItsOriginal(t *testing.T) {
	t.Parallel()
	for name, stranded := range map[string]bool{"control": false, "two replays are stranded": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.strand("acme", put("acme", "a", "1", ""), put("acme", "a", "", ""), put("acme", "a", "3", ""))
			c.bringBack(east)
			items := c.ledger(west)
			if stranded {
				c.cut()
			}
			c.must(west, resolve(items[0].Id, false))
			c.must(west, resolve(items[1].Id, false))
			c.Run(time.Second)
			c.kill(west)
			c.awaitOwner("acme", east)
			c.must(east, resolve(items[2].Id, false))
			c.bringBack(west)
			equal(c, "the record", c.document("acme", "a"), "3")

			shown := c.outline()
			c.replayAll(east)
			if got := c.document("acme", "a"); got != "3" {
				t.Fatalf("the last write was a=3, and nothing was forced, but a=%q. The items were: %s. They are now: %s", got, shown, c.outline())
			}
		})
	}
}

// docs/api.md: "If an earlier takeover stranded that write, only its replay is no conflict: a client that retried it was answered after this item was written."
func TestAClientsRetryIsNotTakenForTheStrandedReplayOfItsWrite(t *testing.T) {
	t.Parallel()
	for name, replayed := range map[string]bool{"control": false, "a stranded replay": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.strand("acme", put("acme", "a", "1", "once"))
			c.bringBack(east)
			if remove := put("acme", "a", "", ""); replayed {
				c.strandInWest(resolve(c.ledger(west)[0].Id, false), remove)
			} else {
				c.strandInWest(remove)
			}
			c.must(east, put("acme", "a", "1", "once"))
			c.bringBack(west)
			shown := c.outline()
			c.replayAll(east)
			if got := c.document("acme", "a"); got != "1" {
				t.Fatalf("the last write that a client made was a=1, and nothing was forced, but a=%q. The items were: %s", got, shown)
			}
		})
	}
}

// The operator forces one item over a client's write. The next was never looked at, and must still be a conflict.
func TestAForcedReplayDoesNotEndTheNextItemsConflict(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "a", "1", ""), put("acme", "a", "", ""))
	c.must(west, put("acme", "a", "3", ""))
	c.bringBack(east)
	equal(c, "the ledger", c.outline(), "open written, open written")
	c.must(west, force(c.ledger(west)[0].Id))
	if refused := c.replayAll(west); refused != "a" {
		t.Fatalf("a stranded delete was made without force, though a client has written the record since the takeover: a=%q", c.document("acme", "a"))
	}
}

// Nobody writes the tenant after the takeover. The replays' own deletes use up the tombstones.
func TestTheDeletesOfReplaysUseUpNoTombstones(t *testing.T) {
	t.Parallel()
	for name, commits := range map[string]int{"control, 100,000 deletes": 100, "101,000 deletes": 101} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			var writes []*pb.Request
			for i := range commits {
				commit := &pb.CommitRequest{Tenant: "acme"}
				for j := range 1000 {
					commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint("old-", i, "-", j)})
				}
				writes = append(writes, &pb.Request{Body: &pb.Request_Commit{Commit: commit}})
			}
			c.strand("acme", append(writes, put("acme", "order", "1", ""), put("acme", "order", "2", ""))...)
			c.bringBack(east)
			for _, item := range wholeLedger(c, west) {
				if e := c.do(west, resolve(item.Id, false)).GetError(); e != nil {
					t.Fatalf("nobody has written the tenant, but the replay of seq %d was refused: %s", item.Seq, e.Detail)
				}
			}
		})
	}
}

func wholeLedger(c *cluster, region pb.Region) (items []*pb.StrandedWrite) {
	for list, more := (&pb.ListStrandedRequest{Limit: 1000}), true; more; more = list.Cursor != "" {
		page := c.must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: list}}).GetListStranded()
		items, list.Cursor = append(items, page.Items...), page.Next
	}
	return items
}

// The retry of a=1 replaces a=3, which is newer than the stranded delete. So the delete may not follow that retry as it otherwise would.
func TestARetryOverANewerWriteDoesNotEndTheNextItemsConflict(t *testing.T) {
	for _, when := range []string{"before the rejoin", "after the rejoin"} {
		for newer, refused := range map[string]string{"a": "a", "b": ""} {
			t.Run(when+", after a write to "+newer, func(t *testing.T) {
				c := newCluster(t)
				c.create("acme", east)
				first, second := put("acme", "a", "1", "first"), put("acme", "a", "2", "second")
				c.strand("acme", first.CloneVT(), second.CloneVT(), put("acme", "a", "", ""))
				c.around(when, func() {
					c.must(west, put("acme", newer, "3", ""))
					c.must(west, first)
					c.must(west, second)
				})
				equal(c, "what was refused", c.replayAll(west), refused)
			})
		}
	}
}
