package witness

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// West, on old disks, lets a founding on empty disks in because it has every seat that the witness has told of. A survivor
// that had its move noted after that would grant its own lease beside it.
func TestNoMoveIsNotedWhileTheOtherRegionActsOnTheFormerSeats(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	tell := func(seats ...string) *leasepb.WitnessAnswer {
		ask := c.write(l, pb.East, 0)
		ask.Seats, ask.Founding = seats, &leasepb.Founding{Incarnation: 7, Seats: seats}
		return l.answer(c.now, pb.East, ask)
	}
	tell("a", "b", "c")
	late, waiting := c.write(l, pb.West, 0), c.write(l, pb.West, 0)
	waiting.Waiting = true
	if told := l.answer(c.now, pb.West, waiting).GetOtherSeats(); len(told) != 3 {
		t.Fatalf("West was told of %v", told)
	}
	l.answer(c.now, pb.West, late)

	if a := tell("c", "d", "e"); len(a.GetSeats()) > 0 || a.GetGranted() {
		t.Fatalf("while West waits, East's move was answered with %v", a)
	}
	if a := tell("a", "b", "c"); !a.GetGranted() {
		t.Fatalf("an East that has not moved was answered with %v", a)
	}
	c.ask(l, pb.West, 0)
	if a := tell("c", "d", "e"); len(a.GetSeats()) != 3 || !a.GetGranted() {
		t.Fatalf("after West was confirmed, East's move was answered with %v", a)
	}
}

// East's first seats are not new to the witness. But West, which waits, has been told that East sits at the second, where copies may now start.
func TestNoMoveBackIsServedWhileTheOtherRegionWaits(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	tell := func(seats ...string) *leasepb.WitnessAnswer {
		ask := c.write(l, pb.East, 0)
		ask.Seats, ask.Founding = seats, &leasepb.Founding{Incarnation: 7, Seats: seats}
		return l.answer(c.now, pb.East, ask)
	}
	tell("a", "b", "c")
	tell("d", "e", "f")
	waiting := c.write(l, pb.West, 0)
	waiting.Waiting = true
	l.answer(c.now, pb.West, waiting)
	if a := tell("a", "b", "c"); len(a.GetSeats()) > 0 || a.GetGranted() {
		t.Fatalf("while West waits, East's move back was answered with %v", a)
	}
	c.ask(l, pb.West, 0)
	if a := tell("a", "b", "c"); !a.GetGranted() {
		t.Fatalf("after West was confirmed, East's move back was answered with %v", a)
	}
}

// A word from before West began to wait says nothing of the machines that West may now be dealing with.
func TestOnlyAWordGivenDuringTheOtherRegionsWaitHasAMoveServed(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	tell := func(wordAge time.Duration, seats ...string) *leasepb.WitnessAnswer {
		ask := c.write(l, pb.East, 0)
		ask.Seats, ask.Founding, ask.WordAge = seats, &leasepb.Founding{Incarnation: 7, Seats: seats}, new(int64(wordAge))
		l.noteWord(pb.East, ask)
		return l.answer(c.now, pb.East, ask)
	}
	c.now = c.now.Add(time.Minute)
	tell(0, "a", "b", "c")
	for range 2 {
		c.now = c.now.Add(10 * time.Second)
		waiting := c.write(l, pb.West, 0)
		waiting.Waiting = true
		l.answer(c.now, pb.West, waiting)
	}
	if a := tell(20*time.Second, "d", "e", "f"); len(a.GetSeats()) > 0 || a.GetGranted() {
		t.Fatalf("on an old word, East's move was answered with %v", a)
	}
	if a := tell(0, "d", "e", "f"); !a.GetGranted() {
		t.Fatalf("on a new word, East's move was answered with %v", a)
	}
}

// A survivor grants its own lease, whether or not the witness believes it or answers it.
func TestASurvivorThatIsNotServedStillCountsAsAWriter(t *testing.T) {
	c, l := newCourt(), newBoot(1)
	survivor, waiting := c.write(l, pb.East, 0), c.write(l, pb.East, 0)
	survivor.Seats, survivor.LeaseRecord.FailoverTerm = []string{"d", "e", "f"}, &leasepb.FailoverTerm{Term: 2, Survivor: pb.East}
	l.noteSurvivor(c.now, pb.East, survivor)
	waiting.Seats, waiting.Waiting = []string{"a", "b", "c"}, true
	if a := l.answer(c.now, pb.East, waiting); a.GetSecondDirectoryOutstanding() <= 0 || len(a.GetWriterSeats()) != 3 {
		t.Fatalf("a directory on other machines was answered with %v", a)
	}
}

// A West that has restarted may have forgotten a second East, though it names the same first one as before.
func TestAWordOverrulesOnlyAChoiceThatWasMadeBeforeIt(t *testing.T) {
	c := newCourt()
	c.leaseRecords[pb.West].RemoteFounding = &leasepb.Founding{Incarnation: 6, Seats: []string{"a", "b", "c"}}
	l := c.register(1)
	c.now = c.now.Add(time.Minute)
	given := c.now
	overruled := func() uint64 {
		ask := c.write(l, pb.East, 0)
		ask.Seats, ask.Founding, ask.WordAge = []string{"d", "e", "f"}, &leasepb.Founding{Incarnation: 7}, new(int64(c.now.Sub(given)))
		l.noteWord(pb.East, ask)
		return l.answer(c.now, pb.East, ask).GetWordOverrules().GetChooser()
	}
	if got := overruled(); got != 7 {
		t.Fatalf("the word overrules the choice of incarnation %d", got)
	}
	c.leaseRecords[pb.West].Incarnation = 8
	c.ask(l, pb.West, 0)
	if got := overruled(); got != 0 {
		t.Fatalf("after West's restart, the word overrules the choice of incarnation %d", got)
	}
}
