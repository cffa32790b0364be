package core

import (
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ReadsDisk reports whether reads are waiting for the disk. Safe from any goroutine.
func (c *Core) ReadsDisk() bool { return c.host.ReadsDisk() }

// InMemory reports whether a read will probably not need the disk. Safe from any goroutine.
func (c *Core) InMemory(request *pb.Request) bool { return c.router.InMemory(request) }

// NewPrefetch returns nil while reads are not waiting for the disk. Safe from any goroutine.
func (c *Core) NewPrefetch() *storage.Prefetch { return c.host.NewPrefetch() }

// PrefetchRead adds what a read that is valid and authorized will need. Safe from any goroutine.
func (c *Core) PrefetchRead(p *storage.Prefetch, request *pb.Request) {
	c.router.PrefetchRead(p, request)
}
