package splits

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

var regions = []pb.Region{East, West}

// market is a cluster of one shard, with tenants of East's on either side of its first split.
type market struct {
	*Cluster
	tenants        []string
	stayer, leaver string
}

func newMarket(t *testing.T, configure ...func(*core.Config)) *market {
	smallPieces := func(config *core.Config) { config.SnapshotPieceBytes = 1 << 10 }
	return openMarket(NewCluster(t, append(configure, WithOneLog, smallPieces)...))
}

func openMarket(c *Cluster) *market {
	m := &market{Cluster: c}
	for i := range 8 {
		name := fmt.Sprint("shop-", i)
		m.Create(name, East)
		m.tenants = append(m.tenants, name)
		if pb.ShardOf(name, 2) == 0 {
			m.stayer = name
		} else {
			m.leaver = name
		}
	}
	m.Converge()
	return m
}

func halve(shard uint32) *pb.Request {
	return &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{Shard: &shard}}}
}

func isolate(tenant string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{Tenant: tenant}}}
}

func inBoth(request *pb.Request) *pb.Request {
	request.GetCommit().Both = true
	return request
}

func (m *market) split(region pb.Region, order *pb.Request) {
	m.Helper()
	m.Ended(region, m.Begin(region, order), "done")
	m.rest()
}

func (m *market) rest() {
	m.Helper()
	m.Eventually("no split is under way", func() bool {
		east, west := m.Status(East), m.Status(West)
		return east.Splitting == nil && west.Splitting == nil && east.ShardCount == west.ShardCount
	})
	m.Converge()
}

func (m *market) hasDivided(region pb.Region) bool {
	return m.anyReplica(region, func(s *shard.Shard) bool { return len(s.Descent().GetReleases()) > 0 })
}

func (m *market) anyReplica(region pb.Region, matches func(*shard.Shard) bool) bool {
	return slices.ContainsFunc(m.Nodes[region], func(n *Node) bool {
		return !n.Machine.Dead() && slices.ContainsFunc(slices.Collect(n.Core.Replicas), matches)
	})
}

// divideOnly orders a split, and lets one region divide. Until Heal, the other hears neither that it is ready nor that it has.
func (m *market) divideOnly(region pb.Region) {
	m.Helper()
	var dropped bool
	m.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		var e mirrorpb.Envelope
		if topic == machine.TopicMirror || topic == machine.TopicMirrorBeat {
			Equal(m.Cluster, "the error of decoding", e.UnmarshalVT(body), nil)
		}
		says := func(readiness mirrorpb.Readiness) bool {
			return slices.ContainsFunc(e.Beats, func(b *mirrorpb.Beat) bool { return b.Readiness == readiness })
		}
		dropped = says(mirrorpb.Readiness_READINESS_COPIED)
		if from.Site.Region() == region {
			dropped = says(mirrorpb.Readiness_READINESS_DRAINED) || len(e.Hellos) > 0
		}
	}
	m.Blocked = func(_, _ machine.Peer) bool { return dropped }
	m.Begin(East, halve(0))
	m.RunUntil(time.Minute, func() bool { return m.hasDivided(region) })
	m.Run(200 * time.Millisecond)
	Equal(m.Cluster, "that only one region has divided", m.hasDivided(region) && !m.hasDivided(region.Other()), true)
}

func (m *market) wantRecord(tenant, key, want string) {
	m.Helper()
	for _, region := range regions {
		Equal(m.Cluster, tenant+"/"+key+" in "+region.Name(), string(m.Must(region, Get(tenant, key, "")).GetGet().Value), want)
	}
}

func (m *market) awaitFiled(tenant, key string) {
	m.Helper()
	isIt := func(item *pb.StrandedWrite) bool {
		return item.Tenant == tenant && len(item.Ops) > 0 && item.Ops[0].Key == key
	}
	list := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: tenant}}}
	for _, region := range regions {
		m.Eventually("the ledger has "+key, func() bool {
			return slices.ContainsFunc(m.Do(region, list).GetListStranded().GetItems(), isIt)
		})
	}
}

// put repeats a write until it is acknowledged.
func (m *market) put(region pb.Region, tenant, key, value string) *pb.CommitResponse {
	m.Helper()
	acknowledged := func(r *pb.Response) bool { return r.GetCommit() != nil }
	return m.Poll(region, Put(tenant, key, value, key+value), acknowledged).GetCommit()
}
