package router

import (
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// PrefetchRead adds what a read will need of a local replica, if there is one. Safe from any goroutine.
func (r *Router) PrefetchRead(p *storage.Prefetch, request *pb.Request) {
	s := r.local.shards[r.local.shardOf(request.Tenant())].Load()
	if s != nil {
		s.PrefetchRead(p, request)
	}
}

// prefetch waits for the disk once for a run of reads. It runs off the loop.
func (q *readQueue) prefetch(run []reading) {
	p := q.newPrefetch()
	if p == nil {
		return
	}
	for _, read := range run {
		if read.shard != nil {
			read.shard.PrefetchRead(p, read.request)
		}
	}
	p.Run()
}

// newPrefetch may be called once the router has its host.
func (r *Router) newPrefetch() *storage.Prefetch { return r.host.NewPrefetch() }
