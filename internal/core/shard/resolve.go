package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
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
func (rs *resolver) resolve(c *change, r *shardpb.Resolve, scope *pb.TenantScope) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	name, tenant, _ := ledger.ParseID(r.Request.Id)
	if c.current(tenant).Deleted {
		return refused(noSuchTenant(tenant))
	}
	if c.authority(tenant).Owner != c.here {
		return Result{Elsewhere: true}
	}
	if e := c.outOfScope(tenant); e != nil {
		return refused(e)
	}
	item := &shardpb.Item{}
	if c.MetHidden = false; !c.Load(c.Item(name), item) || c.foreignItems(scope, tenant, c)(item) {
		if !c.shardState.LedgerComplete() { // The deposed region lists its stranded writes before it has sent them here.
			return refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the ledger has no write with that id yet, but %s has not finished rejoining; try again", c.here.Other().Name()))
		}
		if c.lacksItems(tenant) {
			return refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the ledger has no write with that id, but one of that tenant's was lost to damage; try again once the alarm has ended"))
		}
		return refused(NoSuchItem())
	}
	switch {
	case c.isDoomed(item):
		return refused(NoSuchItem())
	case c.MetHidden:
		return refused(errRestsOnHidden())
	case item.State == ledger.Open && r.Request.Discard:
		rs.discard(c, item, r.Actor)
	case item.State == ledger.Open:
		if e := rs.replay(c, item, r); e != nil {
			return refused(rs.plainest(c, name, r, e))
		}
	case item.State != ledger.Superseded && r.Request.Discard != (item.State == ledger.Discarded):
		return refused(errAlready(item.State))
	}
	if !c.awaited {
		return Result{}
	}
	answer := Result{Response: c.describeResolved(name, r.Request.Brief)}
	if r.AwaitDelivery {
		answer.Offset = c.shardState.Outbox.End // If it is a repeat, the first may still be on its way.
	}
	return answer
}

// plainest returns what force would be told, in place of a conflict that advises force in vain. Only the proposer
// builds an answer, so this leaves no trace, even if it fails to read something.
func (rs *resolver) plainest(c *change, name []byte, r *shardpb.Resolve, refusal *pb.Error) *pb.Error {
	if !c.awaited || r.Request.Force || !strings.HasSuffix(refusal.Detail, pb.AdviceToForce) {
		return refusal
	}
	kept := c.source
	defer func() { c.source = kept }()
	c.rehearsing = true
	h := rehearsal{change: c, resolver: rs}
	item, forced := h.dryReplay(name, true)
	met := c.obstacleIn(forced, item)
	if c.Err != nil || met.conflict == noConflict {
		return refusal
	}
	if met.conflict == conflictGuard {
		forced.Code = refusal.Code
	}
	return forced
}

// describeResolved answers with an item that is closed. Only the proposer builds an answer, so what that fails to read must not fail the
// batch: the other replicas have applied it. It reads through a source of its own, and leaves out what it cannot show.
func (c *change) describeResolved(name []byte, brief bool) *pb.Response {
	s, item := c.source, &shardpb.Item{}
	defer func() { c.Fetched = s.Fetched }()
	if s.Load(s.Item(name), item); s.Err != nil {
		return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "the item could not be read back; list it to see its state").Response()
	}
	described := s.describeItem(name, item, c)
	described.Made = c.madeBy(s, item)
	if !brief {
		s.MetLostDictionary = false
		s.describeOps(described, item)
		if s.Err != nil || s.MetLostDictionary {
			described.Ops, described.BeforeOmitted, described.CurrentOmitted = nil, true, true
		}
	}
	return &pb.Response{Body: &pb.Response_Resolved{Resolved: described}}
}

