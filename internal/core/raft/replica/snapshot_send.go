package replica

import (
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"
	"go.etcd.io/raft/v3/tracker"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// transfersAtOnce bounds the snapshots that a node sends, and those that it receives.
	transfersAtOnce = 2
	transferTimeout = 5 * second
	offerEvery      = second / 5
)

// outgoing is a snapshot on its way to a follower, one chunk at a time.
type outgoing struct {
	id       uint64
	to       *peer
	seed     bool
	view     *storage.Snapshot
	next     []byte // the key that the next chunk starts at; nil after the last
	chunks   uint64
	sentAt   machine.Instant
	deadline ticks
	reading  bool // off the loop

	index     uint64 // of the last entry that it covers
	logAt     int64  // how many bytes the host's log had been given when it was taken
	sentBytes int64
}

// tendOutgoing starts a snapshot if the follower needs one, and gives up on one that is stuck.
func (g *Group) tendOutgoing(node string, f *follower, progress tracker.Progress) {
	h := g.host
	if f.outgoing != nil {
		if h.now > f.outgoing.deadline {
			g.abortOutgoing(f)
		}
		return
	}
	if f.sentWhole {
		// The reply may be late or lost, and the snapshot installed all the same. Raft's probe will tell.
		f.sentWhole = false
		g.resetProgress(node)
		return
	}
	seed := g.unseeded(node)
	needed := seed && g.status.Leading || !seed && (progress.Next <= max(g.log.head.BaseIndex, g.log.unreadable) || f.wantsSnapshot)
	if !needed || g.spoiled || g.stateless || g.wantsSnapshot() || h.now < f.offerAt || len(h.sending) >= transfersAtOnce {
		return
	}
	o := &outgoing{id: h.m.Random(), to: h.peer(node), seed: seed, next: g.id.Prefix(), deadline: h.now + transferTimeout}
	f.outgoing = o
	h.sending = append(h.sending, o)
	if !seed {
		g.offer(o)
		return
	}
	// A seed replaces whatever the learner has, and lets it skip comparing logs. That is safe only if
	// it was no voter at some moment of its present boot, which a deposed leader cannot know.
	g.Barrier(func(err error) {
		if f.outgoing != o {
			return
		}
		if err == nil && g.unseeded(node) {
			g.offer(o)
		} else {
			g.abortOutgoing(f)
		}
	})
}

func (g *Group) offer(o *outgoing) {
	g.settle(func() {
		if !slices.Contains(g.host.sending, o) {
			return
		}
		o.view = g.keys.Snapshot()
		offer := &replicapb.Offer{RecoveryGeneration: g.log.head.RecoveryGeneration, Term: g.term(), Applied: g.applied, Seed: o.seed, Bytes: g.host.StoredBytes(g.id)}
		o.index, o.logAt = g.applied.Index, g.host.logs.appended
		o.sentAt = g.host.m.Now()
		o.to.transfer(&replicapb.Transfer{Group: uint32(g.id), Id: o.id, Step: &replicapb.Transfer_Offer{Offer: offer}})
	})
}

func (p *peer) transfer(t *replicapb.Transfer) {
	t.ToBootId = p.bootID
	p.host.m.Send(p.address, machine.TopicSnapshot, codec.Encode(t))
}

func (g *Group) receiveReply(from *peer, id uint64, r *replicapb.Reply) {
	if g.lead == nil {
		return
	}
	f := g.follower(from.name)
	o := f.outgoing
	if o == nil || o.id != id || o.view == nil || o.reading {
		return
	}
	switch {
	case r.Verdict == replicapb.Reply_MORE && o.next != nil:
		o.deadline, g.lead.reached[from.name] = g.host.now+transferTimeout, o.index
		g.host.m.After(g.rest(o), func() { g.sendChunk(f, o) })
	case r.Verdict == replicapb.Reply_DONE:
		g.abortOutgoing(f)
		f.seeded, f.sentWhole, f.wantsSnapshot = f.seeded || o.seed, false, false
		g.resetProgress(from.name)
	default:
		g.abortOutgoing(f)
		if r.Term > g.term() {
			g.yieldToTerm(r.Term)
		}
	}
}

