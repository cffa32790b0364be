package takeovers

import (
	"fmt"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestWritesStrandedBySuccessiveTakeoversReplayInOrder(t *testing.T) {
	// An empty document is a delete, or no record.
	for name, h := range map[string]struct {
		saved         string
		first, second []string
	}{
		"a put, then a delete":             {"", []string{"1"}, []string{""}},
		"a put, then a delete of a record": {"0", []string{"1"}, []string{""}},
		"a delete, then a put":             {"0", []string{""}, []string{"2"}},
		"two runs":                         {"0", []string{"1", "", "2"}, []string{"3", "", "4"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			writes := func(documents []string) (requests []*pb.Request) {
				for _, document := range documents {
					requests = append(requests, Put("acme", "a", document, ""))
				}
				return requests
			}
			c.Create("acme", East)
			c.Must(East, Put("acme", "a", h.saved, ""))
			c.Converge()
			c.Strand("acme", writes(h.first)...)
			c.BringBack(East)
			c.StrandInWest(writes(h.second)...)
			c.BringBack(West)
			Equal(c, "what was refused", c.ReplayAll(West), "")
			Equal(c, "the record", c.Document("acme", "a"), h.second[len(h.second)-1])
		})
	}
}

// In each story the put is made after the delete was acknowledged, so the delete must not undo it.
func TestALaterBranchDoesNotReplayOverAWriteThatFollowedIt(t *testing.T) {
	for _, how := range []string{"a retry", "a retry that is stranded too", "a forced replay that is stranded too"} {
		t.Run(how, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			c.Strand("acme", Put("acme", "a", "1", "once"))
			c.BringBack(East)
			remove := Put("acme", "a", "", "")
			switch how {
			case "a retry":
				c.StrandInWest(remove)
				c.Must(East, Put("acme", "a", "1", "once"))
			case "a retry that is stranded too":
				c.StrandInWest(remove, Put("acme", "a", "1", "once"))
			default:
				c.StrandInWest(remove, Force(c.Ledger(West)[0].Id))
			}
			c.BringBack(West)
			Equal(c, "what was refused", c.ReplayAll(West), "a")
			Equal(c, "the record", c.Document("acme", "a"), "1")
		})
	}
}

// The put's first replay is stranded by a third takeover. It never saw the delete, so it does not count as later.
func TestAStrandedReplayKeepsItsWritesPlaceInTheOrder(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1", ""))
	c.BringBack(East)
	c.StrandInWest(Put("acme", "a", "", ""))
	c.BringBack(West)
	c.Strand("acme", Resolve(c.Ledger(East)[0].Id, false))
	c.BringBack(East)
	Equal(c, "what was refused", c.ReplayAll(West), "")
	Equal(c, "the record", c.Document("acme", "a"), "")
}

// discardInEast discards an item. If West is away, the discard is saved but cannot be acknowledged until West has been brought back.
func discardInEast(c *Cluster, id string, westAway bool) {
	c.Helper()
	if westAway {
		Equal(c, "that the discard is in doubt", c.Expect(pb.Code_CODE_UNAVAILABLE, East, Resolve(id, true)).GetError().GetOutcomeUnknown(), true)
		c.BringBack(West)
		Equal(c, "the item in West", c.Ledger(West)[0].State, pb.StrandedState_STRANDED_STATE_DISCARDED)
	}
	c.Must(East, Resolve(id, true)) // A repeat writes nothing.
}

func TestADiscardClosesEveryItemOfItsWrite(t *testing.T) {
	for _, key := range []string{"", "once"} {
		for _, which := range []string{"the first, before its replay is filed", "the first", "its replay"} {
			t.Run(fmt.Sprintf("%s, with the key %q", which, key), func(t *testing.T) {
				c := NewCluster(t)
				c.Create("acme", East)
				c.Strand("acme", Put("acme", "a", "1", key))
				c.BringBack(East)
				c.StrandInWest(Resolve(c.Ledger(West)[0].Id, false))
				if which != "the first, before its replay is filed" {
					c.BringBack(West)
				}
				item := c.Ledger(East)[0]
				if which == "its replay" {
					item = c.Ledger(East)[1]
				}
				discardInEast(c, item.Id, which == "the first, before its replay is filed")
				Equal(c, "the ledger", c.Outline(), "discarded, discarded")
				for _, item := range c.Ledger(West) {
					Equal(c, "who discarded it", item.ResolvedBy, "test")
					c.Expect(pb.Code_CODE_CONFLICT, West, Force(item.Id))
				}
				Equal(c, "the record", c.Document("acme", "a"), "")
			})
		}
	}
}

func TestADiscardedCreationIsNotMadeByItsStrandedReplay(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for _, filed := range []bool{false, true} {
			t.Run(fmt.Sprint("filed: ", filed), func(t *testing.T) {
				c := NewCluster(t)
				name := c.StrandTenant()
				c.BringBack(East)
				first := c.Ledger(West)[0].Id
				c.StrandInWest(Resolve(first, false))
				if filed {
					c.BringBack(West)
				}
				discardInEast(c, first, !filed)
				c.Converge()
				Equal(c, "what was refused", c.ReplayAll(West), "a a b")
				Equal(c, "that the tenant exists", c.Tenant(East, name) != nil, false)
			})
		}
	})
}

// A client was told that its retry was saved, and no operator has seen that yet.
func TestARetryThatIsFiledAfterADiscardStaysOpen(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Strand("acme", Put("acme", "a", "1", "once"))
	c.BringBack(East)
	c.Must(West, Resolve(c.Ledger(West)[0].Id, true))
	c.Converge()
	c.StrandInWest(Put("acme", "a", "1", "once"))
	c.BringBack(West)
	Equal(c, "the ledger", c.Outline(), "discarded, open")
}
