package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/machine"
)

// strainedRest holds a transfer back, after each chunk, while compaction is behind.
const strainedRest = 100 * time.Millisecond

// incoming is a snapshot being written beside the store. The replica goes on as it was until
// the last chunk; then the snapshot replaces its space of the store in one step.
type incoming struct {
	id       uint64
	from     *peer
	offer    *replicapb.Offer
	builder  *segments.Builder // nil in a rehearsal (snapshot_room.go)
	chunks   uint64
	bytes    int64 // of the chunks so far
	deadline ticks
	// replacesNothing says that the replica was empty when the transfer began.
	replacesNothing bool
	writing         bool // off the loop
	lastCopies      lastCopies
	// writtenOff has the values that the sender has waited for in vain, and that this replica could not fill in.
	writtenOff []*engine.Damage
	// rebuild is for the damaged value of the chunk that is being written, or rehearsed.
	rebuild func([]*engine.Damage) [][]byte
}

func (h *Host) receiveTransfer(from machine.Sender, body []byte) {
	t, p := &replicapb.Transfer{}, h.peers[raftID(from.Name)]
	if t.UnmarshalVT(body) != nil || p == nil || !p.Sent(from) || t.ToBootId != h.m.Self().BootID {
		return
	}
	switch g := h.groups[GroupID(t.Group)]; {
	case g == nil || g.eraser.erasing:
		if t.GetReply() == nil {
			p.transfer(&replicapb.Transfer{
				Group: t.Group, Id: t.Id, Step: &replicapb.Transfer_Reply{Reply: &replicapb.Reply{}},
			})
		}
	case t.GetOffer().GetApplied().GetMembership() != nil:
		g.snapshotter.receiveOffer(p, t.Id, t.GetOffer())
	case t.GetChunk() != nil:
		g.snapshotter.receiveChunk(p, t.Id, t.GetChunk())
	case t.GetReply() != nil:
		g.snapshotter.receiveReply(p, t.Id, t.GetReply())
	}
}

func (sn *snapshotter) sendReply(to *peer, id uint64, verdict replicapb.Reply_Verdict) {
	reply := &replicapb.Reply{Verdict: verdict, Term: sn.term()}
	to.transfer(&replicapb.Transfer{Group: uint32(sn.id), Id: id, Step: &replicapb.Transfer_Reply{Reply: reply}})
}

// judge decides on an offer, when it arrives and again just before it is installed.
func (sn *snapshotter) judge(from *peer, o *replicapb.Offer) replicapb.Reply_Verdict {
	switch {
	case sn.installing || sn.eraser.waiting() || o.Term < sn.term() ||
		o.RecoveryGeneration.GetNumber() != sn.recoveryGeneration():
		return replicapb.Reply_REFUSED
	case o.Seed && sn.votesUnderAnother(from):
		// Either the group has moved here, and the sender and its quorum are back from disks older
		// than that; or this replica is the one that is out of date.
		sn.verifier.checkLeader()
		return replicapb.Reply_REFUSED
	case o.Seed && sn.seededIn != o.Term:
		return replicapb.Reply_MORE
	case !sn.verifier.compared:
		return replicapb.Reply_REFUSED
	case sn.holder.wantsSnapshot() && o.Applied.Index >= sn.applied.Index:
		return replicapb.Reply_MORE
	case o.Applied.Index <= sn.log.head.Commit || sn.log.holds(position{o.Applied.Term, o.Applied.Index}):
		// To install it would drop the entries after it, which this replica may have acknowledged.
		return replicapb.Reply_DONE
	}
	return replicapb.Reply_MORE
}

func (sn *snapshotter) votesUnderAnother(than *peer) bool {
	return slices.Contains(sn.membership().GetVoters(), sn.host.name) &&
		(sn.lead != nil || sn.leader != nil && sn.leader != than)
}

func (sn *snapshotter) receiveOffer(from *peer, id uint64, offer *replicapb.Offer) {
	h := sn.host
	sn.historian.followRecoveryGeneration(offer.RecoveryGeneration)
	verdict := sn.judge(from, offer)
	if verdict == replicapb.Reply_MORE && offer.Seed && sn.log.last().index != 0 &&
		!sn.historian.holdsRestartID(wal.LastRestartID(offer.Applied.Lineage)) {
		// A seed would drop this log, which may have writes that the group went on without.
		sn.historian.noteFork(&replicapb.Report{Lineage: offer.Applied.Lineage})
		sn.eraser.erase("the group has restarted since this disk was part of it")
		verdict = replicapb.Reply_REFUSED
	}
	if verdict == replicapb.Reply_MORE {
		sn.abortIncoming()
		if take, rehearse := sn.findRoom(offer); !take || h.receiving >= transfersAtOnce {
			verdict = replicapb.Reply_REFUSED
		} else {
			h.receiving++
			sn.incoming = &incoming{id: id, from: from, offer: offer, replacesNothing: sn.log.last().index == 0 &&
				!sn.holder.stateless, deadline: h.now + transferTimeout}
			if !rehearse {
				sn.incoming.builder, sn.incoming.lastCopies = sn.keys.NewBuilder(), lastCopies{}
			}
			sn.wake()
		}
	}
	sn.pipeline.acked = position{} // the leader will probe afresh
	sn.sendReply(from, id, verdict)
}

