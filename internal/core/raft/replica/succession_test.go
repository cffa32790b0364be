package replica

import (
	"slices"
	"testing"
)

func TestWhoShouldLead(t *testing.T) {
	var (
		well     = handicap{}
		slow     = handicap{slow: true}
		badLink  = handicap{linkFaults: 1}
		cut      = handicap{linkFaults: 3}
		diskFull = handicap{diskFull: true}
		unable   = handicap{unable: true}
	)
	after := func(d ticks, name string, h handicap) candidate {
		return candidate{name: name, handicap: h, first: name == "a", caughtUp: true, claimedFor: d}
	}
	a := func(h handicap) candidate { return after(shortestWait, "a", h) }
	b := func(h handicap) candidate { return after(shortestWait, "b", h) }
	c := func(h handicap) candidate { return after(shortestWait, "c", h) }
	lagging := func(c candidate) candidate { c.lagging = true; return c }
	lacksEntries := func(c candidate) candidate { c.caughtUp = false; return c }
	among := func(followers ...candidate) []candidate { return followers }

	for name, test := range map[string]struct {
		leader    handicap
		followers []candidate
		backoff   backoff
		want      string // or none, if the leader should stay
	}{
		"all are well":                     {leader: well, followers: among(b(well), c(well))},
		"all are cut off":                  {leader: cut, followers: among(b(cut), c(cut))},
		"all hang":                         {leader: unable, followers: among(a(unable), c(unable))},
		"equals go by the placement":       {leader: slow, followers: among(b(well), c(well)), want: "b"},
		"the smallest handicap wins":       {leader: cut, followers: among(b(badLink), c(well)), want: "c"},
		"a bad link is worse than slow":    {leader: badLink, followers: among(b(slow)), want: "b"},
		"a full disk is worse than a cut":  {leader: diskFull, followers: among(b(cut)), want: "b"},
		"a difference must last":           {leader: cut, followers: among(after(shortestWait-1, "b", well))},
		"a leader that hangs goes at once": {leader: unable, followers: among(after(0, "b", diskFull)), backoff: backoff{failures: 9}, want: "b"},
		"a successor needs the log":        {leader: unable, followers: among(lacksEntries(b(well)), c(slow)), want: "c"},

		"the first takes it back":          {leader: well, followers: among(a(well), c(well)), want: "a"},
		"even in a cut":                    {leader: cut, followers: among(a(cut), c(cut)), want: "a"},
		"but not with a larger handicap":   {leader: well, followers: among(a(slow), c(well))},
		"nor while it lags":                {leader: well, followers: among(lagging(a(well)), c(well))},
		"lagging is better than a fault":   {leader: badLink, followers: among(lagging(a(well))), want: "a"},
		"a second return waits longer":     {leader: well, followers: among(a(well)), backoff: backoff{returns: 1}},
		"returns delay no escape":          {leader: badLink, followers: among(a(well)), backoff: backoff{returns: 9}, want: "a"},
		"a failed handover waits longer":   {leader: badLink, followers: among(b(well)), backoff: backoff{failures: 1}},
		"but not much longer":              {leader: badLink, followers: among(after(longestShortWait, "b", well)), backoff: backoff{failures: 99}, want: "b"},
		"a busy group waits for minutes":   {leader: well, followers: among(after(longestWait-1, "a", well)), backoff: backoff{returns: 99}},
		"but not for ever":                 {leader: well, followers: among(after(longestWait, "a", well)), backoff: backoff{returns: 99}, want: "a"},
		"an idle group waits only seconds": {leader: well, followers: among(after(longestShortWait, "a", well)), backoff: backoff{returns: 99, idle: true}, want: "a"},
	} {
		if got, _ := chooseSuccessor(test.leader, test.followers, test.backoff); got.name != test.want {
			t.Errorf("%s: the successor is %q, want %q", name, got.name, test.want)
		}
	}
}

func TestWhateverTheHandicapsLeadershipMovesOnceAtMost(t *testing.T) {
	const kinds = 1 << 5
	for drawn := range kinds * kinds * kinds {
		var all []candidate
		for i, name := range []string{"a", "b", "c"} {
			bits := drawn >> (5 * i)
			h := handicap{unable: bits&1 != 0, diskFull: bits&2 != 0, slow: bits&4 != 0, linkFaults: uint32(bits >> 3 & 3)}
			all = append(all, candidate{name: name, handicap: h, first: i == 0, caughtUp: true, claimedFor: longestWait})
		}
		next := func(leader candidate) (candidate, claim) {
			followers := slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return c == leader })
			return chooseSuccessor(leader.handicap, followers, backoff{})
		}
		for _, leader := range all {
			if second, why := next(leader); why != noClaim {
				if third, why := next(second); why != noClaim {
					t.Fatalf("among %+v it goes from %s to %s to %s", all, leader.name, second.name, third.name)
				}
			}
		}
	}
}
