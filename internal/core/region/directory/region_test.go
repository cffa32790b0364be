package directory

import (
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// region is a simulated one: directories on real replica hosts, whose shards hold only a mark.
type region struct {
	t      testing.TB
	world  *sim.World
	site   machine.Site
	config Config
	nodes  []*node
	// formed counts, for each shard, how often it has formed from nothing.
	formed map[replica.GroupID]map[uint64]bool
}

type node struct {
	name, zone string
	peer       machine.Peer
	disk       *memfs.FS
	machine    *sim.Machine
	host       *replica.Host
	*Service
	sent traffic
}

// meter counts what the directory sends.
type meter struct {
	machine.Machine
	sent *traffic
}

type traffic struct{ messages, bytes int }

func (m meter) Send(to machine.Peer, topic machine.Topic, body []byte) {
	m.sent.messages++
	m.sent.bytes += len(body)
	m.Machine.Send(to, topic, body)
}

// origin is a shard's state machine. It keeps the nonce that its group first formed with.
type origin struct {
	region *region
	group  *replica.Group
	set    bool
}

func (o *origin) Load() error {
	value, err := o.group.Store().Get(append(o.group.ID().Prefix(), 'o'))
	o.set = value != nil
	return err
}

func (o *origin) Apply(b storage.Batch, committed iter.Seq[replica.Entry]) error {
	entries := slices.Collect(committed)
	if o.set || len(entries) == 0 {
		return nil
	}
	id := o.group.ID()
	if o.set = true; o.region.formed[id] == nil {
		o.region.formed[id] = map[uint64]bool{}
	}
	o.region.formed[id][entries[0].Restart.Nonce] = true
	b.Set(append(id.Prefix(), 'o'), nil)
	return nil
}

func (*origin) Settle(storage.Batch) error { return nil }
func (*origin) Loaded()                    {}
func (*origin) Applied(b storage.Batch)    { b.Commit() }
func (*origin) Changed(replica.Status)     {}
func (*origin) Close()                     {}

func newWorld(seed uint64) *sim.World {
	w := sim.NewWorld(seed)
	// The logs explain a failure. Off, since they are long. Turn them on for one test at a time. Gain not measured; no journal entry.
	if os.Getenv("HOMEPORT_SIM_LOG") != "" {
		w.Logs = slog.NewTextHandler(os.Stderr, nil)
	}
	return w
}

// newRegion starts a founder for each letter of zones, which is its zone; a dot has none.
func newRegion(t testing.TB, w *sim.World, site machine.Site, zones string, shards int) *region {
	other := site.Region().Other().Name()
	r := &region{t: t, world: w, site: site, formed: map[replica.GroupID]map[uint64]bool{},
		config: Config{Shards: shards, ReplaceAfter: 20 * time.Second,
			Remote: []string{other + "-0:1", other + "-1:1"}, Dir: "data"}}
	for _, zone := range zones {
		n := r.newNode(zone)
		r.config.Founders = append(r.config.Founders, n.name+"="+n.peer.Address)
	}
	r.start(r.nodes...)
	t.Cleanup(func() { r.kill(r.nodes...) })
	return r
}

func settledRegion(t *testing.T, zones string, shards int) *region {
	t.Parallel()
	r := newRegion(t, newWorld(1), machine.East, zones, shards)
	r.settle()
	return r
}

func (r *region) newNode(zone rune) *node {
	name := fmt.Sprint(r.site, "-", len(r.nodes))
	n := &node{name: name, peer: machine.Peer{Site: r.site, Address: name + ":1"}, disk: memfs.NewCrashable()}
	if zone != '.' {
		n.zone = string(zone)
	}
	r.nodes = append(r.nodes, n)
	return n
}

func (r *region) start(nodes ...*node) {
	for _, n := range nodes {
		n.machine = r.world.Start(n.name, n.peer, 0)
		c := r.config
		c.FS, c.Zone, c.GRPC = n.disk, n.zone, n.name+":2"
		s := New(meter{n.machine, &n.sent}, c)
		host, err := replica.Open(n.machine, replica.Config{
			FS: n.disk, Dir: c.Dir, Cluster: "test", NewestLevel: c.NewestLevel, MemoryBytes: 1 << 20, Resolve: s.Resolve,
			NewStateMachine: func(g *replica.Group) replica.StateMachine {
				if g.ID() == replica.DirectoryGroup {
					return s.NewStateMachine(g)
				}
				return &origin{region: r, group: g}
			},
		})
		if err != nil {
			r.t.Fatal(err)
		}
		s.Start(host)
		n.Service, n.host = s, host
	}
}

// crashed returns what a power cut would leave of the node's disk.
func (n *node) crashed() *memfs.FS {
	return n.disk.CrashClone(memfs.Crash{RNG: rand.New(rand.NewPCG(0, 0))})
}

func (r *region) kill(nodes ...*node) {
	for _, n := range nodes {
		if n.running() {
			if n.machine.Failure != nil {
				r.t.Errorf("%s failed: %v", n.name, n.machine.Failure)
			}
			n.machine.Kill()
			n.disk = n.crashed()
			_ = n.host.Close()
			n.host = nil
		}
	}
}

func (r *region) wipe(nodes ...*node) {
	r.kill(nodes...)
	for _, n := range nodes {
		n.disk = memfs.NewCrashable()
	}
}

func (n *node) running() bool { return n.host != nil }

func (r *region) running() []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !n.running() })
}

