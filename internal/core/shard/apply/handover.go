package apply

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// EpochsKept is what is stored of it after a handover that cannot be undone here.
const EpochsKept = rules.EpochsShown + 16

// handoverWriter judges the commands that create a tenant, move it or raise its epoch, and appends their handovers to
// the outbox.
type handoverWriter struct {
	ledger *ledgerWriter
	outbox *outboxWriter
}

// create makes a tenant, if this region owns the uncreated tenants.
func (w *handoverWriter) create(c *Change, r *shardpb.Create) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	if c.beingDeleted(r.Tenant) {
		return Refused(errBeingDeleted(r.Tenant))
	}
	created := !c.current(r.Tenant).Exists()
	if created {
		if c.current(keyspace.Uncreated).Owner != c.Here {
			return Result{Elsewhere: true}
		}
		if e := c.mayRevive(r); e != nil {
			return Refused(e)
		}
		if e := w.takeRoom(c, r); e != nil {
			return Refused(e)
		}
		r.Creation = c.uncondemned(r.Tenant, keyspace.Identity{FirstHome: r.Home, Creation: r.Creation}).Creation
		owner := r.Home
		// Only its owner can make the settings that await it, and a takeover could come before the other region has.
		if r.OtherDeposed || c.ShardState.ForkOpen() ||
			len(c.deferredFor(&shardpb.Handover{Tenant: r.Tenant, Home: r.Home, Creation: r.Creation})) > 0 {
			owner = c.Here
		}
		// A takeover may have undone an earlier tenant of this name. Start above the epoch it began with.
		used := r.AfterEpoch + c.epochsOfTakeovers()
		// An import may have begun that tenant at any epoch.
		undone, _ := c.Undone(r.Tenant)
		stranded := max(c.StrandedEpoch(r.Tenant), undone)
		used = max(used, c.aboveStranded(stranded, c.lastStrandedCreation(r.Tenant)))
		epoch := ownership.NextEpoch(max(used, c.aboveDeleted(r.Tenant)), owner)
		h := &shardpb.Handover{Tenant: r.Tenant, Home: r.Home, Owner: owner, Epoch: epoch, Creation: r.Creation}
		w.appendCreation(c, h, c.indexesOfCreation(h, r.Indexes))
	}
	t := c.current(r.Tenant)
	if r.Home != t.Home && r.Home != t.FirstHome {
		return Refused(pb.Errorf(pb.Code_CODE_CONFLICT, "tenant %q exists, with its home in %s; move it to change that",
			r.Tenant, t.Home.Name()))
	}
	indexes := &indexWriter{outbox: w.outbox}
	var answer Result
	switch {
	case created && t.Owner == c.Here:
		indexes.settleCreated(c, r.Tenant, t.Identity())
	case created || r.Indexes == nil:
	case t.Owner != c.Here:
		return Result{Elsewhere: true}
	default:
		if answer = indexes.carryOut(c, r.Tenant, r.Indexes); answer.Response != nil {
			return answer
		}
	}
	t = c.current(r.Tenant)
	response := &pb.CreateTenantResponse{
		Tenant: c.Shard.DescribeTenant(r.Tenant, t), Created: created, Made: c.describeCreation(r.Tenant),
	}
	response.Tenant.Indexes = c.describeAsked(r.Tenant, r.Indexes)
	answer.Response = &pb.Response{Body: &pb.Response_CreateTenant{CreateTenant: response}}
	// The answer waits until the creation is safe, and until the tenant's owner has heard of it.
	mayBeUnsafe := t.Seq == 0 && c.Allows(release.Rolling)
	if t.LastOrigin == c.Here && (mayBeUnsafe || t.Owner != c.Here) {
		answer.Offset = max(answer.Offset, t.LastOffset)
	}
	return answer
}

// mayRevive refuses a restore's creation that may bring back a deleted tenant.
func (c *Change) mayRevive(r *shardpb.Create) *pb.Error {
	switch {
	case r.UnlessDeleted && (c.HasCondemned(r.Tenant) || c.DeletionOf(r.Tenant) != nil):
		return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "a tenant named %q was deleted", r.Tenant)
	case r.UnlessRegionAway && !c.ShardState.LedgerComplete():
		return pb.Errorf(pb.Code_CODE_CONFLICT,
			"a region that was taken over may have deleted %q; wait until it has rejoined, or name the tenant", r.Tenant)
	}
	return nil
}

