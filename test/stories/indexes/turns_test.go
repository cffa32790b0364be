package indexes

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// fill gives a tenant some hundreds of records with long seats.
func fill(c *Cluster, tenant string, hundreds int) {
	for batch := range hundreds {
		var puts []*pb.Request
		for i := range 100 {
			puts = append(puts, Put(tenant, fmt.Sprint("k", batch, "-", i), `{"seat":`+Noise(100*batch+i, 200)+"}", ""))
		}
		c.Must(East, together(puts...))
	}
}

func stateOf(c *Cluster, tenant string) string { return c.Tenant(East, tenant).Index("x").GetState() }

func TestASmallBuildWaitsForNoLargeOneOfItsShard(t *testing.T) {
	c := shop(t, func(c *core.Config) { c.UndoStepEntries = 1 })
	c.Create("small", East)
	fill(c, "acme", 30)
	fill(c, "small", 1)
	mustAll(c, East, seats("x"), of("small", seats("x")))
	c.Eventually("the small one is ready", func() bool { return stateOf(c, "small") == pb.IndexReady })
	Equal(c, "the state of the large one", stateOf(c, "acme"), pb.IndexBuilding)
}

func TestABuildDoesNotOutrunTheLink(t *testing.T) {
	c := shop(t, func(c *core.Config) { c.UndoStepEntries = 64 })
	fill(c, "acme", 100)
	c.Converge()
	c.NarrowLink(600_000)
	c.Run(10 * time.Second) // Admission forgets how fast the link was.
	c.Must(East, seats("x"))
	for end := c.Now() + 2*time.Minute; stateOf(c, "acme") != pb.IndexReady && c.Now() < end; c.Run(time.Second) {
		c.Must(East, Safely(Put("acme", "neighbour", "1", "")))
	}
	Equal(c, "its state", stateOf(c, "acme"), pb.IndexReady)
}
