package core_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func putCredential(name, secret string) *pb.Request {
	hash := sha256.Sum256([]byte(secret))
	credential := &pb.Credential{Name: name, Role: "application", SecretHash: hash[:]}
	return &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{Credential: credential}}}
}

func revokeCredential(name string) *pb.Request {
	return &pb.Request{Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: name}}}
}

// verdict is what a node would tell the bearer of a secret.
func (n *node) verdict(secret string) string {
	switch credential, trusted := n.core.Credential(sha256.Sum256([]byte(secret))); {
	case !trusted:
		return "unavailable"
	case credential == nil:
		return "unauthenticated"
	default:
		return "honoured"
	}
}

// withCredentials returns a cluster whose nodes all honour the secrets "good" and "stolen", and have them on disk.
func withCredentials(t *testing.T, nodes int) *cluster {
	c := newClusterOf(t, nodes)
	for _, secret := range []string{"good", "stolen"} {
		c.must(east, putCredential(secret, secret))
	}
	c.Run(3 * time.Second)
	c.expectVerdict(slices.Concat(c.nodes[east], c.nodes[west]), "stolen", "honoured")
	return c
}

func (c *cluster) expectVerdict(nodes []*node, secret, want string) {
	c.Helper()
	for _, n := range nodes {
		equal(c, n.name+"'s verdict on "+secret, n.verdict(secret), want)
	}
}

// watchCredentials looks at the nodes now, and after every event for some time. None may honour the
// stolen secret, or call the good one bad.
func (c *cluster) watchCredentials(nodes []*node, d time.Duration) {
	c.Helper()
	var wrong *node
	if c.RunUntil(d, func() bool {
		if i := slices.IndexFunc(nodes, func(n *node) bool {
			return n.verdict("stolen") == "honoured" || n.verdict("good") == "unauthenticated"
		}); i >= 0 {
			wrong = nodes[i]
		}
		return wrong != nil
	}) {
		c.Fatalf("%s says that the stolen secret is %s, and the good one %s", wrong.name, wrong.verdict("stolen"), wrong.verdict("good"))
	}
}

func TestARegionThatWasAwayNeverHonoursASecretRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	for name, awayAndBack := range map[string]func(*cluster){
		"restarted": func(c *cluster) {
			c.kill(east)
			c.must(west, revokeCredential("stolen"))
			c.start(east)
		},
		"restarted on proved disks": func(c *cluster) {
			c.crash(east)
			c.must(west, revokeCredential("stolen"))
			c.Run(10 * time.Second)
			c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicTopology })
			c.start(east)
			c.watchCredentials(c.nodes[east], 5*time.Second)
			c.heal()
		},
		"frozen": func(c *cluster) {
			for _, n := range c.nodes[east] {
				n.machine.Pause()
			}
			c.must(west, revokeCredential("stolen"))
			c.Run(10 * time.Second)
			for _, n := range c.nodes[east] {
				n.machine.Resume()
			}
		},
		"on old disks": func(c *cluster) {
			old := c.disks(east)
			c.must(east, revokeCredential("stolen"))
			c.Run(time.Second)
			c.restartWith(east, old)
		},
		"on empty disks": func(c *cluster) {
			c.must(west, revokeCredential("stolen"))
			c.restartWith(east, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := withCredentials(t, 3)
			awayAndBack(c)
			c.watchCredentials(c.nodes[east], 10*time.Second)
			c.expectVerdict(c.nodes[east], "good", "honoured")
		})
	}
}

func TestAFreezeShorterThanTrustHidesNoRevocation(t *testing.T) {
	for i, lasts := range []time.Duration{1100 * time.Millisecond, 2 * time.Second, 3 * time.Second, 4600 * time.Millisecond} {
		t.Run(lasts.String(), func(t *testing.T) {
			c := withCredentials(t, 4)
			c.Run(time.Duration(i) * 130 * time.Millisecond)
			c.freeze(east)
			c.must(west, revokeCredential("stolen"))
			c.Run(lasts)
			c.thaw(east)
			c.watchCredentials(c.nodes[east], 2*time.Second)
			c.expectVerdict(c.nodes[east], "good", "honoured")
		})
	}
}

