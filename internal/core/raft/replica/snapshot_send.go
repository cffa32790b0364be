package replica

import (
	"math"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/tracker"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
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
	// longestChunkRest bounds the rest after a chunk, and the time for which its reading gives way.
	longestChunkRest = 100 * time.Millisecond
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

// snapshotter sends a replica whole to a follower, and installs one that its leader sends.
type snapshotter struct {
	*Group

	incoming   *incoming
	seededIn   uint64 // the term whose leader sent this replica whole
	installing bool
	// From declinedSince until declinedAt, the disk has had no room for the leader's next entries.
	declinedSince, declinedAt ticks
}

// tendOutgoing starts a snapshot if the follower needs one, and gives up on one that is stuck.
func (sn *snapshotter) tendOutgoing(node string, f *follower, progress tracker.Progress) {
	h := sn.host
	if f.outgoing != nil {
		if h.now > f.outgoing.deadline {
			f.outgoing.to.transferFailed = true
			sn.abortOutgoing(f)
		}
		return
	}
	if f.sentWhole {
		// The reply may be late or lost, and the snapshot installed all the same. Raft's probe will tell.
		f.sentWhole = false
		sn.replicator.resetProgress(node)
		return
	}
	seed := sn.replicator.unseeded(node)
	needed := seed && sn.status.Leading ||
		!seed && (progress.Next <= max(sn.log.head.BaseIndex, sn.log.unreadable) || f.wantsSnapshot)
	if !needed || sn.holder.spoiled || sn.holder.stateless || sn.holder.wantsSnapshot() || h.now < f.offerAt ||
		len(h.sending) >= transfersAtOnce {
		return
	}
	if slices.ContainsFunc(h.sending, func(o *outgoing) bool { return o.to.Name == node && o.to.transferFailed }) {
		return // A node that takes nothing must not keep the others waiting.
	}
	o := &outgoing{id: h.m.Random(), to: h.peer(node), seed: seed, next: sn.id.Prefix(), deadline: h.now + transferTimeout}
	f.outgoing = o
	h.sending = append(h.sending, o)
	if !seed {
		sn.offer(o)
		return
	}
	// A seed replaces whatever the learner has, and lets it skip comparing logs. That is safe only if
	// it was no voter at some moment of its present boot, which a deposed leader cannot know.
	sn.Barrier(func(err error) {
		if f.outgoing != o {
			return
		}
		if err == nil && sn.replicator.unseeded(node) {
			sn.offer(o)
		} else {
			sn.abortOutgoing(f)
		}
	})
}

func (sn *snapshotter) offer(o *outgoing) {
	sn.checkpointer.settle(func() {
		if !slices.Contains(sn.host.sending, o) {
			return
		}
		o.view = sn.keys.Snapshot()
		offer := &replicapb.Offer{
			RecoveryGeneration: sn.log.head.RecoveryGeneration, Term: sn.term(), Applied: sn.applied, Seed: o.seed,
			Bytes: sn.host.StoredBytes(sn.id),
		}
		offer.Holdings = sn.eraser.holdings()
		o.index, o.logAt = sn.applied.Index, sn.host.logs.AppendedBytes()
		o.sentAt = sn.host.m.Now()
		o.to.transfer(&replicapb.Transfer{Group: uint32(sn.id), Id: o.id, Step: &replicapb.Transfer_Offer{Offer: offer}})
	})
}

func (p *peer) transfer(t *replicapb.Transfer) {
	t.ToBootId = p.BootID()
	p.host.m.Send(p.Address(), machine.TopicSnapshot, codec.Encode(t))
}

func (sn *snapshotter) receiveReply(from *peer, id uint64, r *replicapb.Reply) {
	if sn.lead == nil {
		return
	}
	f := sn.replicator.follower(from.Name)
	o := f.outgoing
	if o == nil || o.id != id || o.view == nil || o.reading {
		return
	}
	switch {
	case r.Verdict == replicapb.Reply_MORE && o.next != nil:
		sn.host.noteChunkTaken(o)
		o.deadline, sn.lead.reached[from.Name] = sn.host.now+transferTimeout, o.index
		sn.host.m.After(sn.rest(o), func() { sn.sendChunk(f, o) })
	case r.Verdict == replicapb.Reply_DONE:
		sn.host.noteChunkTaken(o)
		sn.abortOutgoing(f)
		f.seeded = f.seeded || o.seed
		f.sentWhole = false
		f.wantsSnapshot = false
		sn.replicator.resetProgress(from.Name)
	default:
		from.transferFailed = true
		sn.abortOutgoing(f)
		if r.Term > sn.term() {
			sn.replicator.yieldToTerm(r.Term)
		}
	}
}

func (h *Host) noteChunkTaken(o *outgoing) {
	if o.chunks > 0 {
		h.chunksCopied++
		o.to.transferFailed = false
	}
}

// Copying tells how snapshots get on. chunks counts those that this node has exchanged, but for a first one that was
// never answered. failing names the nodes that have taken none since a snapshot to them last failed.
func (h *Host) Copying() (chunks uint64, failing []string) {
	for _, p := range h.peerList {
		if p.transferFailed {
			failing = append(failing, p.Name)
		}
	}
	return h.chunksCopied, failing
}

// overdue returns how many more bytes of a snapshot should have been sent by now, to outrun the log. For each byte
// that the log grows by, that is two of the snapshot, or as many as it takes to end within half the log's budget.
// If no majority of the voters is caught up, the group's writes wait for the snapshot, and all of it is overdue.
func (sn *snapshotter) overdue(o *outgoing) int64 {
	if !sn.memberKeeper.quorumCaughtUp(sn.membership().GetVoters()) {
		return math.MaxInt64
	}
	h := sn.host
	pace := max(2, 2*float64(h.StoredBytes(sn.id))/float64(h.retentionBudget()+1))
	return int64(min(pace*float64(h.logs.AppendedBytes()-o.logAt), math.MaxInt64/2)) - o.sentBytes
}

// chunkBytes returns the bounds of a chunk's size. Each waits for the reply to the last, so a transfer that is
// overdue makes its chunks larger. Its pace then depends neither on the round trip nor on how busy either loop is.
func (h *Host) chunkBytes() (least, most int64) {
	return min(max(h.config.MemoryBytes/1024, 1<<10), 512<<10), min(max(h.config.MemoryBytes/32, 1<<10), 8<<20)
}

// rest paces a transfer by what its last chunk took at the remote end, so that it slows down by itself
// when that machine or the network is busy with clients. It does not rest if no chunk could make up for it.
func (sn *snapshotter) rest(o *outgoing) time.Duration {
	if _, most := sn.host.chunkBytes(); sn.overdue(o) > most {
		return 0
	}
	return min(sn.host.m.Now().Sub(o.sentAt)/2, longestChunkRest)
}

func (sn *snapshotter) sendChunk(f *follower, o *outgoing) {
	if f.outgoing != o || o.reading || o.next == nil {
		return
	}
	o.reading = true
	o.chunks++
	chunk := &replicapb.Chunk{Sequence: o.chunks}
	least, most := sn.host.chunkBytes()
	size := min(max(sn.overdue(o), least), most)
	o.sentBytes += size
	way := &stints{}
	if size == least { // It is not overdue, so clients go first.
		way = &stints{m: sn.host.m, until: sn.host.m.Now().Add(longestChunkRest)}
	}
	var next []byte
	sn.host.offLoop(func() (err error) {
		next, err = sn.readChunk(chunk, o.view, o.next, sn.id.prefixEnd(), int(size), way)
		return err
	}, func(err error) {
		o.reading = false
		if f.outgoing != o {
			sn.host.endTransfer(o)
		} else if !sn.holder.survives(err, "reading a snapshot") {
			sn.abortOutgoing(f)
		} else {
			o.next, o.sentAt, chunk.Last = next, sn.host.m.Now(), next == nil
			f.sentWhole = chunk.Last
			if chunk.Damaged != nil {
				_, chunk.WrittenOff = sn.LostValue(chunk.Damaged.Key)
				// The follower may refuse to go past this value until it is written off, a minute after it was found.
				// Any damage beyond it must be found meanwhile, or the group would wait a minute for each value in
				// turn.
				sn.keys.Scrub()
			}
			o.to.transfer(&replicapb.Transfer{Group: uint32(sn.id), Id: o.id, Step: &replicapb.Transfer_Chunk{Chunk: chunk}})
		}
	})
}

// readChunk fills a chunk with about size bytes of pairs from a key on, and returns the key after them, if any.
// A value that is damaged ends the chunk, and goes as its checksum.
func (sn *snapshotter) readChunk(
	chunk *replicapb.Chunk, view *storage.Snapshot, from, end []byte, size int, way *stints,
) (next []byte, err error) {
	pairs := make([]byte, 0, size+size/8)
	err = storage.ScanPastDamage(view, from, end, func(key, value []byte, damage *engine.Damage) bool {
		way.giveWayIfDue()
		switch {
		case len(pairs) >= size || chunk.Damaged != nil:
			next = slices.Clone(key)
			return false
		case damage != nil:
			chunk.Damaged = repair.Wanted(damage)
		default:
			pairs = codec.AppendBytes(codec.AppendBytes(pairs, key), value)
			if lost := sn.repairer.standsInFor(key, value); lost != nil &&
				sn.repairer.store.RecallFrom(view, lost.Key, lost.Checksum) != nil {
				chunk.Carried = append(chunk.Carried, slices.Clone(key))
			}
		}
		return true
	})
	chunk.Pairs = s2.EncodeSnappy(nil, pairs) // The quickest encoder will do, since documents are compressed already.
	return next, err
}

func (sn *snapshotter) abortOutgoing(f *follower) {
	o := f.outgoing
	if o == nil {
		return
	}
	f.outgoing, f.offerAt = nil, sn.host.now+offerEvery
	if !o.reading {
		sn.host.endTransfer(o)
	}
}

func (sn *snapshotter) endOutgoing() {
	for _, f := range sn.lead.followers { // in any order: this only frees things
		sn.abortOutgoing(f)
	}
}

func (h *Host) endTransfer(o *outgoing) {
	h.sending = slices.DeleteFunc(h.sending, func(other *outgoing) bool { return other == o })
	if o.view != nil {
		o.view.Close()
	}
}