// madeBy returns the answer of the replay or retry that has closed an item, or nil if its key has expired or cannot be read.
func (c *change) madeBy(s source, item *shardpb.Item) *pb.CommitResponse {
	if ledger.IsCreation(item) && item.State != ledger.Discarded {
		return c.describeCreation(item.Write.Tenant)
	}
	if item.RemadeBy == 0 {
		return nil
	}
	w, key := item.Write, replayKey(item)
	for _, key := range []string{key, keyspace.SpareKey(key, w.Fingerprint)} {
		h := keyspace.HashKey(w.Tenant, key)
		for generation := range c.bloomFilter.generationsWith(h, c.state) {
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

func (rs *resolver) close(c *change, resolutions ...*shardpb.Resolution) {
	if c.dry {
		return
	}
	rs.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION, Resolutions: rs.ledger.withOtherListings(c, resolutions)})
}

// replay makes an open item again, or closes it if that has been done.
func (rs *resolver) replay(c *change, item *shardpb.Item, r *shardpb.Resolve) *pb.Error {
	judge := c.judge
	if r.Request.Force {
		judge = c.judgeRetry // whatever the records hold would be overridden, so they need not be read
	}
	v := judge(item, c)
	wasDiscarded := c.discardedOriginal(item) != nil || c.hasDiscardedReplay(item) ||
		item.StrandedDiscardBy != nil || c.original(item).StrandedDiscardBy != nil
	// See wasRescued.
	mayBeFiledTwice := !v.made && ledger.IsRescued(item) && rs.ledger.mayRepeatHidden(c, item.Write.Tenant, replayKey(item))
	switch {
	case c.beingDeleted(item.Write.Tenant):
		return errBeingDeleted(item.Write.Tenant)
	case c.MetHidden || mayBeFiledTwice:
		return errRestsOnHidden()
	case v.made:
		rs.close(c, v.superseding(ledger.NameOf(item), r.Actor))
		return nil
	case wasDiscarded:
		return errAlready(ledger.Discarded)
	default:
		return c.kindOfItem(item).replay(c, rs, item, v, r)
	}
}

// refusal returns nil if a replay may go on. A quota or a guard refuses it later, even if it is forced.
func (v verdict) refusal(r *pb.ResolveRequest) *pb.Error {
	if v.conflict == noConflict || v.conflict == conflictQuota || v.conflict == conflictGuard || r.Force {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "%s", v.conflict.Explain(v.record))
}

// replayWrite makes a stranded write again, under its own idempotency key, so that the replay and the
// client's retry are between them applied once.
func (rs *resolver) replayWrite(c *change, item *shardpb.Item, v verdict, r *shardpb.Resolve) *pb.Error {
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
	if shown := r.Request.GetIfCurrent(); shown != "" && !c.holdsAsShown(w.Tenant, before, shown) {
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "a record has changed since the item was read; read it again, and decide on what it holds now")
	}
	all := slices.Clone(w.Ops)
	if piece, lacking := c.leaveOutOfReplay(item); lacking != nil {
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "this replay lacks record %q of the write that it was of; replay that write's own item, which closes this one too", lacking.Key)
	} else if piece != nil && len(w.Ops) == 0 {
		rs.supersedeByPieces(c, item, piece, r.Actor)
		return nil
	} else if whole := c.wholeWithForcedPiece(item, all); whole != nil {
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
	overrides := !c.dry && c.replayOverrides(item, before)
	if w.Asked != nil {
		made, e := c.workOutAgain(item)
		if e != nil {
			return e
		}
		w.Ops, w.Asked = made.ops, made.asked
	}
	added, e := rs.committer.withinQuota(c, w.Tenant, w.Ops, before)
	if e != nil || c.dry {
		return e
	}
	replaced, under := c.replacedByReplay(item, w, before)
	seq := c.current(w.Tenant).Seq + 1
	var marks []*shardpb.MarkChange
	if overrides {
		marks = c.marksOfOverride(w, seq, before)
	}
	rs.committer.write(c, &shardpb.Entry{
		Tenant: w.Tenant, Ops: w.Ops, IdempotencyKey: replayKey(item), KeyTaken: v.conflict == conflictKey, Fingerprint: w.Fingerprint, Replaced: replaced,
		Resolutions: []*shardpb.Resolution{{
			Item: ledger.NameOf(item), State: ledger.Replayed, Actor: r.Actor, Order: r.Order,
			RemadeBy: seq, Replaced: replaced, Beneath: under,
		}},
		Asked: w.Asked, Resolves: w.Resolves, Marks: marks,
	}, before, added)
	if c.afterFirstRelease {
		rs.closeWholeOf(c, item)
	}
	return nil
}

// supersedeByPieces closes an item whose pieces have made all of it, and with it the items that a write would have closed as its repeats.
func (rs *resolver) supersedeByPieces(c *change, item, lastPiece *shardpb.Item, actor string) {
	v := verdict{madeBy: lastPiece.RemadeBy, replaced: lastPiece.Replaced}
	resolutions := []*shardpb.Resolution{v.superseding(ledger.NameOf(item), actor)}
	for _, name := range rs.ledger.openRepeats(c, item.Write, replayKey(item), item) {
		if !resolves(resolutions, name) {
			resolutions = append(resolutions, v.superseding(name, ""))
		}
	}
	rs.close(c, resolutions...)
}

// outOfOrder refuses a replay that might undo a later item, given its operations' stored records.
func (c *change) outOfOrder(item *shardpb.Item, records [][]byte) *pb.Error {
	c.MetHidden = false
	key, overtaken := c.overtaken(item, records)
	// A retry looks like any other write until its item has been filed, and matched with it.
	retriesKnown := c.shardState.LedgerComplete() && c.state.MatchFrom == nil
	switch {
	case overtaken:
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "record %q holds a later stranded write or delete, or one "+
			"that may be, which was made again first; compare the two, and then discard this one or force it alone", key)
	case c.MetHidden:
		return errRestsOnHidden()
	case !retriesKnown && !c.beforeThirdRelease:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a record may hold the retry of a later stranded write, which the "+
			"ledger cannot tell yet; try again once the ledger is complete, or compare this write and force it alone")
	default:
		return nil
	}
}

