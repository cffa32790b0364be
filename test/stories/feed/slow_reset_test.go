package feed

import (
	"fmt"
	"testing"
	"time"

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
	c := NewCluster(t, WithOneLog, shortLogs)
	c.Create("acme", East)
	for _, prefix := range "abcdefghijklmnopqrst" {
		records := fill("acme", 100, "1")
		for _, op := range records.GetCommit().Ops {
			op.Key = string(prefix) + op.Key
		}
		c.Must(East, records)
	}
	return &slowReset{Cluster: c, k: follow(c, &pb.ChangesRequest{Limit: 5})}
}

// goOn writes acme once a second, and asks each region in turn. It reports whether the consumer is still behind.
func (c *slowReset) goOn(seconds int, document func(int) string) (behind bool) {
	for i := range seconds {
		c.Must(East, Put("acme", "busy", document(i), ""))
		c.Run(time.Second)
		page := c.k.page(East + pb.Region(i%2))
		for _, item := range page.Items {
			if item.Kind == pb.ChangeReset {
				c.resets++
			}
		}
		behind = page.Behind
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
