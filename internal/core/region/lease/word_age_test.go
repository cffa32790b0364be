package lease

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// A replaced directory asks one of its former machines for a share, and that has joined a successor which was just vouched for.
func TestAWordForAnotherFoundingDoesNotMakeAnOldOneFresh(t *testing.T) {
	now := machine.Instant(time.Hour)
	for vouchedFor, wantFresh := range map[uint64]bool{7: true, 8: false} {
		k := &keeper{share: &share{}, incarnation: 7, leaseRecord: &leasepb.LeaseRecord{Incarnation: 7, Vouched: true}}
		other := &share{vouchedAt: now, vouchedFor: vouchedFor}
		k.share.accept(other.offer(now, &leasepb.ShareAsk{Stamp: &leasepb.Stamp{Instant: int64(now)}}))
		if age := time.Duration(*k.wordAge(now)); age < time.Second != wantFresh {
			t.Errorf("after a word for incarnation %d, that for 7 is %v old", vouchedFor, age)
		}
	}
}
