package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The change feed keeps nothing for a consumer. Any node fills a page (feed_page.go) by asking shards what follows
// their places in its cursor (feed_cursor.go). shard/feed.go says what a shard answers, and why that is right.

const (
	// feedGap is left before a page if the last one left nothing, so that an eager consumer gets many items for each
	// round of the shards. It is also the first pause of a long poll.
	feedGap = 25 * time.Millisecond
	// nudgeGap is the least time between two probes that only have a shard's leader record a delivery.
	nudgeGap = 50 * time.Millisecond
)

// feed asks one shard at a time, wherever it takes to get a true answer.
type feed struct {
	m      machine.Machine
	region pb.Region
	lease  lease.Holder

	local      *localReplicas
	jobs       *dispatcher
	remoteView *remoteView

	rounds    feedRounds
	nextNudge map[uint32]machine.Instant // by shard
	silent    map[uint32]*silentShard
	// spareBytes is what is left of the memory for pages that are being filled. Without any, they leave as they are.
	spareBytes int
}

func (f *feed) changes(actor string, request *pb.Request, reply func(*pb.Response)) {
	q := request.GetChanges()
	cursor, refusal := openCursor(q, len(f.local.shards))
	if refusal != nil {
		reply(refusal.Response())
		return
	}
	p := &feedPage{
		feed: f, actor: actor, scope: request.Scope, q: q, reply: reply, cursor: cursor, began: f.m.Now(),
		account: quota.AccountFor(actor, request), room: feedRoom{limits.Page(q.Limit), feedPageBytes},
	}
	if cursor.drained {
		f.m.After(feedGap, p.awaitRound)
	} else {
		p.awaitRound()
	}
}

// ask goes first to the other region if that holds the snapshot which the consumer is in the middle of.
// A consumer that is sent to each region in turn would otherwise never see the end of a busy tenant.
func (f *feed) ask(actor string, request *pb.Request, reply func(*pb.Response)) {
	consider := func(response *pb.Response) {
		if response.GetShardChanges().GetStop() == pb.FeedStop_FEED_STOP_BEHIND {
			f.inquire(actor, request, response, reply)
		} else {
			reply(response)
		}
	}
	if request.Moment().Region != f.region.Other() {
		f.askHere(actor, request, consider)
		return
	}
	f.remoteView.askOtherRegion(actor, request, func(response *pb.Response) {
		if part := response.GetShardChanges(); part == nil || part.Stop == pb.FeedStop_FEED_STOP_BEHIND {
			f.askHere(actor, request, consider)
		} else {
			reply(response)
		}
	})
}

func (f *feed) askHere(actor string, request *pb.Request, reply func(*pb.Response)) {
	q, began := request.GetShardChanges(), f.m.Now()
	if s := f.silent[q.Shard]; s != nil {
		f.listen(actor, q.Shard, s)
		reply(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d does not answer just now; try again", q.Shard).Response())
		return
	}
	f.jobs.askShard(actor, q.Shard, request, func(response *pb.Response) {
		part := response.GetShardChanges()
		if f.wasSilent(response, began) {
			f.silent[q.Shard] = &silentShard{}
		}
		if part.GetStop() == pb.FeedStop_FEED_STOP_CROSSING && part.Place.At.Of(f.region) == q.Place.At.Of(f.region) {
			f.nudge(actor, request)
		}
		reply(response)
	})
}

// silentShard is one that kept a page waiting in vain. Pages do without it until it is heard again, or each would be
// held up as long.
type silentShard struct{ listening bool }

func (f *feed) wasSilent(response *pb.Response, askedAt machine.Instant) bool {
	e := response.GetError()
	return e != nil && e.Code != pb.Code_CODE_OVERLOADED && f.m.Now().Sub(askedAt) >= readWait
}

// listen asks a silent shard for nothing, once at a time.
func (f *feed) listen(actor string, id uint32, s *silentShard) {
	if s.listening {
		return
	}
	s.listening = true
	q, began := &pb.ShardChangesRequest{Shard: id, Place: &pb.FeedPlace{}, Items: 1}, f.m.Now()
	f.jobs.askShard(actor, id, &pb.Request{Body: &pb.Request_ShardChanges{ShardChanges: q}}, func(response *pb.Response) {
		s.listening = false
		if !f.wasSilent(response, began) {
			delete(f.silent, id)
		}
	})
}

// nudge has a shard's leader tell its replicas what has crossed the link (reader.readHere). That otherwise rides with
// the next command, which in a quiet shard is ten seconds away.
func (f *feed) nudge(actor string, request *pb.Request) {
	id, now := request.GetShardChanges().Shard, f.m.Now()
	if now >= f.nextNudge[id] {
		f.nextNudge[id] = now.Add(nudgeGap)
		f.jobs.askShard(actor, id, probeOfPlace(request), func(*pb.Response) {})
	}
}

// inquire finds out whether a place that is beyond a replica's logs is yet to arrive, or never will. Only a quorum read
// under a lease can say never, and only of its own region's log, or of one that its takeover has cut off.
func (f *feed) inquire(actor string, request *pb.Request, behind *pb.Response, reply func(*pb.Response)) {
	probe := probeOfPlace(request)
	conclude := func(verdict *pb.Response) {
		if verdict.GetError().GetCode() == pb.Code_CODE_LOST && !verdict.Unconfirmed {
			part := behind.GetShardChanges()
			part.Place, part.Stop = part.Place.Retreat(), pb.FeedStop_FEED_STOP_MORE
		}
		reply(behind)
	}
	f.jobs.askShard(actor, probe.GetShardChanges().Shard, probe, func(verdict *pb.Response) {
		if verdict.GetShardChanges().GetStop() == pb.FeedStop_FEED_STOP_BEHIND {
			f.remoteView.askOtherRegion(actor, probe, conclude)
		} else {
			conclude(verdict)
		}
	})
}

func probeOfPlace(request *pb.Request) *pb.Request {
	q := request.GetShardChanges()
	place := &pb.FeedPlace{At: q.Place.At, ReliesOn: q.Place.ReliesOn, Check: q.Place.Check}
	probe := &pb.ShardChangesRequest{Shard: q.Shard, Tenant: q.Tenant, Place: place}
	return &pb.Request{Scope: request.Scope, Body: &pb.Request_ShardChanges{ShardChanges: probe}}
}
