package feed

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// feedPageBytes leaves room for the cursor.
	feedPageBytes = limits.PageBytes - limits.FeedCursorBytes
	// feedAsks is how many shards are asked at once. Each is given that share of the page.
	feedAsks = 8
	// feedWalks bounds the shards whose tenants are being reset, since each puts names in the cursor.
	feedWalks = 4
	// feedPatience is how long even a caller who does not wait is held for a write that is on its way, or for a shard
	// that refuses. An empty page would tell it that there is nothing more. No page that has an item is held longer.
	feedPatience = 500 * time.Millisecond
	// longestFeedPause is that of a long poll which has found nothing for a second.
	longestFeedPause = 250 * time.Millisecond
)

type feedRoom struct{ items, bytes int }

// feedPage fills one page of the change feed. In each round it asks every shard of the cursor, and asks again those
// that have more, until the page is full. A long poll makes further rounds until one brings an item.
//
// A shard is asked only for what there is room for, so no answer is ever dropped.
type feedPage struct {
	*Feed
	actor   string
	account quota.Account
	scope   *pb.TenantScope
	q       *pb.ChangesRequest
	reply   func(*pb.Response)
	began   machine.Instant
	// starting says that the page only finds where the logs end, for from=now. It is given once it has every place.
	starting bool
	// upgraded says that every node reads the latest version of a cursor.
	upgraded bool

	cursor      *feedCursor
	items       []*pb.Change
	room        feedRoom // less what the shards that are being asked may take
	bytes       int      // of the items
	unconfirmed bool
	undone      bool
	// moved says that some place has changed, which a refusal would forget.
	moved bool
	// through has, for each place where that is known, an instant by which the consumer has had all that its shard had
	// acknowledged (lag.go).
	through map[int]machine.Instant

	feedRound
}

type feedRound struct {
	roundBegan machine.Instant
	queue      []feedTurn
	asking     int
	// alone says that the shard which is being asked was given all the room.
	alone bool
	// full says that the next item of the queue's first shard needs a page of its own.
	full bool
	// expecting says that some shard will soon have more.
	expecting bool
	refusal   *pb.Response
}

// feedTurn is a place that is to be asked about.
type feedTurn struct {
	place int
	// alone asks for all the room: it is the page's first, or its share was too small.
	alone bool
}

func (p *feedPage) awaitRound() {
	p.rounds.enter(p.account, p.beginRound, func() {
		p.reply(pb.Errorf(pb.Code_CODE_OVERLOADED,
			"this token reads more of the change feed than this node can give it; wait a second and ask less").Response())
	})
}

func (p *feedPage) beginRound() {
	p.feedRound = feedRound{roundBegan: p.m.Now(), queue: make([]feedTurn, len(p.cursor.places))}
	for i := range p.queue {
		p.queue[i] = feedTurn{place: (p.cursor.turn + i) % len(p.queue), alone: i == 0}
	}
	p.askNext()
}

func (p *feedPage) elapsed() time.Duration { return p.m.Now().Sub(p.began) }

func (p *feedPage) wait() time.Duration { return time.Duration(p.q.WaitMs) * time.Millisecond }

func (p *feedPage) refusedForGood() bool {
	return p.refusal != nil && !p.refusal.GetError().Code.Passing()
}

// metGap reports whether a shard has refused a request with gap=fail.
func (p *feedPage) metGap() bool { return p.refusal.GetError().GetCode() == pb.Code_CODE_TRIMMED }

// mustEnd reports whether no further shard is to be asked.
func (p *feedPage) mustEnd() bool {
	due := len(p.items) > 0 && (p.spareBytes < 0 || p.m.Now().Sub(p.roundBegan) >= feedPatience)
	return p.full || p.refusedForGood() || due || !p.starting && p.elapsed() >= p.wait()+feedPatience
}

// proceed asks as many shards as it may, or ends the round.
func (p *feedPage) proceed() {
	for p.mayAskNext() {
		p.askNext()
	}
	if p.asking == 0 {
		p.endRound()
	}
}

func (p *feedPage) mayAskNext() bool {
	switch {
	case len(p.queue) == 0 || p.mustEnd() || p.room.items <= 0 || p.room.bytes <= 0:
		return false
	case p.asking == 0:
		return true
	default:
		return p.asking < feedAsks && !p.alone && !p.needsAllRoom(p.queue[0])
	}
}

