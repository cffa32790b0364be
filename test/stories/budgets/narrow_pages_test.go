package budgets

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// narrowPages has a tenant of East's whose list takes more than a second to cross the link.
type narrowPages struct {
	*Cluster
	// crossed counts the pages that have been sent, and losesNext has the next one lost.
	crossed   int
	losesNext bool
}

const (
	pageRecords = 10
	recordBytes = 100 << 10
)

func newNarrowPages(t *testing.T, nodes, bytesPerSecond int) *narrowPages {
	c := &narrowPages{Cluster: NewClusterOf(t, nodes, ManualFailover, func(config *core.Config) { config.Shards = 2 })}
	c.Create("acme", East)
	for i := range pageRecords {
		c.Must(East, Put("acme", fmt.Sprint(i), Noise(i, recordBytes/2), ""))
	}
	c.Converge()
	c.NarrowLink(bytesPerSecond)
	narrow, loses := c.Sent, false
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		narrow(from, to, topic, body)
		loses = false
		if from.Site != to.Site && len(body) > recordBytes {
			c.crossed++
			loses, c.losesNext = c.losesNext, false
		}
	}
	c.Blocked = func(_, _ machine.Peer) bool { return loses }
	return c
}

func latestList() *pb.Request {
	return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Latest: true}}}
}

func (c *narrowPages) expectWhole(r *pb.Response) {
	Equal(c.Cluster, "the refusal", r.GetError().GetDetail(), "")
	Equal(c.Cluster, "the records", len(r.GetList().GetItems()), pageRecords)
}

// Half of the nodes have no replica of the shard, and pass the read to one that has.
func TestALargeLatestPageCrossesANarrowLinkOnce(t *testing.T) {
	c := newNarrowPages(t, 6, 300<<10)
	for i, n := range c.Nodes[West] {
		c.expectWhole(c.DoAt(n, latestList()))
		Equal(c.Cluster, "the pages that crossed", c.crossed, i+1)
	}
}

func TestLargePagesWaitForTheLinkOrAreRefusedAsOverloaded(t *testing.T) {
	c := newNarrowPages(t, 3, 1<<20)
	c.expectWhole(c.DoAt(c.Nodes[West][0], latestList()))
	c.crossed = 0
	var lists []*pb.Request
	for range 12 {
		lists = append(lists, latestList())
	}
	responses, await := c.SendAll(c.Nodes[West][0], lists...)
	await()
	served := 0
	for _, r := range responses {
		if r.GetError().GetCode() != pb.Code_CODE_OVERLOADED {
			c.expectWhole(r)
			served++
		}
	}
	if served < 4 || served != c.crossed {
		t.Errorf("%d pages crossed, and %d were served", c.crossed, served)
	}
}

func TestASmallLatestReadDoesNotWaitBehindItsCallersLargeOnes(t *testing.T) {
	latestGet := func(key string) *pb.Request {
		get := Get("acme", key, "")
		get.GetGet().Latest = true
		return get
	}
	c := newNarrowPages(t, 3, 1<<20)
	at := c.Nodes[West][0]
	c.expectWhole(c.DoAt(at, latestList()))
	c.Must(East, Put("acme", "small", "1", ""))
	_, awaitPages := c.SendAll(at, latestList(), latestList(), latestList(), latestList())
	c.Run(500 * time.Millisecond)
	large, awaitLarge := c.SendAll(at, latestGet("0"))

	began := c.Now()
	Equal(c.Cluster, "the small record", string(c.DoAt(at, latestGet("small")).GetGet().GetValue()), "1")
	if took := c.Now() - began; took > 500*time.Millisecond {
		t.Errorf("that took %v", took)
	}
	awaitPages()
	awaitLarge()
	Equal(c.Cluster, "the large record", string(large[0].GetGet().GetValue()), Noise(0, recordBytes/2))
}

func TestALargePageThatIsLostIsAskedForAgain(t *testing.T) {
	c := newNarrowPages(t, 3, 1<<20)
	c.losesNext = true
	began := c.Now()
	c.expectWhole(c.Do(West, latestList()))
	if took := c.Now() - began; took > 5*time.Second {
		t.Errorf("that took %v", took)
	}
}

func TestACutIsNoticedWhileALargePageCrosses(t *testing.T) {
	c := newNarrowPages(t, 3, 100<<10)
	responses, await := c.SendAll(c.Nodes[West][0], latestList())
	c.Run(time.Second)
	c.Sever()
	cut := c.Now()
	await()
	Equal(c.Cluster, "the refusal", responses[0].GetError().GetCode(), pb.Code_CODE_OWNER_UNREACHABLE)
	if took := c.Now() - cut; took > 2500*time.Millisecond {
		t.Errorf("it came %v after the cut", took)
	}
}
