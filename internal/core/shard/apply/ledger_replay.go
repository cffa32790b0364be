package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// resolver decides the ledger's items, on an operator's order or by itself, and appends each decision to the outbox.
type resolver struct {
	ledger    *ledgerWriter
	outbox    *outboxWriter
	committer *committer
	handovers *handoverWriter
}

// resolve replays or discards an item of the ledger. Asking again for what was done writes nothing.
func (rs *resolver) resolve(c *Change, r *shardpb.Resolve, scope *pb.TenantScope) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	name, tenant, _ := ledger.ParseID(r.Request.Id)
	if c.current(tenant).Deleted {
		return Refused(NoSuchTenant(tenant))
	}
	if c.authority(tenant).Owner != c.Here {
		return Result{Elsewhere: true}
	}
	if e := c.outOfScope(tenant); e != nil {
		return Refused(e)
	}
	item := &shardpb.Item{}
	if c.MetHidden = false; !c.Load(c.Item(name), item) || c.ForeignItems(scope, tenant, c)(item) {
		if !c.ShardState.LedgerComplete() { // The deposed region lists its stranded writes before it has sent them here.
			return Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the ledger has no write with that id yet, but %s has not finished rejoining; try again", c.Here.Other().Name()))
		}
		if c.LacksItems(tenant) {
			return Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the ledger has no write with that id, but one of that tenant's was lost to damage; try again once the alarm has ended"))
		}
		return Refused(NoSuchItem())
	}
	switch {
	case c.isDoomed(item):
		return Refused(NoSuchItem())
	case c.MetHidden:
		return Refused(errRestsOnHidden())
	case item.State == ledger.Open && r.Request.Discard:
		rs.discard(c, item, r.Actor)
	case item.State == ledger.Open:
		if e := rs.replay(c, item, r); e != nil {
			return Refused(e)
		}
	case item.State != ledger.Superseded && r.Request.Discard != (item.State == ledger.Discarded):
		return Refused(errAlready(item.State))
	}
	if !c.awaited {
		return Result{}
	}
	answer := Result{Response: c.describeResolved(name, r.Request.Brief)}
	if r.AwaitDelivery {
		answer.Offset = c.ShardState.Outbox.End // If it is a repeat, the first may still be on its way.
	}
	return answer
}

// describeResolved answers with an item that is closed. Only the proposer builds an answer, so what that fails to read must not fail the
// batch: the other replicas have applied it. It reads through a source of its own, and leaves out what it cannot show.
func (c *Change) describeResolved(name []byte, brief bool) *pb.Response {
	s, item := c.Source, &shardpb.Item{}
	defer func() { c.Fetched = s.Fetched }()
	if s.Load(s.Item(name), item); s.Err != nil {
		return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the item could not be read back; list it to see its state").Response()
	}
	described := s.DescribeItem(name, item, c)
	described.Made = c.madeBy(s, item)
	if !brief {
		s.MetLostDictionary = false
		s.DescribeOps(described, item)
		if s.Err != nil || s.MetLostDictionary {
			described.Ops, described.BeforeOmitted, described.CurrentOmitted = nil, true, true
		}
	}
	return &pb.Response{Body: &pb.Response_Resolved{Resolved: described}}
}

// madeBy returns the answer of the replay or retry that has closed an item, or nil if its key has expired or cannot be read.
func (c *Change) madeBy(s rules.Source, item *shardpb.Item) *pb.CommitResponse {
	if ledger.IsCreation(item) && item.State != ledger.Discarded {
		return c.describeCreation(item.Write.Tenant)
	}
	if item.RemadeBy == 0 {
		return nil
	}
	w, key := item.Write, rules.ReplayKey(item)
	for _, key := range []string{key, keyspace.SpareKey(key, w.Fingerprint)} {
		h := keyspace.HashKey(w.Tenant, key)
		for generation := range c.BloomFilter.GenerationsWith(h, c.State) {
			if made := keyspace.ParseIdempotencyRecord(s.Get(s.IdempotencyRecord(generation, h))); made != nil && made.Seq == item.RemadeBy {
				return c.describeCommit(w.Tenant, made)
			}
		}
	}
	return nil
}

