package witness

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These tests pin down orders of messages that random faults seldom reach. The witness meets real
// directories in package lease's tests.

const (
	silent  = leasepb.Accusation_ACCUSATION_SILENT
	ordered = leasepb.Accusation_ACCUSATION_ORDERED
)

// court is two charters and a clock.
type court struct {
	now      machine.Instant
	charters map[pb.Region]*leasepb.Charter
	length   lease.Length
}

func newCourt() *court {
	first := &leasepb.Charter{Reign: &leasepb.Reign{Term: 1}, Attempt: 1, Incarnation: 7}
	return &court{now: machine.Instant(time.Hour), charters: map[pb.Region]*leasepb.Charter{pb.East: first, pb.West: first.CloneVT()}}
}

// write returns what the region would send to the life now, without delivering it.
func (c *court) write(l *life, r pb.Region, accusation leasepb.Accusation) *leasepb.Ask {
	c.now = c.now.Add(time.Millisecond)
	echo := &leasepb.Stamp{Life: l.id, Instant: int64(c.now)}
	c.now = c.now.Add(time.Millisecond)
	return &leasepb.Ask{Charter: c.charters[r].CloneVT(), Accusation: accusation, Echo: echo, Length: int64(c.length)}
}

// ask delivers an ask at once, and registers the life if the answer allows it.
func (c *court) ask(l *life, r pb.Region, accusation leasepb.Accusation) *leasepb.WitnessAnswer {
	ask := c.write(l, r, accusation)
	a := l.answer(c.now, r, ask)
	if charter := c.charters[r]; a.Replaces != nil && a.GetReplaces() == charter.GetWitness() {
		charter.Witness = l.id
	}
	return a
}

func (c *court) granted(l *life, r pb.Region) bool { return c.ask(l, r, 0).GetGranted() }

func (c *court) register(id uint64) *life {
	l := newLife(id)
	for range 3 {
		c.ask(l, pb.East, 0)
		c.ask(l, pb.West, 0)
	}
	return l
}

func TestItVotesUnaskedOnlyWhenItTooHasLostTheAccused(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	lost := c.now
	for !c.ask(l, pb.West, silent).GetVoted() {
		c.now = c.now.Add(100 * time.Millisecond)
	}
	if waited := c.now.Sub(lost); waited < lease.Longest.Silence() || waited > lease.Longest.Silence()+time.Second {
		t.Errorf("it voted after %v", waited)
	}
	if c.granted(l, pb.East) || c.ask(l, pb.East, ordered).GetVoted() {
		t.Error("it helped the accused")
	}
}

func TestOnlyALaterAttemptReleasesAVote(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	late := c.write(l, pb.West, ordered)
	c.ask(l, pb.West, ordered)
	c.now = c.now.Add(time.Hour)
	c.ask(l, pb.West, 0)
	c.charters[pb.East].Attempt++
	if c.granted(l, pb.East) {
		t.Fatal("the vote was released without the accuser giving it up")
	}
	c.charters[pb.West].Attempt++
	c.ask(l, pb.West, 0)
	l.answer(c.now, pb.West, late)
	if !c.granted(l, pb.East) {
		t.Error("a late accusation holds a vote that was given up")
	}
}

func TestALateMessageFromBeforeARestartReleasesNothing(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	c.charters[pb.West].Attempt = 2
	late := c.write(l, pb.West, 0)
	c.charters[pb.West].Attempt, c.charters[pb.West].Incarnation = 1, 8 // back from old disks
	if !c.ask(l, pb.West, ordered).GetVoted() {
		t.Fatal("no vote")
	}
	l.answer(c.now, pb.West, late)
	if c.granted(l, pb.East) {
		t.Error("the vote was released")
	}
}