// overtaken names a record of an item whose state may be that of a later item, given its operations' stored records.
//
// Say a=1 and a=2 are forced in order, and a quota refuses a=1, or a takeover strands its replay. It is then open behind a=2,
// which is closed. To force it now would end on the older write.
func (s *source) overtaken(item *shardpb.Item, records [][]byte) (key string, overtaken bool) {
	w, first := item.Write, s.original(item)
	isEarlier := func(other *shardpb.Item) bool { return comesNoLater(s.original(other), first) }
	// One write may have made several namesakes again. It stands where the first of them does.
	mayBeLater := func(remade []*shardpb.Item) bool { return len(remade) > 0 && !slices.ContainsFunc(remade, isEarlier) }
	// Only a takeover keeps tombstones, and a rescued item may arrive long after they have gone.
	deletesKnown := !ledger.IsRescued(first) && s.judging(first, s.WatchOf(w.Tenant)).deletesKnown
	isLater := func(seq uint64) bool { return mayBeLater(s.remadeBy(w.Tenant, seq)) }
	edited := s.editedBy(w)
	for i, op := range w.Ops {
		last := s.lastWrite(w.Tenant, op.Key, records[i], deletesKnown)
		if records[i] == nil && !deletesKnown && slices.ContainsFunc(s.remadeDeletes(w.Tenant, op.Key), mayBeLater) ||
			slices.ContainsFunc(s.writesMet(w.Tenant, op.Key, last, edited[op.Key]), isLater) {
			return op.Key, true
		}
	}
	return "", false
}

// remadeDeletes returns the items that delete a record and have been made again, grouped by the write that did so.
func (s *source) remadeDeletes(tenant, key string) (groups [][]*shardpb.Item) {
	groupOf := map[uint64]int{}
	s.deletesOf(tenant, key, func(item *shardpb.Item) {
		if item.State != ledger.Replayed && item.State != ledger.Superseded {
			return
		}
		if _, found := groupOf[item.RemadeBy]; !found {
			groupOf[item.RemadeBy], groups = len(groups), append(groups, nil)
		}
		groups[groupOf[item.RemadeBy]] = append(groups[groupOf[item.RemadeBy]], item)
	})
	return groups
}

// comesNoLater reports whether a is known to have been written no later than b. If neither is known to come first, an operator must
// compare them. Add no guess here: a log that goes on from old disks uses its offsets again, an imported tenant begins at any epoch,
// and the ledger lists a rescued item under the epoch of its filing.
func comesNoLater(a, b *shardpb.Item) bool {
	epochA, epochB, atA, atB := writtenEpoch(a), writtenEpoch(b), ledger.EntryOf(a), ledger.EntryOf(b)
	listed, bothEpochs := bytes.Compare(ledger.NameOf(a), ledger.NameOf(b)), epochA != 0 && epochB != 0
	switch {
	case !ledger.IsRescued(a) && !ledger.IsRescued(b):
		return listed <= 0
	case isRaftCommand(a) || isRaftCommand(b):
		// Write.Incarnation has the order in the Raft log. Two histories may share that, so the clocks must agree with it.
		return isRaftCommand(a) && isRaftCommand(b) && a.Origin == b.Origin &&
			a.Write.Incarnation <= b.Write.Incarnation && a.Write.UnixMs <= b.Write.UnixMs
	case bothEpochs && epochA != epochB:
		return epochA < epochB
	default: // Only one incarnation is sure to have used each offset once. Zero stands for an unknown one.
		sameHistory := a.Origin == b.Origin && atA.Incarnation == atB.Incarnation && (atA.Incarnation != 0 || bothEpochs)
		return sameHistory && cmp.Or(cmp.Compare(atA.Offset, atB.Offset), listed) <= 0
	}
}

// writtenEpoch returns the epoch that an item was written under, or zero if that is not known.
func writtenEpoch(item *shardpb.Item) uint64 {
	if ledger.IsRescued(item) {
		return item.WrittenEpoch
	}
	return item.Write.Epoch
}

// isRaftCommand reports whether an item is a request from a Raft log. If it has a place, that is not its own (auditCommands).
// A lost delete has no epoch either, but it has a place, and is incomplete.
func isRaftCommand(item *shardpb.Item) bool {
	return writtenEpoch(item) == 0 && (!ledger.IsPlaced(item) || !item.Write.Incomplete)
}
