package credentials

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestARegionThatWasAwayNeverHonoursASecretRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	for name, awayAndBack := range map[string]func(*Cluster){
		"restarted": func(c *Cluster) {
			c.Kill(East)
			c.Must(West, RevokeCredential("stolen"))
			c.StartRegion(East)
		},
		"restarted on proved disks": func(c *Cluster) {
			c.Crash(East)
			c.Must(West, RevokeCredential("stolen"))
			c.Run(10 * time.Second)
			c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicTopology })
			c.StartRegion(East)
			c.WatchCredentials(c.Nodes[East], 5*time.Second)
			c.Heal()
		},
		"frozen": func(c *Cluster) {
			for _, n := range c.Nodes[East] {
				n.Machine.Pause()
			}
			c.Must(West, RevokeCredential("stolen"))
			c.Run(10 * time.Second)
			for _, n := range c.Nodes[East] {
				n.Machine.Resume()
			}
		},
		"on old disks": func(c *Cluster) {
			old := c.Disks(East)
			c.Must(East, RevokeCredential("stolen"))
			c.Run(time.Second)
			c.RestartWith(East, old)
		},
		"on empty disks": func(c *Cluster) {
			c.Must(West, RevokeCredential("stolen"))
			c.RestartWith(East, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := WithCredentials(t, 3)
			awayAndBack(c)
			c.WatchCredentials(c.Nodes[East], 10*time.Second)
			c.ExpectVerdict(c.Nodes[East], "good", "honoured")
		})
	}
}

func TestAFreezeShorterThanTrustHidesNoRevocation(t *testing.T) {
	for i, lasts := range []time.Duration{1100 * time.Millisecond, 2 * time.Second, 3 * time.Second, 4600 * time.Millisecond} {
		t.Run(lasts.String(), func(t *testing.T) {
			c := WithCredentials(t, 4)
			c.Run(time.Duration(i) * 130 * time.Millisecond)
			c.Freeze(East)
			c.Must(West, RevokeCredential("stolen"))
			c.Run(lasts)
			c.Thaw(East)
			c.WatchCredentials(c.Nodes[East], 2*time.Second)
			c.ExpectVerdict(c.Nodes[East], "good", "honoured")
		})
	}
}

func TestARegionThatRestartsInACutJudgesNoSecretUntilItIsVouchedFor(t *testing.T) {
	c := WithCredentials(t, 3)
	old := c.Disks(East)
	c.Must(East, RevokeCredential("stolen"))
	c.Cut()
	c.RestartWith(East, old)
	c.WatchCredentials(c.Nodes[East], 20*time.Second)
	c.Must(East, Vouch("region"))
	c.Run(2 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
}

// Each node takes its turn, so the one that leads the directory does too, and one that holds no replica of it.
func TestNoNodeHonoursASecretOnceItsRevocationIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Cluster, *Node) (end func()){
		"restarted": func(c *Cluster, n *Node) func() {
			n.Kill()
			return func() { c.StartNode(East, n, n.Disk) }
		},
		"frozen": func(_ *Cluster, n *Node) func() {
			n.Machine.Pause()
			return n.Machine.Resume
		},
		"cut off": func(c *Cluster, n *Node) func() {
			c.Blocked = func(from, to machine.Peer) bool { return (from == n.Peer) != (to == n.Peer) }
			return func() { c.WatchCredentials(c.Nodes[East], 5*time.Second); c.Heal() }
		},
		"deaf": func(c *Cluster, n *Node) func() {
			c.Blocked = func(from, to machine.Peer) bool { return to == n.Peer && from != to }
			return func() { c.WatchCredentials(c.Nodes[East], 5*time.Second); c.Heal() }
		},
	} {
		for i := range 4 {
			t.Run(name, func(t *testing.T) {
				c := WithCredentials(t, 4)
				end := fault(c, c.Nodes[East][i])
				c.Eventually("the revocation is acknowledged", func() bool {
					return c.DoAt(c.Nodes[East][(i+1)%4], RevokeCredential("stolen")).GetDone() != nil
				})
				end()
				c.WatchCredentials(c.Nodes[East], 5*time.Second)
				c.ExpectVerdict(c.Nodes[East], "good", "honoured")
			})
		}
	}
}

func TestInACutSecretsAreHonouredThroughTheLossOfAnyNode(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Cut()
	for i, n := range c.Nodes[East] {
		others := slices.Delete(slices.Clone(c.Nodes[East]), i, i+1)
		n.Kill()
		refused := c.RunUntil(15*time.Second, func() bool {
			return slices.ContainsFunc(others, func(n *Node) bool { return n.Verdict("good") != "honoured" })
		})
		Equal(c, "that a caller was refused without "+n.Name, refused, false)
		c.StartNode(East, n, n.Disk)
		c.Run(5 * time.Second)
		c.ExpectVerdict(c.Nodes[East], "good", "honoured")
	}
}

func TestOfTwoRotationsInACutOnlyTheLaterStands(t *testing.T) {
	c := WithCredentials(t, 3)
	all := slices.Concat(c.Nodes[East], c.Nodes[West])
	// Simulated calendars are days apart. East's is set a minute ahead, which West's last rotation must overcome.
	now := all[0].Machine.Wall()
	for _, n := range all {
		n.Machine.WallError = now.Sub(n.Machine.Wall())
	}
	for _, n := range c.Nodes[East] {
		n.Machine.WallError += time.Minute
	}
	c.Cut()
	c.Must(West, PutCredential("stolen", "earlier"))
	c.Must(East, PutCredential("stolen", "later"))
	c.ExpectVerdict(c.Nodes[West], "earlier", "honoured")
	c.Heal()
	c.Run(3 * time.Second)
	for secret, verdict := range map[string]string{"stolen": "unauthenticated", "earlier": "unauthenticated", "later": "honoured"} {
		c.ExpectVerdict(all, secret, verdict)
	}
	c.Expect(pb.Code_CODE_CONFLICT, West, PutCredential("stolen", "earlier"))
	c.Must(West, PutCredential("stolen", "last"))
	c.Run(time.Second)
	for secret, verdict := range map[string]string{"earlier": "unauthenticated", "later": "unauthenticated", "last": "honoured"} {
		c.ExpectVerdict(all, secret, verdict)
	}
}
