package shard

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// Nodes learn of a new feature level at different moments, and a start applies old commands again. So a replica never
// asks its node which rules to apply. The level is part of the shard's state: a leader that knows of a higher one
// announces it in its commands, and each replica changes its rules at the first of those. It never falls.
//
// The two regions' shards change at different entries. Where both must give an entry of a log the same effect, the entry
// itself has to say which.

// firstAnnouncedLevel is the lowest that a command or a state names. The release before it must find no such field.
const firstAnnouncedLevel = release.Rolling

func levelOf(state *shardpb.State) release.Level {
	return max(release.Level(state.Level), firstAnnouncedLevel-1)
}

// Level returns the feature level at which a command that is proposed now would be applied, at least. Safe from any
// goroutine.
func (s *shared) Level() release.Level { return max(s.behind.Load().level, s.ClusterLevel()) }

// levelToAnnounce returns the level for a command's field, which is zero if the shard has that level already.
func (s *Shard) levelToAnnounce() uint32 {
	if level := s.ClusterLevel(); level > levelOf(s.state) {
		return uint32(level)
	}
	return 0
}

// raiseLevel takes in the level that a command announces, before the command is carried out.
func (c *change) raiseLevel(announced release.Level) {
	if announced > c.Level {
		c.Level = announced
		c.state.Level = uint32(announced)
		c.restated = true
	}
}
