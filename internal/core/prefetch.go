package core

import (
	"iter"

	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// NewPrefetch returns nil while reads are not waiting for the disk. Safe from any goroutine.
func (c *Core) NewPrefetch() *storage.Prefetch { return c.host.NewPrefetch() }

// Scout brings what some gets will need into the processor's cache. Safe from any goroutine.
func (c *Core) Scout(gets iter.Seq[*pb.GetRequest]) { c.router.Scout(gets) }

// PrefetchRead adds what a read that is valid and authorized will need. Safe from any goroutine.
func (c *Core) PrefetchRead(p *storage.Prefetch, request *pb.Request) {
	c.router.PrefetchRead(p, request)
}