// describeCreation returns the token of a tenant's creation. It is nil after the first write, which the tenant's row
// then names.
func (c *Change) describeCreation(tenant string) *pb.CommitResponse {
	t := c.current(tenant)
	if !t.Exists() || t.Seq != 0 {
		return nil
	}
	made := c.describeCommit(tenant, &keyspace.IdempotencyRecord{
		Origin: t.LastOrigin, Offset: t.LastOffset, Epoch: t.FirstEpoch,
	})
	made.Etag = ""
	return made
}

// move hands tenants over in one entry. This region stops writing them as the entry is applied, and
// the other starts when its inbox reaches the entry, after every write that came before.
func (w *handoverWriter) move(c *Change, m *shardpb.Move) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	earlier := FindOrder(c.State.Orders, m)
	if earlier != nil && !c.continues(earlier, m) {
		return c.outcomeOf(earlier)
	}
	outdated := m.Term != 0 && m.Term != c.ShardState.Term
	switch {
	case earlier == nil && m.Term != 0 && forgotOrdersSince(c.State.Orders, m.LastOrder):
		return Refused(pb.Errorf(pb.Code_CODE_NOT_FOUND, "it has had too many orders since to remember this one"))
	case outdated && m.To == c.Here && len(c.State.Losses) > 0:
		// A change of homes alone does not wait for the other region, and a returning disk would make it again.
		return Refused(pb.Errorf(pb.Code_CODE_NOT_FOUND, "it may have lost the order with its disks"))
	case outdated || m.Cancel:
		return w.cancel(c, m, earlier.GetTenants())
	}
	if c.ShardState.ForkOpen() && m.To != c.Here {
		return Refused(pb.Errorf(pb.Code_CODE_CONFLICT,
			"%s was taken over and has not finished rejoining; wait until its status is serving", m.To.Name()))
	}
	order := &shardpb.OrderRecord{Order: m.Order, OnlyHomes: m.To == c.Here, EarlierTenants: earlier.GetTenants()}
	handovers, e := w.plan(c, m)
	switch {
	case e != nil:
		return Refused(e)
	case !m.Failback:
		order.Tenants = uint64(len(m.Tenants))
	case m.DryRun:
		order.Tenants = uint64(c.Census.Away)
	default:
		handovers, order.ContinuesFrom = w.planFailback(c, m, earlier.GetContinuesFrom())
		order.Tenants = order.EarlierTenants + countTenants(handovers)
	}
	return w.carryOut(c, m, order, handovers)
}

// carryOut appends the entry of a move that has been judged, and remembers its order.
func (w *handoverWriter) carryOut(
	c *Change, m *shardpb.Move, order *shardpb.OrderRecord, handovers []*shardpb.Handover,
) Result {
	done := Result{Tenants: order.Tenants, Unfinished: order.ContinuesFrom != nil}
	if n := len(c.State.Orders); m.DryRun && n > 0 {
		done.LastOrder = c.State.Orders[n-1].Order
	}
	if !m.DryRun && m.To != c.Here {
		done.Offset = c.ShardState.Outbox.End // an earlier move may have given the tenants up, and still be on its way
	}
	// An order that finds its tenants gone is remembered too, or a repeat of it would give up those that have come back
	// since.
	homes := c.homesDecidedBy(m)
	changes := len(handovers)+len(homes) > 0 || done.Unfinished || FindOrder(c.State.Orders, m) != nil
	if m.DryRun || !changes && (m.Term == 0 || m.To == c.Here) {
		return done
	}
	if e := c.awaitsBump(); e != nil && m.To == c.Here && len(homes) > 0 {
		// Any other move is done only once the other region has it, and the bump.
		return Refused(e)
	}
	for _, h := range handovers {
		c.catchUpNumbers(h)
	}
	e := &shardpb.Entry{Kind: shardpb.Kind_KIND_MOVE, Handovers: handovers, Settings: homes, Order: bareOrder(order)}
	offset := w.outbox.append(c, e)
	if m.To != c.Here {
		done.Offset = offset
	}
	order.Offset = done.Offset
	order.Term = c.ShardState.Term
	order.InboxKey = m.InboxKey
	w.rememberOrder(c, order, handovers)
	return done
}

// plan returns the handovers of the tenants that a move names.
func (w *handoverWriter) plan(c *Change, m *shardpb.Move) (handovers []*shardpb.Handover, _ *pb.Error) {
	tenants := c.rowsOf(slices.Compact(slices.Sorted(slices.Values(m.Tenants)))...)
	for _, t := range tenants {
		switch name := t.Name; {
		case !t.Live():
			return nil, NoSuchTenant(name)
		case t.Owner == m.To && t.Home == m.To:
		case t.Owner != c.Here:
			return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "tenant %q is owned by %s; ask that region to move it", name,
				t.Owner.Name())
		case t.Owner == m.To:
			handovers = append(handovers, t.HandOver(name, m.To, m.To, t.Epoch))
		default:
			handovers = append(handovers, t.HandOver(name, m.To, m.To, ownership.NextEpoch(t.Epoch, m.To)))
		}
	}
	return handovers, nil
}

