package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// shareLink has the connections from West to East that have something to send share so many bytes a second evenly, as TCP would.
// A message keeps the share that it had when it was sent, so the link is slower to recover than a real one.
func (c *cluster) shareLink(bytesPerSecond int) {
	type connection struct {
		from, to machine.Peer
		lane     machine.Lane
	}
	busyUntil, usual := map[connection]time.Duration{}, c.Delay
	var queued time.Duration
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if queued = 0; from.Site != machine.West || to.Site != machine.East {
			return
		}
		on, sharers := connection{from.Peer, to, topic.Lane()}, 1
		for other, until := range busyUntil {
			if other != on && until > c.Now() {
				sharers++
			}
		}
		busyUntil[on] = max(busyUntil[on], c.Now()) + time.Duration(sharers*len(body))*time.Second/time.Duration(bytesPerSecond)
		queued = busyUntil[on] - c.Now()
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + queued }
}

// West's writes take a third of the link. East's reads would take all of it, but cross only while East is behind.
func TestReadsThatArePassedOnDoNotKeepARegionFromCatchingUp(t *testing.T) {
	t.Run("many small", func(t *testing.T) { catchUpUnderReads(t, 4<<10, 1) })
	t.Run("a few large", func(t *testing.T) { catchUpUnderReads(t, 64<<10, 10) })
}

// catchUpUnderReads has each of East's nodes read a document of that size once for so many of West's writes.
func catchUpUnderReads(t *testing.T, size, writesPerRead int) {
	c := newCluster(t)
	c.create("acme", east)
	document := noise(0, size)
	c.must(east, put("acme", "a", document, ""))
	c.converge()
	c.kill(east)
	c.awaitOwner("acme", west)
	c.shareLink(512 << 10)

	written := 0
	load := func(lasts time.Duration, readers []*node) {
		for end := c.Now() + lasts; c.Now() < end; c.Run(20 * time.Millisecond) {
			written++
			c.next(west).core.Submit("test", []*pb.Request{put("acme", fmt.Sprint(written), noise(written, 1500), "")}, func(*pb.Response) {})
			if written%writesPerRead != 0 {
				continue
			}
			for _, n := range readers {
				n.core.Submit("test", []*pb.Request{get("acme", "a", "")}, func(r *pb.Response) {
					if r.GetGet() != nil && string(r.GetGet().Value) != document {
						t.Errorf("%s showed another document", n.name)
					}
				})
			}
		}
	}
	load(10*time.Second, nil)
	c.start(east)
	load(5*time.Second, c.nodes[east])
	for began := c.Now(); c.avoidedNodes(east) > 0; load(time.Second, c.nodes[east]) {
		if c.Now()-began > 4*time.Minute {
			t.Fatalf("east is still catching up, and its link is %v", c.status(east).Link)
		}
	}
	load(10*time.Second, c.nodes[east])
	status := c.status(east)
	equal(c, "that east keeps up", !status.CatchingUp && status.Link.LagSeconds < 2, true)

	// Now reads are passed on freely again.
	c.converge()
	c.holdBacklog()
	token := c.must(west, put("acme", "b", "1", "")).GetCommit().Token
	c.Run(2 * time.Second)
	// Even an outrun node passes reads on for 5 s, so only the later ones show that it no longer is.
	reader := c.next(east)
	for _, which := range []string{"an early", "a later"} {
		responses, await := c.sendAll(reader, slices.Repeat([]*pb.Request{get("acme", "b", token)}, 1000)...)
		await()
		equal(c, "that "+which+" read was refused", slices.ContainsFunc(responses, func(r *pb.Response) bool { return r.GetGet() == nil }), false)
		c.Run(6 * time.Second)
	}
}

// tokenLoad has West write 1,500 bytes 50 times a second, and each reader get a document 5 times a second, with the latest token.
type tokenLoad struct {
	*cluster
	token            string
	written, refused int
}

func newTokenLoad(t *testing.T, size int) *tokenLoad {
	c := newCluster(t)
	c.attend()
	c.create("acme", west)
	token := c.must(west, put("acme", "a", noise(0, size), "")).GetCommit().Token
	c.converge()
	return &tokenLoad{cluster: c, token: token}
}

func (l *tokenLoad) run(lasts time.Duration, readers []*node) {
	for end := l.Now() + lasts; l.Now() < end; l.Run(20 * time.Millisecond) {
		l.written++
		l.next(west).core.Submit("test", []*pb.Request{put("acme", fmt.Sprint(l.written), noise(l.written, 1500), "")}, func(r *pb.Response) {
			if r.GetCommit() != nil {
				l.token = r.GetCommit().Token
			}
		})
		if l.written%10 != 0 {
			continue
		}
		for _, n := range readers {
			n.core.Submit("test", []*pb.Request{get("acme", "a", l.token)}, func(r *pb.Response) {
				if r.GetGet() == nil {
					l.refused++
				}
			})
		}
	}
}

// A read with a token is passed on whenever the lag is longer than its wait, though the region is not catching up.
func TestReadsWithTokensDoNotKeepARegionBehind(t *testing.T) {
	for name, fault := range map[string][2]func(*cluster){
		"after a cut":  {func(c *cluster) { c.cut() }, func(c *cluster) { c.heal() }},
		"after a kill": {func(c *cluster) { c.kill(east) }, func(c *cluster) { c.start(east) }},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTokenLoad(t, 64<<10)
			l.shareLink(512 << 10)
			fault[0](l.cluster)
			l.run(12*time.Second, nil)
			fault[1](l.cluster)
			l.run(5*time.Second, l.nodes[east])
			for began := l.Now(); l.status(east).Link.LagSeconds >= 2; l.run(time.Second, l.nodes[east]) {
				if l.Now()-began > 3*time.Minute {
					t.Fatalf("east is still behind, and its link is %v", l.status(east).Link)
				}
			}
			l.run(3*time.Second, l.nodes[east])
			l.refused = 0
			l.run(15*time.Second, l.nodes[east])
			equal(l.cluster, "the reads that were refused", l.refused, 0)
			equal(l.cluster, "that east keeps up", l.status(east).Link.LagSeconds < 1, true)
		})
	}
}

func TestReadsArePassedOnWhileTheyDoNotHoldUpTheBacklog(t *testing.T) {
	t.Run("it waits for room on the disks", func(t *testing.T) {
		l := newTokenLoad(t, 100)
		for _, n := range l.nodes[east] {
			n.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 8 << 30})
		}
		l.run(25*time.Second, l.nodes[east])
		equal(l.cluster, "that east is behind", l.status(east).Link.LagSeconds > 15, true)
		equal(l.cluster, "the reads that were refused", l.refused, 0)
	})
	t.Run("its entries are lost", func(t *testing.T) {
		l := newTokenLoad(t, 100)
		l.holdBacklog()
		l.run(25*time.Second, l.nodes[east])
		equal(l.cluster, "the reads that were refused", l.refused, 0)
	})
	t.Run("it drains slowly after a cut", func(t *testing.T) {
		l := newTokenLoad(t, 100)
		l.shareLink(192 << 10)
		l.cut()
		l.run(23*time.Second, nil)
		l.heal()
		l.run(3*time.Second, nil)
		l.run(10*time.Second, l.nodes[east])
		equal(l.cluster, "that east is behind", l.status(east).Link.LagSeconds > 2, true)
		equal(l.cluster, "the reads that were refused", l.refused, 0)
	})
}
