// Package feed fills the pages of the change feed. It keeps nothing for a consumer, so any node of either region can
// fill the next page.
//
// A request's cursor (cursor.go) has a place for each shard. A page (page.go) asks the shards what follows their
// places, a few at a time and in rounds, until it is full or its time is up. The pages of one quota account take turns
// (rounds.go). Feed takes each question to a replica that can answer it, in the other region if need be.
// shard/reads/feed.go says what a shard answers, and why that is right. lag.go says how far behind a page may be.
//
// Three rules hold throughout:
//
//   - A shard is asked only for what the page has room for, so no answer is dropped.
//   - A place moves only to where its shard's answer puts it, or back when a quorum read says that its entry is lost.
//   - A page says that it is caught up only if every shard said so, under a lease.
//
// Everything here runs on the node's loop.
package feed

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// feedGap is left before a page if the last one left nothing, so that an eager consumer gets many items for each
	// round of the shards. It is also the first pause of a long poll.
	feedGap = 25 * time.Millisecond
	// nudgeGap is the least time between two probes that only have a shard's leader record a delivery.
	nudgeGap = 50 * time.Millisecond
)

// Router carries the feed's questions. Each method calls reply exactly once, perhaps before it returns.
type Router interface {
	// AskShard takes a request to a replica of a shard in this region.
	AskShard(actor string, id uint32, request *pb.Request, reply func(*pb.Response))
	// AskOtherRegion takes a request over the link.
	AskOtherRegion(actor string, request *pb.Request, reply func(*pb.Response))
	// Level is the cluster's feature level.
	Level() release.Level
}

// Feed asks one shard at a time, wherever it takes to get a true answer.
type Feed struct {
	m      machine.Machine
	region pb.Region
	lease  lease.Holder
	router Router
	shards int

	rounds    feedRounds
	nextNudge map[uint32]machine.Instant // by shard
	silent    map[uint32]*silentShard
	// spareBytes is what is left of the memory for pages that are being filled. Without any, they leave as they are.
	spareBytes int
}

// New returns the feed of a cluster of so many shards. pageBytes is the memory for the pages that are being filled.
func New(m machine.Machine, router Router, holder lease.Holder, shards, pageBytes int) *Feed {
	return &Feed{
		m: m, region: m.Self().Site.Region(), lease: holder, router: router, shards: shards,
		rounds:     feedRounds{m: m, lines: map[quota.Account]*roundLine{}},
		nextNudge:  map[uint32]machine.Instant{},
		silent:     map[uint32]*silentShard{},
		spareBytes: pageBytes,
	}
}

// Changes answers with the page that follows a request's cursor.
func (f *Feed) Changes(actor string, request *pb.Request, reply func(*pb.Response)) {
	q := request.GetChanges()
	cursor, refusal := openCursor(q, f.shards)
	if refusal != nil {
		reply(refusal.Response())
		return
	}
	p := &feedPage{
		Feed: f, actor: actor, scope: request.Scope, q: q, reply: reply, cursor: cursor, began: f.m.Now(),
		account: quota.AccountFor(actor, request), room: feedRoom{limits.Page(q.Limit), feedPageBytes},
		starting: q.FromNow && q.Cursor == "", upgraded: f.router.Level() >= release.Rolling,
		through: map[int]machine.Instant{},
	}
	if cursor.drained {
		f.m.After(feedGap, p.awaitRound)
	} else {
		p.awaitRound()
	}
}

// ask goes first to the other region if that holds the snapshot which the consumer is in the middle of.
// A consumer that is sent to each region in turn would otherwise never see the end of a busy tenant.
func (f *Feed) ask(actor string, request *pb.Request, reply func(*pb.Response)) {
	consider := func(response *pb.Response) {
		if response.GetShardChanges().GetStop() == pb.FeedStop_FEED_STOP_BEHIND {
			f.inquire(actor, request, response, reply)
		} else {
			reply(response)
		}
	}
	if request.Moment().Region != f.region.Other() {
		f.AskHere(actor, request, consider)
		return
	}
	f.router.AskOtherRegion(actor, request, func(response *pb.Response) {
		if part := response.GetShardChanges(); part == nil || part.Stop == pb.FeedStop_FEED_STOP_BEHIND {
			f.AskHere(actor, request, consider)
		} else {
			reply(response)
		}
	})
}

// AskHere asks one shard of this region what follows a place.
func (f *Feed) AskHere(actor string, request *pb.Request, reply func(*pb.Response)) {
	q, began := request.GetShardChanges(), f.m.Now()
	if s := f.silent[q.Shard]; s != nil {
		f.listen(actor, q.Shard, s)
		reply(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d does not answer just now; try again", q.Shard).Response())
		return
	}
	f.router.AskShard(actor, q.Shard, request, func(response *pb.Response) {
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

func (f *Feed) wasSilent(response *pb.Response, askedAt machine.Instant) bool {
	e := response.GetError()
	return e != nil && e.Code != pb.Code_CODE_OVERLOADED && f.m.Now().Sub(askedAt) >= limits.ReadWait
}

// listen asks a silent shard for nothing, once at a time.
func (f *Feed) listen(actor string, id uint32, s *silentShard) {
	if s.listening {
		return
	}
	s.listening = true
	q, began := &pb.ShardChangesRequest{Shard: id, Place: &pb.FeedPlace{}, Items: 1}, f.m.Now()
	request := &pb.Request{Body: &pb.Request_ShardChanges{ShardChanges: q}}
	f.router.AskShard(actor, id, request, func(response *pb.Response) {
		s.listening = false
		if !f.wasSilent(response, began) {
			delete(f.silent, id)
		}
	})
}

// nudge has a shard's leader tell its replicas what has crossed the link (the router's reader.readHere). That otherwise rides with
// the next command, which in a quiet shard is ten seconds away.
func (f *Feed) nudge(actor string, request *pb.Request) {
	id, now := request.GetShardChanges().Shard, f.m.Now()
	if now >= f.nextNudge[id] {
		f.nextNudge[id] = now.Add(nudgeGap)
		f.router.AskShard(actor, id, probeOfPlace(request), func(*pb.Response) {})
	}
}

// inquire finds out whether a place that is beyond a replica's logs is yet to arrive, or never will. Only a quorum read
// under a lease can say never, and only of its own region's log, or of one that its takeover has cut off.
func (f *Feed) inquire(actor string, request *pb.Request, behind *pb.Response, reply func(*pb.Response)) {
	probe := probeOfPlace(request)
	conclude := func(verdict *pb.Response) {
		if verdict.GetError().GetCode() == pb.Code_CODE_LOST && !verdict.Unconfirmed {
			part := behind.GetShardChanges()
			part.Place, part.Stop = part.Place.Retreat(), pb.FeedStop_FEED_STOP_MORE
		}
		reply(behind)
	}
	f.router.AskShard(actor, probe.GetShardChanges().Shard, probe, func(verdict *pb.Response) {
		if verdict.GetShardChanges().GetStop() == pb.FeedStop_FEED_STOP_BEHIND {
			f.router.AskOtherRegion(actor, probe, conclude)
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
