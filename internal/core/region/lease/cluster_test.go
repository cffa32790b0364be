package lease_test

import (
	"cmp"
	"fmt"
	"iter"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// nodesPerRegion leaves one node outside the directory's group.
const nodesPerRegion = 4

var (
	regions     = []pb.Region{pb.East, pb.West}
	witnessPeer = machine.Peer{Site: machine.Witness, Address: "witness"}
	withWitness = lease.Config{Witness: witnessPeer.Address}
	longLeases  = lease.Config{Witness: witnessPeer.Address, Length: lease.Longest}
	twoSites    = lease.Config{}
)

// cluster is two regions of real directories and lease services, and a real witness, on simulated
// machines. After every event it checks that no two regions may write the same tenants.
type cluster struct {
	t      *testing.T
	world  *sim.World
	config lease.Config
	nodes  []*node

	witnessMachine *sim.Machine
	witness        *witness.Witness

	// blocked has the pairs of sites, from and to, between which messages are lost.
	blocked map[[2]machine.Site]bool
	// oldLeaseExpired has the highest term in which each region was seen to have outwaited the old lease.
	oldLeaseExpired map[pb.Region]uint64
	// falseWord suspends the check, while an operator has wrongly confirmed that a region is down.
	falseWord bool
}

type node struct {
	name   string
	region pb.Region
	disk   *memfs.FS
	// length is its setting at its next start.
	length lease.Length

	machine   *sim.Machine
	host      *replica.Host
	directory *directory.Service
	lease     *lease.Service
}

func (n *node) peer() machine.Peer {
	return machine.Peer{Site: machine.Site(n.region), Address: n.name}
}

// newCluster returns a cluster in which nothing runs yet.
func newCluster(t *testing.T, seed uint64, config lease.Config) *cluster {
	c := &cluster{
		t: t, world: sim.NewWorld(seed), config: config,
		blocked: map[[2]machine.Site]bool{}, oldLeaseExpired: map[pb.Region]uint64{},
	}
	// The logs explain a failure. Off, since they are long. Turn them on for one test at a time. Gain not measured; no journal entry.
	if os.Getenv("SIM_LOG") != "" {
		c.world.Logs = slog.NewTextHandler(t.Output(), nil)
	}
	c.world.Blocked = func(from, to machine.Peer) bool { return c.blocked[[2]machine.Site{from.Site, to.Site}] }
	for _, region := range regions {
		for i := range nodesPerRegion {
			c.nodes = append(c.nodes, &node{name: fmt.Sprintf("%s-%d", region.Name(), i), region: region, disk: memfs.NewCrashable()})
		}
	}
	t.Cleanup(func() { c.kill(c.nodes...) })
	return c
}

// startCluster returns a cluster in which both regions write.
func startCluster(t *testing.T, seed uint64, config lease.Config) *cluster {
	c := newCluster(t, seed, config)
	c.start(c.nodes...)
	c.startWitness()
	c.initialize()
	c.within(20*time.Second-c.world.Now(), "the new cluster is whole", c.whole)
	return c
}

func (c *cluster) initialize() {
	c.t.Helper()
	for founded, end := false, c.world.Now()+20*time.Second; !founded; c.world.Run(100 * time.Millisecond) {
		if c.world.Now() > end {
			c.t.Fatal("the cluster could not be founded")
		}
		for _, n := range c.region(pb.East) {
			n.lease.Initialize(func(_ bool, err *pb.Error) { founded = founded || err == nil })
		}
	}
}

func (c *cluster) region(r pb.Region) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.region != r })
}

func (n *node) alive() bool { return n.machine != nil && !n.machine.Dead() }

// drift is always at one of its limits, where a mistake in a margin shows.
func (c *cluster) drift() float64 { return 0.02*float64(c.world.Rand.IntN(2)) - 0.01 }

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		if n.alive() {
			continue
		}
		config := directory.Config{Shards: 1, ReplaceAfter: time.Hour, FS: n.disk, Dir: "data"}
		for _, other := range c.nodes {
			if other.region == n.region {
				config.Founders = append(config.Founders, other.name+"="+other.name)
			} else {
				config.Remote = append(config.Remote, other.name)
			}
		}
		n.machine = c.world.Start(n.name, n.peer(), c.drift())
		n.directory = directory.New(n.machine, config)
		host, err := replica.Open(n.machine, replica.Config{
			FS: n.disk, Dir: "data", Cluster: "test", MemoryBytes: 1 << 20, Resolve: n.directory.Resolve,
			NewStateMachine: func(g *replica.Group) replica.StateMachine {
				if g.ID() == replica.DirectoryGroup {
					return n.directory.NewStateMachine(g)
				}
				return idleShard{}
			},
		})
		if err != nil {
			c.t.Fatal(err)
		}
		n.host = host
		n.directory.Start(host)
		leases := c.config
		leases.Length = cmp.Or(n.length, c.config.Length)
		n.lease = lease.New(n.machine, n.directory, leases)
	}
}