// overdue returns how many more bytes of a snapshot should have been sent by now, to outrun the log. For each byte
// that the log grows by, that is two of the snapshot, or as many as it takes to end within half the log's budget.
func (g *Group) overdue(o *outgoing) int64 {
	h := g.host
	pace := max(2, 2*float64(h.StoredBytes(g.id))/float64(h.retentionBudget()+1))
	return int64(min(pace*float64(h.logs.appended-o.logAt), math.MaxInt64/2)) - o.sentBytes
}

// chunkBytes returns the bounds of a chunk's size. Each waits for the reply to the last, so a transfer that is
// overdue makes its chunks larger. Its pace then depends neither on the round trip nor on how busy either loop is.
func (h *Host) chunkBytes() (least, most int64) {
	return min(max(h.config.MemoryBytes/1024, 1<<10), 512<<10), min(max(h.config.MemoryBytes/32, 1<<10), 8<<20)
}

// rest paces a transfer by what its last chunk took at the remote end, so that it slows down by itself
// when that machine or the network is busy with clients. It does not rest if no chunk could make up for it.
func (g *Group) rest(o *outgoing) time.Duration {
	if _, most := g.host.chunkBytes(); g.overdue(o) > most {
		return 0
	}
	return min(g.host.m.Now().Sub(o.sentAt)/2, 100*time.Millisecond)
}

func (g *Group) sendChunk(f *follower, o *outgoing) {
	if f.outgoing != o || o.reading || o.next == nil {
		return
	}
	o.reading = true
	o.chunks++
	chunk := &replicapb.Chunk{Sequence: o.chunks}
	least, most := g.host.chunkBytes()
	size := min(max(g.overdue(o), least), most)
	o.sentBytes += size
	var next []byte
	g.host.offLoop(func() (err error) {
		next, err = readChunk(chunk, o.view, o.next, g.id.prefixEnd(), int(size))
		return err
	}, func(err error) {
		o.reading = false
		if f.outgoing != o {
			g.host.endTransfer(o)
		} else if !g.survives(err, "reading a snapshot") {
			g.abortOutgoing(f)
		} else {
			o.next, o.sentAt, chunk.Last = next, g.host.m.Now(), next == nil
			f.sentWhole = chunk.Last
			if chunk.Damaged != nil {
				_, chunk.WrittenOff = g.LostValue(chunk.Damaged.Key)
			}
			o.to.transfer(&replicapb.Transfer{Group: uint32(g.id), Id: o.id, Step: &replicapb.Transfer_Chunk{Chunk: chunk}})
		}
	})
}

// readChunk fills a chunk with about size bytes of pairs from a key on, and returns the key after them, if any.
// A value that is damaged ends the chunk, and goes as its checksum.
func readChunk(chunk *replicapb.Chunk, view *storage.Snapshot, from, end []byte, size int) (next []byte, err error) {
	pairs := make([]byte, 0, size+size/8)
	err = storage.ScanPastDamage(view, from, end, func(key, value []byte, damage *engine.Damage) bool {
		switch {
		case len(pairs) >= size || chunk.Damaged != nil:
			next = slices.Clone(key)
			return false
		case damage != nil:
			chunk.Damaged = wanted(damage)
		default:
			pairs = appendBytesField(appendBytesField(pairs, key), value)
		}
		return true
	})
	chunk.Pairs = snappy.Encode(nil, pairs)
	return next, err
}

func (g *Group) abortOutgoing(f *follower) {
	o := f.outgoing
	if o == nil {
		return
	}
	f.outgoing, f.offerAt = nil, g.host.now+offerEvery
	if !o.reading {
		g.host.endTransfer(o)
	}
}

func (g *Group) endOutgoing() {
	for _, f := range g.lead.followers { // in any order: this only frees things
		g.abortOutgoing(f)
	}
}

func (h *Host) endTransfer(o *outgoing) {
	h.sending = slices.DeleteFunc(h.sending, func(other *outgoing) bool { return other == o })
	if o.view != nil {
		o.view.Close()
	}
}
