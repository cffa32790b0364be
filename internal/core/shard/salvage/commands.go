package salvage

import (
	"cmp"
	"fmt"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// auditCommands is for keys whose logs have trimmed such entries, since no record tells of a delete. A command that
// made no entry which the outbox still has is given the place of the last that was trimmed. If the group turns out to
// have that, it has them all. Otherwise it may have any of them.
func (a *Audit) auditCommands(proposals []replica.Proposal) {
	here, retained := a.own.Region, map[uint64]bool{}
	trimmed := a.own.Position(here, a.own.Outbox.Trimmed)
	a.WritesIn(here, trimmed.Offset+1, func(_ uint64, e *shardpb.Entry) { retained[ledger.RequestOf(e)] = true })
	a.checked()
	for _, p := range proposals {
		for _, item := range a.itemsOf(p) {
			if a.foundRequests[ledger.RequestOf(item.Write)] {
				continue
			}
			if !ledger.IsPlaced(item) && !retained[ledger.RequestOf(item.Write)] {
				item.LogIncarnation = trimmed.Incarnation
				item.LogOffset = trimmed.Offset
				item.MayBeInForce = true
			}
			if ledger.IsPlaced(item) && item.LogOffset <= a.own.Log(item.Origin).Trimmed &&
				a.owes(a.own.Position(item.Origin, item.LogOffset)) {
				a.SetAside(item)
			}
		}
	}
}

// itemsOf returns the writes and the creations in a proposal.
func (a *Audit) itemsOf(p replica.Proposal) []*shardpb.Item {
	items, err := ItemsOf(a.kinds, p, a.own.Region)
	a.Survives(err)
	return items
}

// ItemsOf returns the writes and the creations in one proposal, with their documents still compressed.
func ItemsOf(kinds Kinds, p replica.Proposal, here pb.Region) ([]*shardpb.Item, error) {
	x := extraction{kinds: kinds}
	items := x.itemsOf(p, here)
	return items, x.Err
}

// FromProposals yields the writes in commands that a Raft log has given up, each as an encoded Item.
//
// It decompresses the documents whose dictionary is among the proposals, and leaves the others to the leader. It must
// not need this replica's store: one that was erased and is then placed elsewhere is never sent another.
func FromProposals(
	kinds Kinds, here pb.Region, proposals []replica.Proposal, level release.Level, yield func(replica.Extracted),
) error {
	x := extraction{kinds: kinds, withDecisions: level >= release.RelayedDecisions}
	// All dictionaries are gathered first, since the intact copy of one may come after its first use.
	items := make([][]*shardpb.Item, len(proposals))
	for i, p := range proposals {
		items[i] = x.itemsOf(p, here)
	}
	decompress := x.Decompressor(func(tenant string, id compression.ID) []byte {
		return x.stored[keyspace.DictionaryName{Tenant: tenant, Id: id}]
	})
	for i := range items {
		var command shardpb.Command
		x.Check(command.UnmarshalVTUnsafe(proposals[i].Data))
		for _, item := range items[i] {
			decompress(item)
			yield(replica.Extracted{
				Proposal:   i,
				HistoryTag: command.RestartId,
				Write:      codec.Encode(item),
				Relayed:    item.Origin != here,
			})
		}
	}
	return x.Err
}

// extraction has the dictionaries that were given up with the writes. Its source has no store, and only keeps the first
// error.
type extraction struct {
	keyspace.Source
	kinds  Kinds
	stored map[keyspace.DictionaryName][]byte
	// withDecisions has a batch give its quotas and discards too.
	withDecisions bool
}

func (x *extraction) keep(tenant string, stored []byte) {
	if x.stored == nil {
		x.stored = map[keyspace.DictionaryName][]byte{}
	}
	x.stored[keyspace.DictionaryName{Tenant: tenant, Id: compression.IDOf(stored)}] = stored
}

// itemsOf returns the writes and the creations in a command. Those of a batch have their positions in the other
// region's log.
func (x *extraction) itemsOf(p replica.Proposal, here pb.Region) (items []*shardpb.Item) {
	var command shardpb.Command
	x.Check(command.UnmarshalVTUnsafe(p.Data))
	e := &shardpb.Entry{UnixMs: command.UnixMs, Incarnation: p.Order, Fingerprint: command.Fingerprint}
	switch body := command.Body.(type) {
	case *shardpb.Command_Commit:
		if offered := command.Offered.GetStored(); offered != nil {
			x.keep(body.Commit.Tenant, offered)
			x.LoosenOffered(offered, body.Commit.Ops)
		}
		x.Check(ledger.TakeCommand(e, body.Commit))
	case *shardpb.Command_Create:
		e.Kind, e.Tenant = shardpb.Kind_KIND_CREATION, body.Create.Tenant
		e.Handovers = []*shardpb.Handover{{Tenant: e.Tenant, Home: body.Create.Home, Creation: body.Create.Creation}}
	case *shardpb.Command_Batch:
		return x.itemsOfBatch(body.Batch)
	case *shardpb.Command_TenantDictionary:
		x.keep(body.TenantDictionary.Tenant, body.TenantDictionary.Stored)
		return nil
	case nil:
		x.Check(fmt.Errorf("a command is %w", keyspace.ErrUnknownKind))
		return nil
	default: // TestEveryCommandIsRescuedOrKnownNotToBe lists these.
		return nil
	}
	to := cmp.Or(command.Scope, command.ProposedFor)
	return []*shardpb.Item{{
		Write: e, Origin: here, Offset: command.Id, FirstHome: to.GetFirstHome(), Creation: to.GetCreation(),
		BaseEpoch: command.GetCreate().GetAfterEpoch(),
	}}
}

func (x *extraction) itemsOfBatch(b *shardpb.Batch) (items []*shardpb.Item) {
	incarnation := b.Follows
	for i, raw := range b.Entries {
		var e shardpb.Entry
		x.Check(e.UnmarshalVTUnsafe(raw))
		for _, stored := range e.Dictionaries {
			x.keep(e.Tenant, stored)
		}
		incarnation = cmp.Or(e.Incarnation, incarnation)
		isItem, err := x.kinds.NameItem(&e)
		x.Check(err)
		p := ownership.Position{
			Origin: b.Origin, Incarnation: incarnation, Offset: b.First + uint64(i), Term: ownership.Term(b.Term),
		}
		if isItem {
			items = append(items, ledger.PlacedItem(p, &e))
		}
		if x.withDecisions {
			items = append(items, x.decisionsIn(p, &e)...)
		}
	}
	return items
}
