package failover

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/failover/failoverpb"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A deletion has its shard condemn the tenant, and the shards of both regions do the rest (shard/apply/deletions.go). The
// operation only asks how far they have come: until no replica shows the tenant, and then until no file holds it.
// If its shard forgets the order meanwhile, it gives it again.

const (
	// The pause between two questions is an eighth of the time that the answer has been no, up to these.
	longestPauseWhileDeleting = time.Second
	longestPauseWhilePurging  = 15 * time.Second
	// surelyStaleAfter is how long after its leader a replica may still show a tenant. Asking the members would be
	// quicker, but a process that has just lost its name to another serves on, and cannot be asked.
	surelyStaleAfter = limits.StaleAfter * 5 / 4
	// mostDeletionKeys bounds the record of a deletion that is ordered again and again while it runs.
	mostDeletionKeys = 64
)

// deleting is a leader's memory of a deletion. The next leader does without it.
type deleting struct {
	asking           bool
	began, notBefore machine.Instant
	// deleted has this region's answer and the other's, for as long as they say that the tenant is deleted.
	deleted [2]*pb.DeletionProgress
	// deletedSince is since when both have, or zero.
	deletedSince machine.Instant
	keysTold     int
}

func (j *job) isDeletion() bool { return j.record.GetOperation().GetKind() == kindDelete }

// awaitsPurge reports whether a job is a deletion that is yet to say purged, and among the operations that are kept.
func (l *leadership) awaitsPurge(j *job) bool {
	return j.isDeletion() && !j.record.Operation.GetPurged() && j.serial+limits.KeptOperations > l.serial
}

// deleteTenant begins a deletion, unless the request repeats one.
func (l *leadership) deleteTenant(actor string, r *pb.DeleteTenantRequest, reply func(*pb.Response)) {
	l.lookUp(actor, r, func(tenant *pb.Tenant, err *pb.Error) {
		if l.over() {
			reply(leaderChanged().Response())
			return
		}
		if first := l.storedDeletion(r); first != nil {
			l.confirmDeletion(first, r, reply)
			return
		}
		if err != nil && err.Code != pb.Code_CODE_TENANT_NOT_FOUND { // A running deletion may be an earlier tenant's.
			reply(err.Response())
			return
		}
		j := l.runningDeletion(r.Tenant, tenant, cmp.Or(tenant.GetFirstEpoch(), err.GetEpoch()))
		if j == nil {
			refusal := cmp.Or(err, l.refusalToDelete(tenant))
			if refusal != nil {
				reply(refusal.Response())
				return
			}
			j = l.beginDeletion(actor, tenant, reads.DeletionOf(r))
		}
		if refusal := j.noteKey(r.GetIdempotencyKey()); refusal != nil {
			reply(refusal.Response())
			return
		}
		l.acceptDeletion(j, r, reply)
	})
}

// noteKey is also for a request that joins a deletion, whose repeat would else delete the next tenant of the name.
func (j *job) noteKey(key string) *pb.Error {
	keys := j.record.IdempotencyKeys
	if key == "" || slices.Contains(keys, key) {
		return nil
	}
	if len(keys) >= mostDeletionKeys {
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "operation %s is deleting the tenant; follow that", j.record.Operation.Id)
	}
	j.record.IdempotencyKeys = append(keys, strings.Clone(key))
	return nil
}

// acceptDeletion answers once the operation is stored with the request's key.
func (l *leadership) acceptDeletion(j *job, r *pb.DeleteTenantRequest, reply func(*pb.Response)) {
	j.callers = append(j.callers, func(accepted *pb.Response) {
		switch {
		case accepted.GetError() != nil:
			reply(accepted)
		case r.GetIdempotencyKey() != "" && l.storedDeletion(r) == nil: // That save had begun before the request came.
			l.acceptDeletion(j, r, reply)
		default:
			l.confirmDeletion(l.load(recordName(j.serial)), r, reply)
		}
	})
	j.dirty = true
	l.save(j)
}

// confirmDeletion answers with a stored operation once its shard has the request. The caller's next request then finds
// the tenant condemned, and a repeat is known in both regions.
func (l *leadership) confirmDeletion(record *failoverpb.Record, r *pb.DeleteTenantRequest, reply func(*pb.Response)) {
	step := record.Deletion.CloneVT()
	step.Request = reads.DeletionOf(r)
	l.condemn(record.Actor, step, func(err *pb.Error) {
		if err != nil {
			reply(pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "operation %s deletes the tenant, but its shard has not confirmed "+
				"this request: %s", record.Operation.Id, err.Detail).Response())
			return
		}
		reply(operationResponse(record.Operation))
	})
}

