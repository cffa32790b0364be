package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Before release 0.3.0, a handover pushed an old epoch out of its tenant's history, and a rejoin that undid it could
// not bring that back. The other region never had the handover, and so still has the epoch. The leader fetches it from
// there (mirror/short_histories.go).
//
// So it does with the later of two stranded changes of quota that had one key. Release 0.1.0 noted the earlier in the
// region that was deposed.

// historiesAPage bounds the work of one search, and the size of the command that may follow it.
const historiesAPage = 128

// ShortHistories names the tenants that may lack old epochs which they should show, and the notes of stranded quotas,
// from a portable key on. next is empty after the last page. It blocks.
func (s *readable) ShortHistories(from []byte) (wanted *shardpb.Histories, next []byte, ok bool) {
	wanted = &shardpb.Histories{}
	ok = s.look(func(r *reading) {
		start, _ := r.Table(schema.History)
		_, end := r.Table(schema.StrandedQuotaKeys) // the next table
		if len(from) > 0 {
			start = r.Local(from)
		}
		seen := 0
		r.Scan(start, end, func(key, value []byte) bool {
			if seen == historiesAPage {
				next = r.Portable(key)
				return false
			}
			seen++
			if r.TableOf(key) == schema.StrandedQuotaKeys {
				note := &shardpb.Histories_QuotaNote{Key: slices.Clone(r.Rest(key))}
				wanted.QuotaNotes = append(wanted.QuotaNotes, note)
				return true
			}
			var t pb.Tenant
			r.Check(t.UnmarshalVTUnsafe(value))
			if isShort(t.History) {
				wanted.Tenants = append(wanted.Tenants, &pb.Tenant{Name: string(r.Rest(key))})
			}
			return true
		})
	})
	return wanted, next, ok
}

func isShort(history []*pb.EpochChange) bool {
	return len(history) > 0 && len(history) < epochsShown && history[0].Cause != pb.KindCreation
}

// Histories returns all that is kept of what the other region has named. It blocks.
func (s *readable) Histories(wanted *shardpb.Histories) (_ *shardpb.Histories, ok bool) {
	all := &shardpb.Histories{}
	ok = s.look(func(r *reading) {
		for _, named := range wanted.GetTenants() {
			t := &pb.Tenant{Name: named.Name, History: r.keptHistory(named.Name)}
			all.Tenants = append(all.Tenants, t.CloneVT())
		}
		for _, named := range wanted.GetQuotaNotes() {
			note := &shardpb.Histories_QuotaNote{Key: named.Key, Value: r.Get(r.quotaNoteKey(named))}
			all.QuotaNotes = append(all.QuotaNotes, note.CloneVT())
		}
	})
	return all, ok
}

func (s *source) quotaNoteKey(note *shardpb.Histories_QuotaNote) []byte {
	return s.Named(schema.StrandedQuotaKeys, string(note.Key))
}

// extendHistories takes the epochs that the other region has before the first that is kept here. A history that lacks
// that one may be a namesake's.
func (ef *effects) extendHistories(c *change, theirs *shardpb.Histories) {
	if !c.shardState.Readable() {
		return
	}
	for _, note := range theirs.QuotaNotes {
		c.takeLaterQuotaNote(note)
	}
	for _, t := range theirs.Tenants {
		own := c.keptHistory(t.Name)
		if !isShort(own) {
			continue
		}
		first := slices.IndexFunc(t.History, func(e *pb.EpochChange) bool { return proto.Equal(e, own[0]) })
		if first > 0 {
			ef.setHistory(c, t.Name, slices.Concat(t.History[:first], own))
		}
	}
}

// takeLaterQuotaNote adds none, since its tenant may have been purged meanwhile.
func (c *change) takeLaterQuotaNote(note *shardpb.Histories_QuotaNote) {
	key, theirs := c.quotaNoteKey(note), &shardpb.Decision{}
	keyspace.Uvarints(note.Value, &theirs.Term, &theirs.Serial)
	if own := c.Get(key); own != nil && cameBefore(own, theirs) {
		c.set(key, note.Value)
	}
}
