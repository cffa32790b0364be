package succession

import (
	"slices"
	"testing"
	"time"
)

func TestWhoShouldLead(t *testing.T) {
	var (
		well     = Handicap{}
		slow     = Handicap{Slow: true}
		badLink  = Handicap{LinkFaults: 1}
		cut      = Handicap{LinkFaults: 3}
		diskFull = Handicap{DiskFull: true}
		unable   = Handicap{Unable: true}
	)
	after := func(d time.Duration, name string, h Handicap) Candidate {
		return Candidate{Name: name, Handicap: h, First: name == "a", CaughtUp: true, ClaimedFor: d}
	}
	a := func(h Handicap) Candidate { return after(shortestWait, "a", h) }
	b := func(h Handicap) Candidate { return after(shortestWait, "b", h) }
	c := func(h Handicap) Candidate { return after(shortestWait, "c", h) }
	lagging := func(c Candidate) Candidate { c.Lagging = true; return c }
	lacksEntries := func(c Candidate) Candidate { c.CaughtUp = false; return c }
	among := func(followers ...Candidate) []Candidate { return followers }

	for name, test := range map[string]struct {
		leader    Handicap
		followers []Candidate
		backoff   Backoff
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
		"a leader that hangs goes at once": {leader: unable, followers: among(after(0, "b", diskFull)), backoff: Backoff{Failures: 9}, want: "b"},
		"a successor needs the log":        {leader: unable, followers: among(lacksEntries(b(well)), c(slow)), want: "c"},

		"the first takes it back":          {leader: well, followers: among(a(well), c(well)), want: "a"},
		"even in a cut":                    {leader: cut, followers: among(a(cut), c(cut)), want: "a"},
		"but not with a larger handicap":   {leader: well, followers: among(a(slow), c(well))},
		"nor while it lags":                {leader: well, followers: among(lagging(a(well)), c(well))},
		"lagging is better than a fault":   {leader: badLink, followers: among(lagging(a(well))), want: "a"},
		"a second return waits longer":     {leader: well, followers: among(a(well)), backoff: Backoff{Returns: 1}},
		"returns delay no escape":          {leader: badLink, followers: among(a(well)), backoff: Backoff{Returns: 9}, want: "a"},
		"a failed handover waits longer":   {leader: badLink, followers: among(b(well)), backoff: Backoff{Failures: 1}},
		"but not much longer":              {leader: badLink, followers: among(after(longestShortWait, "b", well)), backoff: Backoff{Failures: 99}, want: "b"},
		"a busy group waits for minutes":   {leader: well, followers: among(after(LongestWait-1, "a", well)), backoff: Backoff{Returns: 99}},
		"but not for ever":                 {leader: well, followers: among(after(LongestWait, "a", well)), backoff: Backoff{Returns: 99}, want: "a"},
		"an idle group waits only seconds": {leader: well, followers: among(after(longestShortWait, "a", well)), backoff: Backoff{Returns: 99, Idle: true}, want: "a"},
	} {
		if got, _ := ChooseSuccessor(test.leader, test.followers, test.backoff); got.Name != test.want {
			t.Errorf("%s: the successor is %q, want %q", name, got.Name, test.want)
		}
	}
}

func TestWhateverTheHandicapsLeadershipMovesOnceAtMost(t *testing.T) {
	const kinds = 1 << 5
	for drawn := range kinds * kinds * kinds {
		var all []Candidate
		for i, name := range []string{"a", "b", "c"} {
			bits := drawn >> (5 * i)
			h := Handicap{Unable: bits&1 != 0, DiskFull: bits&2 != 0, Slow: bits&4 != 0, LinkFaults: uint32(bits >> 3 & 3)}
			all = append(all, Candidate{Name: name, Handicap: h, First: i == 0, CaughtUp: true, ClaimedFor: LongestWait})
		}
		next := func(leader Candidate) (Candidate, Claim) {
			followers := slices.DeleteFunc(slices.Clone(all), func(c Candidate) bool { return c == leader })
			return ChooseSuccessor(leader.Handicap, followers, Backoff{})
		}
		for _, leader := range all {
			if second, why := next(leader); why != NoClaim {
				if third, why := next(second); why != NoClaim {
					t.Fatalf("among %+v it goes from %s to %s to %s", all, leader.Name, second.Name, third.Name)
				}
			}
		}
	}
}
