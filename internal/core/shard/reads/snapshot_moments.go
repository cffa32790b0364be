package reads

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A moment is a tenant's records after one write, which a replica holds while somebody pages through them
// (snapshot.go). It is a view of files that never change, and a copy of the tenant's changes that were not yet in
// those. So it needs no log, and costs the writer nothing.
//
// Holding one is a favour. No answer depends on it: a reader whose moment is gone is told to begin again. So a node
// drops those that nobody reads, and those that keep too much of its disk from being freed.

const (
	momentSweep = time.Second
	// A moment that has not been read for momentRest gives way to a new one, if there is no memory for both.
	momentRest = 3 * time.Second
	// momentBytes is what one takes beside its copy.
	momentBytes = 16 << 10
	// ownMoments is how many a tenant's own tokens may have on one node.
	ownMoments = 4
)

// momentName tells apart the moments of a node. Readers that begin after the same write share one.
type momentName struct {
	shard *Replica
	// interruptions is the view's. After another, the files may have been replaced.
	interruptions uint64
	tenant, token string
	index         string // that is listed, with the tag of its definition, or ""
}

type moment struct {
	momentName
	row   *keyspace.Row
	store *storage.Snapshot
	bytes int
	// scoped says that a tenant's own token asked for it.
	scoped bool
	// putOff has the tenant's next writes, for the change feed. See feed_put_off.go.
	putOff []putOffWrite

	heldAt, readAt machine.Instant
	// users counts its readers, and the node while that holds it.
	users int
	// joined counts the snapshots that began at it after the first, and finished all that have had their last page.
	joined, finished int
}

// Moments are those that a node holds. Its methods are safe from any goroutine.
type Moments struct {
	m           machine.Machine
	memoryBytes int

	mu       sync.Mutex
	held     []*moment // the oldest first
	sweeping bool

	// paused is the listing of the ledger that last ended a page (ledger_pause.go), or nil. pauses counts those.
	paused atomic.Pointer[pausedListing]
	pauses atomic.Uint64
	// hasLargePage says that a page of the ledger is rehearsing much (ledger_forecast.go).
	hasLargePage atomic.Bool
}

// NewMoments takes the memory that they may hold together. One that is alone may take more.
func NewMoments(m machine.Machine, memoryBytes int) *Moments {
	return &Moments{m: m, memoryBytes: memoryBytes}
}

// borrow returns a moment that must be given back, or nil.
func (ms *Moments) borrow(name momentName) *moment {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	h := ms.read(name)
	if h != nil {
		h.users++
	}
	return h
}

// keep counts a moment as read.
func (ms *Moments) keep(name momentName) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.read(name)
}

func (ms *Moments) read(name momentName) *moment {
	for _, h := range slices.Backward(ms.held) {
		if h.momentName == name {
			h.readAt = ms.m.Now()
			return h
		}
	}
	return nil
}

func (ms *Moments) giveBack(h *moment) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	h.release()
}

// count adds one to a moment's joined or finished.
func (ms *Moments) count(snapshots *int) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	*snapshots++
}

// isFinished reports whether a moment is held only in case a last page is asked for again.
func (h *moment) isFinished() bool { return h.finished > h.joined }

func (h *moment) release() {
	h.users--
	if h.users == 0 {
		h.store.Close()
	}
}

// hold takes a moment over, unless there is no room for it.
func (ms *Moments) hold(h *moment) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	now := ms.m.Now()
	rests := func(other *moment) bool { return other.isFinished() || now.Sub(other.readAt) >= momentRest }
	if idlest := ms.mustReplace(h); idlest != nil {
		ms.drop(func(other *moment) bool { return other == idlest })
	}
	if !ms.isWithinShare(h) {
		ms.drop(func(other *moment) bool { return other.isFinished() || rests(other) && other.sharesAccount(h) })
	}
	if !ms.isWithinShare(h) {
		return false
	}
	if !ms.fits(h) {
		ms.drop(func(other *moment) bool { return rests(other) && (other.scoped || !h.scoped) })
	}
	if !ms.fits(h) {
		return false
	}
	h.heldAt, h.readAt = now, now
	h.users = 1
	ms.held = append(ms.held, h)
	if !ms.sweeping {
		ms.sweeping = true
		ms.m.Post(ms.sweep)
	}
	return true
}

func (h *moment) sharesAccount(other *moment) bool {
	return h.tenant == other.tenant && h.scoped == other.scoped
}

// isWithinShare reports whether a moment is its tenant's first, or leaves as much free as its tenant would then hold.
// So no tenant's further moments end another's, or leave it no room.
func (ms *Moments) isWithinShare(h *moment) bool {
	own := 0
	for _, other := range ms.held {
		if other.sharesAccount(h) {
			own += other.bytes
		}
	}
	return own == 0 || own+h.bytes <= ms.memoryBytes/2-ms.bytesOf(h.scoped)-h.bytes
}

// fits gives half of the memory to tenants' own tokens and half to all others, so that no tenant can stop a backup.
func (ms *Moments) fits(h *moment) bool {
	bytes := ms.bytesOf(h.scoped)
	return bytes == 0 || bytes+h.bytes <= ms.memoryBytes/2
}

// mustReplace returns nil if a moment's tenant may have one more, and otherwise one that it has finished with or
// else read longest ago.
func (ms *Moments) mustReplace(h *moment) (idlest *moment) {
	own := 0
	for _, other := range ms.held {
		if h.scoped && other.sharesAccount(h) {
			own++
			if idlest == nil || other.isFinished() || !idlest.isFinished() && other.readAt < idlest.readAt {
				idlest = other
			}
		}
	}
	if own < ownMoments {
		return nil
	}
	return idlest
}

func (ms *Moments) bytesOf(scoped bool) (bytes int) {
	for _, h := range ms.held {
		if h.scoped == scoped {
			bytes += h.bytes
		}
	}
	return bytes
}

func (ms *Moments) drop(unwanted func(*moment) bool) {
	kept := make([]*moment, 0, len(ms.held))
	for _, h := range ms.held {
		if unwanted(h) {
			h.release()
		} else {
			kept = append(kept, h)
		}
	}
	ms.held = kept
}

// sweep runs on the loop for as long as any moment is held.
func (ms *Moments) sweep() {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	now := ms.m.Now()
	ms.drop(func(h *moment) bool {
		return now.Sub(h.readAt) > limits.MomentIdle || h.interruptions != h.shard.Ahead.Load().Interruptions
	})
	if worst := ms.overDiskBudget(); worst != nil {
		ms.drop(func(h *moment) bool { return h.shard == worst.shard && h.heldAt.Sub(worst.heldAt) <= 2*momentSweep })
	}
	ms.sweeping = len(ms.held) > 0
	if ms.sweeping {
		ms.m.After(momentSweep, ms.sweep)
	}
}

// overDiskBudget returns the oldest moment of the shard that keeps the most deleted files open, if all shards together
// keep over a quarter of what is free, or keep any on a full disk.
func (ms *Moments) overDiskBudget() (worst *moment) {
	var total, most int64
	counted := map[*Replica]bool{}
	for _, h := range ms.held {
		if counted[h.shard] {
			continue
		}
		counted[h.shard] = true
		bytes := h.shard.Group.Store().LingeringBytes()
		total += bytes
		if bytes > most {
			worst, most = h, bytes
		}
	}
	if worst == nil {
		return nil
	}
	if p := worst.shard.Group.Pressure(); p.DiskFull || p.DiskTotal > 0 && uint64(total) > p.DiskFree/4 {
		return worst
	}
	return nil
}
