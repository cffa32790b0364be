package status

import (
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// untriedLinkPause is how often a status that waits for a new process's first probe of the link looks again.
	untriedLinkPause = 20 * time.Millisecond
	// handoverPause is ample for a planned change of leaders to end.
	handoverPause = 150 * time.Millisecond
)

// steadySurvey returns a survey that takes no step of a planned restart for a fault. A process that has just started has
// yet to try the link, and a shard has no leader for some milliseconds as one node hands it to another.
func (r *Region) steadySurvey(brief bool, done func(*survey)) {
	if r.Lease.Standing().LinkUntried {
		r.m.After(untriedLinkPause, func() { r.steadySurvey(brief, done) })
		return
	}
	r.survey(brief, func(s *survey) {
		leaderless := slices.ContainsFunc(s.shards, func(report *pb.ShardStatus) bool { return report.GetLeader() == "" })
		if leaderless && len(r.silentNodes(s)) == 0 {
			r.m.After(handoverPause, func() { r.survey(brief, done) })
			return
		}
		done(s)
	})
}