// kill cuts the nodes' power.
func (c *cluster) kill(nodes ...*node) {
	for _, n := range nodes {
		if n.alive() {
			n.machine.Kill()
			n.disk = n.disk.CrashClone(memfs.Crash{})
			if err := n.host.Close(); err != nil {
				c.t.Error(err)
			}
		}
	}
}

func (c *cluster) pause(nodes ...*node) {
	for _, n := range nodes {
		n.machine.Pause()
	}
}

func (c *cluster) resume(nodes ...*node) {
	for _, n := range nodes {
		n.machine.Resume()
	}
}

// backUp copies the region's disks, and returns a function that kills it and puts the copies back.
func (c *cluster) backUp(r pb.Region) (restore func()) {
	var copies []*memfs.FS
	for _, n := range c.region(r) {
		copies = append(copies, n.disk.CrashClone(memfs.Crash{}))
	}
	return func() { c.replaceDisks(r, func(i int) *memfs.FS { return copies[i].CrashClone(memfs.Crash{}) }) }
}

func (c *cluster) wipe(r pb.Region) {
	c.replaceDisks(r, func(int) *memfs.FS { return memfs.NewCrashable() })
}

func (c *cluster) replaceDisks(r pb.Region, disk func(int) *memfs.FS) {
	c.kill(c.region(r)...)
	for i, n := range c.region(r) {
		n.disk = disk(i)
	}
	delete(c.oldLeaseExpired, r) // what it wrote as the survivor went with its disks
}

func (c *cluster) startWitness() {
	if c.config.Witness != "" {
		c.witnessMachine = c.world.Start("witness", witnessPeer, c.drift())
		c.witness = witness.New(c.witnessMachine)
	}
}

func (c *cluster) sever(a, b machine.Site) {
	c.blocked[[2]machine.Site{a, b}], c.blocked[[2]machine.Site{b, a}] = true, true
}

func (c *cluster) cut()  { c.sever(machine.East, machine.West) }
func (c *cluster) heal() { clear(c.blocked) }

func (c *cluster) isolate(r pb.Region) {
	c.cut()
	c.sever(machine.Site(r), machine.Witness)
}

// leader returns the region's directory leader, or nil.
func (c *cluster) leader(r pb.Region) *node {
	var leader *node
	for _, n := range c.nodes {
		if n.region == r && n.alive() && n.directory.Status().Leading &&
			(leader == nil || n.directory.Status().RaftTerm > leader.directory.Status().RaftTerm) {
			leader = n
		}
	}
	return leader
}

// ask puts an operator's request to the region's leader, and waits for the answer.
func (c *cluster) ask(r pb.Region, request func(*lease.Service, func(*pb.Error))) (answer *pb.Error) {
	c.t.Helper()
	c.within(10*time.Second, "the directory has a leader", func() bool { return c.leader(r) != nil })
	answered := false
	request(c.leader(r).lease, func(err *pb.Error) { answer, answered = err, true })
	c.within(3*time.Second, "the operator has an answer", func() bool { return answered })
	return answer
}

func (c *cluster) takeOver(survivor pb.Region, word lease.Word) *pb.Error {
	c.t.Helper()
	return c.takeOverOn(c.today(), survivor, word)
}

func (c *cluster) takeOverOn(date time.Time, survivor pb.Region, word lease.Word) *pb.Error {
	c.t.Helper()
	return c.ask(survivor, func(s *lease.Service, done func(*pb.Error)) { s.TakeOver("ordered", word, date, done) })
}

func (c *cluster) today() time.Time {
	return time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).Add(c.world.Now())
}

func (c *cluster) vouch(r pb.Region) {
	c.t.Helper()
	c.must(c.say(r, &pb.VouchRequest{For: "region", FormerMachinesOff: true}))
}

// say gives a word. That former machines are off is always true here, since a region has only one set of them.
func (c *cluster) say(r pb.Region, word *pb.VouchRequest) *pb.Error {
	c.t.Helper()
	return c.ask(r, func(s *lease.Service, done func(*pb.Error)) { s.Hear(word, done) })
}

// answerWaits gives the words that two directories in contact ask for, and no others.
func (c *cluster) answerWaits() {
	for _, r := range regions {
		leader := c.leader(r)
		if leader == nil {
			continue
		}
		for _, wait := range leader.lease.Waits() {
			word := &pb.VouchRequest{Histories: []string{wait.History}}
			switch wait.Code {
			case pb.WaitBothForgot:
				word.For = "recovery"
			case pb.WaitPredecessorMayRun:
				word.For, word.FormerMachinesOff = "replaced", true
			default:
				continue
			}
			leader.lease.Hear(word, func(*pb.Error) {})
		}
	}
}

