// Package failover decides and carries out changes of ownership. Decide, in decide.go, tells each shard's leader
// whether to take over, rejoin or wait. The rest is the driver, which runs at the directory's leader and sees through
// moves, failbacks and takeovers, the reinstatement that ends a takeover, the replay of what that stranded, and the
// deletion of tenants.
//
// The driver is not trusted with safety. Package lease decides which region is the survivor, and each shard judges an
// order where it applies it. The driver only sees that what was begun is finished, and says how far
// it has got.
//
// Invariants:
//
//   - An operation is in the directory before its caller hears of it or a shard acts on it, and every
//     step can be repeated, so any later leader can finish it.
//   - A move or failback ends only once every shard has said what it did with the order, and the other region has that too.
//   - Every shard has passed a dry run before a move or failback is accepted: a refusal changes nothing.
package failover

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tickEvery paces surveys and retries.
const tickEvery = 250 * time.Millisecond

// Shards reaches the leaders of the region's shards. Every callback runs once, on the loop.
type Shards interface {
	// Survey returns each shard's status, or nil where no leader reported.
	Survey(done func([]*pb.ShardStatus))
	// Move has a shard carry out an order, once however often it is sent. done runs when the other
	// region has it, with the number of tenants that it concerns and how it found the shard.
	Move(shard uint32, order ownership.Order, done func(tenants uint64, point ownership.OrderPoint, err *pb.Error))
	// Do serves any request.
	Do(actor string, r *pb.Request, reply func(*pb.Response))
}

// Driver runs on every node, and acts on the one that leads the directory.
type Driver struct {
	m         machine.Machine
	region    pb.Region
	directory *directory.Service
	lease     *lease.Service
	shards    Shards
	// leading is nil unless this node leads the directory.
	leading *leadership
}

// leadership is what a driver keeps in memory for one Raft term of the directory.
type leadership struct {
	*Driver
	raftTerm uint64
	began    machine.Instant

	// jobs has the operations that are running, or whose end is not yet saved.
	jobs []*job
	// serial is that of the latest operation.
	serial uint64
	// admitting counts the moves and failbacks that are in their dry run.
	admitting int
	sweeping  bool

	watch
}

// New starts the driver. Call it on the loop.
func New(m machine.Machine, d *directory.Service, l *lease.Service, s Shards) *Driver {
	driver := &Driver{m: m, region: m.Self().Site.Region(), directory: d, lease: l, shards: s}
	machine.Every(m, tickEvery, driver.tick)
	return driver
}

// Do serves a move, failover, failback, replay_stranded, delete_tenant, vouch, init, get_operation or
// list_operations, at the directory's leader.
func (d *Driver) Do(actor string, r *pb.Request, reply func(*pb.Response)) {
	l := d.leadership()
	if l == nil {
		reply(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the directory is choosing a leader; try again in a moment").Response())
		return
	}
	switch body := r.GetBody().(type) {
	case *pb.Request_Move:
		l.move(actor, body.Move, reply)
	case *pb.Request_Failback:
		l.failback(actor, body.Failback, reply)
	case *pb.Request_Failover:
		l.failover(actor, body.Failover, reply)
	case *pb.Request_ReplayStranded:
		l.replay(actor, body.ReplayStranded.GetTenant(), reply)
	case *pb.Request_DeleteTenant:
		l.deleteTenant(actor, body.DeleteTenant.CloneVT(), reply)
	case *pb.Request_Vouch:
		l.vouch(actor, body.Vouch, reply)
	case *pb.Request_Init:
		l.initialize(actor, reply)
	case *pb.Request_GetOperation:
		reply(l.Operation(body.GetOperation.GetId()))
	case *pb.Request_ListOperations:
		reply(l.listOperations())
	default:
		reply(pb.Errorf(pb.Code_CODE_INVALID, "the request is not about ownership").Response())
	}
}

// leadership returns the current one, or nil.
func (d *Driver) leadership() *leadership {
	status := d.directory.Status()
	if l := d.leading; l != nil && (!status.Leading || status.RaftTerm != l.raftTerm) {
		d.leading = nil
		for _, j := range l.jobs {
			j.answer(func() *pb.Response { return leaderChanged().Response() })
		}
	}
	if status.Leading && d.leading == nil && d.directory.Near() != nil {
		d.leading = &leadership{Driver: d, raftTerm: status.RaftTerm, began: d.m.Now()}
		d.leading.resume()
	}
	return d.leading
}

// over reports whether the leadership has ended. Callbacks ask before they act.
func (l *leadership) over() bool { return l.leadership() != l }

func (d *Driver) tick() {
	l := d.leadership()
	if l == nil {
		return
	}
	l.watchTakeover()
	l.watchCatchUp()
	for _, j := range l.jobs {
		l.advance(j)
	}
	l.sweep()
}

func (l *leadership) vouch(actor string, r *pb.VouchRequest, reply func(*pb.Response)) {
	if !r.GetAcceptRisk() {
		reply(pb.Errorf(pb.Code_CODE_INVALID, "if %s has taken over, or these disks are old, two regions may write the same "+
			"tenant until they meet; repeat with accept_risk", l.region.Other().Name()).Response())
		return
	}
	l.lease.Hear(r, func(err *pb.Error) {
		if err != nil {
			reply(err.Response())
			return
		}
		l.directory.AuditAndAnswer(actor, "vouch", describeWord(l.region, r), reply)
	})
}

func (l *leadership) initialize(actor string, reply func(*pb.Response)) {
	l.lease.Initialize(func(founded bool, err *pb.Error) {
		if err != nil {
			reply(err.Response())
			return
		}
		if founded {
			l.directory.Audit(actor, "init", "founded the cluster")
		}
		reply(&pb.Response{Body: &pb.Response_Init{Init: &pb.InitResponse{Founded: founded}}})
	})
}

// describeWord is what the audit trail says of a word.
func describeWord(region pb.Region, word *pb.VouchRequest) string {
	what := "for the " + word.GetFor() + " " + region.Name()
	switch word.GetFor() {
	case "replaced":
		what = "that the machines which were replaced are stopped"
	case "credentials":
		what = "that the list of credentials lacks no revocation"
	case "gone":
		what = "that " + region.Other().Name() + " is gone"
	case "recovery":
		what = "that what the running nodes have is all that is left"
	}
	if word.GetFormerMachinesOff() {
		what += ", and that the former machines are powered off"
	}
	return what
}

func leaderChanged() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE,
		"the directory changed leader meanwhile; look among the operations, or send the request again")
}
