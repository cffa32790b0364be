package core_test

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Both regions lose a write that has no idempotency key. One disk of West's brings it back, and then East's disks return together and give way.
func TestAWriteThatIsRescuedAndThenStrandedIsMadeOnce(t *testing.T) {
	for _, first := range []string{"the rescued item, at once", "the rescued item", "the stranded item"} {
		t.Run(first, func(t *testing.T) {
			c, strand := rescueAWrite(t)
			ship := func(item *pb.StrandedWrite) {
				c.must(east, force(item.Id))
				c.must(east, put("acme", "order", `"shipped"`, ""))
				c.converge()
			}
			if first == "the rescued item, at once" {
				ship(c.ledger(east)[0])
			}
			items := strand()
			for _, item := range items {
				if first == "the rescued item" && item.OutcomeUnknown || first == "the stranded item" && !item.OutcomeUnknown {
					ship(item)
				}
			}
			for _, item := range items {
				c.must(east, force(item.Id))
			}
			c.converge()
			equal(c, "the record", string(c.must(east, get("acme", "order", "")).GetGet().Value), `"shipped"`)
			equal(c, "the open items", c.status(east).StrandedOpen, 0)
		})
	}
}

// rescueAWrite has both regions lose a write with no key, and one disk bring it back. strand has a takeover file it too, and returns both items.
func rescueAWrite(t *testing.T) (c *cluster, strand func() []*pb.StrandedWrite) {
	c = newCluster(t, withOneLog)
	c.attend()
	c.create("acme", east)
	c.must(east, put("acme", "order", `"draft"`, ""))
	c.converge()
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "order", `"placed"`, ""))
	c.converge()
	laterEast, laterWest := c.disks(east), c.disks(west)
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.must(east, put("acme", "other", "1", ""))
	c.converge()
	n := c.nodes[west][0]
	n.kill()
	clear(n.watermark[:])
	c.startNode(west, n, laterWest[0])
	c.Run(30 * time.Second)
	c.converge()
	return c, func() []*pb.StrandedWrite {
		c.restartWith(east, laterEast)
		c.Run(30 * time.Second)
		c.converge()
		items := c.ledger(east)
		equal(c, "the items", len(items), 2)
		return items
	}
}

func TestAWriteThatIsRescuedAndThenStrandedIsDiscardedOnce(t *testing.T) {
	for _, first := range []string{"the rescued item, at once", "the rescued item", "the stranded item"} {
		t.Run(first, func(t *testing.T) {
			c, strand := rescueAWrite(t)
			if first == "the rescued item, at once" {
				c.must(east, resolve(c.ledger(east)[0].Id, true))
				c.converge()
			}
			items := strand()
			for _, item := range items {
				if first == "the rescued item" && item.OutcomeUnknown || first == "the stranded item" && !item.OutcomeUnknown {
					c.must(east, resolve(item.Id, true))
				}
			}
			for _, item := range items {
				equal(c, "the refusal of a replay", c.do(east, force(item.Id)).GetError().GetCode(), pb.Code_CODE_CONFLICT)
			}
			equal(c, "the open items", c.status(east).StrandedOpen, 0)
		})
	}
}

func TestTheDiscardOfARescuedWriteClosesItsStrandedItem(t *testing.T) {
	c, strand := rescueAWrite(t)
	for _, item := range strand() {
		if item.OutcomeUnknown {
			c.must(east, resolve(item.Id, true))
		}
	}
	c.converge()
	equal(c, "the open items", c.status(east).StrandedOpen, 0)
}

func TestTheReplayOfARescuedWriteClosesItsStrandedItem(t *testing.T) {
	c, strand := rescueAWrite(t)
	items := strand()
	if !items[0].OutcomeUnknown {
		slices.Reverse(items)
	}
	c.must(east, force(items[0].Id))
	c.converge()
	equal(c, "the open items", c.status(east).StrandedOpen, 0)
	equal(c, "the answer to a discard", c.must(east, resolve(items[1].Id, true)).GetResolved().GetState(), pb.StrandedState_STRANDED_STATE_SUPERSEDED)
}
