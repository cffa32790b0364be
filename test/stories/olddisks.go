package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// TakeOverFromFrozen freezes the other region, so that the operator's word is true. The witness must be dead, if there is one.
func (c *Cluster) TakeOverFromFrozen(survivor pb.Region, than map[string]uint64) (epochs map[string]uint64) {
	c.Helper()
	c.Freeze(survivor.Other())
	c.Run(3 * time.Second)
	c.Must(survivor, ConfirmWitnessStoppedToo(survivor.Other()))
	c.Run(10 * time.Second)
	return c.DemandHigherEpochs(survivor, than)
}

// ShardApart is a cluster with a written tenant, whose shard shares no machine with either directory.
type ShardApart struct {
	*Cluster
	TenantName string
	Shard      uint32
	Epoch      uint64
	Machines   map[pb.Region][]*Node
}

func NewShardApart(t *testing.T, configure ...func(*core.Config)) ShardApart {
	return NewShardApartAmong(t, 6, configure...)
}

func NewShardApartAmong(t *testing.T, nodes int, configure ...func(*core.Config)) ShardApart {
	c := NewClusterOf(t, nodes, configure...)
	c.Attend()
	return WithAShardApart(c)
}

func WithAShardApart(whole *Cluster) ShardApart {
	c := ShardApart{Cluster: whole, Machines: map[pb.Region][]*Node{}}
	c.TenantName = TenantApartFrom(c.Cluster, East, NodesHolding(c.Cluster, East, replica.DirectoryGroup))
	c.Shard = pb.ShardOf(c.TenantName, c.Config.Shards)
	for _, region := range []pb.Region{East, West} {
		c.Machines[region] = NodesHolding(c.Cluster, region, replica.GroupID(c.Shard))
	}
	c.Create(c.TenantName, East)
	c.Epoch = c.EpochOfAWrite(East, c.TenantName)
	c.Converge()
	return c
}

func (c ShardApart) LoseDisks(regions ...pb.Region) {
	for _, region := range regions {
		for _, n := range c.Machines[region] {
			n.Kill()
		}
	}
	for _, region := range regions {
		for _, n := range c.Machines[region] {
			c.StartNode(region, n, memfs.NewCrashable())
		}
	}
}

func (c ShardApart) WantListed(region pb.Region, logs ...pb.Region) {
	c.Helper()
	for _, origin := range logs {
		whole := func(l *pb.Loss) bool { return l.Window.Log == pb.LogName(origin, c.Shard) && l.Window.AfterOffset == 0 }
		if losses := c.Losses(region); !slices.ContainsFunc(losses, whole) {
			c.Fatalf("%s is silent about the log of %s: %v", region.Name(), origin.Name(), losses)
		}
	}
}

func (c ShardApart) WantListedAndRaised() {
	c.Helper()
	c.Converge()
	c.WantListed(East, East, West)
	c.WantListed(West, East, West)
	c.Eventually("the tenant is created again", func() bool { return c.Do(East, Creation(c.TenantName, East)).GetError() == nil })
	if epoch := c.EpochOfAWrite(East, c.TenantName); epoch <= c.Epoch {
		c.Fatalf("the tenant had epoch %d, and now has %d", c.Epoch, epoch)
	}
}

func (c ShardApart) StartTheDead() {
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			if n.Machine.Dead() {
				c.StartNode(region, n, n.Disk)
			}
		}
	}
}

// DropShares keeps the shard's machines from hearing of the lease, until a heal.
func (c ShardApart) DropShares() {
	var share bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		share = topic == machine.TopicLease
	}
	c.Blocked = func(_, to machine.Peer) bool {
		return share && IsAt(slices.Concat(c.Machines[East], c.Machines[West]), to)
	}
}