func (p *feedPage) needsAllRoom(turn feedTurn) bool {
	return turn.alone || !p.starting && p.mayWalk(p.cursor.places[turn.place])
}

func resets(place *pb.FeedPlace) bool {
	return place.Walk != nil || place.AwaitsWalk() || len(place.Skipped) > 0
}

// walking reports whether a place takes the room of a walk in the cursor.
func walking(place *pb.FeedPlace) bool { return place.Walk != nil || place.Shown != nil }

// hasBacklog is false for a place that awaits a walk, since only that walk could end its backlog.
func hasBacklog(place *pb.FeedPlace) bool { return place.Backlog && !place.AwaitsWalk() }

// mayWalk has walks wait while any log has a backlog. Records can wait, and a log is trimmed.
func (p *feedPage) mayWalk(place *pb.FeedPlace) bool {
	if !resets(place) && !place.Undone || slices.ContainsFunc(p.cursor.places, hasBacklog) {
		return false
	}
	walks := 0
	for _, other := range p.cursor.places {
		if walking(other) {
			walks++
		}
	}
	return walking(place) || walks < feedWalks
}

func (p *feedPage) askNext() {
	turn, share := p.queue[0], p.room
	p.queue = p.queue[1:]
	p.alone = p.needsAllRoom(turn)
	if !p.alone {
		share.items = min(share.items, max(limits.Page(p.q.Limit)/feedAsks, 1))
		share.bytes = min(share.bytes, feedPageBytes/feedAsks)
	}
	p.room = feedRoom{p.room.items - share.items, p.room.bytes - share.bytes}
	p.asking++
	q, askedAt := p.question(turn.place, share), p.m.Now()
	q.First, q.MayWalk = p.alone && len(p.items) == 0, p.mayWalk(q.Place)
	q.Impatient = p.wait() < feedGap && len(p.items) == 0
	q.MaySkip = p.cursor.roomToSkip() >= p.asking
	q.FromNow, q.FailOnGap = p.starting, p.q.FailOnGap
	// A refusal may come at once, and must not end the round under its caller.
	answered := func(response *pb.Response) { p.m.Post(func() { p.take(q, askedAt, response) }) }
	if q.Place.AwaitsWalk() && !q.MayWalk && !p.starting {
		answered(&pb.Response{Body: &pb.Response_ShardChanges{ShardChanges: &pb.ShardChanges{
			Place: q.Place, Stop: pb.FeedStop_FEED_STOP_BEHIND,
		}}})
		return
	}
	p.ask(p.actor, p.requestOf(q), answered)
}

// question asks what follows a place in the logs, and begins no walk.
func (p *feedPage) question(place int, room feedRoom) *pb.ShardChangesRequest {
	return &pb.ShardChangesRequest{
		Shard: uint32(p.cursor.first + place), Place: p.cursor.places[place],
		Tenant: p.q.GetTenant(), Partition: p.q.Partition, Partitions: p.q.Partitions,
		Items: uint32(room.items), Bytes: uint32(room.bytes),
		Deposed: p.lease.Standing().Deposed, ForArchive: p.q.ForArchive,
	}
}

func (p *feedPage) requestOf(q *pb.ShardChangesRequest) *pb.Request {
	return &pb.Request{Scope: p.scope, Body: &pb.Request_ShardChanges{ShardChanges: q}}
}

func (p *feedPage) take(q *pb.ShardChangesRequest, askedAt machine.Instant, response *pb.Response) {
	defer p.proceed()
	place, part := int(q.Shard)-p.cursor.first, response.GetShardChanges()
	p.asking--
	p.room.items += int(q.Items) - len(part.GetItems())
	p.room.bytes += int(q.Bytes) - int(part.GetBytes())
	if part == nil {
		if !p.metGap() {
			p.refusal = response
		}
		p.cursor.places[place] = q.Place.CloneVT() // A read that was given up may still have it.
		p.cursor.places[place].Backlog = false
		return
	}
	p.items = append(p.items, part.Items...)
	p.bytes += int(part.Bytes)
	p.spareBytes -= int(part.Bytes)
	p.cursor.places[place] = part.Place
	p.noteLag(place, askedAt, response)
	p.moved = p.moved || !bytes.Equal(appendPlace(nil, q.Place), appendPlace(nil, part.Place))
	p.undone = p.undone || part.Undone
	p.unconfirmed = p.unconfirmed || response.Unconfirmed
	switch {
	case part.Stop == pb.FeedStop_FEED_STOP_FULL && !q.First && (p.alone || len(part.Items) == 0):
		p.queue = slices.Insert(p.queue, 0, feedTurn{place: place, alone: true})
		p.full = p.alone
	case part.Stop >= pb.FeedStop_FEED_STOP_MORE:
		p.queue = append(p.queue, feedTurn{place: place})
	case part.Stop != pb.FeedStop_FEED_STOP_CAUGHT_UP:
		p.expecting = true
	}
}