func errAlready(state pb.StrandedState) *pb.Error {
	return pb.Errorf(pb.Code_CODE_CONFLICT, "that write was already %s; to change its records, write them", state.Name())
}

// NoSuchItem refuses an id that the ledger does not have.
func NoSuchItem() *pb.Error {
	return pb.Errorf(pb.Code_CODE_NOT_FOUND, "the ledger has no write with that id; GET /v1/stranded lists them")
}

func (rs *resolver) close(c *Change, resolutions ...*shardpb.Resolution) {
	if c.dry {
		return
	}
	rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION, Resolutions: rs.ledger.withOtherListings(c, resolutions)})
}

// replay makes an open item again, or closes it if that has been done.
func (rs *resolver) replay(c *Change, item *shardpb.Item, r *shardpb.Resolve) *pb.Error {
	judge := c.Judge
	if r.Request.Force {
		judge = c.JudgeRetry // whatever the records hold would be overridden, so they need not be read
	}
	v := judge(item, c)
	wasDiscarded := c.DiscardedOriginal(item) != nil || c.HasDiscardedReplay(item) ||
		item.StrandedDiscardBy != nil || c.Original(item).StrandedDiscardBy != nil
	// See wasRescued.
	mayBeFiledTwice := !v.Made && ledger.IsRescued(item) && rs.ledger.mayRepeatHidden(c, item.Write.Tenant, rules.ReplayKey(item))
	switch {
	case c.beingDeleted(item.Write.Tenant):
		return errBeingDeleted(item.Write.Tenant)
	case c.MetHidden || mayBeFiledTwice:
		return errRestsOnHidden()
	case v.Made:
		rs.close(c, v.Superseding(ledger.NameOf(item), r.Actor))
		return nil
	case wasDiscarded:
		return errAlready(ledger.Discarded)
	default:
		return c.kindOfItem(item).replay(c, rs, item, v, r)
	}
}

// replayWrite makes a stranded write again, under its own idempotency key, so that the replay and the
// client's retry are between them applied once.
func (rs *resolver) replayWrite(c *Change, item *shardpb.Item, v rules.Verdict, r *shardpb.Resolve) *pb.Error {
	w := item.Write
	c.LoadOps(item)
	if !ledger.HasOps(w) || c.cannotRead(w.Tenant, w.Ops) {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "that write's documents were lost before the other region sent the shard; try again once the alarm has ended, or discard it")
	}
	for _, op := range w.Ops {
		op.IfMatch, op.IfAbsent = nil, false // a rescued item has them still
	}
	before, e := rs.committer.overwritten(c, w.Tenant, w.Ops, nil)
	if e != nil {
		return e
	}
	if shown := r.Request.GetIfCurrent(); shown != "" && !c.HoldsAsShown(w.Tenant, before, shown) {
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "a record has changed since the item was read; read it again, and decide on what it holds now")
	}
	all := slices.Clone(w.Ops)
	if piece, lacking := c.LeaveOutOfReplay(item); lacking != nil {
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "this replay lacks record %q of the write that it was of; replay that write's own item, which closes this one too", lacking.Key)
	} else if piece != nil && len(w.Ops) == 0 {
		rs.supersedeByPieces(c, item, piece, r.Actor)
		return nil
	} else if whole := c.WholeWithForcedPiece(item, all); whole != nil {
		return errForcedPiece(whole)
	} else if piece != nil {
		if before, e = rs.committer.overwritten(c, w.Tenant, w.Ops, nil); e != nil {
			return e
		}
	}
	if r.Request.InOrder {
		if e := c.outOfOrder(item, before); e != nil {
			return e
		}
	}
	return rs.writeAgain(c, item, before, v, r)
}