// lookUp also asks the other region, which may have created the tenant a moment ago.
func (l *leadership) lookUp(actor string, r *pb.DeleteTenantRequest, done func(*pb.Tenant, *pb.Error)) {
	ask := func(far bool, answered func(*pb.Response)) {
		get := &pb.GetTenantRequest{Tenant: r.Tenant, Latest: true, DeletedBy: reads.DeletionOf(r)}
		l.ask(actor, &pb.Request{Far: far, Body: &pb.Request_GetTenant{GetTenant: get}}, answered)
	}
	conclude := func(answer *pb.Response) {
		if answer.Unconfirmed {
			done(nil, pb.Errorf(pb.Code_CODE_FENCED, "a region without its lease cannot tell whose tenant %q is; "+
				"send this to the other region, or try again", r.Tenant))
		} else {
			done(answer.GetTenant(), answer.GetError())
		}
	}
	ask(false, func(near *pb.Response) {
		standing := l.lease.Standing()
		missing := near.GetError().GetCode() == pb.Code_CODE_TENANT_NOT_FOUND && !near.Unconfirmed
		switch there := l.region.Other(); {
		case missing && standing.LinkUp && !standing.Deposed.Valid():
			ask(true, conclude)
		case missing && near.GetError().Owner == there:
			done(nil, pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "%s may have created a tenant named %q, and cannot be "+
				"asked; delete it there, or try again later", there.Name(), r.Tenant))
		default:
			conclude(near)
		}
	})
}

// ask calls answered with a response of its own, and never before it has returned.
func (l *leadership) ask(actor string, request *pb.Request, answered func(*pb.Response)) {
	l.shards.Do(actor, request, func(lent *pb.Response) {
		answer := lent.CloneVT()
		l.m.Soon(func() { answered(answer) })
	})
}

// storedDeletion returns the record of the operation that a request's key has begun or joined, or nil.
func (l *leadership) storedDeletion(r *pb.DeleteTenantRequest) *failoverpb.Record {
	if r.GetIdempotencyKey() == "" {
		return nil
	}
	for _, name := range l.directory.Documents(recordPrefix) {
		record := l.load(name)
		if slices.Contains(record.IdempotencyKeys, r.GetIdempotencyKey()) && record.Deletion.GetTenant() == r.Tenant {
			return record
		}
	}
	return nil
}

// runningDeletion returns that of a tenant or, if the tenant is nil, of the last that had its name. It takes the
// epoch that the tenant or its tombstone began at, or zero.
func (l *leadership) runningDeletion(name string, tenant *pb.Tenant, firstEpoch uint64) *job {
	for _, j := range slices.Backward(l.jobs) {
		of := j.record.Deletion
		same := tenant == nil || of.GetFirstHome() == tenant.FirstHome && of.GetCreation() == tenant.Creation
		same = same && (firstEpoch == 0 || cmp.Or(of.GetFirstEpoch(), firstEpoch) == firstEpoch)
		if j.isDeletion() && j.running() && of.Tenant == name && same {
			return j
		}
	}
	return nil
}

func (l *leadership) refusalToDelete(tenant *pb.Tenant) *pb.Error {
	standing, there := l.lease.Standing(), l.region.Other()
	running := slices.DeleteFunc(slices.Clone(l.jobs), func(j *job) bool { return !j.isDeletion() || !j.running() })
	switch {
	case !l.lease.Holds(standing.Term):
		return pb.Errorf(pb.Code_CODE_FENCED, "%s has no lease; send this to %s, or try again", l.region.Name(), there.Name())
	case tenant.GetOwner() == there && !standing.LinkUp && standing.Deposed != there:
		return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE,
			"%s owns the tenant and cannot be reached; delete it there, or try again later", there.Name())
	case len(running) >= limits.RunningDeletions:
		return pb.Errorf(pb.Code_CODE_OVERLOADED, "%d deletions are under way; wait for one to end", len(running))
	default:
		return nil
	}
}

func (l *leadership) beginDeletion(actor string, tenant *pb.Tenant, request uint64) *job {
	record := &failoverpb.Record{
		Operation: &pb.Operation{
			Kind: kindDelete, Tenant: tenant.Name, Creation: tenant.Creation, Total: 1, Purged: new(false),
			FirstEpoch: tenant.FirstEpoch,
		},
		Deletion: &pb.DeletionStep{
			Tenant: tenant.Name, FirstHome: tenant.FirstHome, Creation: tenant.Creation, Request: request,
			FirstEpoch: tenant.FirstEpoch,
		},
		Actor: actor,
	}
	j := l.begin(record, nil)
	l.directory.Audit(actor, "delete_tenant", fmt.Sprintf("%s, as operation %s", tenant.Name, record.Operation.Id))
	return j
}

