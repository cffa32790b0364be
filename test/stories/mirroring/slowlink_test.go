package mirroring

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// Twelve shards share one connection, so each waits many seconds behind the others. That is no loss and no stall.
func TestABacklogCrossesASlowLinkOnce(t *testing.T) {
	t.Parallel()
	const tenants, documents, documentBytes, bytesPerSecond = 24, 120, 100 << 10, 512 << 10
	for name, upset := range map[string]func(*Cluster){
		"undisturbed": func(*Cluster) {},
		"after heartbeats were lost for a while": func(c *Cluster) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
			c.Run(1500 * time.Millisecond)
			c.Blocked = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards = 12 })
			for i := range tenants {
				c.Create(fmt.Sprint("shop", i), West)
			}
			c.Run(10 * time.Second)
			c.Cut()
			for i := range documents {
				c.Must(West, Put(fmt.Sprint("shop", i%tenants), fmt.Sprint(i), Noise(i, documentBytes/2), ""))
			}
			c.Run(2 * time.Second)
			c.Heal()
			c.NarrowLink(bytesPerSecond)
			sent, queue, terms := 0, c.Sent, c.RaftTerms()
			c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
				if queue(from, to, topic, body); topic == machine.TopicMirror {
					sent += len(body)
				}
			}
			c.Run(time.Second)
			upset(c)
			const backlog = documents * documentBytes
			for deadline := c.Now() + 2*backlog/bytesPerSecond*time.Second; c.Status(West).Link.BacklogEvents > 0; c.Run(time.Second) {
				alarms := slices.Concat(c.Status(East).Alarms, c.Status(West).Alarms)
				if c.Now() > deadline || strings.Contains(fmt.Sprint(alarms), "stalled") {
					t.Fatalf("%d entries are left, with %d bytes sent for %d; the alarms are %q", c.Status(West).Link.BacklogEvents, sent, backlog, alarms)
				}
			}
			t.Logf("%d bytes were sent for %d", sent, backlog)
			Equal(c, "that little was sent twice", sent < backlog*3/2, true)
			Equal(c, "the sum of Raft terms", c.RaftTerms(), terms)
			c.Converge()
		})
	}
}
