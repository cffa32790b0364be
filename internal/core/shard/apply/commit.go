package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// committer judges a commit or a change of quota by its tenant and records, and appends it to the outbox if it is accepted.
type committer struct {
	undos  *undoLog
	ledger *ledgerWriter
	outbox *outboxWriter

	// entry is each commit's in turn. One that is given to its kind cannot be on the stack, and nothing keeps it.
	entry shardpb.Entry
}

// commit judges a client's write: first its key, then the owner, the epoch, the conditions and the quota.
// Judging here, in the order of the Raft log, is what makes the epoch a fence: no pause between a
// check and the write can matter, because there is no such gap.
func (cm *committer) commit(c *Change, r *pb.CommitRequest, fingerprint uint64, lost []*shardpb.LostRecord) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	if c.State.HasDeletions && c.current(r.Tenant).Deleted {
		return Refused(NoSuchTenant(r.Tenant))
	}
	first := c.FindIdempotencyRecord(r.Tenant, r.GetIdempotencyKey())
	if first != nil && c.hasExpired(r.Tenant, first) {
		first = nil
	}
	if first != nil && cm.ledger.mayHaveOutlived(c, r, first) {
		return Refused(errRetryOfHidden())
	}
	if first != nil && !cm.ledger.outlived(c, r, fingerprint, first) {
		if first.InDoubt(c.State.KeyDoubts, c.Here) {
			return Refused(errKeyInDoubt(c.Here))
		}
		if loss := c.lossThatMayHaveUsed(first); loss != nil {
			return Refused(errKeyBeforeLoss(loss))
		}
		if c.isFromBeforeRecovery(first) {
			return Refused(errKeyBeforeRecovery())
		}
		if c.MayLackWrites() && c.overAnHourOld(first) {
			return Refused(errOldKeyAfterLoss())
		}
		if first.Fingerprint != fingerprint {
			return Refused(pb.Errorf(pb.Code_CODE_IDEMPOTENCY_MISMATCH, "this idempotency key was used for a different write; use a new key for each write"))
		}
		if cm.isUndoneByRestore(c, r, first) {
			return Refused(errUndoneByRestore())
		}
		return cm.answer(c, r.Tenant, first)
	}
	if c.authority(r.Tenant).Owner != c.Here {
		if first != nil {
			return Refused(errRetryElsewhere(r, c.authority(r.Tenant)))
		}
		return Result{Elsewhere: true}
	}
	t := c.current(r.Tenant)
	if !t.Exists() {
		return Refused(NoSuchTenant(r.Tenant))
	}
	if r.Epoch != 0 && r.Epoch != t.Epoch {
		return Refused(StaleEpoch(r.Epoch, t.Epoch, t.Owner))
	}
	if cm.ledger.repeatsForcedPiece(c, r, fingerprint) {
		return Refused(errRetryOfPiece())
	}
	if e := cm.ledger.judgeResolves(c, r, fingerprint); e != nil {
		return Refused(e)
	}
	if c.cannotRead(r.Tenant, r.Ops) {
		return Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the tenant's shard was re-seeded during the write; try again"))
	}
	cm.raiseForRestore(c, r)
	made, e := cm.judgeOps(c, r, lost)
	if e != nil {
		return Refused(e)
	}
	entry := &cm.entry
	entry.Tenant, entry.By, entry.Resolves = r.Tenant, c.by, r.Resolves
	entry.IdempotencyKey, entry.Fingerprint = r.GetIdempotencyKey(), fingerprint
	saved, e := cm.save(c, entry, made, r.Ops, func() { entry.Replaced = c.replacedByCommit(entry, made.Before) })
	*entry = shardpb.Entry{}
	if e != nil {
		return Refused(e)
	}
	t = c.current(r.Tenant)
	answer := cm.answer(c, r.Tenant, &keyspace.IdempotencyRecord{
		Origin: c.Here, Offset: saved.offset, Epoch: t.Epoch, Seq: t.Seq, Results: string(made.Asked.GetResults()),
	})
	answer.Added = saved.added
	return answer
}

// savedWrite is where a write is in the outbox, and what it added to its tenant.
type savedWrite struct {
	offset uint64
	added  keyspace.Size
}

// save is how a commit and a replay both end, so whatever refuses the one refuses the other. It judges an outcome by
// the tenant's indexes and quota, and writes it as the entry. A refusal numbers the operations as asked does. The
// caller completes the entry once it is accepted, and has its outcome.
func (cm *committer) save(
	c *Change, e *shardpb.Entry, made rules.Outcome, asked []*pb.Op, complete func(),
) (savedWrite, *pb.Error) {
	rows, refusal := c.rowsOfWrite(e.Tenant, made.Ops, made.Before, asked)
	if refusal != nil {
		return savedWrite{}, refusal
	}
	added, refusal := cm.withinQuota(c, e.Tenant, made.Ops, made.Before, rows)
	if refusal != nil || c.dry {
		return savedWrite{}, refusal
	}
	e.Ops, e.Asked = made.Ops, made.Asked
	e.Numbers, e.IndexRows = made.Numbers, rows
	complete()
	return savedWrite{cm.write(c, e, made.Before, added), added}, nil
}