func (c *cluster) must(err *pb.Error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// reinstate does the failover driver's part, for shards that settle at once.
func (c *cluster) reinstate() {
	for _, r := range regions {
		if n := c.leader(r); n != nil {
			n.machine.Post(func() {
				if standing := n.lease.Standing(); standing.OldLeaseExpired && standing.LinkUp {
					n.lease.Reinstate(standing.Term, false)
				}
			})
		}
	}
}

// recover waits until the cluster is whole again, reinstating as it goes.
func (c *cluster) recover() {
	c.t.Helper()
	c.recoverWith(func() {})
}

// recoverWith is the same, with an operator who acts every second.
func (c *cluster) recoverWith(operator func()) {
	c.t.Helper()
	for range 60 {
		operator()
		c.reinstate()
		if c.run(time.Second, c.whole) {
			return
		}
	}
	c.fail("the cluster did not recover")
}

// every returns the condition that all the region's running nodes pass a test.
func (c *cluster) every(r pb.Region, test func(*lease.Service) bool) func() bool {
	return func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.region == r && n.alive() && !test(n.lease) })
	}
}

func writes(s *lease.Service) bool          { return s.Holds(s.Standing().Term) }
func fenced(s *lease.Service) bool          { return !writes(s) }
func oldLeaseExpired(s *lease.Service) bool { return s.Standing().OldLeaseExpired && writes(s) }

// undisturbed reports whether both regions write, and there has been no takeover.
func (c *cluster) undisturbed() bool {
	test := func(s *lease.Service) bool { return writes(s) && s.Standing().Term == 1 }
	return c.every(pb.East, test)() && c.every(pb.West, test)()
}

// whole reports whether both regions write, as equals, under one term.
func (c *cluster) whole() bool {
	term := c.nodes[0].lease.Standing().Term
	test := func(s *lease.Service) bool {
		st := s.Standing()
		return writes(s) && st.Term == term && !st.Deposed.Valid() && !st.Waiting && st.LinkUp && st.Witness != "down"
	}
	return c.every(pb.East, test)() && c.every(pb.West, test)()
}

// run lets time pass until done, or for limit at most, and reports which.
func (c *cluster) run(limit time.Duration, done func() bool) bool {
	c.t.Helper()
	return c.world.RunUntil(limit, func() bool {
		c.check()
		return done()
	})
}

func (c *cluster) wait(d time.Duration) { c.run(d, func() bool { return false }) }

func (c *cluster) within(limit time.Duration, what string, done func() bool) {
	c.t.Helper()
	if !c.run(limit, done) {
		c.fail("not within %v: %s", limit, what)
	}
}

func (c *cluster) throughout(d time.Duration, what string, holds func() bool) {
	c.t.Helper()
	if c.run(d, func() bool { return !holds() }) {
		c.fail("no longer true: %s", what)
	}
}

// check asks paused nodes too: they could answer a client the moment that they resume.
func (c *cluster) check() {
	for _, n := range c.nodes {
		if n.machine != nil && n.machine.Failure != nil {
			c.fail("%s failed: %v", n.name, n.machine.Failure)
		}
		if !n.alive() || c.falseWord {
			continue
		}
		if standing := n.lease.Standing(); standing.OldLeaseExpired {
			c.oldLeaseExpired[n.region] = max(c.oldLeaseExpired[n.region], standing.Term)
		}
		if term := c.oldLeaseExpired[n.region.Other()]; term > 0 && n.lease.Holds(term-1) {
			c.fail("%s holds term %d, but the other region had outwaited the old lease in term %d", n.name, term-1, term)
		}
	}
}

func (c *cluster) fail(format string, args ...any) {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.alive() {
			c.t.Logf("%s: writes=%v %+v %+v", n.name, writes(n.lease), n.lease.Standing(), n.directory.Status())
		}
	}
	c.t.Fatalf("at %v: %s", c.world.Now(), fmt.Sprintf(format, args...))
}

// idleShard fills the one shard that a directory must place. Nothing is proposed to it.
type idleShard struct{}

func (idleShard) Load() error { return nil }
func (idleShard) Loaded()     {}
func (idleShard) Apply(_ storage.Batch, entries iter.Seq[replica.Entry]) error {
	for range entries {
	}
	return nil
}
func (idleShard) Settle(storage.Batch) error { return nil }
func (idleShard) Applied(b storage.Batch)    { b.Commit() }
func (idleShard) Changed(replica.Status)     {}
func (idleShard) Close()                     {}
