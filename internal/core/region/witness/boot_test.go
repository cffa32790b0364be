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
	silent  = leasepb.VoteRequest_VOTE_REQUEST_SILENT
	ordered = leasepb.VoteRequest_VOTE_REQUEST_ORDERED
)

// court is two lease records and a clock.
type court struct {
	now          machine.Instant
	leaseRecords map[pb.Region]*leasepb.LeaseRecord
	length       lease.Length
}

func newCourt() *court {
	first := &leasepb.LeaseRecord{FailoverTerm: &leasepb.FailoverTerm{Term: 1}, Attempt: 1, Incarnation: 7}
	return &court{now: machine.Instant(time.Hour), leaseRecords: map[pb.Region]*leasepb.LeaseRecord{pb.East: first, pb.West: first.CloneVT()}}
}

// write returns what the region would send to the boot now, without delivering it.
func (c *court) write(l *boot, r pb.Region, voteRequest leasepb.VoteRequest) *leasepb.Ask {
	c.now = c.now.Add(time.Millisecond)
	echo := &leasepb.Stamp{BootId: l.id, Instant: int64(c.now)}
	c.now = c.now.Add(time.Millisecond)
	return &leasepb.Ask{LeaseRecord: c.leaseRecords[r].CloneVT(), VoteRequest: voteRequest, Echo: echo, Length: int64(c.length)}
}

// ask delivers an ask at once, and registers the boot if the answer allows it.
func (c *court) ask(l *boot, r pb.Region, voteRequest leasepb.VoteRequest) *leasepb.WitnessAnswer {
	ask := c.write(l, r, voteRequest)
	a := l.answer(c.now, r, ask)
	if leaseRecord := c.leaseRecords[r]; a.Replaces != nil && a.GetReplaces() == leaseRecord.GetWitness() {
		leaseRecord.Witness = l.id
	}
	return a
}

func (c *court) granted(l *boot, r pb.Region) bool { return c.ask(l, r, 0).GetGranted() }

func (c *court) register(id uint64) *boot {
	l := newBoot(id)
	for range 3 {
		c.ask(l, pb.East, 0)
		c.ask(l, pb.West, 0)
	}
	return l
}

func TestItVotesUnaskedOnlyWhenItTooHasLostTheSuspectRegion(t *testing.T) {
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
		t.Error("it helped the suspect region")
	}
}

func TestOnlyALaterAttemptReleasesAVote(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	late := c.write(l, pb.West, ordered)
	c.ask(l, pb.West, ordered)
	c.now = c.now.Add(time.Hour)
	c.ask(l, pb.West, 0)
	c.leaseRecords[pb.East].Attempt++
	if c.granted(l, pb.East) {
		t.Fatal("the vote was released without the vote requester giving it up")
	}
	c.leaseRecords[pb.West].Attempt++
	c.ask(l, pb.West, 0)
	l.answer(c.now, pb.West, late)
	if !c.granted(l, pb.East) {
		t.Error("a late vote request holds a vote that was given up")
	}
}

func TestALateMessageFromBeforeARestartReleasesNothing(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	c.leaseRecords[pb.West].Attempt = 2
	late := c.write(l, pb.West, 0)
	c.leaseRecords[pb.West].Attempt, c.leaseRecords[pb.West].Incarnation = 1, 8 // back from old disks
	if !c.ask(l, pb.West, ordered).GetVoted() {
		t.Fatal("no vote")
	}
	l.answer(c.now, pb.West, late)
	if c.granted(l, pb.East) {
		t.Error("the vote was released")
	}
}

func TestANewBootReadsBothDecisionsFirst(t *testing.T) {
	c := newCourt()
	c.register(1)
	c.leaseRecords[pb.West].FailoverTerm = &leasepb.FailoverTerm{Term: 2, Survivor: pb.West}
	l := newBoot(3)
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

func TestABootThatOneRegionHasNotRegisteredGrantsNothing(t *testing.T) {
	c := newCourt()
	c.register(1)
	l := newBoot(3)
	c.ask(l, pb.West, 0) // read, but West may yet decide on the earlier boot's vote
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
	failoverTerm := &leasepb.FailoverTerm{Term: 2, Survivor: pb.East}
	east, west := c.leaseRecords[pb.East], c.leaseRecords[pb.West]
	east.FailoverTerm, west.FailoverTerm, west.Lingering = failoverTerm, failoverTerm, true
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

// West has replaced East while its vote was held, and the witness hears of that only from the East that was replaced.
func TestAReinstatementReleasesTheVoteOnlyForTheFoundingThatItNames(t *testing.T) {
	c := newCourt()
	l := c.register(1)
	c.ask(l, pb.West, ordered)
	reinstated := &leasepb.FailoverTerm{Term: 2, Survivor: pb.West, Reinstated: true, NextAttempt: 2, Incarnation: 7}
	served := func(incarnation uint64) bool {
		c.leaseRecords[pb.East].FailoverTerm, c.leaseRecords[pb.East].Incarnation = reinstated, incarnation
		ask := c.write(l, pb.East, ordered)
		ask.Founding = &leasepb.Founding{Incarnation: incarnation}
		a := l.answer(c.now, pb.East, ask)
		return a.GetGranted() || a.GetVoted()
	}
	if served(7) {
		t.Fatal("a failover term that names no founding released the vote")
	}
	reinstated.RemoteFounding, reinstated.ReplacedFoundings, reinstated.Replacements = &leasepb.Founding{Incarnation: 8}, []uint64{7}, 1
	if served(7) {
		t.Fatal("it served the East that was replaced")
	}
	if !served(8) {
		t.Fatal("it did not serve the East that was reinstated")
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
			t.Errorf("the suspect region got round the vote: %v", a)
		}
	})
}

func TestOverlappingBootsCannotHoldARegionEach(t *testing.T) {
	// Every order in which two boots may be asked eight times.
	for schedule := range 1 << 16 {
		c, boots := newCourt(), [2]*boot{newBoot(1), newBoot(3)}
		for step := range 8 {
			choice := schedule >> (2 * step)
			c.ask(boots[choice&1], pb.East+pb.Region(choice>>1&1), 0)
		}
		if boots[0].active() && boots[1].active() && c.leaseRecords[pb.East].GetWitness() != c.leaseRecords[pb.West].GetWitness() {
			t.Fatalf("schedule %b", schedule)
		}
	}
}
