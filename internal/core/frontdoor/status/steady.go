package status

import (
	"slices"
	"time"
)

const (
	// untriedLinkPause is how often a status that waits for a new process's first probe of the link looks again.
	untriedLinkPause = 20 * time.Millisecond
	// handoverPause is ample for a planned change of leaders to end.
	handoverPause = 150 * time.Millisecond
	// mostSurveys keeps a status within the second that its callers wait.
	mostSurveys = 6
)

// steadySurvey returns a survey that takes no step of a planned restart for a fault. A process that has just started has
// yet to try the link, and a shard has no leader for some milliseconds as one node hands it to another.
func (r *Region) steadySurvey(brief bool, done func(*survey)) {
	if r.Lease.Standing().LinkUntried {
		r.m.After(untriedLinkPause, func() { r.steadySurvey(brief, done) })
		return
	}
	r.surveyPastHandovers(brief, nil, mostSurveys, done)
}

// surveyPastHandovers is given the shards that had no leader in the last survey. While shards move, one handover follows
// another, so only a shard that has none twice in a row ends the wait.
func (r *Region) surveyPastHandovers(brief bool, unled []int, surveys int, done func(*survey)) {
	r.survey(brief, func(s *survey) {
		var now []int
		for id, report := range s.shards {
			if report.GetLeader() == "" {
				now = append(now, id)
			}
		}
		stillUnled := slices.ContainsFunc(now, func(id int) bool {
			_, was := slices.BinarySearch(unled, id)
			return was
		})
		if len(now) == 0 || stillUnled || surveys == 1 || len(r.silentNodes(s)) > 0 {
			done(s)
			return
		}
		r.m.After(handoverPause, func() { r.surveyPastHandovers(brief, now, surveys-1, done) })
	})
}
