package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
)

// Twelve shards share one connection, so each waits many seconds behind the others. That is no loss and no stall.
func TestABacklogCrossesASlowLinkOnce(t *testing.T) {
	t.Parallel()
	const tenants, documents, documentBytes, bytesPerSecond = 24, 120, 100 << 10, 512 << 10
	for name, upset := range map[string]func(*cluster){
		"undisturbed": func(*cluster) {},
		"after heartbeats were lost for a while": func(c *cluster) {
			c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.East && to.Site == machine.West }
			c.Run(1500 * time.Millisecond)
			c.Blocked = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover, func(config *core.Config) { config.Shards = 12 })
			for i := range tenants {
				c.create(fmt.Sprint("shop", i), west)
			}
			c.Run(10 * time.Second)
			c.cut()
			for i := range documents {
				c.must(west, put(fmt.Sprint("shop", i%tenants), fmt.Sprint(i), noise(i, documentBytes/2), ""))
			}
			c.Run(2 * time.Second)
			c.heal()
			c.narrowLink(bytesPerSecond)
			sent, queue, terms := 0, c.Sent, c.raftTerms()
			c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
				if queue(from, to, topic, body); topic == machine.TopicMirror {
					sent += len(body)
				}
			}
			c.Run(time.Second)
			upset(c)
			const backlog = documents * documentBytes
			for deadline := c.Now() + 2*backlog/bytesPerSecond*time.Second; c.status(west).Link.BacklogEvents > 0; c.Run(time.Second) {
				alarms := slices.Concat(c.status(east).Alarms, c.status(west).Alarms)
				if c.Now() > deadline || strings.Contains(fmt.Sprint(alarms), "stalled") {
					t.Fatalf("%d entries are left, with %d bytes sent for %d; the alarms are %q", c.status(west).Link.BacklogEvents, sent, backlog, alarms)
				}
			}
			t.Logf("%d bytes were sent for %d", sent, backlog)
			equal(c, "that little was sent twice", sent < backlog*3/2, true)
			equal(c, "the sum of Raft terms", c.raftTerms(), terms)
			c.converge()
		})
	}
}
