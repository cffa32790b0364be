package apply

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An upgrade that stopped the cluster had each replica apply the old log again, from a checkpoint of its own. Those
// that applied more of it have set fields of the state which the old release did not have. So sound replicas may differ
// in their states, and nothing on their disks says in which fields.
//
// Once the shard is at release.Rolling, the replicas therefore take their leader's state, once. From that command on
// they compare all of it (checksum.go).
//
// The leader's state is right only for the very next entry. So the state counts entries until it is aligned, and a copy
// with another count is ignored.

// countUnaligned follows each entry.
func (c *Change) countUnaligned() {
	if !c.State.Aligned && c.Allows(release.Rolling) {
		c.State.EntriesUnaligned++
		c.Restated = true
	}
}

// align takes the state that a command carries, before anything else of that command. A replica that differs in its
// outline has really diverged. It keeps its own state, and a comparison finds it.
func (c *Change) align(encoded []byte) {
	if len(encoded) == 0 || c.holes != nil {
		return
	}
	leaders := &shardpb.State{}
	c.Check(leaders.UnmarshalVT(encoded))
	if c.Err != nil || leaders.EntriesUnaligned != c.State.EntriesUnaligned ||
		ChecksumOfOutline(leaders) != ChecksumOfOutline(c.State) {
		return
	}
	c.State.Reset()
	c.Check(c.State.UnmarshalVT(encoded))
	c.ShardState = c.State.ShardState
	c.State.Aligned, c.State.EntriesUnaligned = true, 0
	c.Restated = true
}

// Before release 0.3.0, a handover pushed an old epoch out of its tenant's history, and a rejoin that undid it could
// not bring that back. The other region never had the handover, and so still has the epoch. The leader fetches it from
// there (mirror/short_histories.go).
//
// So it does with the later of two stranded changes of quota that had one key. Release 0.1.0 noted the earlier in the
// region that was deposed.

func IsShort(history []*pb.EpochChange) bool {
	return len(history) > 0 && len(history) < rules.EpochsShown && history[0].Cause != pb.KindCreation
}

// extendHistories takes the epochs that the other region has before the first that is kept here. A history that lacks
// that one may be a namesake's.
func (ef *effects) extendHistories(c *Change, theirs *shardpb.Histories) {
	if !c.ShardState.Readable() {
		return
	}
	for _, note := range theirs.QuotaNotes {
		c.takeLaterQuotaNote(note)
	}
	for _, t := range theirs.Tenants {
		own := c.KeptEpochChanges(t.Name)
		if !IsShort(own) {
			continue
		}
		first := slices.IndexFunc(t.History, func(e *pb.EpochChange) bool { return proto.Equal(e, own[0]) })
		if first > 0 {
			ef.setEpochChanges(c, t.Name, slices.Concat(t.History[:first], own))
		}
	}
}

// takeLaterQuotaNote adds none, since its tenant may have been purged meanwhile.
func (c *Change) takeLaterQuotaNote(note *shardpb.Histories_QuotaNote) {
	key, theirs := c.QuotaNoteKey(note), &shardpb.Decision{}
	keyspace.Uvarints(note.Value, &theirs.Term, &theirs.Serial)
	if own := c.Get(key); own != nil && rules.CameBefore(own, theirs) {
		c.Set(key, note.Value)
	}
}
