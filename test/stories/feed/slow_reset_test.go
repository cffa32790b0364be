package feed

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// slowReset has a consumer that takes five items a second, and needs 40 pages for acme's records.
type slowReset struct {
	*Cluster
	k      *consumer
	resets int
}

func newSlowReset(t *testing.T) *slowReset {
	return slowResetOf(NewCluster(t, WithOneLog, shortLogs), 20, "acme")
}

// slowResetOf gives each tenant so many hundreds of records.
func slowResetOf(c *Cluster, hundreds int, tenants ...string) *slowReset {
	for _, tenant := range tenants {
		c.Create(tenant, East)
		for i := range hundreds {
			records := fill(tenant, 100, "1")
			for _, op := range records.GetCommit().Ops {
				op.Key = string(rune('a'+i)) + op.Key
			}
			c.Must(East, records)
		}
	}
	return &slowReset{Cluster: c, k: follow(c, &pb.ChangesRequest{Limit: 5})}
}

// turn takes a page, from each region in turn. It reports whether the consumer is still behind.
func (c *slowReset) turn(i int) (behind bool) {
	page := c.k.page(East + pb.Region(i%2))
	for _, item := range page.Items {
		if item.Kind == pb.ChangeReset {
			c.resets++
		}
	}
	return page.Behind
}

// goOn writes acme and takes a page, once a second. It reports whether the consumer is still behind.
func (c *slowReset) goOn(seconds int, document func(int) string) (behind bool) {
	for i := range seconds {
		c.Must(East, Put("acme", "busy", document(i), ""))
		c.Run(time.Second)
		behind = c.turn(i)
	}
	return behind
}

func counting(i int) string { return fmt.Sprint(i) }

func TestAResetEndsThoughItTakesLongerThanTheRetention(t *testing.T) {
	for name, story := range map[string]struct {
		meanwhile func(*slowReset)
		resets    int
	}{
		"nothing else happens": {func(*slowReset) {}, 1},
		"the tenant moves":     {func(c *slowReset) { c.Must(East, Move(West, "acme")) }, 1},
		"the moment is lost": {func(c *slowReset) {
			for _, n := range c.Nodes[East] {
				c.RestartNode(East, n)
				c.Run(2 * time.Second)
			}
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSlowReset(t)
			c.goOn(20, counting)
			story.meanwhile(c)
			Equal(c.Cluster, "that the consumer is behind", c.goOn(200, counting), false)
			Equal(c.Cluster, "the number of resets", c.resets, story.resets)
			c.Converge()
			c.k.equalsStore(East)
		})
	}
}

func TestASlowResetKeepsOnlySoManyWrites(t *testing.T) {
	c := newSlowReset(t)
	c.goOn(3, counting)
	for i := range 30 {
		c.Must(East, Put("acme", "large", Noise(i, 1_000_000), ""))
	}
	Equal(c.Cluster, "that the consumer is behind", c.goOn(250, counting), false)
	Equal(c.Cluster, "the number of resets", c.resets, 2)
	c.Converge()
	c.k.equalsStore(East)
}

// Bug 1260.
func TestAResetOutlastsAnotherTenantsBacklog(t *testing.T) {
	c := slowResetOf(NewCluster(t, WithOneLog), 10, "acme")
	c.Create("abbey", East) // It is reset first.
	c.Converge()
	c.goOn(5, counting)
	for i := range 300 {
		c.Must(East, Put("abbey", "busy", counting(i), ""))
	}
	for i := range 45 {
		c.Run(time.Second)
		c.turn(i)
	}
	Equal(c.Cluster, "that the consumer is behind", c.goOn(80, counting), false)
	Equal(c.Cluster, "the number of resets", c.resets, 2)
	c.Converge()
	c.k.equalsStore(East)
}

// Bug 1260.
func TestResetsThatTakeTurnsAllEnd(t *testing.T) {
	tenants := []string{"acme", "birch", "cedar", "dune", "elm", "fern"}
	c := slowResetOf(NewCluster(t, func(config *core.Config) { config.Shards = 8 }), 3, tenants...)
	c.Converge()
	for i := 0; c.turn(i); i++ {
		if c.resets > len(tenants) || i > 100 {
			t.Fatalf("%d pages have had %d resets", i, c.resets)
		}
		if i < 15 {
			for _, tenant := range tenants {
				c.Must(East, Put(tenant, "busy", counting(i), ""))
			}
			c.Run(limits.MomentIdle * 2 / 3)
		}
	}
	Equal(c.Cluster, "the number of resets", c.resets, len(tenants))
	c.k.equalsStore(East)
}
