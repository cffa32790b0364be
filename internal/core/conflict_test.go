package core_test

import (
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// strand has East make some writes that never reach West, which takes over. East is left dead.
func (c *cluster) strand(tenant string, writes ...*pb.Request) {
	c.Helper()
	c.cut()
	for _, w := range writes {
		c.must(east, w)
	}
	c.kill(east)
	c.awaitOwner(tenant, west)
}

func (c *cluster) bringBack(region pb.Region) {
	c.Helper()
	c.heal()
	c.start(region)
	c.converge()
}

// replayAll replays the open items in order, without force, and returns the keys of those that are refused.
func (c *cluster) replayAll(region pb.Region) string {
	var refused []string
	for _, item := range c.ledger(region) {
		switch {
		case item.State != pb.StrandedState_STRANDED_STATE_OPEN || c.do(region, resolve(item.Id, false)).GetError() == nil:
		case item.IsCreation():
			refused = append(refused, "creation")
		default:
			refused = append(refused, item.Ops[0].Key)
		}
	}
	return strings.Join(refused, " ")
}

// history is what becomes of one record. An empty document is a delete, or no record.
type history struct {
	key, saved      string
	stranded, later []string
}

func TestAnyLaterWriteIsAConflict(t *testing.T) {
	histories := []history{
		{"put-then-deleted", "", []string{"1"}, []string{"2", ""}},
		{"a-b-a", "1", []string{"2"}, []string{"3", "1"}},
		{"deleted-though-absent", "", []string{"1"}, []string{""}},
		{"same-bytes", "1", []string{""}, []string{"1"}},
		{"same-as-its-run", "", []string{"1", "2"}, []string{"1"}},
		{"deleted-as-in-its-run", "1", []string{"", "2"}, []string{""}},
		{"untouched", "1", []string{"2", "", "3", "3", "", "", "4"}, nil},
		{"untouched-and-new", "", []string{"1", "", "2"}, nil},
	}
	for _, when := range []string{"before the rejoin", "after the rejoin", "before a re-seed", "after a failback", "before another takeover"} {
		t.Run(when, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			var stranded []*pb.Request
			for _, h := range histories {
				c.must(east, put("acme", h.key, h.saved, ""))
				for _, document := range h.stranded {
					stranded = append(stranded, put("acme", h.key, document, ""))
				}
			}
			c.converge()
			c.strand("acme", stranded...)
			c.around(when, func() {
				for _, h := range histories {
					for _, document := range h.later {
						c.must(west, put("acme", h.key, document, ""))
					}
				}
			})
			equal(c, "what was refused", c.replayAll(east),
				"put-then-deleted a-b-a deleted-though-absent same-bytes same-as-its-run same-as-its-run deleted-as-in-its-run deleted-as-in-its-run")
			c.converge()
			equal(c, "the end of a run", string(c.must(west, get("acme", "untouched", "")).GetGet().Value), "4")
		})
	}
}

// around brings East back from a takeover, and has the later writes made at some point of that story.
func (c *cluster) around(when string, write func()) {
	if when == "before the rejoin" || when == "before a re-seed" {
		write()
	}
	c.bringBack(east)
	switch when {
	case "after the rejoin":
		write()
	case "before a re-seed":
		c.restartWith(east, nil)
		c.converge()
		c.failBack("acme")
	case "after a failback":
		c.failBack("acme")
		write()
	case "before another takeover":
		write()
		c.converge()
		c.kill(west)
		c.awaitOwner("acme", east)
		c.bringBack(west)
	}
	c.converge()
}

func (c *cluster) failBack(tenant string) {
	c.Helper()
	c.must(west, failback(east))
	c.awaitOwner(tenant, east)
}
