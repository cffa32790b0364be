package core

import (
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ReadsPromptly reports whether the store can tell that a read would wait for the disk. Safe from any goroutine.
func (c *Core) ReadsPromptly() bool { return c.host.ReadsPromptly() }

// ReadPromptly is router.Router.ReadPromptly.
func (c *Core) ReadPromptly(requests []*pb.Request, take func(*pb.Response) (more bool)) {
	c.router.ReadPromptly(requests, take)
}

// NewPrefetch returns nil while reads are not waiting for the disk. Safe from any goroutine.
func (c *Core) NewPrefetch() *storage.Prefetch { return c.host.NewPrefetch() }

// PrefetchRead adds what a read that is valid and authorized will need. Safe from any goroutine.
func (c *Core) PrefetchRead(p *storage.Prefetch, request *pb.Request) {
	c.router.PrefetchRead(p, request)
}
