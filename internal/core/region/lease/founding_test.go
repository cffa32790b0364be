package lease

import (
	"testing"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
)

var threeSeats = []string{"a", "b", "c"}

// waitingKeeper has restarted on disks that name founding 7 of the other region.
func waitingKeeper() *keeper {
	k, record := newKeeper(Config{Length: Default}, &view{}, 1), firstLeaseRecord()
	record.Incarnation = 1
	record.RemoteFounding = &leasepb.Founding{Incarnation: 7, Seats: threeSeats}
	k.observe(1, record, 3)
	return k
}

func TestAMessageWithoutSeatsNamesNoFounding(t *testing.T) {
	k := waitingKeeper()
	k.hearFounding(2, &leasepb.Founding{Incarnation: 9}, true, nil, nil)
	if k.answerer != nil {
		t.Errorf("%v may be recorded", k.answerer)
	}
}

func TestToOldDisksAnEmptyFoundingIsAStrangerUntilItsDeclaration(t *testing.T) {
	k, empty := waitingKeeper(), &leasepb.Founding{Incarnation: 9, Seats: threeSeats, Empty: true}
	k.hearFounding(2, empty, true, nil, nil)
	if !k.isStranger() {
		t.Error("seats that may be old were trusted")
	}
	k.hearFounding(3, empty, true, nil, new(int64(0)))
	if k.isStranger() {
		t.Error("it is a stranger though its former machines were declared off")
	}
}

func TestOnlyTheNamedFoundingsPredecessorsExpire(t *testing.T) {
	for _, lingers := range []bool{false, true} {
		bulletin := &leasepb.Bulletin{RemoteFounding: &leasepb.Founding{Incarnation: 7}, PredecessorLingers: lingers}
		s := &Service{}
		s.published.Store(&view{share: share{bulletin: bulletin}})
		named, other := s.PredecessorsExpired(7), s.PredecessorsExpired(9)
		if named == lingers || other {
			t.Errorf("if a lease lingers is %t, they have expired for the named: %t; another: %t", lingers, named, other)
		}
	}
}
