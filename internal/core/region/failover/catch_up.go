package failover

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// watchCatchUp surveys the shards of a region that was reinstated before they had all settled.
func (l *leadership) watchCatchUp() {
	standing := l.lease.Standing()
	if !standing.MayLackOutage || !standing.LinkUp || l.surveying || l.m.Now().Sub(l.surveyed) < cutSurveyEvery {
		return
	}
	l.surveying = true
	l.survey(func(shards []*pb.ShardStatus) {
		l.surveying = false
		unsettled := func(s *pb.ShardStatus) bool { return !s.GetSettled() }
		if !l.over() && len(shards) > 0 && !slices.ContainsFunc(shards, unsettled) {
			l.lease.CaughtUp(standing.Term)
		}
	})
}
