package directory

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The cluster's feature level rises in two steps.
//
//  1. An operator finishes the upgrade, in either region. If every member of both regions can work at a higher level,
//     that level becomes required. Each node records it in its data folder, which an older binary then refuses to
//     open, and stops talking to older binaries.
//  2. Once every member of both regions has recorded it, the level comes into use.
//
// One step would not do. A node could be stopped just after it reported its new binary, and be started again on the
// old one. It would then hold, or be sent, entries that it cannot apply.
//
// Both numbers only rise, so the regions agree by taking the higher of each. A new cluster has no older binary to
// go back to, and skips both steps: it starts at the highest level that the founders of both regions offered.
// One region's offer is not enough, since that region may have been founded again after losing its disks.
type levels struct{ offered, required, inUse release.Level }

func levelsOf(c *clusterMap) levels {
	l := c.GetLevels()
	return levels{level(l.GetOffered()), level(l.GetRequired()), level(l.GetInUse())}
}

func level(stored uint32) release.Level { return max(release.First, release.Level(stored)) }

func (l levels) stored() *directorypb.Levels {
	return &directorypb.Levels{Offered: uint32(l.offered), Required: uint32(l.required), InUse: uint32(l.inUse)}
}

// agreedLevels returns the cluster's levels, as far as two cluster maps show them.
func agreedLevels(near, remote *clusterMap) levels {
	a, b := levelsOf(near), levelsOf(remote)
	start := min(a.offered, b.offered)
	return levels{offered: release.First, required: max(a.required, b.required, start), inUse: max(a.inUse, b.inUse, start)}
}

// lowest returns the lowest of one of the members' levels.
func lowest(members []*member, of func(*member) uint32) release.Level {
	return level(of(slices.MinFunc(members, func(a, b *member) int { return int(of(a)) - int(of(b)) })))
}

// Level returns the feature level that this node knows to be in use. Every member of both regions can then work at it.
// A node that has just started knows only the first. Safe from any goroutine.
func (s *Service) Level() release.Level { return s.view.Load().levels.inUse }

// Allows returns nil if a feature of this level may be used, and otherwise the refusal for a caller who wants to do
// what is described. Ask it where a request enters, and never when applying a log: nodes learn of a new level at
// different moments. Safe from any goroutine.
func (s *Service) Allows(feature release.Level, what string) *pb.Error {
	v := s.view.Load()
	switch {
	case feature <= v.levels.inUse:
		return nil
	case v.near == nil || v.remote == nil:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"%s needs feature level %d, and this node has yet to learn the cluster's: try again", what, feature)
	case feature <= v.levels.required:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"%s needs feature level %d, which not every node has recorded yet: try again, or see `homeport status`",
			what, feature)
	}
	return pb.Errorf(pb.Code_CODE_CONFLICT, "%s needs feature level %d, and the cluster is at %d: finish the upgrade first, with `homeport upgrade finish`",
		what, feature, v.levels.inUse)
}

// Versions describes the members' binaries and the cluster's level, in both regions. Safe from any goroutine.
func (s *Service) Versions() *pb.Versions {
	v := s.view.Load()
	versions := &pb.Versions{
		FeatureLevel: uint32(v.levels.inUse), RequiredLevel: uint32(v.levels.required),
		AvailableLevel: uint32(v.levels.required),
	}
	members := slices.Concat(v.nearMap.Members, v.remoteMap.Members)
	for _, m := range members {
		neverCalled := m.Away && m.Version == ""
		if version := release.Describe(m.Version); !neverCalled && !slices.Contains(versions.Running, version) {
			versions.Running = append(versions.Running, version)
		}
		if v.levels.inUse < v.levels.required && level(m.RecordedLevel) < v.levels.required {
			versions.Awaited = append(versions.Awaited, m.Name)
		}
	}
	slices.Sort(versions.Running)
	if v.near != nil && v.remote != nil {
		versions.AvailableLevel = uint32(max(v.levels.required, lowest(members, (*member).GetNewestLevel)))
	}
	return versions
}

// recordLevel is a node's part in the first step.
func (a *agent) recordLevel() {
	required := a.view.Load().levels.required
	switch {
	case required > a.config.NewestLevel:
		// Every node that has recorded the level refuses this one, so it can do no harm by running on.
		if a.reminding.due(a.m.Now(), time.Minute) {
			a.m.Log().Error(release.MismatchAlarm+"the cluster has finished an upgrade to a feature level that this binary does not know; "+
				"run the release that the other nodes run", "feature_level", required, "knows", a.config.NewestLevel)
		}
	case required > a.host.Level() && !a.recording:
		a.recording = true
		a.host.RecordLevel(required, func(err error) {
			if err == nil {
				a.recording = false
				return
			}
			a.m.Log().Warn("cannot record the cluster's feature level", "feature_level", required, "error", err)
			a.m.After(time.Second, func() { a.recording = false })
		})
	}
}

// finishUpgrade takes the first step.
func (st *controller) finishUpgrade() (*clusterMap, error) {
	near, remote := st.observed(), st.remote.clusterMap
	if len(remote.Members) == 0 || st.link.heard == 0 || st.m.Now().Sub(st.link.heard) > 3*pullGap {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"%s cannot be reached, so what its nodes run is not known: try again when it can", st.remoteSite())
	}
	members, l := slices.Concat(near.Members, remote.Members), agreedLevels(near, remote)
	target := l.required
	for _, m := range members {
		target = max(target, level(m.NewestLevel))
	}
	if target == l.required && l.inUse < l.required {
		return nil, nil // a repeat, while the second step is awaited
	}
	// Even a release with no new level must be on every node before programs use it, and this answer is taken to say
	// that it is.
	mixed := target == l.required &&
		slices.ContainsFunc(members, func(m *member) bool { return !m.Down && !m.Away && m.Version != st.config.Version })
	var obstacles []string
	for _, m := range members {
		switch {
		case m.Down || m.Away:
			obstacles = append(obstacles, m.Name+" is down")
		case level(m.NewestLevel) < target || mixed:
			obstacles = append(obstacles, fmt.Sprintf("%s runs %s", m.Name, release.Describe(m.Version)))
		}
	}
	if len(obstacles) > 0 {
		const mostNamed = 10
		if more := len(obstacles) - mostNamed; more > 0 {
			obstacles = append(obstacles[:mostNamed], fmt.Sprintf("and %d more are not ready", more))
		}
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "the upgrade needs every node of both regions up and on the new release, but %s: upgrade or remove those that are not",
			strings.Join(obstacles, ", "))
	}
	if target == l.required {
		return nil, nil
	}
	l.required = target
	return &clusterMap{Levels: l.stored()}, nil
}

// raiseLevels takes in the other region's levels, and takes the second step when it is due.
func (st *controller) raiseLevels() *clusterMap {
	near, remote := st.clusterMap(), st.remote.clusterMap
	if len(remote.Members) == 0 {
		return nil
	}
	l, members := agreedLevels(near, remote), slices.Concat(near.Members, remote.Members)
	for _, m := range members { // Directories that are back from old disks may have forgotten what a node has recorded.
		l.required = max(l.required, level(m.RecordedLevel))
	}
	l.inUse = max(l.inUse, lowest(members, (*member).GetRecordedLevel))
	if l == levelsOf(near) || max(l.required, l.inUse) > st.config.NewestLevel {
		return nil
	}
	st.m.Log().Info("the cluster's feature level has changed", "required", l.required, "in_use", l.inUse)
	return &clusterMap{Levels: l.stored()}
}
