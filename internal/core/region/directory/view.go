package directory

import pb "tidewell.dev/homeport/proto/homeportv1"

// view is what other goroutines may read.
type view struct {
	nearChart, farChart *chart
	near, far           *Atlas
	credentials         map[[32]byte]*pb.Credential
}

// Near returns this region's atlas, or nil before the node has heard. Safe from any goroutine.
func (s *Service) Near() *Atlas { return s.view.Load().near }

// KnowsPlace reports whether this process has been told which groups it should hold. The chart on its disk
// does not count, since it may be old. Safe from any goroutine.
func (s *Service) KnowsPlace() bool { return s.knowsPlace.Load() }

// Far returns the other region's atlas, or nil before the regions have met. Safe from any goroutine.
func (s *Service) Far() *Atlas { return s.view.Load().far }

// chartsChanged passes what the feeds now hold to the rest of the node.
func (s *Service) chartsChanged() {
	if s.refreshView() {
		s.saved.keep(s.near.chart, s.far.chart)
	}
}

func (s *Service) refreshView() bool {
	v := *s.view.Load()
	if v.nearChart == s.near.chart && v.farChart == s.far.chart {
		return false
	}
	site := s.m.Self().Site
	if v.nearChart != s.near.chart {
		if a := newAtlas(s.near.chart, site, s.config.Shards); a != nil {
			v.near = a
		}
		if !identical(v.nearChart.Credentials, s.near.chart.Credentials) {
			v.credentials = validCredentials(s.near.chart.Credentials)
		}
	}
	if v.farChart != s.far.chart {
		if a := newAtlas(s.far.chart, s.farSite(), s.config.Shards); a != nil {
			v.far = a
		}
	}
	v.nearChart, v.farChart = s.near.chart, s.far.chart
	s.view.Store(&v)
	return true
}
