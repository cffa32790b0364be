package client

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// ticksToScout is how often a closed waiting room tries one of its calls.
	ticksToScout = 4
	// An open room lets a call go while its node owes fewer answers than releaseWindow, or than overdueWindow
	// if the call has waited as long as the room's first did, or has less than shortOfTime left.
	releaseWindow = 64
	overdueWindow = 512
)

var shortOfTime = func() time.Duration {
	if strings.Contains(os.Getenv("HOMEPORT_TRIAL"), "client") {
		return 350 * time.Millisecond
	}
	return time.Second
}()

// waitingRooms holds the calls that no region can take just now, as between a region's death and
// the takeover.
//
// If each of them kept asking for itself, the refusals would grow with the length of the fault:
// 12,500 writes a second that wait for six seconds ask several hundred thousand times a second,
// of the one region that is left. So calls that wait for the same thing share a room, and only one
// of them at a time, the scout, is sent. When a scout is answered the room opens, and its calls
// leave no faster than their node answers, so that they do not arrive as one burst.
//
// Every new write waits behind what all clients' rooms have let go, so a room takes only what the node has to
// spare. But it empties at least as fast as it filled, or its calls would run out of time.
type waitingRooms struct {
	mu    sync.Mutex
	rooms map[waitReason]*waitingRoom
	ticks int
}

// waitReason is alike for two calls if the cluster is likely to accept both at the same moment.
type waitReason struct {
	region    *region
	shard     uint32
	traits    traits
	needsLink bool
}

type waitingRoom struct {
	calls []*call // in the order of their latest refusals, or the oldest first while it is open
	open  bool
	// longestWait is the age that its oldest call had when it opened.
	longestWait time.Duration
}

// park takes a call that was refused because a region is fenced or out of reach.
func (w *waitingRooms) park(k *call) {
	reason := waitReason{region: k.region, traits: k.traits, needsLink: k.needsLink}
	if shards := len(k.region.routes.Load().shards); shards > 0 {
		reason.shard = pb.ShardOf(k.tenant, shards)
	}
	k.labels.heldSince = cmp.Or(k.labels.heldSince, clock())
	w.mu.Lock()
	room := w.rooms[reason]
	if room == nil {
		room = &waitingRoom{}
		w.rooms[reason] = room
	}
	// The node that refused it was the right one to ask, so the next attempt need not avoid it.
	k.room, k.node = room, nil
	room.calls = append(room.calls, k)
	w.mu.Unlock()
	if k.over() {
		w.sweep(time.Now()) // the client may have closed, and made its last sweep
	}
}

// sweep runs once a tick. It ends the calls whose time is up, and sends those whose turn has come.
func (w *waitingRooms) sweep(now time.Time) {
	var expired, leaving []*call
	released := map[*node]int32{}
	w.mu.Lock()
	w.ticks++
	for reason, room := range w.rooms {
		room.calls = slices.DeleteFunc(room.calls, func(k *call) bool {
			// By the next sweep its caller's context may have ended, which says only that no answer had come.
			ended := k.over() || now.Add(tick+lastChance).After(k.expiry)
			if ended {
				expired = append(expired, k)
			}
			return ended
		})
		n := room.admissible(now, released)
		if n == 0 && w.ticks%ticksToScout == 0 {
			n = min(1, len(room.calls))
		}
		leaving = append(leaving, room.take(n)...)
		if len(room.calls) == 0 {
			delete(w.rooms, reason)
		}
	}
	w.mu.Unlock()
	for _, k := range expired {
		k.fail(k.earlier)
	}
	for _, k := range leaving {
		k.dispatch()
	}
}

// admissible returns how many of the room's first calls may leave, and counts them against their nodes.
func (room *waitingRoom) admissible(now time.Time, released map[*node]int32) int {
	if !room.open {
		return 0
	}
	for i, k := range room.calls {
		window := int32(releaseWindow)
		if now.Sub(k.started) >= room.longestWait || k.expiry.Sub(now) < shortOfTime {
			window = overdueWindow
		}
		n := k.region.choose(k, answering)
		if n != nil && n.owed.Load()+released[n] >= window {
			return i
		}
		released[n]++
	}
	return len(room.calls)
}

// take removes the room's first calls.
func (room *waitingRoom) take(n int) []*call {
	taken := slices.Clone(room.calls[:n])
	clear(room.calls[:n])
	room.calls = room.calls[n:]
	return taken
}

// hear opens or closes a room, and returns the calls that may leave it now.
func (w *waitingRooms) hear(room *waitingRoom, accepted bool, now time.Time) []*call {
	w.mu.Lock()
	defer w.mu.Unlock()
	if accepted && !room.open && len(room.calls) > 0 {
		slices.SortStableFunc(room.calls, func(a, b *call) int { return a.started.Compare(b.started) })
		room.longestWait = now.Sub(room.calls[0].started)
	}
	room.open = accepted
	return room.take(room.admissible(now, map[*node]int32{}))
}

// leaveWord tells the room that the call last waited in whether the cluster now accepts such calls.
func (k *call) leaveWord(accepted bool) {
	if k.room == nil {
		return
	}
	for _, next := range k.cluster.waiting.hear(k.room, accepted, time.Now()) {
		next.dispatch()
	}
}
