package ledger

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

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
			c := NewCluster(t)
			c.Create("acme", East)
			var stranded []*pb.Request
			for _, h := range histories {
				c.Must(East, Put("acme", h.key, h.saved, ""))
				for _, document := range h.stranded {
					stranded = append(stranded, Put("acme", h.key, document, ""))
				}
			}
			c.Converge()
			c.Strand("acme", stranded...)
			around(c, when, func() {
				for _, h := range histories {
					for _, document := range h.later {
						c.Must(West, Put("acme", h.key, document, ""))
					}
				}
			})
			Equal(c, "what was refused", c.ReplayAll(East),
				"put-then-deleted a-b-a deleted-though-absent same-bytes same-as-its-run same-as-its-run deleted-as-in-its-run deleted-as-in-its-run")
			c.Converge()
			Equal(c, "the end of a run", string(c.Must(West, Get("acme", "untouched", "")).GetGet().Value), "4")
		})
	}
}

// around brings East back from a takeover, and has the later writes made at some point of that story.
func around(c *Cluster, when string, write func()) {
	if when == "before the rejoin" || when == "before a re-seed" {
		write()
	}
	c.BringBack(East)
	switch when {
	case "after the rejoin":
		write()
	case "before a re-seed":
		c.RestartWith(East, nil)
		c.Converge()
		c.FailBack("acme")
	case "after a failback":
		c.FailBack("acme")
		write()
	case "before another takeover":
		write()
		c.Converge()
		c.Kill(West)
		c.AwaitOwner("acme", East)
		c.BringBack(West)
	}
	c.Converge()
}