// keepMoments tells the shards whose turn did not come that their walks go on. It asks them for nothing.
func (p *feedPage) keepMoments() {
	for _, turn := range p.queue {
		if w := p.cursor.places[turn.place].Walk; w.GetMoment() != "" {
			place := &pb.FeedPlace{Walk: &pb.FeedWalk{Tenant: w.Tenant, Moment: w.Moment}}
			q := &pb.ShardChangesRequest{Shard: uint32(p.cursor.first + turn.place), Tenant: p.q.GetTenant(), Place: place, Items: 1}
			p.ask(p.actor, p.requestOf(q), func(*pb.Response) {})
		}
	}
}

func (p *feedPage) endRound() {
	p.keepMoments()
	p.rounds.leave(p.account)
	if p.starting {
		p.endStart()
		return
	}
	patience := p.wait()
	if p.refusal != nil {
		patience = feedPatience // The other region may do better.
	} else if p.expecting {
		patience = max(patience, feedPatience)
	}
	switch left := patience - p.elapsed(); {
	case p.metGap(): // Busy neighbours would otherwise hide it for good. The cursor stays, so their items are not lost.
		p.spareBytes += p.bytes
		p.reply(p.refusal)
	case len(p.items) > 0:
		p.respond()
	case left > 0 && !p.mustEnd():
		p.m.After(min(max(p.elapsed()/4, feedGap), longestFeedPause, left), p.awaitRound)
	case p.refusedForGood(), p.refusal != nil && !p.moved && len(p.queue) == 0: // Only a page can pass the turn on.
		p.reply(p.refusal)
	default:
		p.respond()
	}
}

// endStart gives no cursor that lacks a place, since that would begin later than its consumer believes.
func (p *feedPage) endStart() {
	switch {
	case !slices.ContainsFunc(p.cursor.places, (*pb.FeedPlace).AwaitsWalk) && p.cursor.spareBytes() >= 0:
		p.queue, p.refusal = nil, nil
		p.respond()
	case p.refusedForGood():
		p.reply(p.refusal)
	case p.elapsed() < limits.ReadWait:
		p.m.After(feedGap, p.awaitRound)
	default:
		p.reply(cmp.Or(p.refusal, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"too many shards have writes that are yet to cross the link; try again, or follow a partition").Response()))
	}
}

func (p *feedPage) respond() { p.dateTheRest(p.send) }

func (p *feedPage) send() {
	p.spareBytes += p.bytes
	if len(p.queue) > 0 {
		p.cursor.turn = p.queue[0].place
	}
	behind := len(p.queue) > 0 || p.refusal != nil || slices.ContainsFunc(p.cursor.places, resets)
	p.cursor.drained = !behind && len(p.items) > 0
	page := &pb.ChangesResponse{Items: p.items, Behind: behind, Undone: p.undone, UnixMs: p.m.Wall().UnixMilli()}
	p.items = nil // A shard that is late with its lag keeps p alive, and nobody is charged for that.
	if p.upgraded {
		page.Next = p.cursor.spell(p.q, cursorVersion)
	} else {
		page.Next = p.cursor.spell(p.q, firstCursorVersion)
	}
	for _, place := range p.cursor.places {
		for _, skipped := range place.Skipped {
			page.Damaged = append(page.Damaged, skipped.Tenant)
		}
	}
	// The archive keeps a time of its own for each tenant that is left out.
	if page.LagSeconds = p.lagSeconds(); len(page.Damaged) > 0 && !p.q.ForArchive {
		page.LagSeconds = pb.UnknownLag.Seconds()
	}
	page.CaughtUp = !behind && !p.expecting && !p.unconfirmed
	p.reply(&pb.Response{Unconfirmed: p.unconfirmed, Body: &pb.Response_Changes{Changes: page}})
}
