package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/machine"
)

// controller is the directory's leader, for one Raft term. All that it knows beyond the replicated
// state it learns afresh from the nodes.
type controller struct {
	*Service
	began machine.Instant
	// contacts has one for each member, and for each other node that is calling.
	contacts map[string]*contact
	called   machine.Instant // when the roll last was
	greeted  []*contact      // await the next barrier
	barring  bool            // a barrier is under way
	hailing  cooldown
	warning  cooldown
	// secrets are those of the committed credentials, as of the last put.
	secrets *secrets
	// reseatHeld says that the last round of moves left the directory where it is, for the sake of the lease.
	reseatHeld bool
	// cramped has the nodes on which that round found no room.
	cramped map[string]bool
	// dialsOut says that some node has answered a knock.
	dialsOut bool
	moves    map[uint32]moveUnderWay // by group

	proposals  []proposal
	amendments []amendment
	amending   bool

	sightings  map[uint32]sighting // nil when out of date
	stale      bool                // the published cluster map may be out of date
	published  bool                // the near feed is this controller's, not what the node had before
	publishing cooldown
	unplanned  bool // something has changed since the last plan
	planning   cooldown

	census  census
	goal    goal
	weigher weigher
	link    link
	grantor grantor
}

func newController(s *Service) *controller {
	s.m.Log().Info("leading the directory")
	st := &controller{Service: s, began: s.m.Now(), called: s.m.Now(), contacts: map[string]*contact{}, stale: true, unplanned: true}
	s.noticeFreeze()
	st.grantor.until = machine.Instant(s.credentialLeaseUntil.Load())
	if own := s.near.clusterMap; st.placementUnsure() && !unrelated(own, st.clusterMap()) {
		st.census = census{recalled: own, remembered: own.Version, rememberedAt: st.began}
	}
	return st
}

// current reports whether this is still the node's controller. Callbacks must ask.
func (st *controller) current() bool { return st.controller == st }

// clusterMap returns the committed cluster map.
func (st *controller) clusterMap() *clusterMap { return st.state.clusterMap }

// roll returns the members, or the founders until there are any.
func (st *controller) roll() []*member {
	if members := st.clusterMap().Members; len(members) > 0 {
		return members
	}
	return st.founders.Members
}

func (st *controller) tick() {
	if !st.current() {
		return
	}
	now := st.m.Now()
	st.callRoll(now)
	st.admit()
	st.knock(now)
	st.pullRemote(now)
	st.renewCredentialLease(now)
	st.finishSpreading()
	st.weigh(now)
	if st.planning.due(now, planGap) {
		st.unplanned = true
	}
	st.advance()
}

// advance plans and publishes, if there is cause.
func (st *controller) advance() {
	if st.unplanned && !st.amending {
		st.unplanned = false
		st.amend(amendment{make: st.plan})
	}
	if st.stale && st.publishing.due(st.m.Now(), publishGap(len(st.roll()))) {
		st.publish()
	}
}

// noticed says that the nodes or the cluster map have changed.
func (st *controller) noticed() { st.sightings, st.stale, st.unplanned = nil, true, true }

// plan returns the next change that the region needs, if any.
func (st *controller) plan() (*clusterMap, error) {
	change, counting := st.takeCensus()
	if st.census.over = !counting; counting {
		return change, nil
	}
	planners := []func() *clusterMap{
		st.noteRefounding, st.mergeSomeCredentials, st.reviewMembers, st.confirmGroups, st.raiseLevels,
		st.giveUpMoves, st.move,
	}
	for _, planner := range planners {
		if change := planner(); !isEmpty(change) {
			return change, nil
		}
	}
	return nil, nil
}

// publish sends every node what has changed in the cluster maps.
func (st *controller) publish() {
	st.stale = false
	// A cluster map that nodes remember better than the directory must not be overwritten before it is recalled.
	if c := st.clusterMap(); len(c.Groups) > 0 && c.Version >= st.census.remembered {
		st.near.publish(st.observed(), st.random())
		st.published = true
	}
	st.clusterMapsChanged()
	st.eachContact(func(c *contact) {
		if c.open && !c.down && (st.published && c.editions.Near != st.near.edition || c.editions.Remote != st.remote.edition) {
			st.update(c)
		}
	})
	st.pushRemote()
}

// observed returns the committed cluster map with who is down, and who really holds and leads each group.
func (st *controller) observed() *clusterMap {
	c := st.clusterMap()
	seen := &clusterMap{
		Version: c.Version, Members: slices.Clone(c.Members), Groups: slices.Clone(c.Groups),
		Credentials: c.Credentials, Levels: c.Levels, Refounded: c.Refounded, Ancestry: c.Ancestry,
	}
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