// CopyDisks returns a function that restarts a region's machines of the shard on their disks as they are now.
func (c ShardApart) CopyDisks(region pb.Region) (putBack func()) {
	var disks []*memfs.FS
	for _, n := range c.Machines[region] {
		disks = append(disks, n.Synced())
	}
	return func() {
		for _, n := range c.Machines[region] {
			n.Kill()
		}
		for i, n := range c.Machines[region] {
			c.StartNode(region, n, disks[i])
		}
	}
}

// DieBeforeTheEpochBump has two shards that have both forgotten go on by an operator's word, while the directories can agree nothing.
func (c ShardApart) DieBeforeTheEpochBump(region pb.Region) {
	before := c.Nodes[East][0].Core.Vitals().Standing.EpochBumps
	c.operatorAway = true // who would give the word too soon
	defer func() { c.operatorAway = false }()
	c.Eventually("the shards wait for a word", func() bool {
		return c.WaitsFor(East, pb.WaitBothForgot) || c.WaitsFor(West, pb.WaitBothForgot)
	})
	c.Run(5 * time.Second)
	c.DropFrom(region, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicGrant })
	c.Must(East, Vouch("recovery"))
	c.Must(West, Vouch("recovery"))
	c.Run(5 * time.Second)
	for _, n := range c.EveryNode() {
		Equal(c.Cluster, "the epoch bumps before the region dies", n.Core.Vitals().Standing.EpochBumps, before)
	}
	c.Kill(region)
	c.Heal()
}

// EpochsPerBump is what a cluster's first epoch bump adds to every epoch. Each later one adds generation.Step.
const EpochsPerBump = 10_000_000_000_000

func (c *Cluster) RestartProcessesOfWest(nodes ...*Node) {
	for _, n := range nodes {
		n.Crash()
		c.StartNode(West, n, n.Disk)
	}
}

func HasReplicaOf(n *Node, shard uint32) bool {
	return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.GroupID(shard) })
}

// WantInForceOrFiled demands that of an acknowledged put of scrambled(key).
func (c *Cluster) WantInForceOrFiled(region pb.Region, tenant, key string) {
	c.Helper()
	isIt := func(item *pb.StrandedWrite) bool {
		return len(item.Ops) > 0 && string(item.Ops[0].Value) == Scrambled(key)
	}
	if read := c.Do(region, Get(tenant, key, "")); string(read.GetGet().GetValue()) != Scrambled(key) && !slices.ContainsFunc(WholeLedger(c, region), isIt) {
		c.Fatalf("the acknowledged write is neither in force (%v) nor in the ledger of %s", read.GetError().GetCode(), region.Name())
	}
}

const UnfiledFolder = "data/copies/unfiled"

// ReseededWithoutItsDisks has East acknowledge writes in a cut, and then start on empty folders. It returns East's real disks.
func ReseededWithoutItsDisks(t *testing.T) (*Cluster, []*memfs.FS) {
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Must(East, Put("acme", "a", "", ""))
	c.PushOutOfTheRaftLog()
	c.Must(East, Put("acme", "y", Scrambled("y"), "")) // It is in no checkpoint.
	disks := c.Disks(East)
	c.RestartWith(East, nil)
	c.Heal()
	c.AwaitOwner("acme", West)
	c.Converge()
	return c, disks
}

func (c *Cluster) PutBack(n *Node, disk *memfs.FS) {
	n.Kill()
	clear(n.Watermark[:])
	c.StartNode(East, n, disk)
}

// MoveThereAndBack raises the epoch of a tenant of East's by six.
func (c *Cluster) MoveThereAndBack(tenant string) {
	for range 3 {
		c.Must(East, Move(West, tenant))
		c.AwaitOwner(tenant, West)
		c.Converge()
		c.Must(West, Move(East, tenant))
		c.AwaitOwner(tenant, East)
		c.Converge()
	}
}

