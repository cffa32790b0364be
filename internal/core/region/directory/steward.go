package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/machine"
)

// steward is the directory's leader, for one Raft term. All that it knows beyond the replicated
// state it learns afresh from the nodes.
type steward struct {
	*Service
	began machine.Instant
	// contacts has one for each member, and for each other node that is calling.
	contacts map[string]*contact
	called   machine.Instant // when the roll last was
	greeted  []*contact      // await the next barrier
	barring  bool            // a barrier is under way
	hailing  cooldown
	warning  cooldown

	proposals  []proposal
	amendments []amendment
	amending   bool

	sightings  map[uint32]sighting // nil when out of date
	stale      bool                // the published chart may be out of date
	published  bool                // the near feed is this steward's, not what the node had before
	publishing cooldown
	unplanned  bool // something has changed since the last plan
	planning   cooldown

	census  census
	goal    goal
	link    link
	grantor grantor
}

func newSteward(s *Service) *steward {
	s.m.Log().Info("leading the directory")
	st := &steward{Service: s, began: s.m.Now(), called: s.m.Now(), contacts: map[string]*contact{}, stale: true, unplanned: true}
	s.noticeFreeze()
	st.grantor.until = machine.Instant(s.trustedUntil.Load())
	if own := s.near.chart; st.doubting() {
		st.census = census{recalled: own, remembered: own.Version, rememberedAt: st.began}
	}
	return st
}

// current reports whether this is still the node's steward. Callbacks must ask.
func (st *steward) current() bool { return st.steward == st }

// chart returns the committed chart.
func (st *steward) chart() *chart { return st.state.chart }

// roll returns the members, or the founders until there are any.
func (st *steward) roll() []*member {
	if members := st.chart().Members; len(members) > 0 {
		return members
	}
	return st.founders.Members
}

func (st *steward) tick() {
	if !st.current() {
		return
	}
	now := st.m.Now()
	st.callRoll(now)
	st.admit()
	st.pullFar(now)
	st.renewTrust(now)
	st.finishSpreading()
	if st.planning.due(now, planGap) {
		st.unplanned = true
	}
	st.advance()
}

// advance plans and publishes, if there is cause.
func (st *steward) advance() {
	if st.unplanned && !st.amending {
		st.unplanned = false
		st.amend(amendment{make: st.plan})
	}
	if st.stale && st.publishing.due(st.m.Now(), publishGap(len(st.roll()))) {
		st.publish()
	}
}

// noticed says that the nodes or the chart have changed.
func (st *steward) noticed() { st.sightings, st.stale, st.unplanned = nil, true, true }

// plan returns the next change that the region needs, if any.
func (st *steward) plan() (*chart, error) {
	change, counting := st.takeCensus()
	if st.census.over = !counting; counting {
		return change, nil
	}
	for _, planner := range []func() *chart{st.mergeCredentials, st.reviewMembers, st.confirmGroups, st.move} {
		if change := planner(); !isEmpty(change) {
			return change, nil
		}
	}
	return nil, nil
}

// publish sends every node what has changed in the charts.
func (st *steward) publish() {
	st.stale = false
	// A chart that nodes remember better than the directory must not be overwritten before it is recalled.
	if c := st.chart(); len(c.Groups) > 0 && c.Version >= st.census.remembered {
		st.near.publish(st.observed(), st.random())
		st.published = true
	}
	st.chartsChanged()
	st.eachContact(func(c *contact) {
		if c.open && !c.down && (st.published && c.editions.Near != st.near.edition || c.editions.Far != st.far.edition) {
			st.update(c)
		}
	})
	st.pushFar()
}

// observed returns the committed chart with who is down, and who really holds and leads each group.
func (st *steward) observed() *chart {
	c := st.chart()
	seen := &chart{Version: c.Version, Members: slices.Clone(c.Members), Groups: slices.Clone(c.Groups), Credentials: c.Credentials}
	for i, m := range c.Members {
		if !st.up(m.Name) {
			seen.Members[i] = m.CloneVT()
			seen.Members[i].Down = true
		}
	}
	for i, g := range c.Groups {
		if h := st.likelyHolders(g); !slices.Equal(h, g.Nodes) {
			seen.Groups[i] = &group{Id: g.Id, Nodes: g.Nodes, Unsure: g.Unsure, Holders: h}
		}
	}
	return seen
}
