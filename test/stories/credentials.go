package stories

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Verdict is what a node would tell the bearer of a secret.
func (n *Node) Verdict(secret string) string {
	switch credential, trusted := n.Core.Credential(sha256.Sum256([]byte(secret))); {
	case !trusted:
		return "unavailable"
	case credential == nil:
		return "unauthenticated"
	default:
		return "honoured"
	}
}

// WithCredentials returns a cluster whose nodes all honour the secrets "good" and "stolen", and have them on disk.
func WithCredentials(t *testing.T, nodes int) *Cluster {
	c := NewClusterOf(t, nodes)
	for _, secret := range []string{"good", "stolen"} {
		c.Must(East, PutCredential(secret, secret))
	}
	c.Run(3 * time.Second)
	c.ExpectVerdict(slices.Concat(c.Nodes[East], c.Nodes[West]), "stolen", "honoured")
	return c
}

func (c *Cluster) ExpectVerdict(nodes []*Node, secret, want string) {
	c.Helper()
	for _, n := range nodes {
		Equal(c, n.Name+"'s verdict on "+secret, n.Verdict(secret), want)
	}
}

// WatchCredentials looks at the nodes now, and after every event for some time. None may honour the
// stolen secret, or call the good one bad.
func (c *Cluster) WatchCredentials(nodes []*Node, d time.Duration) {
	c.Helper()
	var wrong *Node
	if c.RunUntil(d, func() bool {
		if i := slices.IndexFunc(nodes, func(n *Node) bool {
			return n.Verdict("stolen") == "honoured" || n.Verdict("good") == "unauthenticated"
		}); i >= 0 {
			wrong = nodes[i]
		}
		return wrong != nil
	}) {
		c.Fatalf("%s says that the stolen secret is %s, and the good one %s", wrong.Name, wrong.Verdict("stolen"), wrong.Verdict("good"))
	}
}

// NodesHolding returns the nodes of a region that have a replica of the group.
func NodesHolding(c *Cluster, region pb.Region, id replica.GroupID) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes[region]), func(n *Node) bool {
		return !slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == id })
	})
}

// TenantApartFrom names a tenant whose shard has no replica on those nodes.
func TenantApartFrom(c *Cluster, region pb.Region, from []*Node) string {
	for tenant := "a"; len(tenant) < 100; tenant += "a" {
		holders := NodesHolding(c, region, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))
		if !slices.ContainsFunc(holders, func(n *Node) bool { return slices.Contains(from, n) }) {
			return tenant
		}
	}
	c.Fatal("every shard is on one of those nodes")
	return ""
}
