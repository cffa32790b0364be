package reads

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// historiesAPage bounds the work of one search, and the size of the command that may follow it.
const historiesAPage = 128

// ShortHistories names the tenants that may lack old epochs which they should show, and the notes of stranded quotas,
// from a portable key on. next is empty after the last page. It blocks.
func (s *Replica) ShortHistories(from []byte) (wanted *shardpb.Histories, next []byte, ok bool) {
	wanted = &shardpb.Histories{}
	ok = s.Look(func(r *Reading) {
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
			if apply.IsShort(t.History) {
				wanted.Tenants = append(wanted.Tenants, &pb.Tenant{Name: string(r.Rest(key))})
			}
			return true
		})
	})
	return wanted, next, ok
}

// Histories returns all that is kept of what the other region has named. It blocks.
func (s *Replica) Histories(wanted *shardpb.Histories) (_ *shardpb.Histories, ok bool) {
	all := &shardpb.Histories{}
	ok = s.Look(func(r *Reading) {
		for _, named := range wanted.GetTenants() {
			t := &pb.Tenant{Name: named.Name, History: r.KeptEpochChanges(named.Name)}
			all.Tenants = append(all.Tenants, t.CloneVT())
		}
		for _, named := range wanted.GetQuotaNotes() {
			note := &shardpb.Histories_QuotaNote{Key: named.Key, Value: r.Get(r.QuotaNoteKey(named))}
			all.QuotaNotes = append(all.QuotaNotes, note.CloneVT())
		}
	})
	return all, ok
}