// errRetryElsewhere refuses the retry of a stranded write in a region that does not own its tenant. Such a write is proposed only because
// its key is known here, and its epoch is stale or its owner out of reach. If it were passed on, it would be proposed again.
func errRetryElsewhere(r *pb.CommitRequest, t *keyspace.Row) *pb.Error {
	if r.Epoch != 0 && r.Epoch < t.Epoch {
		return StaleEpoch(r.Epoch, t.Epoch, t.Owner)
	}
	return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "this repeats a stranded write, and only %s can make it; write there, or try again later", t.Owner.Name())
}

// judgeOps returns what a commit would write, if its records allow it.
func (cm *committer) judgeOps(c *Change, r *pb.CommitRequest, lost []*shardpb.LostRecord) (rules.Outcome, *pb.Error) {
	if r.WorkedOut() {
		return cm.workOut(c, r, lost)
	}
	before, e := cm.overwritten(c, r.Tenant, r.Ops, lost)
	if e != nil {
		return rules.Outcome{}, e
	}
	var failed rules.Failures
	for i, op := range r.Ops {
		if keyspace.IsStandIn(before[i]) && rules.NeedsRecord(op) {
			if failed.Refusal != nil {
				break
			}
			c.stopReplay(c.ShardState.Outbox.End)
			return rules.Outcome{}, rules.DamagedRecord(op.Key)
		}
		if why := rules.Unmet(c.ShardState, op, before[i]); why != nil {
			failed.Add(c.ShardState, i, op.Key, before[i], why)
		}
		op.IfMatch, op.IfAbsent = nil, false
	}
	return rules.Outcome{Ops: r.Ops, Before: before}, failed.Refusal
}

// write gives an accepted write its place in the tenant's order, and keeps what undoes it.
func (cm *committer) write(c *Change, e *shardpb.Entry, overwritten [][]byte, added keyspace.Size) (offset uint64) {
	t := c.current(e.Tenant)
	e.Epoch, e.Seq = t.Epoch, t.Seq+1
	e.RecordsAdded, e.BytesAdded = added.Records, added.Bytes
	e.Scoped = c.Scope != nil && t.Identity().ByName()
	if e.IdempotencyKey != "" {
		e.AgeSeconds = cache.AgeSeconds(c.State)
	}
	undo := waitingUndo{floor: max(c.ShardState.UndoFloor, c.ShardState.Outbox.Trimmed), lastOrigin: t.LastOrigin, lastOffset: t.LastOffset, before: overwritten}
	cm.ledger.supersedeRepeats(c, e)
	c.judgeEarlierAttempts(e, overwritten)
	cm.ledger.displace(c, e)
	c.workOutMarks(e, overwritten)
	c.markReplaced(e, overwritten)
	c.attachDictionaries(e)
	c.noteReview(e)
	undo.offset = cm.outbox.append(c, e)
	if slices.ContainsFunc(overwritten, keyspace.IsStandIn) { // It cannot be undone, so if a takeover strands it the shard is re-seeded.
		undo.before, c.ShardState.IrreversibleAt, c.Restated = nil, undo.offset, true
	}
	c.noteStrandable(e, &undo)
	cm.undos.keepUndo(c, undo)
	return undo.offset
}

func (cm *committer) answer(c *Change, tenant string, r *keyspace.IdempotencyRecord) (answer Result) {
	if !c.awaited {
		return answer
	}
	parts := &struct {
		response pb.Response
		body     pb.Response_Commit
	}{body: pb.Response_Commit{Commit: c.describeCommit(tenant, r)}}
	parts.response.Body = &parts.body
	answer.Response = &parts.response
	if r.Origin == c.Here {
		answer.Offset = r.Offset
	}
	return answer
}

func (c *Change) describeCommit(tenant string, r *keyspace.IdempotencyRecord) *pb.CommitResponse {
	p := c.ShardState.Position(r.Origin, r.Offset)
	return &pb.CommitResponse{
		Token: p.Token(tenant), Etag: p.ETag(), Epoch: r.Epoch, Seq: r.Seq, Span: p.Incarnation + uint64(p.Term),
		Results: rules.DecodeResults(r.Results),
	}
}

func NoSuchTenant(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND, "there is no tenant %q; create it with PUT /v1/tenants/%[1]s", name)
}

// StaleEpoch refuses a write that asked for an epoch other than the tenant's.
func StaleEpoch(asked, epoch uint64, owner pb.Region) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_STALE_EPOCH, "the tenant is owned by %s under epoch %d, not %d; read it again before you write", owner.Name(), epoch, asked)
	e.Epoch, e.Owner = epoch, owner
	return e
}
