package lease

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A founding that has been replaced gets no lease, but a region without a lease still serves reads, and judges their callers by its own
// credentials. There are two ways to be replaced (founding.go), and each needs its own rule:
//
//   - If its seats were displaced, it has moved unseen, and knows that. It stops judging until it has a lease, or hears the other region.
//   - If it was ousted, it may have seen nothing but silence, in which it must go on serving reads. So the region that ousted it
//     records that it may still run. So does a directory that hears of it from the witness. Only an operator's word ends that.
//     The other region keeps a copy of the record, and makes it its own if the first restarts on disks that may lack it.
//
// directory/second_directory.go says what follows for credentials.

// foundings only looks: a leadership that has yet to begin speaks for nobody.
func (s *Service) foundings() directory.Foundings {
	l, status := s.leading, s.directory.Status()
	if l == nil || !status.Leading || status.RaftTerm != l.raftTerm {
		return directory.Foundings{}
	}
	k := l.keeper
	return directory.Foundings{
		Speaks:                !k.waiting() && !k.mayBeReplaced(s.m.Now(), s.directory.VoterAddresses()),
		InForce:               !k.waiting() && k.isAcknowledged(s.m.Now()),
		Remote:                k.leaseRecord.GetRemoteFounding().GetIncarnation(),
		SecondDirectoryMayRun: k.leaseRecord.GetSecondDirectoryMayRun(),
	}
}

// isAcknowledged reports whether this founding holds a lease, or the other region has just answered it as its peer.
func (k *keeper) isAcknowledged(now machine.Instant) bool {
	return now < k.share.expires || k.remoteHeard != 0 && now.Sub(k.remoteHeard) < contactTimeout
}

// mayBeReplaced reports whether the other region may be dealing with another founding in this one's place, without knowing that this one runs.
func (k *keeper) mayBeReplaced(now machine.Instant, seats []string) bool {
	if k.isAcknowledged(now) {
		return false
	}
	return k.isUnseen(seats) || k.supplanted() || k.disownedUntil > k.remoteHeard.Add(contactTimeout)
}

// noteSecondDirectory records that the witness has heard from another founding of this region, and reports whether that was news.
func (k *keeper) noteSecondDirectory(now machine.Instant, c *leasepb.LeaseRecord) bool {
	news := k.secondDirectoryWrites(now) && !c.GetSecondDirectoryMayRun()
	c.SecondDirectoryMayRun = c.GetSecondDirectoryMayRun() || news
	return news
}

// VouchReplaced is an operator's word that the machines of every founding that was replaced are stopped, or have joined its successor.
// Call it at the directory's leader.
func (s *Service) VouchReplaced(done func(*pb.Error)) {
	l := s.leadership()
	if l == nil {
		done(notLeading())
		return
	}
	if l.version == 0 {
		done(nil)
		return
	}
	c := l.keeper.leaseRecord.CloneVT()
	c.SecondDirectoryMayRun = false
	s.directory.Swap(leaseRecordName, l.version, codec.Encode(c), answerOnceRecorded(done))
}

func answerOnceRecorded(done func(*pb.Error)) func(error) {
	return func(err error) {
		if err != nil {
			done(pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%v: send the request again", err))
			return
		}
		done(nil)
	}
}
