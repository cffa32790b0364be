package health

import "time"

const (
	// A node is Sick once a wait has been worse than its peers' for so much longer than it has been alike.
	sickAfter = 2 * time.Second
	// A leader is Slow by then, and hands its groups over. It is Sick as a leader only if that has not happened.
	leaderSickAfter = 10 * time.Second
	// It is Lasting once it has been worse for this much more, or if it has had a fault not long before.
	lastingAfter = 3 * time.Second
	// It stays Sick for a while after its last bad period, and for longer after each relapse.
	shortestRecovery = 10 * time.Second
	longestRecovery  = 16 * shortestRecovery
	relapseWithin    = time.Minute
	// A node whose replicas have been moved off has no peers, and nothing can show that it is well. It is tried again
	// after ten times as long as it had been Sick, so that few replicas are copied in vain.
	emptyRestFactor  = 10
	longestEmptyRest = time.Hour

	// KnockGap is the time between two knocks at a node that has yet to answer one.
	KnockGap   = 500 * time.Millisecond
	mostKnocks = 10
)

// sickness decides whether a node is Sick.
type sickness struct {
	rest
	// worseFor rises with each period in which a wait is worse, and falls with each other.
	worseFor [waitKinds]time.Duration
	led      bool // in the last period
	empty    bool // the same

	cause      Cause
	sickFor    time.Duration
	provenFor  time.Duration // the part of that in which it was worse
	undialable bool
}

func (s *sickness) verdict() Verdict {
	switch {
	case s.undialable:
		return Verdict{Sick: true, Lasting: true, Cause: Undialable, SickFor: s.sickFor}
	case s.resting():
		return Verdict{Sick: true, Lasting: s.provenFor >= lastingAfter, Cause: s.cause, SickFor: s.sickFor}
	}
	return Verdict{}
}

// review takes in one period. wasSlow says that the node has lately given up its groups.
func (s *sickness) review(elapsed time.Duration, found findings, at Situation, wasSlow bool) {
	s.left -= elapsed
	s.sickFor += elapsed
	if !s.verdict().Sick {
		s.sickFor = 0
		s.provenFor = 0
	}
	if s.resting() && at.Empty && !s.empty {
		s.left = max(s.left, min(emptyRestFactor*s.sickFor, longestEmptyRest))
	}
	s.empty = at.Empty
	if !s.empty {
		s.left = min(s.left, s.length)
	}

	cause, proven := s.weigh(elapsed, found, at.Leads)
	if !proven || s.empty {
		return
	}
	s.prove(cause, elapsed)
	if wasSlow || s.length > shortestRecovery {
		s.provenFor = max(s.provenFor, lastingAfter)
	}
}

// prove makes the node Sick, or keeps it so, on evidence that is worth so much time.
func (s *sickness) prove(cause Cause, worth time.Duration) {
	s.cause = cause
	s.provenFor += worth
	s.extend(shortestRecovery, longestRecovery, relapseWithin)
}

// weigh returns the first wait that is worse now, and has been for long enough.
func (s *sickness) weigh(elapsed time.Duration, found findings, leads bool) (_ Cause, proven bool) {
	if s.led && !leads {
		clear(s.worseFor[:])
	}
	s.led = leads
	enough := sickAfter
	if leads {
		enough = leaderSickAfter
	}
	for c, f := range found {
		step := -elapsed
		switch f {
		case worse:
			step = elapsed
		case unknown:
			step = -elapsed / 4 // A node that seldom syncs has many such periods.
		}
		s.worseFor[c] = min(max(s.worseFor[c]+step, 0), enough+period)
	}
	for c, f := range found {
		if f == worse && s.worseFor[c] >= enough {
			return Cause(c), true
		}
	}
	return 0, false
}
