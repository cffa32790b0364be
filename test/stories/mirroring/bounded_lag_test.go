package mirroring

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// writer sends East's leader a write at every period, whether or not the earlier ones were answered. All writers have one credential.
type writer struct {
	saved, refused int
	longest        time.Duration
}

func startWriter(c *Cluster, period time.Duration, documentBytes int, tenants ...string) *writer {
	w, document, sent := &writer{}, c.Noise(documentBytes*3/4), 0
	leader, _ := c.LeaderOf(East, tenants[0])
	var send func()
	send = func() {
		sent++
		began := c.Now()
		leader.Core.Submit("test", []*pb.Request{Put(tenants[sent%len(tenants)], "k", document, "")}, func(r *pb.Response) {
			w.longest = max(w.longest, c.Now()-began)
			if r.GetError() == nil {
				w.saved++
			} else {
				w.refused++
			}
		})
		c.After(period, send)
	}
	send()
	return w
}

func (w *writer) mustNotHaveWaited(c *Cluster) {
	c.Helper()
	if w.saved == 0 || w.refused > 0 || w.longest > 100*time.Millisecond {
		c.Errorf("of a writer that causes no lag, %d writes were saved and %d refused, and one took %v", w.saved, w.refused, w.longest)
	}
}

// clusterWith has one shard, with these tenants of East's and one called quiet.
func clusterWith(t *testing.T, tenants ...string) *Cluster {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 256<<20 })
	for _, name := range tenants {
		c.Must(East, Creation(name, East))
	}
	c.Create("quiet", East)
	c.Converge()
	return c
}

func peakLag(c *Cluster, over time.Duration) (seconds float64) {
	for end := c.Now() + over; c.Now() < end; c.Run(200 * time.Millisecond) {
		seconds = max(seconds, c.Status(West).Shards[0].LagSeconds)
	}
	return seconds
}

// The flood is twice what the link carries.
func TestTheTenantsThatOutrunAHealthyLinkAreSlowed(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 30} {
		t.Run(fmt.Sprint(count, " of them"), func(t *testing.T) {
			var hogs []string
			for i := range count {
				hogs = append(hogs, fmt.Sprint("hog", i))
			}
			c := clusterWith(t, hogs...)
			c.NarrowLink(1 << 20)
			flood, quiet := startWriter(c, 5*time.Millisecond, 10<<10, hogs...), startWriter(c, 200*time.Millisecond, 100, "quiet")
			if lag := peakLag(c, 8*time.Second); lag > 2 || flood.saved < 700 {
				t.Errorf("lag reached %.1f s, and %d writes were saved where the link carries about 800", lag, flood.saved)
			}
			quiet.mustNotHaveWaited(c)
		})
	}
}

// The backlog must grow for 15 s before anybody is slowed. The flood then takes over 4 s to fill the least window.
func TestAFloodDoesNotKeepABacklogFromDraining(t *testing.T) {
	c := clusterWith(t, "hog")
	c.Cut()
	flood := startWriter(c, 30*time.Millisecond, 10<<10, "hog")
	quiet := startWriter(c, 200*time.Millisecond, 100, "quiet")
	c.Run(3 * time.Second)
	c.Heal()
	c.NarrowLink(256 << 10)
	c.Run(15 * time.Second)
	flood.mustNotHaveWaited(c)
	c.Run(5 * time.Second)
	for range 3 {
		early := c.Status(East).Link.BacklogEvents
		c.Run(5 * time.Second)
		if late := c.Status(East).Link.BacklogEvents; late >= early {
			t.Errorf("the backlog went from %d to %d on a link that is up", early, late)
		}
	}
	quiet.mustNotHaveWaited(c)
}

func TestABusyTenantDoesNotWaitForACutOrAStall(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Cluster){
		"a cut": (*Cluster).Cut,
		"the loss of all entries": func(c *Cluster) {
			c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := clusterWith(t, "busy")
			busy := startWriter(c, 20*time.Millisecond, 16<<10, "busy")
			c.Run(3 * time.Second)
			fault(c)
			c.Run(4 * time.Second)
			c.Heal()
			c.Sent = nil
			c.Run(6 * time.Second)
			Equal(c, "that the backlog has drained", peakLag(c, time.Second) < 1, true)
			busy.mustNotHaveWaited(c)
		})
	}
}

// The tenant writes 40 MB a second, which is more than the least window carries.
func TestAShardsWindowFollowsTheLink(t *testing.T) {
	c := clusterWith(t, "busy")
	busy := startWriter(c, time.Millisecond, 40_000, "busy")
	c.Run(1500 * time.Millisecond)
	if backlog := c.Status(East).Link.BacklogEvents; busy.saved-int(backlog) < 1200 {
		t.Errorf("of 1,500 writes %d were saved, and %d of those are not delivered", busy.saved, backlog)
	}
}
