package shard

import (
	"strings"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Dictionaries are stored under a name, and do not say whose they are. A purge keeps them all if another tenant's write
// under the name cannot be read. They go once that is found or erased, unless the name has a new tenant by then, and
// otherwise with that one. Until then no deletion under the name says that it is purged.

// leftoverOf returns nil if the name has had none.
func leftoverOf(state *shardpb.State, name string) *shardpb.Leftover {
	for _, l := range state.Leftovers {
		if l.Tenant == name {
			return l
		}
	}
	return nil
}

// noteLeftover is for the end of a purge under a name that has no tenant.
func (c *change) noteLeftover(p *shardpb.Purge) {
	l := leftoverOf(c.state, p.Tenant)
	switch {
	case p.KeepsAllDictionaries && l == nil:
		c.state.Leftovers = append(c.state.Leftovers, &shardpb.Leftover{Tenant: strings.Clone(p.Tenant)})
	case p.KeepsAllDictionaries:
		l.Dropped = nil
	case l != nil && l.Dropped == nil:
		l.Dropped = c.logEnds()
	}
}

// adoptLeftovers is for the end of a re-seed, which calls for a purge of its own.
func (c *change) adoptLeftovers(survivor *shardpb.State) {
	c.state.Leftovers = survivor.Leftovers
	for _, l := range c.state.Leftovers {
		if l.Dropped != nil {
			l.Dropped = c.logEnds()
		}
	}
}
