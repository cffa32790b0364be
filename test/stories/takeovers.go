package stories

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// TakeOverOnADate is takeOverAfterAStall, by an operator whose calendar began the story on that date.
func (c *Cluster) TakeOverOnADate(survivor pb.Region, began time.Time, than map[string]uint64) (epochs map[string]uint64) {
	c.Helper()
	c.Stall(survivor)
	c.Run(3 * time.Second)
	order := ConfirmDown(survivor.Other())
	order.GetFailover().UnixMs = began.Add(c.Now()).UnixMilli()
	c.Must(survivor, order)
	c.Run(6 * time.Second)
	return c.DemandHigherEpochs(survivor, than)
}

// asGiven dates the words and orders that have no date, as the commands do.
func (c *Cluster) asGiven(request *pb.Request) *pb.Request {
	isWord := request.GetFailover() != nil || request.GetVouch() != nil
	if !isWord || *dateOf(request) != 0 || c.Undated {
		return request
	}
	return c.Dated(request.CloneVT())
}

// Dated gives a word or an order the date of an operator whose calendar is right.
func (c *Cluster) Dated(request *pb.Request) *pb.Request {
	return OnDate(c.Today().UnixMilli(), request)
}

func dateOf(request *pb.Request) *int64 {
	if order := request.GetFailover(); order != nil {
		return &order.UnixMs
	}
	return &request.GetVouch().UnixMs
}

func OnDate(unixMs int64, request *pb.Request) *pb.Request {
	*dateOf(request) = unixMs
	return request
}

func NewYear(year int) time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }

func (c *Cluster) BootWitnessAgain() {
	c.Witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.Config.Witness}, 0)
	witness.New(c.Witness)
}

func HasShard(n *Node) bool {
	return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 })
}

// bumpAfterCopyingDirectories creates a tenant whose shard is on other machines than the directories, copies the disks of
// the directories' machines, and then causes some epoch bumps. The functions put those disks back.
func (c *Cluster) bumpAfterCopyingDirectories(bumps int) (tenant string, machines, peers []*Node, oldEast, oldWest func()) {
	c.Attend()
	tenant, machines = c.TenantApartFromTheDirectory(East)
	_, peers = c.TenantApartFromTheDirectory(West)
	c.Create(tenant, East)
	oldEast = c.CopyDisksOf(East, Without(c.Nodes[East], machines))
	oldWest = c.CopyDisksOf(West, Without(c.Nodes[West], peers))
	for range bumps {
		c.RestartWith(West, c.Disks(West))
		c.Converge()
	}
	return tenant, machines, peers, oldEast, oldWest
}

func ForgetBumpsThatShardsRemember(c *Cluster, bumps int) {
	tenant, machines, peers, oldEast, oldWest := c.bumpAfterCopyingDirectories(bumps)
	c.Crash(East)
	c.Crash(West)
	oldEast()
	oldWest()
	for region, nodes := range [][]*Node{East: machines, West: peers} {
		for _, n := range nodes {
			c.StartNode(pb.Region(region), n, n.Disk)
		}
	}
	c.Converge()

	c.Cut()
	putBack := c.CopyDisksOf(East, machines)
	first := c.EpochOfAWrite(East, tenant)
	putBack()
	c.Heal()
	c.Converge()
	if second := c.EpochOfAWrite(East, tenant); second <= first {
		c.Fatalf("the tenant was written under epoch %d, and without that write under %d", first, second)
	}
}

func ForgetBumpsThatSlowShardsRemember(c *Cluster, bumps int, slowFor time.Duration) {
	tenant, machines, peers, oldEast, oldWest := c.bumpAfterCopyingDirectories(bumps)
	c.Cut()
	putBack := c.CopyDisksOf(East, machines)
	first := c.EpochOfAWrite(East, tenant)
	c.Kill(East)
	c.Kill(West)
	c.Heal()
	oldEast()
	oldWest()
	putBack()
	for _, n := range peers {
		c.StartNode(West, n, n.Disk)
	}
	for _, slowness := range []time.Duration{400 * time.Millisecond, 0} {
		for _, n := range slices.Concat(machines, peers) {
			n.Machine.Slowness = slowness
		}
		c.Run(slowFor)
	}
	if second := c.EpochOfAWrite(East, tenant); second <= first {
		c.Fatalf("the tenant was written under epoch %d, and without that write under %d", first, second)
	}
}

func (c *Cluster) Reunite() {
	c.Heal()
	c.Converge()
}

func (c *Cluster) Freeze(region pb.Region) {
	for _, n := range c.Nodes[region] {
		n.Machine.Pause()
	}
}

func (c *Cluster) Thaw(region pb.Region) {
	for _, n := range c.Nodes[region] {
		n.Machine.Resume()
	}
}

// StrandInWest has West, which has taken acme over, do things that never reach East. East takes over in turn, and West is left dead.
func (c *Cluster) StrandInWest(requests ...*pb.Request) {
	c.Helper()
	c.Cut()
	for _, request := range requests {
		c.Must(West, request)
	}
	c.Kill(West)
	c.AwaitOwner("acme", East)
}

func (c *Cluster) Document(tenant, key string) string {
	c.Converge()
	return string(c.Do(East, Get(tenant, key, "")).GetGet().GetValue())
}

// GrantEnvelope decodes a message about leases between sites. It returns nil for any other.
func GrantEnvelope(topic machine.Topic, body []byte) *leasepb.Envelope {
	if e := new(leasepb.Envelope); topic == machine.TopicGrant && e.UnmarshalVT(body) == nil {
		return e
	}
	return nil
}

// CreateAndWrite creates a tenant in a region that cannot reach the other, and returns the epoch of its first write.
func (c *Cluster) CreateAndWrite(region pb.Region, tenant string) (epoch uint64) {
	c.Helper()
	c.Must(region, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: region}}})
	return c.EpochOfAWrite(region, tenant)
}
