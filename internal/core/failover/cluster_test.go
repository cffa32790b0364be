package failover_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/witness"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// cluster is two regions of whole nodes and a witness, on simulated machines.
type cluster struct {
	t       *testing.T
	world   *sim.World
	nodes   []*node
	witness *sim.Machine
	cut     bool
	// tenants all have their home in East.
	tenants []string
}

type node struct {
	name    string
	region  pb.Region
	disk    *vfs.MemFS
	machine *sim.Machine
	core    *core.Core
}

func startCluster(t *testing.T, seed uint64, tenants int) *cluster {
	c := &cluster{t: t, world: sim.NewWorld(seed)}
	c.world.Blocked = func(from, to machine.Peer) bool {
		return c.cut && from.Site != to.Site && from.Site != machine.Witness && to.Site != machine.Witness
	}
	for _, r := range []pb.Region{pb.East, pb.West} {
		for i := range 3 {
			c.nodes = append(c.nodes, &node{name: fmt.Sprintf("%s-%d", r.Name(), i), region: r, disk: vfs.NewCrashableMem()})
		}
	}
	c.witness = c.world.Start("witness", machine.Peer{Site: machine.Witness, Address: "witness"}, 0)
	witness.New(c.witness)
	c.start(c.nodes...)
	t.Cleanup(func() { c.kill(c.nodes...) })
	c.awaitServing()
	created := 0
	for i := range tenants {
		c.tenants = append(c.tenants, fmt.Sprintf("tenant-%d", i))
		create := &pb.CreateTenantRequest{Tenant: c.tenants[i], Home: pb.East}
		c.send(pb.East, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}}, func(r *pb.Response) {
			c.ok(r)
			created++
		})
	}
	c.world.RunUntil(time.Minute, func() bool { return created == tenants })
	c.world.Run(time.Second)
	return c
}

func (c *cluster) region(r pb.Region) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.region != r })
}

func (n *node) alive() bool { return n.machine != nil && !n.machine.Dead() }

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		config := core.Config{FS: n.disk, Dir: "data", Cluster: "test", MemoryBytes: 1 << 20, Shards: 6, Witness: "witness"}
		for _, other := range c.nodes {
			if other.region == n.region {
				config.Founders = append(config.Founders, other.name+"="+other.name)
			} else {
				config.Far = append(config.Far, other.name)
			}
		}
		n.machine = c.world.Start(n.name, machine.Peer{Site: machine.Site(n.region), Address: n.name}, 0)
		var err error
		if n.core, err = core.Start(n.machine, config); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *cluster) kill(nodes ...*node) {
	for _, n := range nodes {
		if n.alive() {
			n.machine.Kill()
			n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
			if err := n.core.Close(); err != nil {
				c.t.Error(err)
			}
		}
	}
}

func (c *cluster) send(r pb.Region, request *pb.Request, reply func(*pb.Response)) {
	nodes := c.region(r)
	nodes[slices.IndexFunc(nodes, (*node).alive)].core.Submit("ada", []*pb.Request{request}, reply)
}

func (c *cluster) do(r pb.Region, request *pb.Request) (response *pb.Response) {
	c.t.Helper()
	c.send(r, request, func(r *pb.Response) { response = r })
	if !c.world.RunUntil(time.Minute, func() bool { return response != nil }) {
		c.t.Fatalf("no answer to %v", request)
	}
	return response
}

func (c *cluster) ok(r *pb.Response) *pb.Response {
	c.t.Helper()
	if r.GetError() != nil {
		c.t.Fatalf("at %v: %v", c.world.Now(), r.GetError())
	}
	return r
}

func (c *cluster) refused(r *pb.Response, code pb.Code) {
	c.t.Helper()
	if r.GetError().GetCode() != code || r.GetError().GetOutcomeUnknown() {
		c.t.Fatalf("at %v: want a sure %s, got %v", c.world.Now(), code.Name(), r)
	}
}

// poll repeats a request until its answer passes a test.
func (c *cluster) poll(r pb.Region, request *pb.Request, test func(*pb.Response) bool) *pb.Response {
	c.t.Helper()
	for deadline := c.world.Now() + time.Minute; ; c.world.Run(100 * time.Millisecond) {
		response := c.do(r, request.CloneVT())
		if test(response) {
			return response
		}
		if c.world.Now() > deadline {
			c.t.Fatalf("at %v: %s still answers %v with %v", c.world.Now(), r.Name(), request, response)
		}
	}
}

func (c *cluster) status(r pb.Region, test func(*pb.StatusResponse) bool) {
	c.t.Helper()
	request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}
	c.poll(r, request, func(r *pb.Response) bool { return r.GetStatus() != nil && test(r.GetStatus()) })
}

func (c *cluster) awaitServing() {
	c.t.Helper()
	for _, r := range []pb.Region{pb.East, pb.West} {
		c.status(r, func(s *pb.StatusResponse) bool {
			return s.GetState() == "serving" && s.GetShardsSilent() == 0 && !s.GetDeposed().Valid() && s.GetWitness() == "up" &&
				!slices.ContainsFunc(s.GetShards(), func(s *pb.ShardStatus) bool { return !s.GetSettled() })
		})
	}
}

func (c *cluster) owns(r pb.Region, tenants int) {
	c.t.Helper()
	c.status(r, func(s *pb.StatusResponse) bool {
		return s.GetShardsSilent() == 0 && s.GetTenantsOwned() == uint64(tenants)
	})
}

// ended waits for an operation to end, and checks how.
func (c *cluster) ended(r pb.Region, o *pb.Operation, state string) *pb.Operation {
	c.t.Helper()
	o = c.poll(r, getOperation(o.GetId()), func(r *pb.Response) bool {
		return r.GetOperation() != nil && r.GetOperation().GetState() != "running"
	}).GetOperation()
	if o.GetState() != state {
		c.t.Fatalf("want %s, got %v", state, o)
	}
	return o
}

func (c *cluster) done(r pb.Region, o *pb.Operation, tenants int) {
	c.t.Helper()
	if o = c.ended(r, o, "done"); o.GetDone() != uint64(tenants) || o.GetTotal() != uint64(tenants) {
		c.t.Fatalf("want %d tenants, got %v", tenants, o)
	}
}

func (c *cluster) begin(r pb.Region, request *pb.Request) *pb.Operation {
	c.t.Helper()
	return c.ok(c.do(r, request)).GetOperation()
}

func move(to pb.Region, tenants ...string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: to, Tenants: tenants}}}
}

func failback(to pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}}
}

func failover(r *pb.FailoverRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: r}}
}

func getOperation(id string) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: id}}}
}

func listOperations() *pb.Request {
	return &pb.Request{Body: &pb.Request_ListOperations{ListOperations: &pb.ListOperationsRequest{}}}
}
