package stories

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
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

const East, West = pb.East, pb.West

// Cluster is two regions of whole nodes and a witness, for telling one story at a time.
type Cluster struct {
	testing.TB
	*sim.World
	Config  core.Config
	Nodes   map[pb.Region][]*Node
	Witness *sim.Machine
	turn    int
	// Started has the machine of every node that may be running, and attended says that an operator is. See attend.
	Started  []*sim.Machine
	attended bool
	// operatorAway keeps that operator from looking.
	operatorAway bool
	upsets
	parting
	// witnessDisk is nil while the witness has no folder.
	witnessDisk *memfs.FS
	// stoppedDate, unless zero, is what the operator's calendar always says.
	StoppedDate time.Time
	// Undated says that the operator leaves dates out.
	Undated bool
}

type Node struct {
	Name string
	Peer machine.Peer
	Disk *memfs.FS
	// Watermark is the machine's memory, which a power loss clears.
	Watermark [replica.WatermarkBytes]byte
	Machine   *sim.Machine
	// fault, if set at a start, sees each operation on the disk, and may fail it.
	Fault func(errorfs.Op) error
	// ReadsQueue is what its gate would say.
	ReadsQueue bool
	Core       *core.Core
	past
}

func NewCluster(t *testing.T, configure ...func(*core.Config)) *Cluster {
	return NewClusterOf(t, 3, configure...)
}

func NewClusterOf(t *testing.T, nodes int, configure ...func(*core.Config)) *Cluster {
	t.Parallel()
	return StartCluster(t, nodes, configure...)
}

func StartCluster(t testing.TB, nodes int, configure ...func(*core.Config)) *Cluster {
	c := &Cluster{TB: t, World: sim.NewWorld(seedOf(t)), Nodes: map[pb.Region][]*Node{}}
	c.Config = core.Config{Dir: "data", Cluster: "test", MemoryBytes: 1<<20 - 1<<20/6, Shards: 2, Witness: "witness:1"}
	if startsBeforeUpgrade(t) || WayOf(t) == ByACutBeforeTheUpgrade {
		BeforeUpgrade(&c.Config)
	}
	for _, f := range configure {
		f(&c.Config)
	}
	// The logs explain a failure. Off, since they are long. Turn them on for one test at a time. Gain not measured; no journal entry.
	if os.Getenv("SIM_LOG") != "" {
		c.Logs = slog.NewTextHandler(t.Output(), nil)
	}
	if c.Config.Witness != "" {
		c.Witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.Config.Witness}, 0)
		witness.New(c.Witness)
	}
	for _, region := range []pb.Region{East, West} {
		for i := range nodes {
			name := fmt.Sprintf("%s-%d", region.Name(), i)
			c.Nodes[region] = append(c.Nodes[region], &Node{Name: name, Peer: machine.Peer{Site: machine.Site(region), Address: name + ":1"}, Disk: memfs.NewCrashable()})
		}
	}
	c.Config.NameIsNew = true
	c.StartRegion(East)
	c.StartRegion(West)
	c.Config.NameIsNew = false
	t.Cleanup(func() {
		c.Kill(East)
		c.Kill(West)
		*c = Cluster{} // The test keeps this function until all parallel tests have ended, and with it would keep every disk.
	})
	c.InitializeSoon()
	c.Converge()
	c.Eventually("the witness is up", func() bool { return c.Status(East).Witness != "down" && c.Status(West).Witness != "down" })
	return c
}

func (c *Cluster) StartRegion(region pb.Region) {
	for _, n := range c.Nodes[region] {
		c.StartNode(region, n, n.Disk)
	}
}

func (c *Cluster) StartNode(region pb.Region, n *Node, disk *memfs.FS) {
	c.noteStart(n, disk)
	config := c.Config
	for i, n := range c.Nodes[region] {
		config.Founders = append(config.Founders, n.Name+"="+n.Peer.Address)
		config.Remote = append(config.Remote, c.Nodes[region.Other()][i].Peer.Address)
	}
	config.ReadsQueue = func() bool { return n.ReadsQueue }
	config.Traffic = func() *pb.NodeTraffic { return &pb.NodeTraffic{Node: n.Name} }
	config.Watermark = n.Watermark[:]
	var err error
	n.Disk, config.FS, n.Machine = disk, disk, c.Start(n.Name, n.Peer, 0)
	c.Started = append(slices.DeleteFunc(c.Started, (*sim.Machine).Dead), n.Machine)
	if n.Fault != nil {
		config.FS = disk.Faulty(n.Fault)
	}
	if n.Core, err = core.Start(n.Machine, config); err != nil {
		c.Fatal(err)
	}
}

// RestartNode cuts a node's power for a moment.
func (c *Cluster) RestartNode(region pb.Region, n *Node) {
	n.Kill()
	c.StartNode(region, n, n.Disk)
}

// Synced returns what a power loss would leave of the node's disk now.
func (n *Node) Synced() *memfs.FS { return n.Disk.CrashClone(memfs.Crash{}) }

// Kill cuts the node's power.
func (n *Node) Kill() {
	n.Crash()
	clear(n.Watermark[:])
}

// Crash ends the process, and leaves the machine running.
func (n *Node) Crash() {
	if !n.Machine.Dead() {
		n.noteRule()
		n.Machine.Kill()
		n.Disk = n.Synced()
		n.left = n.Disk
		_ = n.Core.Close()
	}
}

