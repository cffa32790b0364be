package api

import (
	"sync"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A consumer of the change feed or of a log always has a request under way, and most of those only wait. If they shared
// memory with the answers, enough of them would leave no room for a large page, and would never give any up. So:
//
//   - Such a request is held in a memory of its own. Only its page is charged to the memory for requests and answers.
//   - A page that does not fit is dropped. Its request waits in line for that much room, and is then made again.
//   - While an account's page waits for room, its new requests queue behind that one, so small pages starve no large one.

// follows reports whether a request is one of those that a consumer repeats for ever.
func follows(request *pb.Request) bool {
	return request.GetChanges() != nil || request.GetReadLog() != nil
}

// follower is one such request, from its admission until it has a page that fits or a refusal.
type follower struct {
	batch *batch
	pass  *pass
	// request is a copy that the backend has not seen.
	request *pb.Request
	// room is what has been reserved for the page.
	room quota.Holding
	// pagesDropped counts those that did not fit.
	pagesDropped int
}

// mostPagesDropped allows for a page that has outgrown its room while it waited for that.
const mostPagesDropped = 2

func (b *batch) follow(request *pb.Request) {
	s, p := b.server, &b.passes[request.Id]
	f := &follower{batch: b, pass: p, request: request.CloneVT(), room: quota.Holding{Account: p.held.Account}}
	if !s.shortOfRoom.has(f.room.Account) {
		b.poll(request, f.take)
		return
	}
	go func() {
		first := false
		s.await(b.gone, f.room.Account, s.now().Add(limits.ReadWait), func() bool {
			first = true
			return true
		})
		if first {
			b.poll(request, f.take)
		} else {
			f.refuse()
		}
	}()
}

// take delivers a response if there is room for it, and otherwise waits for that. It does not block.
func (f *follower) take(response *pb.Response) {
	s, p := f.batch.server, f.pass
	weight := f.batch.weigh(response, response.SizeVT(), s.memory)
	if response.GetError() != nil || weight <= p.held.Bytes {
		s.memory.Release(f.room)
		f.batch.answer(response)
		return
	}
	weight += p.held.Bytes
	more := quota.Holding{Account: f.room.Account, Bytes: weight - f.room.Bytes}
	if more.Bytes <= 0 {
		s.memory.Charge(more) // gives back what is left over
	} else if !s.memory.Reserve(more) {
		f.drop(weight)
		return
	}
	s.followerMemory.Release(p.held)
	p.follows, p.held.Bytes = false, weight
	f.batch.answer(response)
}

// drop has the request made again once there is room for a page of this weight, and for a little growth.
func (f *follower) drop(weight int) {
	s := f.batch.server
	s.memory.Release(f.room)
	if f.pagesDropped++; f.pagesDropped > mostPagesDropped {
		f.refuse()
		return
	}
	f.room.Bytes = max(weight, min(weight+weight/4, s.memory.MostForAnAnswer()))
	s.shortOfRoom.add(f.room.Account, 1)
	go func() {
		reserved := s.awaitRoom(f.batch.gone, s.memory, f.room)
		s.shortOfRoom.add(f.room.Account, -1)
		if reserved {
			f.batch.start([]*pb.Request{withoutWait(f.request)}, f.take)
		} else {
			f.refuse()
		}
	}()
}

func (f *follower) refuse() {
	f.batch.answer(&pb.Response{Id: f.request.Id, Body: &pb.Response_Error{Error: errNoMemory}})
}

// accountCounts has a number for each of a few quota accounts. The zero value is ready, and safe from any goroutine.
type accountCounts struct {
	mu sync.Mutex
	of map[quota.Account]int
}

func (c *accountCounts) add(account quota.Account, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil {
		c.of = map[quota.Account]int{}
	}
	c.of[account] += n
	if c.of[account] == 0 {
		delete(c.of, account)
	}
}

func (c *accountCounts) has(account quota.Account) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.of[account] > 0
}
