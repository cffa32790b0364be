package cache

import (
	"cmp"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// View is what readers off the loop know of a shard. It is never changed once published.
type View struct {
	*ownership.ShardState
	Spans          Spans
	Gist           Gist
	Keys           keyspace.Keys
	Dictionaries   *keyspace.Dictionaries // of the same bank
	Ready, Leading bool
	History        uint64
	// Interruptions rises whenever the records stop being fit to show. A read counts only if there
	// was none while it ran, so nobody sees a tenant half undone or half replaced.
	Interruptions uint64
	// Purges rises whenever a tenant's records are dropped, so that a read which has found it live starts over.
	Purges       uint64
	HasDeletions bool
	Level        release.Level

	// A get needs none of the rest.
	Takeovers      []*TakeoverRecord
	Losses         []*shardpb.LossRecord
	StrandedOpen   uint64
	StrandedStates uint32
	// IdempotencyGeneration is the newest.
	IdempotencyGeneration uint32
	HeldGenerations       *shardpb.HeldGenerations
	// OldKeys ends the writes whose keys have expired, or are about to.
	OldKeys *shardpb.LogEnds
	// Doubts names the writes whose keys are answered from only for a tenant that this region owns.
	Doubts  *shardpb.KeyDoubts
	Sending SendersKeys
	// Delivered is how far the replicas know that the other region has the outbox.
	Delivered uint64
	// Common is the offset of the outbox after which a salvage begins.
	Common            uint64
	SalvagesCompactly bool
}

func (v *View) FitToRead() bool { return v.Ready && v.Gist.readable }

// Withheld refuses what comes from the other region while the inbox may be behind what it once showed.
func (v *View) Withheld(from pb.Region) *pb.Error {
	if from == v.Gist.region || !v.Gist.regaining {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "%s restarted and is catching up with %s; try again, or read there", v.Region.Name(), v.Region.Other().Name())
}

// TrueOwner corrects the owner in a tenant's row for a takeover whose entry is still on its way, or that has yet to claim it.
func (v *View) TrueOwner(recorded pb.Region) pb.Region {
	if v.CatchingUp() {
		return v.Gist.region.Other()
	}
	return cmp.Or(v.Gist.claimant, recorded)
}

// AgeSeconds is never zero, which an entry of an earlier release has.
func AgeSeconds(state *shardpb.State) uint64 { return state.AgeMs/1000 + 1 }

// SendersKeys is what a batch says of its sender's keys.
type SendersKeys struct{ AgeSeconds, Shared uint64 }

// SendersKeysOf shares no more keys while an expiry is under way, since some of those that are delivered now may have
// expired before.
func SendersKeysOf(state *shardpb.State) SendersKeys {
	keys := SendersKeys{AgeSeconds: AgeSeconds(state)}
	if state.KeysDue == nil && state.KeysExpiring == nil {
		keys.Shared = state.GetShardState().GetUndoFloor()
	}
	return keys
}

// MayList reports whether the ledger may have an item in a state, so that it is worth a scan.
func (v *View) MayList(state pb.StrandedState) bool {
	switch state {
	case ledger.Replayed, ledger.Discarded, ledger.Superseded:
		return v.StrandedStates&(1<<state) != 0
	case ledger.Open:
		return v.StrandedOpen > 0
	}
	return true
}

// LostCreations returns items for the tenants among what a replica has set aside.
func (v *View) LostCreations(setAside []*shardpb.Item) (creations []*shardpb.Item) {
	for _, tenant := range setAside {
		if ledger.IsCreation(tenant) {
			item := ledger.PlacedItem(lastLacked(v.ShardState, tenant.Known), tenant.Write)
			item.Write.Fingerprint = xxh3.Hash(codec.Encode(tenant.Write.Handovers[0]))
			item.Write.Incarnation = 0
			item.Offset = item.Write.Fingerprint
			item.MayBeInForce = false
			creations = append(creations, item)
		}
	}
	return creations
}

// DeleteOf returns the delete of a record that a replica lacked, or nil if its logs never had that record in force. The item sorts
// with that replica's last write and before any later one, and is the same request whichever replica it comes from.
func (v *View) DeleteOf(name string, rec keyspace.Record, known *ownership.ShardState) *shardpb.Item {
	if !rec.Origin.Valid() {
		return nil // It is a stand-in, or damaged.
	}
	put, log := v.Position(rec.Origin, rec.Offset), known.Log(rec.Origin)
	if !log.Has(put.Incarnation, put.Offset) || log.StrandingOf(put.Incarnation, put.Offset) != nil {
		return nil
	}
	return LostDelete(v.ShardState, name, put, known)
}

func LostDelete(now *ownership.ShardState, name string, put ownership.Position, known *ownership.ShardState) *shardpb.Item {
	tenant, key, _ := strings.Cut(name, "\x00")
	item := ledger.PlacedItem(lastLacked(now, known), &shardpb.Entry{
		Tenant: tenant, Ops: []*pb.Op{{Key: key}}, Fingerprint: xxh3.HashString("delete " + put.ETag() + key), Incomplete: true,
	})
	item.Write.Incarnation, item.Offset = item.LogOffset, item.Write.Fingerprint
	return item
}

// lastLacked returns a place for what a replica had, and no entry tells of: the end of one of its logs, which the shard lacks.
func lastLacked(now, known *ownership.ShardState) ownership.Position {
	origin := known.Region
	if now.Log(origin).Extends(known.Outbox) && !now.Log(origin.Other()).Extends(known.Inbox) {
		origin = origin.Other()
	}
	return known.Position(origin, known.Log(origin).End)
}

// Authenticate counts a damaged token as forged.
func (v *View) Authenticate(tenant, token string) (ownership.Position, ownership.Authenticity) {
	p, ok := ownership.ParseToken(tenant, token)
	if !ok {
		return p, ownership.Forged
	}
	return p, v.Log(p.Origin).Authenticate(tenant, token, p)
}

// FateOfLogMark differs from a token's in that a reader whose place is in the log, but stranded, reads on to the rejoin.
// And one whose offset another entry has must not be given what follows that entry, whichever history is kept.
func (v *View) FateOfLogMark(p ownership.Position) ownership.Fate {
	switch log := v.Log(p.Origin); {
	case p.Incarnation == 0 || log.Has(p.Incarnation, p.Offset):
		return ownership.Served
	case p.Offset <= log.End && log.StrandingOf(p.Incarnation, p.Offset) == nil:
		return ownership.Lost
	default:
		return v.Fate(p)
	}
}

// MayYetArrive reports whether an item is of the other region's log, and that region may still have it to send.
func (v *View) MayYetArrive(item *shardpb.Item) bool {
	p := ownership.Position{Origin: item.Origin, Incarnation: item.LogIncarnation, Offset: item.LogOffset, Term: ownership.Term(item.Write.Term)}
	if p.Origin == v.Region || !ledger.IsPlaced(item) || v.Inbox.Has(p.Incarnation, p.Offset) {
		return false
	}
	return v.Regaining() || v.ForkOpen() || v.Fate(p) == ownership.NotYet && p.Incarnation == v.Inbox.Head().Incarnation
}

type TakeoverRecord = shardpb.TakeoverRecord