func TestANewLifeReadsBothDecisionsFirst(t *testing.T) {
	c := newCourt()
	c.register(1)
	c.charters[pb.West].Reign = &leasepb.Reign{Term: 2, Ruler: pb.West}
	l := newLife(3)
	for range 5 {
		if a := c.ask(l, pb.East, ordered); a.GetGranted() || a.GetVoted() {
			t.Fatal("it acted before it had heard West")
		}
	}
	for range 5 {
		c.ask(l, pb.West, 0)
		if c.granted(l, pb.East) {
			t.Fatal("it granted to the deposed region")
		}
	}
	if !l.active() {
		t.Error("it did not register")
	}
}

func TestALifeThatOneRegionHasNotRegisteredGrantsNothing(t *testing.T) {
	c := newCourt()
	c.register(1)
	l := newLife(3)
	c.ask(l, pb.West, 0) // read, but West may yet decide on the earlier life's vote
	for range 5 {
		if c.granted(l, pb.East) {
			t.Fatal("it granted")
		}
	}
}

func TestItWaitsOutTheLongestLeaseThatMayBeHeld(t *testing.T) {
	c := newCourt()
	c.length = lease.Shortest
	l := c.register(1)
	demand := func(what string, length lease.Length) {
		c.ask(l, pb.East, 0)
		got := time.Duration(c.ask(l, pb.West, 0).GetOutstanding())
		if got > length.WaitOut() || got < length.WaitOut()-20*time.Millisecond {
			t.Errorf("%s, East's leases are said to be over in %v", what, got)
		}
	}
	demand("after an earlier life", lease.Longest)
	c.now = c.now.Add(time.Minute)
	demand("after only short leases", lease.Shortest)
	c.length = lease.Longest
	c.ask(l, pb.East, 0)
	c.length = lease.Shortest
	demand("after a long lease and a short one", lease.Longest)
}

func TestItGrantsNothingWhileTheLosingRivalsLeasesLinger(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	reign := &leasepb.Reign{Term: 2, Ruler: pb.East}
	east, west := c.charters[pb.East], c.charters[pb.West]
	east.Reign, west.Reign, west.Lingering = reign, reign, true
	c.ask(l, pb.West, 0)
	c.now = c.now.Add(time.Duration(lease.Longest))
	if c.granted(l, pb.East) {
		t.Error("it granted while West may hold a lease")
	}
	c.now = c.now.Add(time.Second)
	if !c.granted(l, pb.East) {
		t.Error("it went on waiting for a region that has died")
	}
	c.ask(l, pb.West, 0)
	west.Lingering = false
	c.ask(l, pb.West, 0)
	if !c.granted(l, pb.East) {
		t.Error("it went on waiting for leases that are over")
	}
}

func TestItTellsOfNoVoteThatALateAskMayRelease(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	c.ask(l, pb.West, ordered)
	restarted := c.write(l, pb.West, 0)
	restarted.Waiting = true
	if l.answer(c.now, pb.West, restarted).GetVoted() {
		t.Error("it told a waiting directory of the vote")
	}
}

func FuzzAsk(f *testing.F) {
	c := newCourt()
	seed, err := c.write(c.register(1), pb.West, ordered).MarshalVT()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		var ask leasepb.Ask
		if ask.UnmarshalVT(body) != nil {
			return
		}
		c := newCourt()
		l := c.register(1)
		c.ask(l, pb.East, ordered)
		if a := l.answer(c.now, pb.West, &ask); a.GetGranted() || !l.east.voted {
			t.Errorf("the accused got round the vote: %v", a)
		}
	})
}

func TestOverlappingLivesCannotHoldARegionEach(t *testing.T) {
	// Every order in which two lives may be asked eight times.
	for schedule := range 1 << 16 {
		c, lives := newCourt(), [2]*life{newLife(1), newLife(3)}
		for step := range 8 {
			choice := schedule >> (2 * step)
			c.ask(lives[choice&1], pb.East+pb.Region(choice>>1&1), 0)
		}
		if lives[0].active() && lives[1].active() && c.charters[pb.East].GetWitness() != c.charters[pb.West].GetWitness() {
			t.Fatalf("schedule %b", schedule)
		}
	}
}
