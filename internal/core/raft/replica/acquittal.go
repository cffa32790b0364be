package replica

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// A running checksum tells how a replica came to its state, and a bug in the counting can part two that are sound. So
// it condemns nobody by itself. Where two differ, the scans of a comparison decide. Replicas that prove to have the
// same state settle on the running checksum that one of them had at that entry, and add the later entries to it again.

// likeness is what the scans of a comparison show about two replicas.
type likeness int

const (
	unknownState likeness = iota // a scan has not ended, or damage hides the answer
	sameKeys
	otherState
)

// keysRead returns the checksum of all that a scan could read, or zero if it has not reached the last key.
func keysRead(part *replicapb.Comparison) uint64 { return cmp.Or(part.GetKeys(), part.GetSoundKeys()) }

// keysBeside returns what gives each part's checksum of its keys, or zero if that cannot be set beside the judge's.
// Scans that left out the same values can be, so a value that is lost everywhere hides no other difference.
func keysBeside(judge *replicapb.Comparison) func(*replicapb.Comparison) uint64 {
	return func(part *replicapb.Comparison) uint64 {
		if part.GetDamagedKeys() != judge.GetDamagedKeys() {
			return 0
		}
		return keysRead(part)
	}
}

// likenessOf takes nil for a voter that has not taken part. Logs count only if the running checksums differ too, since
// sound replicas of release 0.2.0 logged some entries differently.
func likenessOf(a, b *replicapb.Comparison) likeness {
	if keysRead(a) == 0 || keysRead(b) == 0 {
		return unknownState
	}
	logsDiffer := a.Logs != 0 && b.Logs != 0 && a.Logs != b.Logs
	switch {
	case logsDiffer && a.Running != b.Running:
		return otherState
	case keysRead(a) == keysRead(b):
		return sameKeys
	case keysBeside(a)(b) != 0:
		return otherState
	default:
		return unknownState
	}
}

// reconciled returns a part as the judge of another must see it: with the judge's running checksum if the two have the
// same state, and as nil while it is not known whether they have.
func reconciled(judge, part *replicapb.Comparison) *replicapb.Comparison {
	if part == nil || part.Running == judge.Running {
		return part
	}
	switch likenessOf(judge, part) {
	case sameKeys:
		part = part.CloneVT()
		part.Running = judge.Running
		return part
	case otherState:
		return part
	default:
		return nil
	}
}

// sequel is what a replica has applied since its last comparison, for as long as it may have to adopt a checksum.
type sequel struct {
	from      checksumAt // at the comparison
	entries   []effectsAt
	keepUntil ticks
}

func (s *sequel) end() uint64 { return s.from.index + uint64(len(s.entries)) }

// add ignores entries that are applied a second time, after a repair.
func (s *sequel) add(entries []effectsAt) {
	if s != nil && len(entries) > 0 && entries[0].index == s.end()+1 {
		s.entries = append(s.entries, entries...)
	}
}

// adoptChecksum runs once a tick after a comparison. Of the voters with this replica's state, it goes by the proposer,
// or else by the first.
func (ck *checker) adoptChecksum() {
	s, own := ck.sequel, ck.compared
	if s == nil {
		return
	}
	var model *replicapb.Comparison
	for _, node := range ck.membership().GetVoters() {
		standing, _ := ck.prover.standingOf(node)
		part := ck.partIn(standing)
		if part.GetScanning() && ck.host.Up(node) {
			s.keepUntil = ck.host.now + joinWait
		}
		if likenessOf(own, part) == sameKeys && (model == nil || part.Proposed) {
			model = part
		}
	}
	switch {
	case ck.host.now > s.keepUntil:
		ck.sequel = nil
	case model != nil && model.Running != own.Running && s.end() == ck.applied.Index:
		ck.adopt(model.Running)
	}
}

// adopt takes the running checksum of another's part. It makes a checkpoint, so that no later start has the old one.
func (ck *checker) adopt(running uint64) {
	ck.logger().Warn("the replica has the state of another, but had a different running checksum; it takes that one's")
	s := ck.sequel
	s.from.checksum += running - ck.compared.Running
	ck.compared.Running = running
	clear(ck.recent[:])
	ck.applied = ck.applied.CloneVT() // A job or a checkpoint may have the old one.
	ck.applied.Checksum = ck.extend(s.from.checksum, s.entries)
	ck.checkpointer.seal()
	ck.host.awaitSaved([]*Group{ck.Group}, func() {})
}
