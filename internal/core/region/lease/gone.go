package lease

import (
	"tidewell.dev/homeport/internal/codec"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A survivor that abandons its log leaves its records as the only copy of those writes, and so must win against any
// rival. If two rivals both did, the loser's deletes and overwritten puts could not reach the ledger. The witness's
// vote rules that out. A survivor with none needs an operator's word that the other region is gone: that it has not
// taken over, and will not before it has rejoined. That it was down at the order says neither.

// mayAbandonLog reports whether the region is a survivor that has the vote, or that word.
func (s *share) mayAbandonLog() bool {
	r := s.failoverTerm
	return r.IsSurvivor(s.region) && (r.GetElected() || s.bulletin.GetOtherGoneIn() == r.GetTerm())
}

// vouchGone records the word for the present failover term.
func (l *leadership) vouchGone(done func(*pb.Error)) {
	k := l.keeper
	if !k.isSurvivor() || !k.remembers(l.s.m.Now()) {
		done(pb.Errorf(pb.Code_CODE_CONFLICT, "%s is not serving in place of %s; run `homeport recover` first",
			k.region.Name(), k.region.Other().Name()))
		return
	}
	c := k.leaseRecord.CloneVT()
	c.OtherGoneIn = c.GetFailoverTerm().GetTerm()
	l.s.directory.Swap(leaseRecordName, l.version, codec.Encode(c), answerOnceRecorded(done))
}
