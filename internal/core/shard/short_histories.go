package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Before release 0.3.0, a handover pushed an old epoch out of its tenant's history, and a rejoin that undid it could
// not bring that back. The other region never had the handover, and so still has the epoch. The leader fetches it from
// there (mirror/short_histories.go).

// historiesAPage bounds the work of one search, and the size of the command that may follow it.
const historiesAPage = 128

// ShortHistories names the tenants, from one on, that may lack old epochs which they should show. next is empty after
// the last page. It blocks.
func (s *Shard) ShortHistories(from string) (tenants []string, next string, ok bool) {
	ok = s.look(func(r *reading) {
		_, end := r.Table(schema.History)
		seen := 0
		r.Scan(r.Named(schema.History, from), end, func(key, value []byte) bool {
			name := string(r.Rest(key))
			if seen == historiesAPage {
				next = name
				return false
			}
			seen++
			var t pb.Tenant
			r.Check(t.UnmarshalVTUnsafe(value))
			if isShort(t.History) {
				tenants = append(tenants, name)
			}
			return true
		})
	})
	return tenants, next, ok
}

func isShort(history []*pb.EpochChange) bool {
	return len(history) > 0 && len(history) < epochsShown && history[0].Cause != pb.KindCreation
}

// Histories returns all that is kept of some tenants' epochs. It blocks.
func (s *Shard) Histories(tenants []string) (_ *shardpb.Histories, ok bool) {
	all := &shardpb.Histories{}
	ok = s.look(func(r *reading) {
		for _, name := range tenants {
			t := &pb.Tenant{Name: name, History: r.keptHistory(name)}
			all.Tenants = append(all.Tenants, t.CloneVT())
		}
	})
	return all, ok
}

// extendHistories takes the epochs that the other region has before the first that is kept here. A history that lacks
// that one may be a namesake's.
func (ef *effects) extendHistories(c *change, theirs *shardpb.Histories) {
	for _, t := range theirs.Tenants {
		own := c.keptHistory(t.Name)
		if !c.shardState.Readable() || !isShort(own) {
			continue
		}
		first := slices.IndexFunc(t.History, func(e *pb.EpochChange) bool { return proto.Equal(e, own[0]) })
		if first > 0 {
			ef.setHistory(c, t.Name, slices.Concat(t.History[:first], own))
		}
	}
}