// LoseTheSurvivorTooAfterAPowerLoss has West take over from East, write and die. East is then back, and cannot be confirmed.
func (c *Cluster) LoseTheSurvivorTooAfterAPowerLoss() (epochs map[string]uint64) {
	c.Kill(East)
	if c.Witness == nil {
		c.Must(West, ConfirmDown(East))
	}
	c.AwaitOwner("acme", West)
	epochs = c.DemandHigherEpochs(West, nil)
	c.Kill(West)
	c.StartRegion(East)
	c.Run(10 * time.Second)
	return epochs
}

// CopyDisksOf returns a function that puts those machines back on their disks as they are now.
func (c *Cluster) CopyDisksOf(region pb.Region, machines []*Node) (putBack func()) {
	var old []*memfs.FS
	for _, n := range machines {
		old = append(old, n.Synced())
	}
	return func() {
		for i, n := range machines {
			n.Kill()
			c.StartNode(region, n, old[i])
		}
	}
}

// TakeOverWithTheDisksThatAreLeft gives the true words for a region that is back on old disks while the other is down. It does not give way later.
func (c *Cluster) TakeOverWithTheDisksThatAreLeft(survivor pb.Region) {
	c.Helper()
	c.Run(10 * time.Second)
	c.Must(survivor, Vouch("disks"))
	c.Must(survivor, c.Dated(ConfirmDown(survivor.Other())))
	c.Eventually("the shards ask for their word", func() bool { return c.HasAlarm(survivor, "some shards do not take over") })
	c.Must(survivor, Vouch("disks"))
}

// TwoSitesWithATenantEach has no witness. East is the home of acme, and West of bolt.
func TwoSitesWithATenantEach(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := NewCluster(t, append(configure, TwoSites)...)
	c.Attend()
	c.Create("acme", East)
	c.Create("bolt", West)
	return c
}

// EpochOfAWrite waits until a region takes a write to the tenant.
func (c *Cluster) EpochOfAWrite(region pb.Region, tenant string) (epoch uint64) {
	c.Helper()
	c.Eventually(region.Name()+" writes "+tenant, func() bool {
		epoch = c.Do(region, Put(tenant, "a", "1", "")).GetCommit().GetEpoch()
		return epoch != 0
	})
	return epoch
}

// DemandHigherEpochs writes each tenant through a region, and returns the epochs.
func (c *Cluster) DemandHigherEpochs(region pb.Region, than map[string]uint64) map[string]uint64 {
	c.Helper()
	epochs := map[string]uint64{}
	for _, tenant := range []string{"acme", "bolt"} {
		if epochs[tenant] = c.EpochOfAWrite(region, tenant); epochs[tenant] <= than[tenant] {
			c.Fatalf("%s was written under epoch %d, and then under %d", tenant, than[tenant], epochs[tenant])
		}
	}
	return epochs
}

// Stall freezes a region for long enough that it loses its lease.
func (c *Cluster) Stall(region pb.Region) {
	c.Freeze(region)
	c.Run(6 * time.Second)
	c.Thaw(region)
}

// TakeOverAfterAStall has a region take over in a way that makes it raise its own tenants too.
func (c *Cluster) TakeOverAfterAStall(survivor pb.Region) (epochs map[string]uint64) {
	c.Stall(survivor)
	c.Run(3 * time.Second)
	c.Must(survivor, ConfirmDown(survivor.Other()))
	c.Run(10 * time.Second)
	return c.DemandHigherEpochs(survivor, nil)
}

func CarriesEntries(topic machine.Topic, body []byte) bool {
	return topic == machine.TopicMirror && !Greeting(topic, body)
}

func InBoth(tenant, key string) *pb.Request {
	write := Put(tenant, key, "1", "")
	write.GetCommit().Both = true
	return write
}

func (c *Cluster) InForce(region pb.Region, tenant, key string) bool {
	return c.Do(region, Get(tenant, key, "")).GetError() == nil
}

func (c *Cluster) TakesAWrite(region pb.Region, tenant string) bool {
	return c.Do(region, Put(tenant, "probe", "1", "")).GetError() == nil
}