func (r *region) named(names ...string) []*node {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !slices.Contains(names, n.name) })
}

// await runs the world until check passes.
func (r *region) await(limit time.Duration, what string, check func() error) {
	r.t.Helper()
	for end := r.world.Now() + limit; ; r.world.Run(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if r.world.Now() > end {
			r.t.Fatalf("%s: not after %v: %v", what, limit, err)
		}
	}
}

func (r *region) findLeader() (leader *node) {
	for _, n := range r.running() {
		if n.controller != nil && (leader == nil || n.status.RaftTerm > leader.status.RaftTerm) {
			leader = n
		}
	}
	return leader
}

func (r *region) leader() *node {
	r.t.Helper()
	r.await(time.Minute, "the directory has a leader", func() error { return unless(r.findLeader() != nil, "none") })
	return r.findLeader()
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// settle waits until nothing is left to move, and checks that no shard has formed twice.
func (r *region) settle() {
	r.t.Helper()
	r.world.Run(time.Second)
	r.await(5*time.Minute, "the region settles", r.settled)
	for id, nonces := range r.formed {
		if len(nonces) != 1 {
			r.t.Fatalf("shard %d formed %d times", id, len(nonces))
		}
	}
}

func (r *region) settled() error {
	leader := r.findLeader()
	if leader == nil || leader.controller.placementUnsure() || len(leader.controller.goal.groups) == 0 || leader.near.clusterMap.Version != leader.state.clusterMap.Version {
		return unless(false, "no controller is sure of the placement")
	}
	held := map[uint32][]string{}
	for _, n := range r.running() {
		if n.near.edition != leader.near.edition {
			return unless(false, "%s has another cluster map", n.name)
		}
		for _, c := range n.host.Replicas() {
			if !c.Status.Ready || c.Status.Leading && !c.Settled {
				return unless(false, "%s has %+v", n.name, c)
			}
			held[uint32(c.ID)] = append(held[uint32(c.ID)], n.name)
		}
	}
	for i, g := range leader.near.clusterMap.Groups {
		goal := leader.controller.goal.groups[i]
		led := i == r.config.Shards || slices.Equal(goal[:1], holders(g)[:1])
		if !sameNames(held[g.Id], goal) || !sameNames(holders(g), goal) || !led {
			return unless(false, "group %v is on %v, bound for %v", g, held[g.Id], goal)
		}
	}
	return nil
}

func (r *region) do(request *pb.Request) (response *pb.Response) {
	r.t.Helper()
	r.leader().Do("tester", request, func(answer *pb.Response) { response = answer })
	r.await(time.Minute, "an answer", func() error { return unless(response != nil, "none") })
	return response
}

func (r *region) must(request *pb.Request) *pb.Response {
	r.t.Helper()
	response := r.do(request)
	if err := response.GetError(); err != nil {
		r.t.Fatalf("%v: %v", request, err)
	}
	return response
}

func change(what, name string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: name, Change: what}}}
}

func (r *region) list() map[string]*pb.Node {
	nodes := map[string]*pb.Node{}
	for _, n := range r.must(&pb.Request{Body: &pb.Request_ListNodes{}}).GetListNodes().Items {
		nodes[n.Name] = n
	}
	return nodes
}

func (r *region) awaitState(n *node, state string) {
	r.t.Helper()
	r.await(2*time.Minute, n.name+" is "+state, func() error {
		got := r.list()[n.name]
		return unless(got.GetState() == state, "%v", got)
	})
}

// grow starts and adds a node for each letter of zones.
func (r *region) grow(zones string) (added []*node) {
	r.t.Helper()
	for _, zone := range zones {
		added = append(added, r.newNode(zone))
	}
	r.start(added...)
	for _, n := range added {
		r.awaitState(n, "waiting")
		r.must(change("add", n.name))
	}
	return added
}

// retire drains the nodes, removes them, and switches them off.
func (r *region) retire(nodes ...*node) {
	r.t.Helper()
	for _, n := range nodes {
		r.must(change("drain", n.name))
	}
	r.settle()
	for _, n := range nodes {
		r.must(change("remove", n.name))
	}
	r.kill(nodes...)
	r.settle()
}

func (r *region) expectReplicas(want ...uint32) {
	r.t.Helper()
	var got []uint32
	list := r.list()
	for _, n := range r.nodes {
		got = append(got, list[n.name].GetCopies())
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("the nodes hold %v replicas, want %v", got, want)
	}
}