// Disks returns what a power loss would leave of a region's disks now.
func (c *Cluster) Disks(region pb.Region) (disks []*memfs.FS) {
	for _, n := range c.Nodes[region] {
		disks = append(disks, n.Synced())
	}
	return disks
}

func (c *Cluster) Kill(region pb.Region) {
	for _, n := range c.Nodes[region] {
		n.Kill()
	}
}

// RestartWith restarts a region from other disks, or from empty ones.
func (c *Cluster) RestartWith(region pb.Region, disks []*memfs.FS) {
	c.Kill(region)
	for i, n := range c.Nodes[region] {
		if n.Disk = memfs.NewCrashable(); disks != nil {
			n.Disk = disks[i]
		}
	}
	c.StartRegion(region)
}

// Sever cuts the link, and lets no time pass.
func (c *Cluster) Sever() {
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site != to.Site && from.Site != machine.Witness && to.Site != machine.Witness
	}
}

// Cut waits until both regions have noticed.
func (c *Cluster) Cut() {
	c.Sever()
	c.Run(2500 * time.Millisecond)
}

// DropFrom loses those of a region's messages that match, until a heal.
func (c *Cluster) DropFrom(region pb.Region, matches func(topic machine.Topic, body []byte) bool) {
	var matched bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		matched = matches(topic, body)
	}
	c.Blocked = func(from, _ machine.Peer) bool { return from.Site == machine.Site(region) && matched }
}

func (c *Cluster) Heal() { c.Blocked = nil }

// Next returns each of a region's first three nodes in turn, passing over a dead one.
func (c *Cluster) Next(region pb.Region) *Node {
	if c.turn++; c.Nodes[region][c.turn%3].Machine.Dead() {
		c.turn++
	}
	return c.Nodes[region][c.turn%3]
}

func (c *Cluster) Do(region pb.Region, request *pb.Request) *pb.Response {
	c.Helper()
	return c.DoAt(c.Next(region), request)
}

func (c *Cluster) DoAt(n *Node, request *pb.Request) (response *pb.Response) {
	c.Helper()
	n.Core.Submit("test", []*pb.Request{c.asGiven(request)}, func(r *pb.Response) { response = r.CloneVT() })
	if !c.RunUntil(time.Minute, func() bool { return response != nil }) {
		c.Fatalf("no answer to %v", request)
	}
	return response
}

func (c *Cluster) Must(region pb.Region, request *pb.Request) *pb.Response {
	c.Helper()
	return c.Expect(pb.Code_CODE_UNSPECIFIED, region, request)
}

func (c *Cluster) Expect(code pb.Code, region pb.Region, request *pb.Request) *pb.Response {
	c.Helper()
	response := c.Do(region, request)
	if response.GetError().GetCode() != code {
		c.Fatalf("%s answered %v\nwith %v\nwant %v", region.Name(), request, response, code)
	}
	return response
}

func (c *Cluster) Eventually(what string, done func() bool) {
	c.Helper()
	for end := c.Now() + 2*time.Minute; !done(); c.Run(200 * time.Millisecond) {
		if c.Now() > end {
			c.Fatalf("never: %s", what)
		}
	}
}

func (c *Cluster) Status(region pb.Region) *pb.StatusResponse {
	status := c.Must(region, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}).GetStatus()
	for _, alarm := range status.Alarms {
		if !codedAlarm.MatchString(alarm) {
			c.Fatalf("an alarm has no code: %s", alarm)
		}
	}
	return status
}

var codedAlarm = regexp.MustCompile(`^[a-z_]+: `)

func (c *Cluster) AtRest(region pb.Region) bool {
	s := c.Status(region)
	for _, shard := range s.Shards {
		if !shard.Settled {
			return false
		}
	}
	return s.State == "serving" && s.ShardsSilent == 0 && s.Link.Up && s.Link.BacklogEvents == 0 && !s.Deposed.Valid()
}

// Converge waits until nothing is left to exchange, and demands that the regions are then the same.
func (c *Cluster) Converge() {
	c.Helper()
	c.Eventually("both regions at rest", func() bool { return c.AtRest(East) && c.AtRest(West) && c.AtRest(East) })
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	if a, b := c.Must(East, digest).GetDigest(), c.Must(West, digest).GetDigest(); a.Digest != b.Digest {
		c.Fatalf("east has %v, west has %v", a, b)
	}
}

func (c *Cluster) Create(name string, home pb.Region) {
	c.Helper()
	c.Must(home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: name, Home: home}}})
	c.Converge()
}

func (c *Cluster) Tenant(region pb.Region, name string) *pb.Tenant {
	return c.Do(region, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: name}}}).GetTenant()
}

func (c *Cluster) AwaitOwner(name string, owner pb.Region) {
	c.Helper()
	c.Eventually(owner.Name()+" owns "+name, func() bool { return c.Tenant(owner, name).GetOwner() == owner })
}

func (c *Cluster) Ledger(region pb.Region) []*pb.StrandedWrite {
	return c.Must(region, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: pb.KindAny, Limit: 1000}}}).GetListStranded().Items
}

func (c *Cluster) Takeovers(region pb.Region) []*pb.Takeover {
	return c.Must(region, &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}}).GetListTakeovers().Items
}

func Equal[T comparable](c *Cluster, what string, got, want T) {
	c.Helper()
	if got != want {
		c.Fatalf("%s is %v, want %v", what, got, want)
	}
}