func TestARegionThatRestartsInACutJudgesNoSecretUntilItIsVouchedFor(t *testing.T) {
	c := withCredentials(t, 3)
	old := c.disks(east)
	c.must(east, revokeCredential("stolen"))
	c.cut()
	c.restartWith(east, old)
	c.watchCredentials(c.nodes[east], 20*time.Second)
	c.must(east, vouch("region"))
	c.Run(2 * time.Second)
	c.expectVerdict(c.nodes[east], "good", "honoured")
}

// Each node takes its turn, so the one that leads the directory does too, and one that holds no replica of it.
func TestNoNodeHonoursASecretOnceItsRevocationIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster, *node) (end func()){
		"restarted": func(c *cluster, n *node) func() {
			n.kill()
			return func() { c.startNode(east, n, n.disk) }
		},
		"frozen": func(_ *cluster, n *node) func() {
			n.machine.Pause()
			return n.machine.Resume
		},
		"cut off": func(c *cluster, n *node) func() {
			c.Blocked = func(from, to machine.Peer) bool { return (from == n.peer) != (to == n.peer) }
			return func() { c.watchCredentials(c.nodes[east], 5*time.Second); c.heal() }
		},
		"deaf": func(c *cluster, n *node) func() {
			c.Blocked = func(from, to machine.Peer) bool { return to == n.peer && from != to }
			return func() { c.watchCredentials(c.nodes[east], 5*time.Second); c.heal() }
		},
	} {
		for i := range 4 {
			t.Run(name, func(t *testing.T) {
				c := withCredentials(t, 4)
				end := fault(c, c.nodes[east][i])
				c.eventually("the revocation is acknowledged", func() bool {
					return c.doAt(c.nodes[east][(i+1)%4], revokeCredential("stolen")).GetDone() != nil
				})
				end()
				c.watchCredentials(c.nodes[east], 5*time.Second)
				c.expectVerdict(c.nodes[east], "good", "honoured")
			})
		}
	}
}

func TestInACutSecretsAreHonouredThroughTheLossOfAnyNode(t *testing.T) {
	c := withCredentials(t, 3)
	c.cut()
	for i, n := range c.nodes[east] {
		others := slices.Delete(slices.Clone(c.nodes[east]), i, i+1)
		n.kill()
		refused := c.RunUntil(15*time.Second, func() bool {
			return slices.ContainsFunc(others, func(n *node) bool { return n.verdict("good") != "honoured" })
		})
		equal(c, "that a caller was refused without "+n.name, refused, false)
		c.startNode(east, n, n.disk)
		c.Run(5 * time.Second)
		c.expectVerdict(c.nodes[east], "good", "honoured")
	}
}

func TestOfTwoRotationsInACutOnlyTheLaterStands(t *testing.T) {
	c := withCredentials(t, 3)
	all := slices.Concat(c.nodes[east], c.nodes[west])
	// Simulated calendars are days apart. East's is set a minute ahead, which West's last rotation must overcome.
	now := all[0].machine.Wall()
	for _, n := range all {
		n.machine.WallError = now.Sub(n.machine.Wall())
	}
	for _, n := range c.nodes[east] {
		n.machine.WallError += time.Minute
	}
	c.cut()
	c.must(west, putCredential("stolen", "earlier"))
	c.must(east, putCredential("stolen", "later"))
	c.expectVerdict(c.nodes[west], "earlier", "honoured")
	c.heal()
	c.Run(3 * time.Second)
	for secret, verdict := range map[string]string{"stolen": "unauthenticated", "earlier": "unauthenticated", "later": "honoured"} {
		c.expectVerdict(all, secret, verdict)
	}
	c.expect(pb.Code_CODE_CONFLICT, west, putCredential("stolen", "earlier"))
	c.must(west, putCredential("stolen", "last"))
	c.Run(time.Second)
	for secret, verdict := range map[string]string{"earlier": "unauthenticated", "later": "unauthenticated", "last": "honoured"} {
		c.expectVerdict(all, secret, verdict)
	}
}
