package mirroring

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// West's writes take a third of the link. East's reads would take all of it, but cross only while East is behind.
func TestReadsThatArePassedOnDoNotKeepARegionFromCatchingUp(t *testing.T) {
	t.Run("many small", func(t *testing.T) { catchUpUnderReads(t, 4<<10, 1) })
	t.Run("a few large", func(t *testing.T) { catchUpUnderReads(t, 64<<10, 10) })
}

// catchUpUnderReads has each of East's nodes read a document of that size once for so many of West's writes.
func catchUpUnderReads(t *testing.T, size, writesPerRead int) {
	c := NewCluster(t)
	c.Create("acme", East)
	document := Noise(0, size)
	c.Must(East, Put("acme", "a", document, ""))
	c.Converge()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.ShareLink(512 << 10)

	written := 0
	load := func(lasts time.Duration, readers []*Node) {
		for end := c.Now() + lasts; c.Now() < end; c.Run(20 * time.Millisecond) {
			written++
			c.Next(West).Core.Submit("test", []*pb.Request{Put("acme", fmt.Sprint(written), Noise(written, 1500), "")}, func(*pb.Response) {})
			if written%writesPerRead != 0 {
				continue
			}
			for _, n := range readers {
				n.Core.Submit("test", []*pb.Request{Get("acme", "a", "")}, func(r *pb.Response) {
					if r.GetGet() != nil && string(r.GetGet().Value) != document {
						t.Errorf("%s showed another document", n.Name)
					}
				})
			}
		}
	}
	load(10*time.Second, nil)
	c.StartRegion(East)
	load(5*time.Second, c.Nodes[East])
	for began := c.Now(); c.AvoidedNodes(East) > 0; load(time.Second, c.Nodes[East]) {
		if c.Now()-began > 4*time.Minute {
			t.Fatalf("east is still catching up, and its link is %v", c.Status(East).Link)
		}
	}
	load(10*time.Second, c.Nodes[East])
	status := c.Status(East)
	Equal(c, "that east keeps up", !status.CatchingUp && status.Link.LagSeconds < 2, true)

	// Now reads are passed on freely again.
	c.Converge()
	c.HoldBacklog()
	token := c.Must(West, Put("acme", "b", "1", "")).GetCommit().Token
	c.Run(2 * time.Second)
	// Even an outrun node passes reads on for 5 s, so only the later ones show that it no longer is.
	reader := c.Next(East)
	for _, which := range []string{"an early", "a later"} {
		responses, await := c.SendAll(reader, slices.Repeat([]*pb.Request{Get("acme", "b", token)}, 1000)...)
		await()
		Equal(c, "that "+which+" read was refused", slices.ContainsFunc(responses, func(r *pb.Response) bool { return r.GetGet() == nil }), false)
		c.Run(6 * time.Second)
	}
}

// tokenLoad has West write 1,500 bytes 50 times a second, and each reader get a document 5 times a second, with the latest token.
type tokenLoad struct {
	*Cluster
	token            string
	written, refused int
}

func newTokenLoad(t *testing.T, size int) *tokenLoad {
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", West)
	token := c.Must(West, Put("acme", "a", Noise(0, size), "")).GetCommit().Token
	c.Converge()
	return &tokenLoad{Cluster: c, token: token}
}

func (l *tokenLoad) run(lasts time.Duration, readers []*Node) {
	for end := l.Now() + lasts; l.Now() < end; l.Run(20 * time.Millisecond) {
		l.written++
		l.Next(West).Core.Submit("test", []*pb.Request{Put("acme", fmt.Sprint(l.written), Noise(l.written, 1500), "")}, func(r *pb.Response) {
			if r.GetCommit() != nil {
				l.token = r.GetCommit().Token
			}
		})
		if l.written%10 != 0 {
			continue
		}
		for _, n := range readers {
			n.Core.Submit("test", []*pb.Request{Get("acme", "a", l.token)}, func(r *pb.Response) {
				if r.GetGet() == nil {
					l.refused++
				}
			})
		}
	}
}

// A read with a token is passed on whenever the lag is longer than its wait, though the region is not catching up.
func TestReadsWithTokensDoNotKeepARegionBehind(t *testing.T) {
	for name, fault := range map[string][2]func(*Cluster){
		"after a cut":  {func(c *Cluster) { c.Cut() }, func(c *Cluster) { c.Heal() }},
		"after a kill": {func(c *Cluster) { c.Kill(East) }, func(c *Cluster) { c.StartRegion(East) }},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTokenLoad(t, 64<<10)
			l.ShareLink(512 << 10)
			fault[0](l.Cluster)
			l.run(12*time.Second, nil)
			fault[1](l.Cluster)
			l.run(5*time.Second, l.Nodes[East])
			for began := l.Now(); l.Status(East).Link.LagSeconds >= 2; l.run(time.Second, l.Nodes[East]) {
				if l.Now()-began > 3*time.Minute {
					t.Fatalf("east is still behind, and its link is %v", l.Status(East).Link)
				}
			}
			l.run(3*time.Second, l.Nodes[East])
			l.refused = 0
			l.run(15*time.Second, l.Nodes[East])
			Equal(l.Cluster, "the reads that were refused", l.refused, 0)
			Equal(l.Cluster, "that east keeps up", l.Status(East).Link.LagSeconds < 1, true)
		})
	}
}

func TestReadsArePassedOnWhileTheyDoNotHoldUpTheBacklog(t *testing.T) {
	t.Run("it waits for room on the disks", func(t *testing.T) {
		l := newTokenLoad(t, 100)
		for _, n := range l.Nodes[East] {
			n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 20, TotalBytes: 8 << 30})
		}
		l.run(25*time.Second, l.Nodes[East])
		Equal(l.Cluster, "that east is behind", l.Status(East).Link.LagSeconds > 15, true)
		Equal(l.Cluster, "the reads that were refused", l.refused, 0)
	})
	t.Run("its entries are lost", func(t *testing.T) {
		l := newTokenLoad(t, 100)
		l.HoldBacklog()
		l.run(25*time.Second, l.Nodes[East])
		Equal(l.Cluster, "the reads that were refused", l.refused, 0)
	})
	t.Run("it drains slowly after a cut", func(t *testing.T) {
		l := newTokenLoad(t, 100)
		l.ShareLinkButForHeartbeats(192 << 10)
		l.Cut()
		l.run(23*time.Second, nil)
		l.Heal()
		l.run(3*time.Second, nil)
		l.run(10*time.Second, l.Nodes[East])
		Equal(l.Cluster, "that east is behind", l.Status(East).Link.LagSeconds > 2, true)
		Equal(l.Cluster, "the reads that were refused", l.refused, 0)
	})
}