func (sn *snapshotter) receiveChunk(from *peer, id uint64, chunk *replicapb.Chunk) {
	h, in := sn.host, sn.incoming
	if in == nil || in.id != id || in.writing || chunk.Sequence != in.chunks+1 {
		sn.sendReply(from, id, replicapb.Reply_REFUSED)
		return
	}
	h.chunksCopied += min(in.chunks, 1)
	in.chunks++
	in.bytes += int64(len(chunk.Pairs))
	in.deadline = h.now + transferTimeout
	if chunk.Damaged != nil {
		in.rebuild = sn.repairer.rebuilder()
	}
	if in.builder != nil {
		sn.writeChunk(in, chunk)
	} else {
		sn.rehearse(in, chunk)
	}
}

func (sn *snapshotter) writeChunk(in *incoming, chunk *replicapb.Chunk) {
	h := sn.host
	from := in.from
	id := in.id
	in.writing = true
	h.offLoop(func() error {
		// The snapshot fitted when it was offered, but holds no room back: what the node has accepted since comes
		// first.
		if int64(len(chunk.Pairs)) > h.Room().Inbox {
			return errNoRoom
		}
		defer h.receivedBytes.Add(int64(len(chunk.Pairs)))
		return in.write(sn.Group, chunk)
	}, func(err error) {
		in.writing = false
		switch {
		case sn.incoming != in:
			h.discard(in.builder)
		case err != nil:
			sn.logger().Warn("could not take a snapshot in", "from", from.Name, "error", err)
			sn.abortIncoming()
			sn.sendReply(from, id, replicapb.Reply_REFUSED)
		case chunk.Last:
			sn.install(in)
		case h.Pressure().Strained:
			h.m.After(strainedRest, func() { sn.sendReply(from, id, replicapb.Reply_MORE) })
		default:
			sn.sendReply(from, id, replicapb.Reply_MORE)
		}
	})
}

// install replaces the replica's state, and then its log. After a crash between the two, alignWith
// does the second.
func (sn *snapshotter) install(in *incoming) {
	h := sn.host
	if verdict := sn.judge(in.from, in.offer); verdict != replicapb.Reply_MORE {
		sn.abortIncoming()
		sn.sendReply(in.from, in.id, verdict)
		return
	}
	sn.stopRaft()
	sn.checkpointer.seal() // the log may be cut back meanwhile, and a crash may yet leave the old state
	sn.incoming = nil
	var loadErr error
	sn.eraser.destroy(successor{keys: in.builder, holdings: in.offer.Holdings, load: func() { loadErr = sn.state.Load() }}, func(destroyed bool) {
		h.receiving--
		if destroyed {
			sn.installed(in, loadErr)
		} else {
			sn.sendReply(in.from, in.id, replicapb.Reply_REFUSED)
		}
	})
}

func (sn *snapshotter) installed(in *incoming, loadErr error) {
	sn.installing = false
	sn.holder.holding = holding{shown: max(sn.holder.shown, sn.applied.Index), spoiled: true}
	sn.repairer.remedy.source = ""
	sn.applied = in.offer.Applied
	sn.checkpointer.sealed = checkpoint{in.offer.Applied, sn.host.now}
	sn.checkpointer.saved = in.offer.Applied.Index
	at := position{sn.applied.Term, sn.applied.Index}
	sn.log.head.Abandoned = false
	sn.checker.forget()
	sn.log.adoptTerm(in.offer.Term)
	sn.log.head.FollowedIn = sn.term()
	if sn.log.holds(at) && at.index+1 >= sn.log.firstRecent() && !in.offer.Seed {
		sn.log.head.Commit = max(sn.log.head.Commit, at.index) // it was held, and keeps the entries that it has acknowledged
		sn.log.release(at.index, at.index)
	} else {
		sn.log.restartAt(sn.applied)
	}
	if in.offer.Seed {
		sn.verifier.suspect()
		sn.verifier.compared = true
		sn.verifier.bestLog = at
		sn.seededIn = in.offer.Term
	}
	sn.repairer.losses.Inherit(in.writtenOff)
	sn.holder.loaded(loadErr)
	sn.logger().Info("installed a snapshot", "from", in.from.Name, "index", at.index)
	sn.memberKeeper.meetPeers()
	if sn.verifier.compared {
		sn.startRaft()
	}
	sn.sendReply(in.from, in.id, replicapb.Reply_DONE)
}

func (sn *snapshotter) tendIncoming() {
	if in := sn.incoming; in != nil && (sn.host.now > in.deadline || !in.from.Up()) {
		sn.abortIncoming()
	}
}

func (sn *snapshotter) abortIncoming() {
	in := sn.incoming
	if in == nil {
		return
	}
	sn.incoming = nil
	sn.host.receiving--
	if !in.writing && in.builder != nil {
		sn.host.discard(in.builder)
	}
}

func (h *Host) discard(b *segments.Builder) {
	h.offLoop(b.Discard, func(err error) {
		if err != nil {
			h.m.Log().Warn("could not remove an unfinished snapshot; the next start will", "error", err)
		}
	})
}
