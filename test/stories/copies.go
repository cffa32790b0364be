package stories

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func IsAt(nodes []*Node, p machine.Peer) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Peer == p })
}

// CopyBeside is foundBeside, but the founders start on those disks.
func (c *Cluster) CopyBeside(founders, later []*Node, disks []*memfs.FS) {
	c.FoundBeside(founders, later)
	c.RestartWith(East, disks)
}

// MoveAway starts a node on a copy of its disk on another machine, and returns a function that starts it on its former one.
func (c *Cluster) MoveAway(region pb.Region, n *Node) (moveBack func()) {
	n.Crash()
	disk, memory := n.Synced(), n.Watermark
	c.RestartNode(region, n)
	return func() {
		n.Watermark = memory
		c.StartNode(region, n, disk)
	}
}

// RebootWitnessOnItsDisk cuts the witness's power, and starts it with a folder, as it is shipped.
func (c *Cluster) RebootWitnessOnItsDisk() {
	c.Witness.Kill()
	c.witnessDisk = cmp.Or(c.witnessDisk, memfs.NewCrashable()).CrashClone(memfs.Crash{})
	c.Witness = c.Start("witness", c.Witness.Self().Peer, 0)
	_, err := witness.Open(c.Witness, c.witnessDisk, "witness")
	Equal(c, "the witness's error", err, nil)
}

// DrainFounders moves East from its first three nodes to the others.
func (c *Cluster) DrainFounders() (founders, later []*Node) {
	all := c.Nodes[East]
	founders, later = all[:3], all[3:]
	for _, n := range founders {
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}}})
	}
	c.Eventually("the founders hold nothing", func() bool {
		return !slices.ContainsFunc(founders, func(n *Node) bool { return len(n.Core.Vitals().Replicas) > 0 })
	})
	c.Run(2 * time.Second)
	return founders, later
}

func (c *Cluster) FoundAgain() (founders, later []*Node) {
	founders, later = c.DrainFounders()
	c.FoundBeside(founders, later)
	return founders, later
}

// FoundBeside starts the founders on empty disks, and cuts the later nodes off from all but the witness.
func (c *Cluster) FoundBeside(founders, later []*Node) {
	isLater := func(p machine.Peer) bool {
		return slices.ContainsFunc(later, func(n *Node) bool { return n.Peer == p })
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return isLater(from) != isLater(to) && from.Site != machine.Witness && to.Site != machine.Witness
	}
	c.Nodes[East] = founders // so that their settings name only themselves
	c.RestartWith(East, nil)
	c.Cleanup(func() {
		for _, n := range later {
			n.Kill()
		}
	})
}

// WriteThrough writes at each node in turn for a while, and demands that acme's epoch never falls. It returns the last node to succeed.
func (c *Cluster) WriteThrough(d time.Duration, highest *uint64, nodes ...*Node) (writer *Node) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			if commit := c.DoAt(n, Put("acme", n.Name, "1", "")).GetCommit(); commit != nil {
				if commit.Epoch < *highest {
					c.Fatalf("%s acknowledged a write under epoch %d, after one under %d", n.Name, commit.Epoch, *highest)
				}
				*highest, writer = commit.Epoch, n
			}
		}
	}
	return writer
}

// Seats returns East's nodes that hold the directory, and not the shard.
func (c ShardApart) Seats() []*Node {
	return Without(c.Nodes[East], c.NamesakesOf(c.Machines[East]))
}

func (c ShardApart) DirectoryLeader() *Node {
	return c.Seats()[slices.IndexFunc(c.Seats(), LeadsDirectory)]
}

func (c ShardApart) ShardLeader() *Node {
	leads := func(n *Node) bool { return len(n.Core.Vitals().Led) > 0 }
	isLed := func() bool { return slices.ContainsFunc(c.Machines[East], leads) }
	if !isLed() && !c.RunUntil(50*time.Millisecond, isLed) { // A handover may be under way.
		c.Fatal("nobody leads the shard")
	}
	return c.Machines[East][slices.IndexFunc(c.Machines[East], leads)]
}

func (c ShardApart) PowerCycle(nodes []*Node) {
	for _, n := range nodes {
		n.Kill()
	}
	for _, n := range nodes {
		c.StartNode(East, n, n.Disk)
	}
}

// WantEpochBump asks for one, as the node of another shard would after a power loss.
func (c ShardApart) WantEpochBump() {
	leader := c.DirectoryLeader()
	c.AskForShare(leader, &leasepb.ShareAsk{WantedEpochBumps: leader.Core.Vitals().Standing.EpochBumps + 1})
}

