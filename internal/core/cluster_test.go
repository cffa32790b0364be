package core_test

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const east, west = pb.East, pb.West

// cluster is two regions of whole nodes and a witness, for telling one story at a time.
type cluster struct {
	testing.TB
	*sim.World
	config  core.Config
	nodes   map[pb.Region][]*node
	witness *sim.Machine
	turn    int
	// calendar, if set, is the date at which the story began, by every machine that starts from then on.
	calendar time.Time
	// started has the machine of every node that may be running, and attended says that an operator is. See attend.
	started  []*sim.Machine
	attended bool
	// witnessDisk is nil while the witness has no folder.
	witnessDisk *memfs.FS
	// stoppedDate, unless zero, is what the operator's calendar always says.
	stoppedDate time.Time
}

type node struct {
	name string
	peer machine.Peer
	disk *memfs.FS
	// watermark is the machine's memory, which a power loss clears.
	watermark [replica.WatermarkBytes]byte
	machine   *sim.Machine
	// fault, if set at a start, sees each operation on the disk, and may fail it.
	fault func(errorfs.Op) error
	core  *core.Core
}

func newCluster(t *testing.T, configure ...func(*core.Config)) *cluster {
	return newClusterOf(t, 3, configure...)
}

func newClusterOf(t *testing.T, nodes int, configure ...func(*core.Config)) *cluster {
	t.Parallel()
	return startCluster(t, nodes, configure...)
}

func startCluster(t testing.TB, nodes int, configure ...func(*core.Config)) *cluster {
	c := &cluster{TB: t, World: sim.NewWorld(1), nodes: map[pb.Region][]*node{}}
	c.config = core.Config{Dir: "data", Cluster: "test", MemoryBytes: 1<<20 - 1<<20/6, Shards: 2, Witness: "witness:1"}
	for _, f := range configure {
		f(&c.config)
	}
	// The logs explain a failure. Off, since they are long. Turn them on for one test at a time. Gain not measured; no journal entry.
	if os.Getenv("SIM_LOG") != "" {
		c.Logs = slog.NewTextHandler(t.Output(), nil)
	}
	if c.config.Witness != "" {
		c.witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.config.Witness}, 0)
		witness.New(c.witness)
	}
	for _, region := range []pb.Region{east, west} {
		for i := range nodes {
			name := fmt.Sprintf("%s-%d", region.Name(), i)
			c.nodes[region] = append(c.nodes[region], &node{name: name, peer: machine.Peer{Site: machine.Site(region), Address: name + ":1"}, disk: memfs.NewCrashable()})
		}
	}
	c.config.NameIsNew = true
	c.start(east)
	c.start(west)
	c.config.NameIsNew = false
	t.Cleanup(func() {
		c.kill(east)
		c.kill(west)
		*c = cluster{} // The test keeps this function until all parallel tests have ended, and with it would keep every disk.
	})
	c.initializeSoon()
	c.converge()
	c.eventually("the witness is up", func() bool { return c.status(east).Witness != "down" && c.status(west).Witness != "down" })
	return c
}

func (c *cluster) start(region pb.Region) {
	for _, n := range c.nodes[region] {
		c.startNode(region, n, n.disk)
	}
}

func (c *cluster) startNode(region pb.Region, n *node, disk *memfs.FS) {
	config := c.config
	for i, n := range c.nodes[region] {
		config.Founders = append(config.Founders, n.name+"="+n.peer.Address)
		config.Remote = append(config.Remote, c.nodes[region.Other()][i].peer.Address)
	}
	config.Traffic = func() *pb.NodeTraffic { return &pb.NodeTraffic{Node: n.name} }
	config.Watermark = n.watermark[:]
	var err error
	n.disk, config.FS, n.machine = disk, disk, c.Start(n.name, n.peer, 0)
	c.started = append(slices.DeleteFunc(c.started, (*sim.Machine).Dead), n.machine)
	if !c.calendar.IsZero() {
		n.machine.WallError = c.calendar.Add(c.Now()).Sub(n.machine.Wall())
	}
	if n.fault != nil {
		config.FS = disk.Faulty(n.fault)
	}
	if n.core, err = core.Start(n.machine, config); err != nil {
		c.Fatal(err)
	}
}

// restartNode cuts a node's power for a moment.
func (c *cluster) restartNode(region pb.Region, n *node) {
	n.kill()
	c.startNode(region, n, n.disk)
}

// synced returns what a power loss would leave of the node's disk now.
func (n *node) synced() *memfs.FS { return n.disk.CrashClone(memfs.Crash{}) }

// kill cuts the node's power.
func (n *node) kill() {
	n.crash()
	clear(n.watermark[:])
}

// crash ends the process, and leaves the machine running.
func (n *node) crash() {
	if !n.machine.Dead() {
		n.machine.Kill()
		n.disk = n.synced()
		_ = n.core.Close()
	}
}

