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
	r.readDirectly(requests, take, false)
}

// ReadPromptly is Read, but gives take reads.AwaitsDisk for a read that needs the disk, if the store can tell.
func (r *Router) ReadPromptly(requests []*pb.Request, take func(*pb.Response) (more bool)) {
	r.readDirectly(requests, take, r.host.ReadsPromptly())
}

func (r *Router) readDirectly(requests []*pb.Request, take func(*pb.Response) bool, promptly bool) {
	if len(requests) == 0 {
		return
	}
	d := directRead{fence: &r.fence, now: r.m.Now(), unconfirmed: true, reader: readers.Get().(*reads.Reader)}
	d.promptly = promptly
	defer readers.Put(d.reader)
	for run := range slices.Chunk(requests, reads.RunLength) {
		for _, request := range run {
			d.expect(&r.local, request)
		}
		if !d.readRun(run, take) {
			return
		}
	}
}

var readers = sync.Pool{New: func() any { return reads.NewReader() }}

// directRead is one call of Read. All its requests had arrived by now.
type directRead struct {
	fence    *fence
	now      machine.Instant
	reader   *reads.Reader
	promptly bool

	judged      cache.Terms // nearly always those of every shard
	unconfirmed bool        // under those
}

func (d *directRead) expect(local *localReplicas, request *pb.Request) {
	var current *reads.Replica
	tenant := request.Tenant()
	if s := local.shards[local.shardOf(tenant)].Load(); s != nil && s.Current(d.now) {
		current = &s.Replica
	}
	d.reader.Expect(current, tenant, request.GetGet())
}

// readRun reports whether take wants more.
func (d *directRead) readRun(run []*pb.Request, take func(*pb.Response) bool) bool {
	defer d.reader.EndRun()
	if len(run) > 1 {
		d.reader.LookAhead()
	}
	for i, request := range run {
		if !take(d.read(i, request)) {
			return false
		}
	}
	return true
}

// read takes the read's place in its run.
func (d *directRead) read(place int, request *pb.Request) *pb.Response {
	s := d.reader.Replica(place)
	if s == nil {
		return nil
	}
	if terms := s.Terms(); terms != d.judged {
		standing := d.fence.lease.Standing()
		d.judged, d.unconfirmed = terms, !d.fence.lease.Holds(standing.Term) || !d.fence.covers(terms, standing)
	}
	granted := d.fence.lease.Grant(s.ID, s.History()).Leased(d.now)
	response, answer := d.reader.ReadExpected(place, request, d.promptly)
	if answer == reads.Deferred {
		return reads.AwaitsDisk
	}
	if answer != reads.Final || deniesTenant(response) || deniesCaller(response) {
		return nil
	}
	response.Unconfirmed = d.unconfirmed || !granted
	return response
}
