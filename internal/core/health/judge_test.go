package health

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

const ms = time.Millisecond

// node syncs twice a tick, beside one peer.
type node struct {
	Judge
	Situation
	now machine.Instant
	// cores is how much of a processor it uses, and lag how far behind it is in applying.
	cores float64
	lag   time.Duration
	owed  Owed
	// answerTime is that of its quickest follower.
	answerTime time.Duration
}

func beside(peerSync Wait) *node {
	quick := Wait{leastWait, ms}
	peer := Peer{Report: Report{Waits: Waits{Loop: quick, Disk: peerSync, Lag: quick}, Cores: 0.1}}
	return &node{now: 1 << 40, Situation: Situation{Peers: []Peer{peer}}}
}

func (n *node) run(d time.Duration, sync Wait) Verdict {
	for range d / limits.RaftTick {
		n.now = n.now.Add(limits.RaftTick)
		n.ProcessorTime += time.Duration(n.cores * float64(limits.RaftTick))
		n.Synced(sync.Shortest, sync.Shortest)
		n.Synced(sync.Longest, sync.Longest)
		n.Answered(n.answerTime)
		n.Tick(n.now, Sample{Lag: n.lag, HasLag: true, Owed: n.owed}, func() Situation { return n.Situation })
	}
	return n.Verdict()
}

var (
	quickDisk  = Wait{ms, 2 * ms}
	slowDisk   = Wait{30 * ms, 60 * ms}
	unevenDisk = Wait{ms, 90 * ms}
)

func TestWhoIsSick(t *testing.T) {
	for name, test := range map[string]struct {
		own, peer Wait
		cores     float64
		lag       time.Duration
		want      bool
	}{
		"all its syncs are slow":            {own: slowDisk, peer: quickDisk, want: true},
		"even if it is busy":                {own: slowDisk, peer: quickDisk, cores: 1, want: true},
		"some are slow":                     {own: unevenDisk, peer: quickDisk, want: true},
		"but load does that":                {own: unevenDisk, peer: quickDisk, cores: 1},
		"also on a crowded machine":         {own: unevenDisk, peer: quickDisk, cores: 0.2},
		"it does no more than its peer":     {own: unevenDisk, peer: quickDisk, cores: 0.1, want: true},
		"its peer's are as slow":            {own: slowDisk, peer: slowDisk},
		"some of its peer's are slower":     {own: slowDisk, peer: unevenDisk},
		"its peer has none":                 {own: slowDisk},
		"nobody would feel it":              {own: Wait{5 * ms, 9 * ms}, peer: Wait{ms / 10, ms / 5}},
		"it lags":                           {own: quickDisk, peer: quickDisk, lag: 200 * ms, want: true},
		"it lags, and is busy":              {own: quickDisk, peer: quickDisk, lag: 200 * ms, cores: 1},
		"it lags in a cell that is pressed": {own: unevenDisk, peer: unevenDisk, lag: 200 * ms},
	} {
		n := beside(test.peer)
		n.cores = test.cores
		n.lag = test.lag
		if got := n.run(6*time.Second, test.own); got.Sick != test.want || got.Lasting != test.want {
			t.Errorf("%s: the verdict is %+v", name, got)
		}
	}
}

func TestABadMomentIsNotNamedUnlessItComesAgain(t *testing.T) {
	n := beside(quickDisk)
	if v := n.run(3*time.Second, slowDisk); !v.Sick || v.Lasting {
		t.Errorf("after a bad moment the verdict is %+v", v)
	}
	if v := n.run(shortestRecovery+time.Second, quickDisk); v != (Verdict{}) {
		t.Errorf("after a recovery it is %+v", v)
	}
	n.run(3*time.Second, slowDisk)
	if v := n.run(3*shortestRecovery, quickDisk); !v.Lasting {
		t.Errorf("long after a relapse it is %+v", v)
	}
}