// ChooseFork lets the regions meet. If they then ask, it keeps the side of the region that has had the real clients.
// The operator then stays, for any shard that has only forgotten.
func (c *Cluster) ChooseFork(keep pb.Region) {
	c.Helper()
	c.Run(30 * time.Second)
	word := Vouch("fork")
	word.GetVouch().UnixMs = c.Today().UnixMilli()
	for _, wait := range c.Status(keep).Waits {
		if wait.Code == pb.WaitForked {
			word.GetVouch().Histories = append(word.GetVouch().Histories, wait.History)
		}
	}
	if len(word.GetVouch().Histories) > 0 {
		c.Must(keep, word)
	}
	c.Attend()
}

func (c *Cluster) VouchForBothRegions() {
	c.Must(East, Vouch("region"))
	c.Must(West, Vouch("region"))
	c.Run(2 * time.Second)
}

// Fork gives the shard two histories, each with a `both` write.
// East owns the tenant in the former, and West in the later.
// It returns the former's epoch, and what puts East's shard back on it. The directories stay up.
func (c ShardApart) Fork(alsoInTheFormer func()) (formerEpoch uint64, putEastBack func()) {
	oldEast, oldWest := c.CopyDisks(East), c.CopyDisks(West)
	alsoInTheFormer()
	formerEpoch = c.Must(East, InBoth(c.TenantName, "former")).GetCommit().Epoch
	putEastBack = c.CopyDisks(East)
	oldEast()
	oldWest()
	c.Recover()
	c.Must(East, Move(West, c.TenantName))
	c.AwaitOwner(c.TenantName, West)
	c.Insist(West, InBoth(c.TenantName, "later"), "")
	return formerEpoch, putEastBack
}

func (c ShardApart) LosePower(regions ...pb.Region) {
	for _, region := range regions {
		c.CopyDisks(region)()
	}
}

func (c ShardApart) WantKept(kept, filed string) {
	c.Helper()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		Equal(c.Cluster, "that the write "+kept+" is in force", c.InForce(region, c.TenantName, kept), true)
		Equal(c.Cluster, "that the write "+filed+" is in force", c.InForce(region, c.TenantName, filed), false)
		c.EpochOfAWrite(region, c.TenantName)
	}
	Equal(c.Cluster, "the loser's writes in the ledger", len(c.ItemsFor(filed)), 1)
}

// Overspend writes more than the log's budget, and waits until the shard has had time to notice.
func (c *Cluster) Overspend(region pb.Region, tenant string) (tokens []string) {
	for i := range 20 {
		tokens = append(tokens, c.Must(region, Put(tenant, fmt.Sprint(i), fmt.Sprintf(`"%s%*d"`, region.Name(), 100_000, i), "")).GetCommit().Token)
	}
	c.Run(5 * time.Second)
	return tokens
}

// LosePowerAndBeVouchedFor gives East another incarnation, which goes on by a true word.
func (c *Cluster) LosePowerAndBeVouchedFor() {
	c.Helper()
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)
	Equal(c, "that the word is taken", c.DoAt(c.Nodes[East][0], Vouch("region")).GetError() == nil, true)
	c.Run(10 * time.Second)
	Equal(c, "that East holds a lease", HoldsLease(c.Nodes[East]), true)
}

func (c *Cluster) Losses(region pb.Region) []*pb.Loss {
	return c.Must(region, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}}).GetListLosses().Items
}

func ClearLosses(losses ...*pb.Loss) *pb.Request {
	request := &pb.ClearLossesRequest{}
	for _, loss := range losses {
		request.Ids = append(request.Ids, loss.Id)
	}
	return &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: request}}
}

func (c *Cluster) HasAlarm(region pb.Region, words string) bool {
	return slices.ContainsFunc(c.Status(region).Alarms, func(alarm string) bool { return strings.Contains(alarm, words) })
}