// AskForShare sends an ask from one of the directory's followers.
func (c ShardApart) AskForShare(to *Node, ask *leasepb.ShareAsk) {
	message, err := (&leasepb.Envelope{Body: &leasepb.Envelope_ShareAsk{ShareAsk: ask}}).MarshalVT()
	Equal(c.Cluster, "the error", err, nil)
	Without(c.Seats(), []*Node{c.DirectoryLeader()})[0].Machine.Send(to.Peer, machine.TopicLease, message)
}

// DemandEveryWrite writes to the shard for some time, and demands that no write is refused or waits.
func (c ShardApart) DemandEveryWrite(d time.Duration) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(20 * time.Millisecond) {
		began := c.Now()
		Equal(c.Cluster, "the refusal", c.DoAt(c.ShardLeader(), Put(c.TenantName, "x", "1", "")).GetError(), nil)
		Equal(c.Cluster, "that the write waited", c.Now()-began > 50*time.Millisecond, false)
	}
}

// LeaveWithTheWitness splits the network: the first East and the witness are on one side, and the second East and West on the other.
func (c *Cluster) LeaveWithTheWitness(first []*Node) {
	withFirst := func(p machine.Peer) bool { return p.Site == machine.Witness || IsAt(first, p) }
	c.Blocked = func(from, to machine.Peer) bool { return withFirst(from) != withFirst(to) }
}

func Without(nodes, others []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(others, n) })
}

func LeadsDirectory(n *Node) bool {
	return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup && r.Status.Leading })
}

func (c *Cluster) NamesakesOf(former []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool {
		return !slices.ContainsFunc(former, func(f *Node) bool { return f.Name == n.Name })
	})
}

// In these stories some of East's machines are cut off, and a scheduler starts their nodes again elsewhere. Nothing has
// moved, no former machine reboots, the calendars are right, and no operator says anything until they are powered off.

var SuccessorsDisks = map[string]func(former *Node) *memfs.FS{
	"empty":  func(*Node) *memfs.FS { return memfs.NewCrashable() },
	"copies": (*Node).Synced,
}

func WithWitness(*core.Config) {}

func NewClusterWithATenantEach(t *testing.T, configure ...func(*core.Config)) *Cluster {
	c := NewCluster(t, configure...)
	c.UseRightCalendar()
	c.Create("acme", East)
	c.Create("zenith", West)
	c.Must(East, Put("acme", "x", "0", ""))
	return c
}

func (c *Cluster) DemandEveryTenantWritable() {
	c.Helper()
	c.Converge()
	for _, tenant := range []string{"acme", "zenith"} {
		c.EpochOfAWrite(East, tenant)
		c.EpochOfAWrite(West, tenant)
	}
}

func EachRescheduling(t *testing.T, configure func(*core.Config), story func(c *Cluster, former []*Node)) {
	t.Parallel()
	for disks, diskFor := range SuccessorsDisks {
		for _, replaced := range []int{2, 3} {
			t.Run(fmt.Sprint(disks, "/", replaced), func(t *testing.T) {
				c := NewClusterWithATenantEach(t, configure)
				former := slices.Clone(c.Nodes[East][:replaced])
				c.ReplaceAtTheSameAddressesOn(diskFor, former, new([]*Node))
				story(c, former)
			})
		}
	}
}

func (c *Cluster) AwaitWitness() {
	c.Helper()
	c.Run(3 * time.Second)
	c.Eventually("the witness is up", func() bool {
		return c.Status(East).Witness == "up" && c.Status(West).Witness == "up"
	})
}

func (c *Cluster) ReplaceAtTheSameAddressesOn(diskFor func(former *Node) *memfs.FS, former []*Node, reached *[]*Node) (successors []*Node) {
	runsOn := func(nodes []*Node, m *sim.Machine) bool {
		return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Machine == m })
	}
	c.Route = func(from *sim.Machine, to machine.Peer) (targets []*sim.Machine) {
		if to.Site == machine.Witness {
			targets = append(targets, c.Witness)
		}
		for _, n := range slices.Concat(c.EveryNode(), former) {
			if n.Peer == to && !slices.Contains(targets, n.Machine) {
				targets = append(targets, n.Machine)
			}
		}
		return slices.DeleteFunc(targets, func(m *sim.Machine) bool {
			return runsOn(former, from) != runsOn(former, m) && !runsOn(*reached, from) && !runsOn(*reached, m)
		})
	}
	c.Run(5 * time.Second)
	for _, n := range former {
		successor := &Node{Name: n.Name, Peer: n.Peer}
		c.Nodes[East][slices.Index(c.Nodes[East], n)] = successor
		successors = append(successors, successor)
		c.Cleanup(n.Kill)
		c.Vacate(n.Peer)
		c.StartNode(East, successor, diskFor(n))
	}
	return successors
}

