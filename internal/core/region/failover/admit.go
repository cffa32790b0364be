package failover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/region/failover/failoverpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (l *leadership) move(actor string, r *pb.MoveRequest, reply func(*pb.Response)) {
	tenants := slices.Compact(slices.Sorted(slices.Values(r.GetTenants())))
	switch {
	case len(tenants) == 0:
		reply(pb.Errorf(pb.Code_CODE_INVALID, "name at least one tenant to move").Response())
	case len(tenants) > limits.MoveTenants:
		reply(pb.Errorf(pb.Code_CODE_TOO_LARGE, "a move takes at most %d tenants; send several", limits.MoveTenants).Response())
	default:
		l.admit(actor, kindMove, r.GetTo(), tenants, reply)
	}
}

func (l *leadership) failback(actor string, r *pb.FailbackRequest, reply func(*pb.Response)) {
	if r.GetTo() == l.region {
		reply(pb.Errorf(pb.Code_CODE_CONFLICT, "tenants are handed back by their owner; send the failback to %s",
			l.region.Other().Name()).Response())
		return
	}
	l.admit(actor, kindFailback, r.GetTo(), nil, reply)
}

// admit begins a move or a failback if the region, and then every shard concerned, could carry it out.
func (l *leadership) admit(actor, kind string, to pb.Region, tenants []string, reply func(*pb.Response)) {
	if err := l.refusal(to); err != nil {
		reply(err.Response())
		return
	}
	trial := &job{record: &failoverpb.Record{
		Operation: &pb.Operation{Kind: kind}, Term: l.lease.Standing().Term, To: to, Order: l.m.Random() | 1,
	}}
	trial.tenants = l.byShard(tenants)
	record := trial.record
	record.ShardTerms = make([]uint64, len(l.directory.Near().Shards))
	record.LastOrders = make([]uint64, len(record.ShardTerms))
	record.Pending = slices.Sorted(maps.Keys(trial.tenants))
	if kind == kindFailback {
		for shard := range l.directory.Near().Shards {
			record.Pending = append(record.Pending, uint32(shard))
		}
	}
	l.admitting++
	l.dryRun(trial, func(total uint64, err *pb.Error) {
		l.admitting--
		if err == nil && l.over() {
			err = leaderChanged()
		}
		if err != nil {
			err.OutcomeUnknown = false
			reply(err.Response())
			return
		}
		record.Operation.Total = total
		j := l.begin(record, tenants)
		j.callers = append(j.callers, reply)
		l.directory.Audit(actor, kind, fmt.Sprintf("%d tenants to %s, as operation %s", total, to.Name(), record.GetOperation().GetId()))
		l.advance(j)
	})
}

// refusal says why the region cannot hand tenants to that owner now, if it cannot.
func (l *leadership) refusal(to pb.Region) *pb.Error {
	standing, here, there := l.lease.Standing(), l.region.Name(), l.region.Other().Name()
	switch {
	case !to.Valid():
		return pb.Errorf(pb.Code_CODE_INVALID, "the target must be east or west")
	case standing.Deposed == l.region:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s was taken over and owns no tenant; send this to %s once %s has rejoined", here, there, here)
	case standing.Deposed == to:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "%s was taken over and has not finished rejoining; wait until its status is serving", there)
	case to != l.region && !standing.LinkUp:
		return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s cannot be reached; wait for the link to heal", there)
	case to != l.region && !l.remoteLed() && l.m.Now().Sub(l.began) >= firstContact:
		return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s", l.remoteUnled())
	case !l.lease.Holds(standing.Term):
		return pb.Errorf(pb.Code_CODE_FENCED, "%s has no lease; its status says why", here)
	case l.jobsOf(standing.Term)+l.admitting >= limits.RunningOperations:
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "%d operations are under way; wait for one to end", limits.RunningOperations)
	default:
		return nil
	}
}

// jobsOf counts the operations that began in a term. Those that a takeover has cut short wait for the deposed region, and must not keep others out meanwhile.
func (l *leadership) jobsOf(term uint64) (n int) {
	for _, j := range l.jobs {
		if j.record.GetTerm() >= term && !j.isReplay() && !j.isDeletion() {
			n++
		}
	}
	return n
}

// remoteLed reports whether the other region's directory has a leader that answers. Without one that region has no lease.
func (l *leadership) remoteLed() bool {
	return l.lease.Standing().RemoteDirectoryUp || l.directory.RemoteAnswers()
}

func (l *leadership) remoteUnled() string {
	return fmt.Sprintf("the directory of %s does not answer, so that region may be unable to write the tenants; see its status", l.region.Other().Name())
}

// dryRun puts the order to its shards, a window at a time, and adds up their tenants.
func (l *leadership) dryRun(j *job, done func(total uint64, err *pb.Error)) {
	var (
		shards  = j.record.GetPending()
		waiting = len(shards)
		total   uint64
		refusal *pb.Error
		next    func()
	)
	answered := func(tenants uint64, err *pb.Error) {
		total, refusal, waiting = total+tenants, cmp.Or(refusal, err), waiting-1
		if refusal != nil {
			waiting, shards = waiting-len(shards), nil
		}
		if waiting == 0 {
			done(total, refusal.CloneVT())
		} else {
			next()
		}
	}
	next = func() {
		if len(shards) == 0 {
			return
		}
		shard := shards[0]
		shards = shards[1:]
		order := j.order(shard)
		order.DryRun = true
		l.shards.Move(shard, order, func(tenants uint64, point ownership.OrderPoint, err *pb.Error) {
			j.record.ShardTerms[shard], j.record.LastOrders[shard] = uint64(point.Term), point.LastOrder
			answered(tenants, err)
		})
	}
	for range window {
		next()
	}
}

func (l *leadership) byShard(tenants []string) map[uint32][]string {
	shards := map[uint32][]string{}
	for _, tenant := range tenants {
		shard := pb.ShardOf(tenant, len(l.directory.Near().Shards))
		shards[shard] = append(shards[shard], tenant)
	}
	return shards
}