func (c *Cluster) WantTheLaterWriteInForce() {
	c.Helper()
	c.Run(30 * time.Second)
	c.Converge()
	Equal(c, "that the write which both regions had is in force", c.Do(West, Get("zenith", "x", "")).GetError() == nil, true)
	c.Eventually("every tenant is writable", func() bool { return c.Statuses().Writable() })
}

var RightCalendar = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// UseRightCalendar sets it on the machines that are running, too.
func (c *Cluster) UseRightCalendar() {
	c.Calendar = RightCalendar
	for _, n := range c.EveryNode() {
		n.Machine.SetCalendar(c.Calendar)
	}
	if c.Witness != nil {
		c.Witness.SetCalendar(c.Calendar)
	}
}

func (c *Cluster) ShareAWriteOfEast() {
	c.Insist(East, Put("acme", "x", "1", ""), "")
	c.Converge()
}

func (c *Cluster) WantTheWriteOfEastInForce() {
	c.Helper()
	inForce := c.Do(East, Get("acme", "x", "")).GetError() == nil
	Equal(c, "that East's later write is kept, and a loss listed", (inForce || len(c.ItemsFor("x")) == 1) && len(c.Losses(East)) > 0, true)
	Equal(c, "that East's later write is in force", inForce, true)
}

// Elsewhere starts both regions on other disks, at the same addresses but on a network of their own.
func (c *Cluster) Elsewhere(old map[pb.Region][]*memfs.FS) *Cluster {
	later := &Cluster{TB: c.TB, World: sim.NewWorld(2), Config: c.Config, Nodes: map[pb.Region][]*Node{}}
	later.Calendar = c.Calendar
	for region, disks := range old {
		for i, n := range c.Nodes[region] {
			later.Nodes[region] = append(later.Nodes[region], &Node{Name: n.Name, Peer: n.Peer, Disk: disks[i]})
		}
	}
	later.Run(c.Now())
	if c.Witness != nil {
		later.BootWitnessAgain()
	}
	later.StartRegion(East)
	later.StartRegion(West)
	later.Attend() // The operator of this network knows of no other machines.
	later.Converge()
	return later
}

// Rehearse runs copies of both regions' disks on a network of their own, while the cluster runs on. It returns East's disks from that run.
func (c *Cluster) Rehearse(sinceTheCopy func(*Cluster)) []*memfs.FS {
	c.UseRightCalendar()
	c.Create("acme", East)
	c.Create("zenith", West)
	c.Converge()
	copies := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
	sinceTheCopy(c)
	rehearsal := c.Elsewhere(copies)
	rehearsal.Insist(West, Put("zenith", "rehearsed", "1", ""), "")
	rehearsal.Converge()
	rehearsal.Kill(East)
	rehearsal.Kill(West)
	c.Run(rehearsal.Now() - c.Now())
	return rehearsal.Disks(East)
}

func ShareAWriteOfWest(c *Cluster) {
	write := Put("zenith", "x", "1", "")
	write.GetCommit().Both = true
	c.Must(West, write)
}

// ReplaceDisks restarts some nodes on empty disks.
func (c *Cluster) ReplaceDisks(region pb.Region, nodes []*Node) {
	for _, n := range nodes {
		n.Kill()
		c.StartNode(region, n, memfs.NewCrashable())
	}
}

// TenantApartFromTheDirectory returns a name whose shard is on machines that hold no replica of the directory.
func (c *Cluster) TenantApartFromTheDirectory(region pb.Region) (tenant string, machines []*Node) {
	holds := func(n *Node, id replica.GroupID) bool {
		return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == id })
	}
	for tenant = "a"; len(tenant) < 50; tenant += "a" {
		machines = slices.DeleteFunc(slices.Clone(c.Nodes[region]), func(n *Node) bool {
			return holds(n, replica.DirectoryGroup) || !holds(n, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))
		})
		if len(machines) == 3 {
			return tenant, machines
		}
	}
	c.Fatal("every shard shares a machine with the directory")
	return "", nil
}
