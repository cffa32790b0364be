package client

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ticksToScout is how often a closed waiting room tries one of its calls.
	ticksToScout = 4
	// An open room lets calls go only while their node owes fewer answers than releaseWindow.
	releaseWindow = 512
)

// waitingRooms holds the calls that no region can take just now, as between a region's death and
// the takeover.
//
// If each of them kept asking for itself, the refusals would grow with the length of the fault:
// 12,500 writes a second that wait for six seconds ask several hundred thousand times a second,
// of the one region that is left. So calls that wait for the same thing share a room, and only one
// of them at a time, the scout, is sent. When a scout is answered the room opens, and its calls
// leave no faster than their node answers, so that they do not arrive as one burst.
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
	calls []*call // in the order of their latest refusals
	open  atomic.Bool
}

// park takes a call that was refused because a region is fenced or out of reach.
func (w *waitingRooms) park(k *call) {
	reason := waitReason{region: k.region, traits: k.traits, needsLink: k.needsLink}
	reason.shard = k.region.routes.Load().layout.ShardOf(k.tenant)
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
			ended := k.over() || now.Add(lastChance).After(k.expiry)
			if ended {
				expired = append(expired, k)
			}
			return ended
		})
		n := room.admissible(released)
		if n == 0 && w.ticks%ticksToScout == 0 {
			n = min(1, len(room.calls))
		}
		leaving = append(leaving, room.calls[:n]...)
		if room.calls = slices.Delete(room.calls, 0, n); len(room.calls) == 0 {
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
func (room *waitingRoom) admissible(released map[*node]int32) int {
	if !room.open.Load() {
		return 0
	}
	for i, k := range room.calls {
		n := k.region.choose(k, answering)
		if n != nil && n.owed.Load()+released[n] >= releaseWindow {
			return i
		}
		released[n]++
	}
	return len(room.calls)
}

// leaveWord tells the room that the call last waited in whether the cluster now accepts such calls.
func (k *call) leaveWord(accepted bool) {
	if k.room != nil {
		k.room.open.Store(accepted)
	}
}
