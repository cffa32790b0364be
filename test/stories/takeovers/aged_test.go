package takeovers

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// putWithKeys makes enough writes that some get through a Bloom filter which does not have them.
func putWithKeys(c *Cluster, name string) (writes int) {
	const rounds, atOnce = 30, 100
	for round := range rounds {
		var puts []*pb.Request
		for i := range atOnce {
			key := fmt.Sprint(name, round*atOnce+i)
			puts = append(puts, Put("acme", key, "1", key))
		}
		responses, await := c.SendAll(c.Next(East), puts...)
		await()
		for _, response := range responses {
			Equal(c, "the refusal of a write", response.GetError(), nil)
		}
	}
	return rounds * atOnce
}

// A shard begins its second generation of idempotency keys after 15.5 minutes. A replica that has restarted since has
// another filter of the first than the others.
func TestARejoinOfAnOldShardCastsNoDoubtOnAReplica(t *testing.T) {
	for name, level := range map[string]func(*core.Config){"upgraded": func(*core.Config) {}, "not yet": BeforeUpgrade} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, WithOneLog, level, func(config *core.Config) { config.LogRetention = time.Hour })
			c.Create("acme", East)
			putWithKeys(c, "early")
			c.Run(16 * time.Minute)
			_, followers := c.LeaderOf(East, "acme")
			c.RestartNode(East, followers[0])
			c.Eventually("it is ready", followers[0].Core.Ready)
			c.Cut()
			stranded := putWithKeys(c, "stranded")
			c.Isolate(East)
			c.AwaitOwner("acme", West)
			c.Heal()
			c.RunUntil(time.Minute, func() bool {
				for _, n := range c.Nodes[East] {
					for s := range n.Core.Replicas {
						Equal(c, "that a replica is doubted", s.Doubted(), false)
					}
				}
				return false
			})
			c.Converge()
			status := c.Status(East)
			Equal(c, "the open items", int(status.StrandedOpen), stranded)
			Equal(c, "that the ledger is complete", status.StrandedComplete, true)
		})
	}
}