// disks returns what a power loss would leave of a region's disks now.
func (c *cluster) disks(region pb.Region) (disks []*memfs.FS) {
	for _, n := range c.nodes[region] {
		disks = append(disks, n.synced())
	}
	return disks
}

func (c *cluster) kill(region pb.Region) {
	for _, n := range c.nodes[region] {
		n.kill()
	}
}

// restartWith restarts a region from other disks, or from empty ones.
func (c *cluster) restartWith(region pb.Region, disks []*memfs.FS) {
	c.kill(region)
	for i, n := range c.nodes[region] {
		if n.disk = memfs.NewCrashable(); disks != nil {
			n.disk = disks[i]
		}
	}
	c.start(region)
}

// sever cuts the link, and lets no time pass.
func (c *cluster) sever() {
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site != to.Site && from.Site != machine.Witness && to.Site != machine.Witness
	}
}

// cut waits until both regions have noticed.
func (c *cluster) cut() {
	c.sever()
	c.Run(2500 * time.Millisecond)
}

// dropFrom loses those of a region's messages that match, until a heal.
func (c *cluster) dropFrom(region pb.Region, matches func(topic machine.Topic, body []byte) bool) {
	var matched bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		matched = matches(topic, body)
	}
	c.Blocked = func(from, _ machine.Peer) bool { return from.Site == machine.Site(region) && matched }
}

func (c *cluster) heal() { c.Blocked = nil }

// next returns each of a region's first three nodes in turn, passing over a dead one.
func (c *cluster) next(region pb.Region) *node {
	if c.turn++; c.nodes[region][c.turn%3].machine.Dead() {
		c.turn++
	}
	return c.nodes[region][c.turn%3]
}

func (c *cluster) do(region pb.Region, request *pb.Request) *pb.Response {
	c.Helper()
	return c.doAt(c.next(region), request)
}

func (c *cluster) doAt(n *node, request *pb.Request) (response *pb.Response) {
	c.Helper()
	n.core.Submit("test", []*pb.Request{c.asGiven(request)}, func(r *pb.Response) { response = r.CloneVT() })
	if !c.RunUntil(time.Minute, func() bool { return response != nil }) {
		c.Fatalf("no answer to %v", request)
	}
	return response
}

func (c *cluster) must(region pb.Region, request *pb.Request) *pb.Response {
	c.Helper()
	return c.expect(pb.Code_CODE_UNSPECIFIED, region, request)
}

func (c *cluster) expect(code pb.Code, region pb.Region, request *pb.Request) *pb.Response {
	c.Helper()
	response := c.do(region, request)
	if response.GetError().GetCode() != code {
		c.Fatalf("%s answered %v\nwith %v\nwant %v", region.Name(), request, response, code)
	}
	return response
}

func (c *cluster) eventually(what string, done func() bool) {
	c.Helper()
	for end := c.Now() + 2*time.Minute; !done(); c.Run(200 * time.Millisecond) {
		if c.Now() > end {
			c.Fatalf("never: %s", what)
		}
	}
}

func (c *cluster) status(region pb.Region) *pb.StatusResponse {
	return c.must(region, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}).GetStatus()
}

func (c *cluster) atRest(region pb.Region) bool {
	s := c.status(region)
	for _, shard := range s.Shards {
		if !shard.Settled {
			return false
		}
	}
	return s.State == "serving" && s.ShardsSilent == 0 && s.Link.Up && s.Link.BacklogEvents == 0 && !s.Deposed.Valid()
}

// converge waits until nothing is left to exchange, and demands that the regions are then the same.
func (c *cluster) converge() {
	c.Helper()
	c.eventually("both regions at rest", func() bool { return c.atRest(east) && c.atRest(west) && c.atRest(east) })
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	if a, b := c.must(east, digest).GetDigest(), c.must(west, digest).GetDigest(); a.Digest != b.Digest {
		c.Fatalf("east has %v, west has %v", a, b)
	}
}

func (c *cluster) create(name string, home pb.Region) {
	c.Helper()
	c.must(home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: name, Home: home}}})
	c.converge()
}

func (c *cluster) tenant(region pb.Region, name string) *pb.Tenant {
	return c.do(region, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: name}}}).GetTenant()
}

func (c *cluster) awaitOwner(name string, owner pb.Region) {
	c.Helper()
	c.eventually(owner.Name()+" owns "+name, func() bool { return c.tenant(owner, name).GetOwner() == owner })
}

func (c *cluster) ledger(region pb.Region) []*pb.StrandedWrite {
	return c.must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: pb.KindAny, Limit: 1000}}}).GetListStranded().Items
}

func (c *cluster) takeovers(region pb.Region) []*pb.Takeover {
	return c.must(region, &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}}).GetListTakeovers().Items
}

func equal[T comparable](c *cluster, what string, got, want T) {
	c.Helper()
	if got != want {
		c.Fatalf("%s is %v, want %v", what, got, want)
	}
}
