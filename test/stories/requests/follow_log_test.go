package requests

import (
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func readEastLog(after *uint64, mark string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: East, After: after, Mark: mark}}}
}

// docs/guides/change-feed.md: an entry "stays for --log-retention once both regions have it".
func TestRetentionCountsFromDelivery(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]time.Duration{"control, a short cut": time.Second, "a cut of six minutes": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			c.Create("acme", East)
			before := c.Must(East, readEastLog(nil, "")).GetReadLog().End
			c.Cut()
			c.Must(East, Put("acme", "a", "1", ""))
			c.Run(cut)
			c.Heal()
			c.Converge()
			c.Run(20 * time.Second)
			c.Must(West, readEastLog(&before, ""))
			c.Must(East, readEastLog(&before, ""))
		})
	}
}

// docs/guides/change-feed.md: "To follow a log, send the last page's mark". An empty page that was asked for with `after` has none.
func TestAnEmptyPageOfALogHasAMark(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Must(East, Put("acme", "old", "1", ""))
	end := c.Must(East, readEastLog(nil, "")).GetReadLog().End
	empty := c.Must(East, readEastLog(&end, "")).GetReadLog()
	c.Must(East, Put("acme", "new", "1", ""))
	if first := c.Must(East, readEastLog(nil, empty.Mark)).GetReadLog().Items[0]; first.Offset != end+1 {
		t.Fatalf("the page after offset %d has the mark %q, with which the follower is given offset %d", end, empty.Mark, first.Offset)
	}
}

func TestAFollowerKeepsItsPlaceAtAndPastAReplicasEnd(t *testing.T) {
	for _, after := range []uint64{0, 3} {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			c := NewCluster(t, WithOneLog)
			c.Create("acme", East)
			c.Converge()
			after += c.Must(West, readEastLog(nil, "")).GetReadLog().End
			mark := c.Must(West, readEastLog(&after, "")).GetReadLog().Mark
			for range 4 {
				c.Must(East, Put("acme", "a", "1", ""))
			}
			c.Converge()
			Equal(c, "the next offset", c.Must(West, readEastLog(nil, mark)).GetReadLog().Items[0].Offset, after+1)
		})
	}
}

func TestAPagesCursorCountsBesideAnOlderMark(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Converge()
	first := c.Must(East, readEastLog(nil, "")).GetReadLog()
	for range 3 {
		c.Must(East, Put("acme", "a", "1", ""))
	}
	c.Converge()
	Equal(c, "the next offset", c.Must(East, readEastLog(new(first.End+2), first.Mark)).GetReadLog().Items[0].Offset, first.End+3)
}