func (ef *effects) enactHandover(c *Change, origin pb.Region, offset uint64, e *shardpb.Entry, h *shardpb.Handover) {
	t := c.Edit(h.Tenant)
	if origin == c.Here {
		c.mustRaiseEpoch(t, h)
	}
	t.ImportedEpochs += h.ImportedEpochs
	if h.WasEpoch == 0 {
		t.FirstHome = h.Home
		t.LastOrigin = origin
		t.LastOffset = offset
		t.Creation = h.Creation
		t.FirstEpoch = h.Epoch
		t.ReplayedEpoch = h.ReplayedEpoch
		t.FirstEpochBumps = e.EpochBumps
		c.HandoverBytes += HandoverBytes(h.Tenant)
		ef.ledger.watchCreated(c, h.Tenant, c.ShardState.Position(origin, offset).Term)
		c.succeedDeleted(t, h)
	}
	t.Home = h.Home
	t.Owner = h.Owner
	t.Epoch = h.Epoch
	if h.Numbers != nil {
		c.store(c.Named(schema.Sequences, h.Tenant), h.Numbers.Now)
	}
	c.inheritIndexing(h.Tenant, t)
	if h.Epoch != h.WasEpoch {
		c.checkRise(t)
		change := &pb.EpochChange{Epoch: h.Epoch, Owner: h.Owner, AfterSeq: t.Seq, Cause: rules.KindName(e.Kind), UnixMs: e.UnixMs}
		ef.setEpochChanges(c, h.Tenant, c.trimEpochChanges(origin, append(c.KeptEpochChanges(h.Tenant), change)))
	}
}

// trimEpochChanges drops no epoch for a handover of this region's. A takeover may undo any number of those, and could not
// bring back what they had pushed out. A region makes several in a row only by epoch bumps and takeovers.
func (c *Change) trimEpochChanges(origin pb.Region, history []*pb.EpochChange) []*pb.EpochChange {
	switch {
	case !c.AfterFirstRelease:
		return rules.LastOf(history, rules.EpochsShown)
	case origin == c.Here && !c.BeforeThirdRelease:
		return history
	case c.Allows(release.CreationsKept) && history[0].Cause == pb.KindCreation:
		return slices.Concat(history[:1], rules.LastOf(history[1:], EpochsKept))
	default:
		return rules.LastOf(history, EpochsKept)
	}
}

func (ef *effects) retractHandover(c *Change, h *shardpb.Handover) {
	t := c.Edit(h.Tenant)
	t.Home = h.WasHome
	t.Owner = h.WasOwner
	t.Epoch = h.WasEpoch
	if h.Numbers != nil {
		c.putNumbersBack(h.Tenant, h.Numbers)
	}
	c.inheritIndexing(h.Tenant, t)
	t.ImportedEpochs -= h.ImportedEpochs
	base := h.RestoredBase
	if h.WasEpoch == 0 {
		base = keyspace.BaseEpoch(t.FirstEpoch, t.FirstEpochBumps)
		c.HandoverBytes -= HandoverBytes(h.Tenant)
		ef.ledger.unwatchCreated(c, h.Tenant)
		c.undoCondemned(h.Tenant)
		t.Dictionary, t.Predecessor = keyspace.TenantDictionary{}, keyspace.LogEnds{} // as on a replica that has not cached the row
	}
	undone := func(e *pb.EpochChange) bool { return e.Epoch > h.WasEpoch }
	ef.setEpochChanges(c, h.Tenant, slices.DeleteFunc(c.KeptEpochChanges(h.Tenant), undone))
	c.noteUndone(h.Tenant, h.Epoch, base)
}

// noteUndone is also for a creation that was lost, and has been rescued.
func (c *Change) noteUndone(tenant string, epoch, base uint64) {
	hadEpoch, hadBase := c.Undone(tenant)
	c.Set(c.Named(schema.UndoneEpochs, tenant),
		binary.AppendUvarint(binary.AppendUvarint(nil, max(epoch, hadEpoch)), max(base, hadBase)))
}

func (ef *effects) setEpochChanges(c *Change, tenant string, history []*pb.EpochChange) {
	c.Set(c.Named(schema.History, tenant), codec.Encode(&pb.Tenant{History: history}))
}

func countTenants(handovers []*shardpb.Handover) (n uint64) {
	for _, h := range handovers {
		if h.Tenant != keyspace.Uncreated {
			n++
		}
	}
	return n
}
