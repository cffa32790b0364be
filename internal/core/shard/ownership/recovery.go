package ownership

import pb "tidewell.dev/homeport/proto/homeportv1"

// A recovery is an occasion on which a shard went on by an operator's word, from records that may be old. A shard keeps
// only the last. It is in no log, since a re-seed replaces those: peer shards merge theirs whenever they differ.

// MayHaveForgotten reports whether the shard may lack entries that it once had. It can then confirm no peer shard.
func (a *ShardState) MayHaveForgotten() bool {
	return a.Waiting && !a.Proved && !a.PresumedIntact || a.Behind()
}

// Next returns the recovery that follows r, which may be nil, on a word of that date.
func (r *Recovery) Next(unixMs int64) *Recovery {
	return &Recovery{Serial: r.GetSerial() + 1, UnixMs: unixMs, East: r.GetEast().CloneVT(), West: r.GetWest().CloneVT()}
}

// laterThan compares the recoveries of two histories by their operators' dates. One with no date cannot be compared.
func (r *Recovery) laterThan(other *Recovery) bool {
	return r.GetUnixMs() > other.GetUnixMs() && (other == nil || other.UnixMs != 0)
}

// Merged returns what two shards of one history know together. It changes neither, and either may be nil.
func (r *Recovery) Merged(other *Recovery) *Recovery {
	switch {
	case r.GetSerial() < other.GetSerial():
		return other.CloneVT()
	case r.GetSerial() > other.GetSerial() || r == nil:
		return r.CloneVT()
	default:
		return &Recovery{
			Serial: r.Serial,
			UnixMs: max(r.UnixMs, other.UnixMs),
			East:   r.East.merged(other.East),
			West:   r.West.merged(other.West),
		}
	}
}

func (l *RecoveredLog) merged(other *RecoveredLog) *RecoveredLog {
	if l == nil && other == nil {
		return nil
	}
	return &RecoveredLog{
		End:          max(l.GetEnd(), other.GetEnd()),
		Term:         max(l.GetTerm(), other.GetTerm()),
		DisksCurrent: l.GetDisksCurrent() || other.GetDisksCurrent(),
		Incarnation:  max(l.GetIncarnation(), other.GetIncarnation()),
	}
}

// Log returns what was left of a region's log when both shards had last forgotten, or nil if they never had.
func (r *Recovery) Log(origin pb.Region) *RecoveredLog {
	if origin == pb.East {
		return r.GetEast()
	}
	return r.GetWest()
}

// NoteWhatIsLeft records where the logs end in two shards that have both forgotten.
func (r *Recovery) NoteWhatIsLeft(a, b *ShardState) {
	left := func(origin pb.Region) *RecoveredLog {
		mine, theirs := a.Log(origin), b.Log(origin)
		return &RecoveredLog{End: max(mine.End, theirs.End), Term: max(mine.Head().Term, theirs.Head().Term)}
	}
	r.East = left(pb.East)
	r.West = left(pb.West)
	r.Log(a.Region).Incarnation = a.Incarnation
	r.Log(b.Region).Incarnation = b.Incarnation
}

// MayHaveLostWritesAfter reports whether an entry is from before a time that neither region may remember.
func (r *Recovery) MayHaveLostWritesAfter(p Position) bool {
	if r.GetEast().GetDisksCurrent() && r.GetWest().GetDisksCurrent() {
		return false
	}
	left := r.Log(p.Origin)
	return p.Offset <= left.GetEnd() && uint64(p.Term) <= left.GetTerm() // a re-seed uses offsets again, in a later term
}

// UnbrokenSinceRecovery reports whether the shard is known not to have restarted since its last recovery.
func (a *ShardState) UnbrokenSinceRecovery() bool {
	left := a.Recovery.Log(a.Region)
	return left != nil && (a.Incarnation == left.Incarnation || a.Incarnation == a.ElectedSinceRecovery)
}