func (l *leadership) condemn(actor string, step *pb.DeletionStep, done func(*pb.Error)) {
	request := &pb.Request{Body: &pb.Request_DeletionStep{DeletionStep: step}}
	l.ask(actor, request, func(answer *pb.Response) { done(answer.GetError()) })
}

// advanceDeletion asks this region and then the other, if that is due.
func (l *leadership) advanceDeletion(j *job) {
	d := &j.deleting
	if d.asking || l.m.Now() < d.notBefore {
		return
	}
	if j.hasUntoldKeys() {
		l.tellKey(j)
		return
	}
	if j.record.Operation.GetPurged() {
		return
	}
	d.asking, d.began = true, cmp.Or(d.began, l.m.Now())
	l.askAboutDeletion(j, false, func(near *pb.Response) {
		if progress := near.GetDeletionProgress(); progress != nil && !progress.Condemned {
			l.condemn(j.record.Actor, j.record.Deletion, func(*pb.Error) { d.asking = false })
			return
		}
		l.askAboutDeletion(j, true, func(far *pb.Response) {
			j.noteDeletion(l.m.Now(), cmp.Or(obstacleIn(l.region, near), obstacleIn(l.region.Other(), far)))
			l.save(j)
		})
	})
}

// hasUntoldKeys reports whether a job is a deletion of release 0.2.0, which kept its keys from the shard. Until that has
// them, the other region would take a repeat for a new request.
func (j *job) hasUntoldKeys() bool {
	step := j.record.GetDeletion()
	return j.isDeletion() && len(j.record.IdempotencyKeys) > 0 && step.GetRequest() == 0 && step.GetFirstEpoch() == 0
}

func (l *leadership) tellKey(j *job) {
	d, keys, step := &j.deleting, j.record.IdempotencyKeys, j.record.Deletion.CloneVT()
	step.Request = reads.DeletionOf(&pb.DeleteTenantRequest{
		Tenant: step.Tenant, IdempotencyKey: pb.NilIfEmpty(keys[d.keysTold]),
	})
	d.asking = true
	l.condemn(j.record.Actor, step, func(err *pb.Error) {
		d.asking = false
		if err != nil {
			d.notBefore = l.m.Now().Add(longestPauseWhileDeleting)
			return
		}
		d.keysTold++
		if d.keysTold == len(keys) {
			j.record.Deletion.Request = step.Request
			j.dirty = true
			l.save(j)
		}
	})
}

// askAboutDeletion does not call answered once the leadership is over.
func (l *leadership) askAboutDeletion(j *job, far bool, answered func(*pb.Response)) {
	deleted := &j.deleting.deleted[0]
	if far {
		deleted = &j.deleting.deleted[1]
	}
	query := &pb.DeletionQuery{Step: j.record.Deletion, Files: !j.running(), Earlier: *deleted}
	request := &pb.Request{Far: far, Body: &pb.Request_DeletionQuery{DeletionQuery: query}}
	l.ask(j.record.Actor, request, func(answer *pb.Response) {
		*deleted = nil
		if answer.GetDeletionProgress().GetDeleted() {
			*deleted = answer.GetDeletionProgress()
		}
		if !l.over() {
			answered(answer)
		}
	})
}

func obstacleIn(region pb.Region, answer *pb.Response) string {
	progress := answer.GetDeletionProgress()
	if progress != nil && progress.Obstacle == "" {
		return ""
	}
	return fmt.Sprintf("in %s, %s", region.Name(), cmp.Or(progress.GetObstacle(), answer.GetError().GetDetail()))
}

// noteDeletion takes the first obstacle that either region has named.
func (j *job) noteDeletion(now machine.Instant, obstacle string) {
	d, o := &j.deleting, j.record.Operation
	d.deletedSince = cmp.Or(d.deletedSince, now)
	if slices.Contains(d.deleted[:], nil) {
		d.deletedSince = 0
	}
	noneCanShowIt := d.deletedSince != 0 && now.Sub(d.deletedSince) >= surelyStaleAfter
	switch {
	case obstacle != "":
		j.wait(obstacle)
	case !j.running():
		o.Purged = new(true)
		j.end(stateDone, "")
	case noneCanShowIt:
		o.Done = o.Total
		j.end(stateDone, "")
	default:
		j.wait("a replica that lags may show the tenant for a few seconds more")
	}
	longest := longestPauseWhilePurging
	if j.running() {
		longest = longestPauseWhileDeleting
	}
	d.asking, d.notBefore = false, now.Add(min(now.Sub(d.began)/8, longest))
}
