package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

// Any node can come to lead a directory of its region:
//
//  1. A new node is started with itself as founder, or former founders are started on empty disks or on old ones.
//  2. Their directory places every group on them, and they elect leaders.
//  3. A node that obeyed it would take its own replicas to have moved away, and erase them.
//
// Only the lease can say which of two directories counts: the one that is in force (Foundings.InForce). It confirms one
// only in place of the last. So there are three rules:
//
//   - A node follows a directory that is not in force only if that has every amendment which the node has seen.
//   - It leaves one that is in force for no other, while that one answers.
//   - It gives up a replica only for a directory that is in force. This holds even if it has lost its cluster map.

// allegiance is what an agent knows of the directory that it follows, and of the last that it would not.
type allegiance struct {
	history uint64
	inForce bool

	ignored   string // the controller's address
	ignoredAt machine.Instant
	warning   cooldown
}

// mayFollow reports whether a session may begin with this update.
func (a *agent) mayFollow(u *directorypb.Update) bool {
	if a.followsOneInForce() && u.Introduction.GetHistory() != a.history {
		return false
	}
	return u.InForce || continues(u.Introduction, a.near.clusterMap)
}

func (a *agent) followsOneInForce() bool { return a.connected() && a.inForce }

// InForce reports whether this node is in session with a directory that is in force. Call it on the loop.
func (s *Service) InForce() bool { return s.agent.followsOneInForce() }

// mayPlace reports whether the host may be told of a placement.
func (a *agent) mayPlace(g *group) bool {
	if a.inForce || slices.Contains(g.Nodes, a.name) {
		return true
	}
	own, _ := a.host.Replica(replica.GroupID(g.Id))
	return len(own.Voters) == 0
}

func (a *agent) ignore(from machine.Sender) {
	a.ignored = from.Address
	a.ignoredAt = a.m.Now()
	if a.warning.due(a.ignoredAt, time.Minute) {
		a.m.Log().Warn("ignoring a directory that is not the one which this node knows", "led_at", from.Address)
	}
}

func (a *agent) ignoresOne() bool {
	return a.ignored != "" && a.m.Now().Sub(a.ignoredAt) <= a.patience()
}

// hearsOnlyAnother reports whether the directory that this node ignores has long been the only one to answer. The node
// then tells of its waits, and passes it orders. Otherwise `homeport recover` would do nothing at this node.
func (a *agent) hearsOnlyAnother() bool {
	return a.ignoresOne() && a.m.Now().Sub(max(a.updated, a.started)) > a.patience()
}

// IgnoredLeader returns the controller of such a directory. Call it on the loop.
func (s *Service) IgnoredLeader() (machine.Peer, bool) {
	return s.peer(s.agent.ignored), s.agent.hearsOnlyAnother()
}

// Alarms tells of nodes and directories that run twice. Call it on the loop.
func (s *Service) Alarms() []string {
	a, alarms := &s.agent, append(s.duplicateAlarms(), s.healthAlarms()...)
	if !a.ignoresOne() {
		return alarms
	}
	return append(alarms, alarm.DirectoryIgnored.Sayf("%s ignores the directory at %s, which is not the one that "+
		"it knows. If that runs on empty or old disks, stop its nodes, and start the region's own", s.name, a.ignored))
}
