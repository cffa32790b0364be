package apply

import (
	"bytes"
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// creationKind makes a tenant, by its one handover. rules/ledger_creations.go says what becomes of one that is stranded.
type creationKind struct{}

func (creationKind) check(e *shardpb.Entry) error {
	if len(e.Handovers) == 0 {
		return errors.New("it creates no tenant")
	}
	return nil
}

func (creationKind) strand(_ *Change, _ *ledgerWriter, in *ownership.Stranding, _ pb.Region, _ *shardpb.Entry) {
	in.Creations++
}

// answer makes the settings that awaited the tenant, since the creation may have crossed those on the link.
func (creationKind) answer(c *Change, _ *ledgerWriter, f *filing, e *shardpb.Entry) {
	f.lost = append(f.lost, c.deferredFor(e.Handovers[0])...)
}

func (k creationKind) answerStranded(c *Change, l *ledgerWriter, f *filing, _ ownership.Position, e *shardpb.Entry) {
	h := e.Handovers[0]
	f.noteBase(h.Tenant, keyspace.BaseEpoch(h.Epoch, e.EpochBumps))
	k.answer(c, l, f, e)
}

func (k creationKind) recover(a *salvage.Audit, p ownership.Position, e *shardpb.Entry, found bool) {
	k.name(e)
	a.NoteCreation(e.Handovers[0])
	a.SetAsideEntry(p, e, found)
}

func (k creationKind) item() itemKind { return k }

func (creationKind) name(e *shardpb.Entry) {
	e.Tenant, e.Epoch = e.Handovers[0].Tenant, e.Handovers[0].Epoch
}

func (creationKind) index(c *Change, l *ledgerWriter, name []byte, item *shardpb.Item) {
	l.watchItem(c, item, func(w *shardpb.Watch) {
		i, _ := slices.BinarySearchFunc(w.Creations, name, bytes.Compare)
		w.Creations = slices.Insert(w.Creations, i, name)
	})
}

func (creationKind) replay(c *Change, rs *resolver, item *shardpb.Item, v rules.Verdict, r *shardpb.Resolve) *pb.Error {
	conflict := v.Refusal(r.Request)
	switch {
	case conflict != nil:
		return conflict
	case r.Request.GetIfCurrent() != "":
		return pb.Errorf(pb.Code_CODE_INVALID, "a creation has no records, and takes no if_current")
	case v.Conflict == rules.ConflictTenant && r.Request.InOrder:
		return errCreatedAgain(item.Write.Tenant,
			"if the two are one, force its creation alone, and otherwise discard it and its writes")
	case v.Conflict == rules.ConflictTenant && !c.ShardState.LedgerComplete() && !c.BeforeThirdRelease:
		return c.errMayBeDeleted(item.Write.Tenant)
	default:
		rs.replayCreation(c, item, r)
		return nil
	}
}

func errCreatedAgain(tenant, advice string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED,
		"tenant %q was created again, and may be somebody else's; %s", tenant, advice)
}

func (creationKind) misfit(*Change, pb.Region, *shardpb.Entry) error                 { return nil }
func (creationKind) enact(*Change, *ledgerWriter, pb.Region, uint64, *shardpb.Entry) {}
func (creationKind) retract(*Change, *ledgerWriter, *shardpb.Entry)                  {}
func (creationKind) setting() settingKind                                            { return nil }
