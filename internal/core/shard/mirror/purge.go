package mirror

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// purging is what a leader keeps of its shard's purges (shard/apply/purge.go). Its successor may have a count recorded again.
type purging struct {
	auditing bool
	// audited has, by tenant, the writes that the audit trail has counted, and the shard has not been told so.
	audited map[string]uint64
}

// purge takes the next step of the first purge that has one. A step that met a lost item would hold every replica.
func (s *stream) purge() {
	if len(s.shard.State().Purges) == 0 || s.shard.AwaitsItem() {
		return
	}
	for _, p := range s.shard.DuePurges(s.delivered) {
		if s.purging.audited[p.Tenant] >= shard.Unaudited(p) {
			s.stepPurge(p.CloneVT())
			return
		}
		s.auditErased(p.Tenant, shard.Unaudited(p)-s.purging.audited[p.Tenant])
	}
}

func (s *stream) blankLogs() {
	if !s.tending && s.shard.State().Blanking != nil && s.shard.ShardState().Readable() {
		s.step(shard.BlankStep)
	}
}

func (s *stream) stepPurge(p *shardpb.Purge) {
	s.step(func(items uint32) *shardpb.Command {
		audited := s.purging.audited[p.Tenant]
		delete(s.purging.audited, p.Tenant)
		s.shard.Delivered(s.delivered)
		return shard.PurgeStep(p, items, audited)
	})
}

func (s *stream) auditErased(tenant string, writes uint64) {
	if s.purging.auditing {
		return
	}
	if s.purging.audited == nil {
		s.purging.audited = map[string]uint64{}
	}
	s.purging.auditing = true
	s.mirror.Audit(tenant, writes, func(recorded bool) {
		s.purging.auditing = false
		if recorded {
			s.purging.audited[tenant] += writes
		}
	})
}
