package directory

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

// Usage is what a node has done since it started.
type Usage struct {
	// Busy is the processor time that it has used, divided by its cores.
	Busy time.Duration
	// Loop is the time for which its loop has been at work.
	Loop time.Duration
	// CatchingUp says that either region is working off a backlog now.
	CatchingUp bool
	Shards     map[uint32]ShardUsage
}

// ShardUsage is one replica's part of a Usage.
type ShardUsage struct {
	// Work counts its reads, and its writes as the reads that would cost as much.
	Work uint64
	// Bytes is its size on the disk.
	Bytes uint64
}

// gauge turns a node's usage into a load for each window.
type gauge struct {
	read   func() Usage
	last   Usage
	lastAt machine.Instant
}

// measure returns the load of a window that has ended, or nil.
func (g *gauge) measure(now machine.Instant) *directorypb.Load {
	elapsed := now.Sub(g.lastAt)
	if g.read == nil || g.lastAt != 0 && elapsed < loadWindow {
		return nil
	}
	before, first := g.last, g.lastAt == 0
	g.last, g.lastAt = g.read(), now
	if first {
		return nil
	}
	load := &directorypb.Load{Busy: float64(g.last.Busy-before.Busy) / float64(elapsed), CatchingUp: before.CatchingUp || g.last.CatchingUp}
	load.Loop = float64(g.last.Loop-before.Loop) / float64(elapsed)
	for _, id := range slices.Sorted(maps.Keys(g.last.Shards)) {
		is := g.last.Shards[id]
		if was, ok := before.Shards[id]; ok && is.Work >= was.Work {
			load.Shards = append(load.Shards, &directorypb.ShardLoad{Shard: id, Work: float64(is.Work-was.Work) / elapsed.Seconds(), Bytes: is.Bytes})
		}
	}
	return load
}
