package ledger

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Both regions lose a write that has no idempotency key. One disk of West's brings it back, and then East's disks return together and give way.
func TestAWriteThatIsRescuedAndThenStrandedIsMadeOnce(t *testing.T) {
	for _, first := range []string{"the rescued item, at once", "the rescued item", "the stranded item"} {
		t.Run(first, func(t *testing.T) {
			c, strand := rescueAWrite(t)
			ship := func(item *pb.StrandedWrite) {
				c.Must(East, Force(item.Id))
				c.Must(East, Put("acme", "order", `"shipped"`, ""))
				c.Converge()
			}
			if first == "the rescued item, at once" {
				ship(c.Ledger(East)[0])
			}
			items := strand()
			for _, item := range items {
				if first == "the rescued item" && item.OutcomeUnknown || first == "the stranded item" && !item.OutcomeUnknown {
					ship(item)
				}
			}
			for _, item := range items {
				c.Must(East, Force(item.Id))
			}
			c.Converge()
			Equal(c, "the record", string(c.Must(East, Get("acme", "order", "")).GetGet().Value), `"shipped"`)
			Equal(c, "the open items", c.Status(East).StrandedOpen, 0)
		})
	}
}

// rescueAWrite has both regions lose a write with no key, and one disk bring it back. strand has a takeover file it too, and returns both items.
func rescueAWrite(t *testing.T) (c *Cluster, strand func() []*pb.StrandedWrite) {
	c = NewCluster(t, WithOneLog)
	c.Attend()
	c.Create("acme", East)
	c.Must(East, Put("acme", "order", `"draft"`, ""))
	c.Converge()
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "order", `"placed"`, ""))
	c.Converge()
	laterEast, laterWest := c.Disks(East), c.Disks(West)
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.Must(East, Put("acme", "other", "1", ""))
	c.Converge()
	n := c.Nodes[West][0]
	n.Kill()
	clear(n.Watermark[:])
	c.StartNode(West, n, laterWest[0])
	c.Run(30 * time.Second)
	c.Converge()
	return c, func() []*pb.StrandedWrite {
		c.RestartWith(East, laterEast)
		c.Run(30 * time.Second)
		c.Converge()
		items := c.Ledger(East)
		Equal(c, "the items", len(items), 2)
		return items
	}
}

func TestAWriteThatIsRescuedAndThenStrandedIsDiscardedOnce(t *testing.T) {
	for _, first := range []string{"the rescued item, at once", "the rescued item", "the stranded item"} {
		t.Run(first, func(t *testing.T) {
			c, strand := rescueAWrite(t)
			if first == "the rescued item, at once" {
				c.Must(East, Resolve(c.Ledger(East)[0].Id, true))
				c.Converge()
			}
			items := strand()
			for _, item := range items {
				if first == "the rescued item" && item.OutcomeUnknown || first == "the stranded item" && !item.OutcomeUnknown {
					c.Must(East, Resolve(item.Id, true))
				}
			}
			for _, item := range items {
				Equal(c, "the refusal of a replay", c.Do(East, Force(item.Id)).GetError().GetCode(), pb.Code_CODE_CONFLICT)
			}
			Equal(c, "the open items", c.Status(East).StrandedOpen, 0)
		})
	}
}

func TestTheDiscardOfARescuedWriteClosesItsStrandedItem(t *testing.T) {
	c, strand := rescueAWrite(t)
	for _, item := range strand() {
		if item.OutcomeUnknown {
			c.Must(East, Resolve(item.Id, true))
		}
	}
	c.Converge()
	Equal(c, "the open items", c.Status(East).StrandedOpen, 0)
}

func TestTheReplayOfARescuedWriteClosesItsStrandedItem(t *testing.T) {
	c, strand := rescueAWrite(t)
	items := strand()
	if !items[0].OutcomeUnknown {
		slices.Reverse(items)
	}
	c.Must(East, Force(items[0].Id))
	c.Converge()
	Equal(c, "the open items", c.Status(East).StrandedOpen, 0)
	Equal(c, "the answer to a discard", c.Must(East, Resolve(items[1].Id, true)).GetResolved().GetState(), pb.StrandedState_STRANDED_STATE_SUPERSEDED)
}