// writeAgain makes a loaded item that may be replayed, over the stored records of its operations.
func (rs *resolver) writeAgain(
	c *Change, item *shardpb.Item, before [][]byte, v rules.Verdict, r *shardpb.Resolve,
) *pb.Error {
	w := item.Write
	made := rules.Outcome{Ops: w.Ops}
	if w.Asked != nil {
		var refusal *pb.Error
		if made, refusal = c.workOutAgain(item); refusal != nil {
			return refusal
		}
		w.Ops, w.Asked = made.Ops, made.Asked
	}
	made.Before = before
	e := &shardpb.Entry{
		Tenant: w.Tenant, IdempotencyKey: rules.ReplayKey(item), KeyTaken: v.Conflict == rules.ConflictKey,
		Fingerprint: w.Fingerprint, Resolves: w.Resolves,
	}
	_, refusal := rs.committer.save(c, e, made, made.Ops, func() {
		done := &shardpb.Resolution{Item: ledger.NameOf(item), State: ledger.Replayed, Actor: r.Actor, Order: r.Order}
		done.RemadeBy = c.current(w.Tenant).Seq + 1
		e.Marks = c.MarksOfReplay(item, done.RemadeBy, before)
		done.Replaced, done.Beneath = c.ReplacedByReplay(item, e, before)
		e.Replaced = done.Replaced
		e.Resolutions = []*shardpb.Resolution{done}
	})
	if refusal == nil && !c.dry && c.AfterFirstRelease {
		rs.closeWholeOf(c, item)
	}
	return refusal
}

// supersedeByPieces closes an item whose pieces have made all of it, and with it the items that a write would have closed as its repeats.
func (rs *resolver) supersedeByPieces(c *Change, item, lastPiece *shardpb.Item, actor string) {
	v := rules.Verdict{MadeBy: lastPiece.RemadeBy, Replaced: lastPiece.Replaced}
	resolutions := []*shardpb.Resolution{v.Superseding(ledger.NameOf(item), actor)}
	for _, name := range rs.ledger.openRepeats(c, item.Write, rules.ReplayKey(item), item) {
		if !resolves(resolutions, name) {
			resolutions = append(resolutions, v.Superseding(name, ""))
		}
	}
	rs.close(c, resolutions...)
}

// outOfOrder refuses a replay that might undo a later item, given its operations' stored records.
func (c *Change) outOfOrder(item *shardpb.Item, records [][]byte) *pb.Error {
	c.MetHidden = false
	key, overtaken := c.Overtaken(item, records)
	// A retry looks like any other write until its item has been filed, and matched with it.
	retriesKnown := c.ShardState.LedgerComplete() && c.State.MatchFrom == nil
	switch {
	case overtaken:
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "record %q holds a later stranded write or delete, or one "+
			"that may be, which was made again first; compare the two, and then discard this one or force it alone", key)
	case c.MetHidden:
		return errRestsOnHidden()
	case !retriesKnown && !c.BeforeThirdRelease:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a record may hold the retry of a later stranded write, which the "+
			"ledger cannot tell yet; try again once the ledger is complete, or compare this write and force it alone")
	default:
		return nil
	}
}

// workOutAgain returns what the replay of a loaded item writes.
func (c *Change) workOutAgain(item *shardpb.Item) (rules.Outcome, *pb.Error) {
	if c.MayShareNumbers(item, c.current(item.Write.Tenant)) || rules.MayHaveLostNumbers(item, c.State.Losses) {
		return rules.Outcome{}, pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "this write's number may have been given to "+
			"another, by a rival takeover or before a loss of disks; send a commit that resolves it, which takes a new one")
	}
	w := c.Judging(item, c.WatchOf(item.Write.Tenant)).Reworking(c)
	made, refusal := c.numberAndWorkOut(w)
	if refusal != nil {
		return rules.Outcome{}, refusal
	}
	for _, r := range w.Records {
		if r.Edited() && rules.Adds(r) && c.MayHaveAdded(item, r.Key, w.Stored[r.Key]) {
			return rules.Outcome{}, pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED,
				"record %q may have this write's add already, and a replay would count it twice; "+
					"look at the record, make the write yourself if need be, and discard this", r.Key)
		}
	}
	made = c.forEntry(w, made)
	made.Asked.CheckedSeqs = item.Write.Asked.CheckedSeqs
	return made, nil
}