func TestALeaderIsSickOnlyIfItCannotGiveUpItsGroups(t *testing.T) {
	n := beside(quickDisk)
	n.Leads = true
	if v := n.run(leaderSickAfter-time.Second, unevenDisk); !v.Slow || v.Sick {
		t.Errorf("at first the verdict is %+v", v)
	}
	if v := n.run(2*time.Second, unevenDisk); !v.Lasting {
		t.Errorf("later it is %+v", v)
	}
}

func TestWaitsThatCameWithTheGroupsCountForNothing(t *testing.T) {
	n := beside(quickDisk)
	n.Leads = true
	n.TookOverFromSlow()
	if v := n.run(time.Minute, unevenDisk); v != (Verdict{}) {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestEachRelapseMakesTheRestLonger(t *testing.T) {
	var s slowness
	var rests []time.Duration
	for _, wellFor := range []time.Duration{0, 0, shortestRest / 2, 0, 2 * longestRest} {
		s.review(wellFor, false, true, false)
		s.review(slowTimeout, true, true, false)
		rests = append(rests, s.left)
		s.review(s.left, false, false, false)
	}
	want := []time.Duration{shortestRest, 4 * shortestRest, longestRest, longestRest, shortestRest}
	if !slices.Equal(rests, want) {
		t.Errorf("the rests lasted %v, want %v", rests, want)
	}
}

func TestAnExcuseIsNeverRenewed(t *testing.T) {
	n := beside(quickDisk)
	n.Leads = true
	n.TookOverFromSlow()
	if v := n.run(longestBurden+slowTimeout+period, unevenDisk); !v.Slow {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestASuccessorThatHasKeptUpHasNoExcuse(t *testing.T) {
	n := beside(quickDisk)
	n.Leads = true
	n.TookOverFromSlow()
	n.run(carriedAfter, quickDisk)
	if v := n.run(slowTimeout+period, unevenDisk); !v.Slow {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestWhoseCommitsAreOverdue(t *testing.T) {
	for name, test := range map[string]struct {
		owed       Owed
		peer       Wait
		peerIsSlow bool
		answerTime time.Duration
		want       Verdict
	}{
		"nothing explains them":  {owed: Owed{Committing: 200 * ms}, want: Verdict{Hung: true, Sick: true}},
		"its peer's disk does":   {owed: Owed{Committing: 200 * ms}, peer: unevenDisk},
		"a queue does":           {owed: Owed{Committing: time.Second}, answerTime: time.Second},
		"their size does":        {owed: Owed{Committing: 200 * ms, Bytes: 1 << 20}},
		"its peer led no better": {owed: Owed{Committing: 200 * ms}, peerIsSlow: true},
		"even so, it commits nothing": {
			owed: Owed{Committing: stalledAfter}, peerIsSlow: true, want: Verdict{Hung: true},
		},
	} {
		n := beside(cmp.Or(test.peer, quickDisk))
		n.Leads = true
		n.Peers[0].Slow = test.peerIsSlow
		n.owed = test.owed
		n.answerTime = test.answerTime
		if got := n.run(sickAfter+period, quickDisk); got.Hung != test.want.Hung || got.Sick != test.want.Sick {
			t.Errorf("%s: the verdict is %+v", name, got)
		}
	}
}

func TestWhatPilesUpBehindALateCommitDoesNotExcuseIt(t *testing.T) {
	const offered = 800 << 10 // bytes a second
	for name, test := range map[string]struct {
		burst int64
		want  bool
	}{
		"writes come steadily": {want: true},
		"a burst came first":   {burst: 400 << 10},
	} {
		n := beside(quickDisk)
		for range 20 {
			for waited := time.Duration(0); waited <= 400*ms; waited += limits.RaftTick {
				n.owed = Owed{Committing: waited, Bytes: test.burst + int64(waited)*offered/int64(time.Second)}
				n.run(limits.RaftTick, quickDisk)
			}
		}
		if got := n.Verdict().Sick; got != test.want {
			t.Errorf("%s: sick is %v, want %v", name, got, test.want)
		}
	}
}
