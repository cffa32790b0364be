package apply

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

func LevelOf(state *shardpb.State) release.Level {
	return max(release.Level(state.Level), firstAnnouncedLevel-1)
}

// RaiseLevel takes in the level that a command announces, before the command is carried out.
func (c *Change) RaiseLevel(announced release.Level) {
	if announced > c.Level {
		c.raiseIndexLevel(announced)
		c.Level = announced
		c.State.Level = uint32(announced)
		c.Restated = true
	}
}
