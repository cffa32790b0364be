package lease

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestOnlyANewHistoryReplacesOneThatTheDirectoryTook(t *testing.T) {
	const retired, present, unknown, directory, later = 11, 13, 15, 1, 3
	page := admit(admit(nil, retired, directory), present, directory)
	for _, row := range []struct {
		history, directory        uint64
		running, restarted, isNew ruling
	}{
		{present, directory, upheld, upheld, upheld},
		{retired, directory, superseded, superseded, superseded},
		{unknown, directory, superseded, superseded, admitted},
		{present, later, admitted, doubted, admitted},
		{retired, later, superseded, superseded, superseded},
		{unknown, later, admitted, doubted, admitted},
	} {
		for kind, want := range []ruling{row.running, row.restarted, row.isNew} {
			claim := &leasepb.Claim{History: row.history, Kind: leasepb.Claim_Kind(kind)}
			if got := judge(page, claim, row.directory, false); got != want {
				t.Errorf("directory %d rules %d on %v, want %d", row.directory, got, claim, want)
			}
		}
	}
}

// A word that was given before then may have been about the predecessor, so the shard must be told.
func TestAHistoryDisplacesOnlyOneThatTheSameDirectoryTook(t *testing.T) {
	const predecessor, history, directory, later = 11, 13, 1, 3
	for admitter, want := range map[uint64]bool{directory: true, later: false} {
		if got := admit(admit(nil, predecessor, directory), history, admitter).Displaces; got != want {
			t.Errorf("directory %d admits it, and that it displaces another is %v", admitter, got)
		}
	}
}

// The other node may belong to a directory that has replaced this one.
func TestABorrowedLeaseGoesIntoNoGrant(t *testing.T) {
	s := share{region: pb.East}
	s.accept(&leasepb.Share{Asked: &leasepb.Stamp{Instant: 1}, Remaining: int64(time.Second)})
	if !s.holds(2, 1) || s.earned != 0 {
		t.Fatalf("the lease ends at %d, and may be granted until %d", s.expires, s.earned)
	}
}

func TestTheStandingWordCoversOnlyDisksOfThePresentHistory(t *testing.T) {
	page := &leasepb.Histories{Present: 2, Retired: []uint64{1}, Directory: 7}
	for from, want := range map[uint64]ruling{1: superseded, 2: admitted} {
		claim := &leasepb.Claim{History: 3, Kind: leasepb.Claim_NEW, PresumedLineage: []uint64{from}}
		if got := judge(page, claim, page.Directory, true); got != want {
			t.Errorf("on the disks of history %d the ruling is %v, want %v", from, got, want)
		}
	}
}
