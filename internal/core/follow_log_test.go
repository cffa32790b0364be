package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func withOneLog(config *core.Config) { config.Shards = 1 }

func readEastLog(after *uint64, mark string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: east, After: after, Mark: mark}}}
}

// docs/api.md: "Once both regions have an entry, it stays for --log-retention, which is 5 minutes by default."
func TestRetentionCountsFromDelivery(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]time.Duration{"control, a short cut": time.Second, "a cut of six minutes": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, withOneLog)
			c.create("acme", east)
			before := c.must(east, readEastLog(nil, "")).GetReadLog().End
			c.cut()
			c.must(east, put("acme", "a", "1", ""))
			c.Run(cut)
			c.heal()
			c.converge()
			c.Run(20 * time.Second)
			c.must(west, readEastLog(&before, ""))
			c.must(east, readEastLog(&before, ""))
		})
	}
}

// docs/api.md: "To follow a log, ask again with the last page's mark". An empty page that was asked for with `after` has none.
func TestAnEmptyPageOfALogHasAMark(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.must(east, put("acme", "old", "1", ""))
	end := c.must(east, readEastLog(nil, "")).GetReadLog().End
	empty := c.must(east, readEastLog(&end, "")).GetReadLog()
	c.must(east, put("acme", "new", "1", ""))
	if first := c.must(east, readEastLog(nil, empty.Mark)).GetReadLog().Items[0]; first.Offset != end+1 {
		t.Fatalf("the page after offset %d has the mark %q, with which the follower is given offset %d", end, empty.Mark, first.Offset)
	}
}

func TestAFollowerKeepsItsPlaceAtAndPastAReplicasEnd(t *testing.T) {
	for _, after := range []uint64{0, 3} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			c := newCluster(t, withOneLog)
			c.create("acme", east)
			c.converge()
			after += c.must(west, readEastLog(nil, "")).GetReadLog().End
			mark := c.must(west, readEastLog(&after, "")).GetReadLog().Mark
			for range 4 {
				c.must(east, put("acme", "a", "1", ""))
			}
			c.converge()
			equal(c, "the next offset", c.must(west, readEastLog(nil, mark)).GetReadLog().Items[0].Offset, after+1)
		})
	}
}

func TestAPagesCursorCountsBesideAnOlderMark(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.converge()
	first := c.must(east, readEastLog(nil, "")).GetReadLog()
	for range 3 {
		c.must(east, put("acme", "a", "1", ""))
	}
	c.converge()
	equal(c, "the next offset", c.must(east, readEastLog(new(first.End+2), first.Mark)).GetReadLog().Items[0].Offset, first.End+3)
}
