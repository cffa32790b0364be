package lease

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
)

// Two losses of one id would merge, and only one region's log would be listed (bug 398).
func TestTwoRegionsThatMeetAfterLapsesListTwoLosses(t *testing.T) {
	idOfLapse := func(own, remote uint64) uint64 {
		k := &keeper{incarnation: own}
		next := &leasepb.LeaseRecord{Lapse: &leasepb.Downtime{}, RemoteFounding: &leasepb.Founding{Incarnation: remote}}
		k.noteLapse(0, time.Time{}, &amendment{leaseRecord: next})
		return next.GetDoubtedDowntime().GetRestart()
	}
	if east, west := idOfLapse(5, 9), idOfLapse(9, 5); east == west {
		t.Fatalf("both have the id %d", east)
	}
}
