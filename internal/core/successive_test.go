package core_test

import (
	"fmt"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// strandInWest has West, which has taken acme over, do things that never reach East. East takes over in turn, and West is left dead.
func (c *cluster) strandInWest(requests ...*pb.Request) {
	c.Helper()
	c.cut()
	for _, request := range requests {
		c.must(west, request)
	}
	c.kill(west)
	c.awaitOwner("acme", east)
}

func (c *cluster) document(tenant, key string) string {
	c.converge()
	return string(c.do(east, get(tenant, key, "")).GetGet().GetValue())
}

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
			c := newCluster(t)
			writes := func(documents []string) (requests []*pb.Request) {
				for _, document := range documents {
					requests = append(requests, put("acme", "a", document, ""))
				}
				return requests
			}
			c.create("acme", east)
			c.must(east, put("acme", "a", h.saved, ""))
			c.converge()
			c.strand("acme", writes(h.first)...)
			c.bringBack(east)
			c.strandInWest(writes(h.second)...)
			c.bringBack(west)
			equal(c, "what was refused", c.replayAll(west), "")
			equal(c, "the record", c.document("acme", "a"), h.second[len(h.second)-1])
		})
	}
}

// In each story the put is made after the delete was acknowledged, so the delete must not undo it.
func TestALaterBranchDoesNotReplayOverAWriteThatFollowedIt(t *testing.T) {
	for _, how := range []string{"a retry", "a retry that is stranded too", "a forced replay that is stranded too"} {
		t.Run(how, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			c.strand("acme", put("acme", "a", "1", "once"))
			c.bringBack(east)
			remove := put("acme", "a", "", "")
			switch how {
			case "a retry":
				c.strandInWest(remove)
				c.must(east, put("acme", "a", "1", "once"))
			case "a retry that is stranded too":
				c.strandInWest(remove, put("acme", "a", "1", "once"))
			default:
				c.strandInWest(remove, force(c.ledger(west)[0].Id))
			}
			c.bringBack(west)
			equal(c, "what was refused", c.replayAll(west), "a")
			equal(c, "the record", c.document("acme", "a"), "1")
		})
	}
}

// The put's first replay is stranded by a third takeover. It never saw the delete, so it does not count as later.
func TestAStrandedReplayKeepsItsWritesPlaceInTheOrder(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "a", "1", ""))
	c.bringBack(east)
	c.strandInWest(put("acme", "a", "", ""))
	c.bringBack(west)
	c.strand("acme", resolve(c.ledger(east)[0].Id, false))
	c.bringBack(east)
	equal(c, "what was refused", c.replayAll(west), "")
	equal(c, "the record", c.document("acme", "a"), "")
}

// discardInEast discards an item. If West is away, the discard is saved but cannot be acknowledged until West has been brought back.
func (c *cluster) discardInEast(id string, westAway bool) {
	c.Helper()
	if westAway {
		equal(c, "that the discard is in doubt", c.expect(pb.Code_CODE_UNAVAILABLE, east, resolve(id, true)).GetError().GetOutcomeUnknown(), true)
		c.bringBack(west)
		equal(c, "the item in West", c.ledger(west)[0].State, pb.StrandedState_STRANDED_STATE_DISCARDED)
	}
	c.must(east, resolve(id, true)) // A repeat writes nothing.
}

func TestADiscardClosesEveryItemOfItsWrite(t *testing.T) {
	for _, key := range []string{"", "once"} {
		for _, which := range []string{"the first, before its replay is filed", "the first", "its replay"} {
			t.Run(fmt.Sprintf("%s, with the key %q", which, key), func(t *testing.T) {
				c := newCluster(t)
				c.create("acme", east)
				c.strand("acme", put("acme", "a", "1", key))
				c.bringBack(east)
				c.strandInWest(resolve(c.ledger(west)[0].Id, false))
				if which != "the first, before its replay is filed" {
					c.bringBack(west)
				}
				item := c.ledger(east)[0]
				if which == "its replay" {
					item = c.ledger(east)[1]
				}
				c.discardInEast(item.Id, which == "the first, before its replay is filed")
				equal(c, "the ledger", c.outline(), "discarded, discarded")
				for _, item := range c.ledger(west) {
					equal(c, "who discarded it", item.ResolvedBy, "test")
					c.expect(pb.Code_CODE_CONFLICT, west, force(item.Id))
				}
				equal(c, "the record", c.document("acme", "a"), "")
			})
		}
	}
}

func TestADiscardedCreationIsNotMadeByItsStrandedReplay(t *testing.T) {
	for _, filed := range []bool{false, true} {
		t.Run(fmt.Sprint("filed: ", filed), func(t *testing.T) {
			c := newCluster(t)
			name := c.strandTenant()
			c.bringBack(east)
			first := c.ledger(west)[0].Id
			c.strandInWest(resolve(first, false))
			if filed {
				c.bringBack(west)
			}
			c.discardInEast(first, !filed)
			c.converge()
			equal(c, "what was refused", c.replayAll(west), "a a b")
			equal(c, "that the tenant exists", c.tenant(east, name) != nil, false)
		})
	}
}

// A client was told that its retry was saved, and no operator has seen that yet.
func TestARetryThatIsFiledAfterADiscardStaysOpen(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.strand("acme", put("acme", "a", "1", "once"))
	c.bringBack(east)
	c.must(west, resolve(c.ledger(west)[0].Id, true))
	c.converge()
	c.strandInWest(put("acme", "a", "1", "once"))
	c.bringBack(west)
	equal(c, "the ledger", c.outline(), "discarded, open")
}
