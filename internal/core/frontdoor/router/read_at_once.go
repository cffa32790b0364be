package router

import (
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Read makes gets and lists one after another from the local replicas, until take returns false. It gives take the
// response to each, which lasts only until that returns. That is nil for a read that no replica here can answer by
// itself just now, and which is then for Post. It keeps no request, never touches the loop, and is safe from any goroutine.
func (r *Router) Read(requests []*pb.Request, take func(*pb.Response) (more bool)) {
	if len(requests) == 0 {
		return
	}
	d := directRead{fence: &r.fence, now: r.m.Now(), unconfirmed: true, reader: readers.Get().(*reads.Reader)}
	defer readers.Put(d.reader)
	var replicas [reads.RunLength]*reads.Replica
	for run := range slices.Chunk(requests, reads.RunLength) {
		for i, request := range run {
			replicas[i] = nil
			if s := r.local.shards[r.local.shardOf(request.Tenant())].Load(); s != nil && s.Current(d.now) {
				replicas[i] = &s.Replica
			}
		}
		if len(run) > 1 {
			d.reader.LookAhead(replicas[:len(run)], run)
		}
		for i, request := range run {
			if !take(d.read(replicas[i], request)) {
				return
			}
		}
	}
}

var readers = sync.Pool{New: func() any { return new(reads.Reader) }}

// directRead is one call of Read. All its requests had arrived by now.
type directRead struct {
	fence  *fence
	now    machine.Instant
	reader *reads.Reader

	judged      cache.Terms // nearly always those of every shard
	unconfirmed bool        // under those
}

// read takes a replica that is current, or nil.
func (d *directRead) read(s *reads.Replica, request *pb.Request) *pb.Response {
	if s == nil {
		return nil
	}
	if terms := s.Terms(); terms != d.judged {
		standing := d.fence.lease.Standing()
		d.judged, d.unconfirmed = terms, !d.fence.lease.Holds(standing.Term) || !d.fence.covers(terms, standing)
	}
	granted := d.fence.lease.Grant(s.ID, s.History()).Leased(d.now)
	response, answer := s.ReadWith(d.reader, request)
	if answer != reads.Final || deniesTenant(response) || deniesCaller(response) {
		return nil
	}
	response.Unconfirmed = d.unconfirmed || !granted
	return response
}
