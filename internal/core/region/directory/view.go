package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
)

// view is what other goroutines may read.
type view struct {
	nearMap, remoteMap *clusterMap
	near, remote       *Topology
	secrets            *secrets
	levels             levels
}

// Near returns this region's topology, or nil before the node has heard. Safe from any goroutine.
func (s *Service) Near() *Topology { return s.view.Load().near }

// KnowsPlace reports whether this process has been told which groups it should hold. The cluster map on its disk
// does not count, since it may be old. Safe from any goroutine.
func (s *Service) KnowsPlace() bool { return s.knowsPlace.Load() }

// ShardsOn returns the shards that are both meant to be on a member and known to be there, if it is at that address.
// Safe from any goroutine.
func (s *Service) ShardsOn(name, address string) (shards []uint32) {
	c := s.view.Load().nearMap
	if findMember(c, name).GetPeer() != address {
		return nil
	}
	for _, g := range c.Groups {
		if replica.GroupID(g.Id) != replica.DirectoryGroup && !g.Unsure && slices.Contains(g.Nodes, name) &&
			slices.Contains(holders(g), name) {
			shards = append(shards, g.Id)
		}
	}
	return shards
}

// Remote returns the other region's topology, or nil before the regions have met. Safe from any goroutine.
func (s *Service) Remote() *Topology { return s.view.Load().remote }

// clusterMapsChanged passes what the feeds now hold to the rest of the node.
func (s *Service) clusterMapsChanged() {
	if s.refreshView() {
		s.saved.keep(s.near.clusterMap, s.remote.clusterMap)
	}
}

func (s *Service) refreshView() bool {
	v := *s.view.Load()
	if v.nearMap == s.near.clusterMap && v.remoteMap == s.remote.clusterMap {
		return false
	}
	site := s.m.Self().Site
	if v.nearMap != s.near.clusterMap {
		if a := newTopology(s.near.clusterMap, site, s.config.Shards); a != nil {
			v.near = a
		}
		v.secrets = v.secrets.following(s.near.clusterMap.Credentials)
	}
	if v.remoteMap != s.remote.clusterMap {
		if a := newTopology(s.remote.clusterMap, s.remoteSite(), s.config.Shards); a != nil {
			v.remote = a
		}
	}
	v.nearMap, v.remoteMap = s.near.clusterMap, s.remote.clusterMap
	v.levels = agreedLevels(v.nearMap, v.remoteMap)
	s.view.Store(&v)
	return true
}