// SecondCluster is a cluster whose East has moved with the link up, and whose West has then died.
type SecondCluster struct {
	*Cluster
	Founders, Later []*Node
	// StartSecond starts East's former machines and West as they were before the move, or on empty disks. The first East reaches only the witness.
	StartSecond func()
}

func PrepareSecondCluster(c *Cluster, empty bool) SecondCluster {
	c.Create("acme", East)
	c.Run(5 * time.Second)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	if empty {
		oldEast, oldWest = nil, nil
	}
	founders, later := c.ReaddressFounders()
	c.Kill(West)
	return SecondCluster{c, founders, later, func() {
		c.CopyBeside(founders, later, oldEast)
		c.RestartWith(West, oldWest)
		if empty {
			c.InitializeSoon()
		}
	}}
}

// Isolate parts the first East from all but the witness, and the witness from those for whom misses is true.
func (c SecondCluster) Isolate(misses func(machine.Peer) bool) {
	c.Blocked = func(from, to machine.Peer) bool {
		if from.Site == machine.Witness || to.Site == machine.Witness {
			return from.Site != machine.Witness && misses(from) || to.Site != machine.Witness && misses(to)
		}
		return IsAt(c.Later, from) != IsAt(c.Later, to)
	}
}

func (c SecondCluster) IsFirst(p machine.Peer) bool { return IsAt(c.Later, p) }

func (c SecondCluster) IsSecond(p machine.Peer) bool { return !IsAt(c.Later, p) }

func HoldsLease(nodes []*Node) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Core.Vitals().HoldsLease })
}

func (c SecondCluster) DemandOneLease(d time.Duration) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(50 * time.Millisecond) {
		Equal(c.Cluster, "that both clusters hold a lease", HoldsLease(c.Later) && (HoldsLease(c.Founders) || HoldsLease(c.Nodes[West])), false)
	}
}

// RecoverFalsely tells the second cluster that it is all that is left, and that no former machine runs.
func (c SecondCluster) RecoverFalsely() {
	for _, region := range []pb.Region{East, West} {
		word := FormerMachinesOff()
		word.GetVouch().For = "recovery"
		c.Must(region, word)
	}
}

func (n *Node) HasAlarm(c *Cluster, words string) bool {
	status := c.DoAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	return slices.ContainsFunc(status.GetAlarms(), func(alarm string) bool { return strings.Contains(alarm, words) })
}

// StartWestBeside starts West with the addresses of both foundings in its settings.
func (c *Cluster) StartWestBeside(later []*Node) {
	founders := c.Nodes[East]
	c.Nodes[East] = slices.Concat(founders, later)
	c.StartRegion(West)
	c.Nodes[East] = founders
}

// ConfirmLostFounding gives that word between two sites, once the other region asks for it.
func (c *Cluster) ConfirmLostFounding(lost pb.Region) {
	c.Helper()
	c.Eventually("the second founding is told of", func() bool { return c.Nodes[lost.Other()][0].Core.Vitals().Standing.Stranger })
	c.Attend()
}

// BlackOut cuts the regions' power for a time.
func (c *Cluster) BlackOut(d time.Duration, regions ...pb.Region) {
	c.StopFor(d, c.Kill, regions...)
}

func (c *Cluster) StopFor(d time.Duration, stop func(pb.Region), regions ...pb.Region) {
	for _, region := range regions {
		stop(region)
	}
	c.Run(d)
	for _, region := range regions {
		c.StartRegion(region)
	}
}

func StandingWord(c *core.Config) { c.VouchAfter = 30 * time.Second }

// ReaddressFounders restarts East's first three nodes in turn, each with its own disk at another address. Unlike a drain, that
// moves the directory whether or not West hears of it. It returns empty machines at the former addresses, and the nodes.
func (c *Cluster) ReaddressFounders() (former, moved []*Node) {
	return c.Readdress(c.Nodes[East][:3])
}

func (c *Cluster) Readdress(nodes []*Node) (former, moved []*Node) {
	for _, n := range nodes {
		former = append(former, &Node{Name: n.Name, Peer: n.Peer, Machine: n.Machine, Disk: memfs.NewCrashable()})
		n.Crash()
		n.Peer.Address = "later-" + n.Peer.Address
		c.StartNode(East, n, n.Disk)
		c.Run(8 * time.Second)
	}
	return former, nodes
}
