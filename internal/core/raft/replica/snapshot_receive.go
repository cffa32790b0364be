package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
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
	// rebuild is for the damaged value of the chunk that is being written.
	rebuild func([]*engine.Damage) [][]byte
}

func (h *Host) receiveTransfer(from machine.Sender, body []byte) {
	t, p := &replicapb.Transfer{}, h.peers[raftID(from.Name)]
	if t.UnmarshalVT(body) != nil || p == nil || p.bootID != from.BootID || t.ToBootId != h.m.Self().BootID {
		return
	}
	switch g := h.groups[GroupID(t.Group)]; {
	case g == nil || g.erasing:
		if t.GetReply() == nil {
			p.transfer(&replicapb.Transfer{Group: t.Group, Id: t.Id, Step: &replicapb.Transfer_Reply{Reply: &replicapb.Reply{}}})
		}
	case t.GetOffer().GetApplied().GetMembership() != nil:
		g.receiveOffer(p, t.Id, t.GetOffer())
	case t.GetChunk() != nil:
		g.receiveChunk(p, t.Id, t.GetChunk())
	case t.GetReply() != nil:
		g.receiveReply(p, t.Id, t.GetReply())
	}
}

func (g *Group) sendReply(to *peer, id uint64, verdict replicapb.Reply_Verdict) {
	reply := &replicapb.Reply{Verdict: verdict, Term: g.term()}
	to.transfer(&replicapb.Transfer{Group: uint32(g.id), Id: id, Step: &replicapb.Transfer_Reply{Reply: reply}})
}

// judge decides on an offer, when it arrives and again just before it is installed.
func (g *Group) judge(from *peer, o *replicapb.Offer) replicapb.Reply_Verdict {
	switch {
	case g.installing || o.Term < g.term() || o.RecoveryGeneration.GetNumber() != g.recoveryGeneration():
		return replicapb.Reply_REFUSED
	case o.Seed && g.votesUnderAnother(from):
		// Either the group has moved here, and the sender and its quorum are back from disks older
		// than that; or this replica is the one that is out of date.
		g.checkLeader()
		return replicapb.Reply_REFUSED
	case o.Seed && g.seededIn != o.Term:
		return replicapb.Reply_MORE
	case !g.compared:
		return replicapb.Reply_REFUSED
	case g.wantsSnapshot() && o.Applied.Index >= g.applied.Index:
		return replicapb.Reply_MORE
	case o.Applied.Index <= g.log.head.Commit || g.log.holds(position{o.Applied.Term, o.Applied.Index}):
		// To install it would drop the entries after it, which this replica may have acknowledged.
		return replicapb.Reply_DONE
	}
	return replicapb.Reply_MORE
}

func (g *Group) votesUnderAnother(than *peer) bool {
	return slices.Contains(g.membership().GetVoters(), g.host.name) && (g.lead != nil || g.leader != nil && g.leader != than)
}

func (g *Group) receiveOffer(from *peer, id uint64, offer *replicapb.Offer) {
	h := g.host
	g.followRecoveryGeneration(offer.RecoveryGeneration)
	verdict := g.judge(from, offer)
	if verdict == replicapb.Reply_MORE {
		g.abortIncoming()
		if take, rehearse := g.findRoom(offer); !take || h.receiving >= transfersAtOnce {
			verdict = replicapb.Reply_REFUSED
		} else {
			h.receiving++
			g.incoming = &incoming{id: id, from: from, offer: offer, replacesNothing: g.log.last().index == 0 && !g.stateless, deadline: h.now + transferTimeout}
			if !rehearse {
				g.incoming.builder = g.keys.NewBuilder()
			}
			g.wake()
		}
	}
	g.acked = position{} // the leader will probe afresh
	g.sendReply(from, id, verdict)
}

func (g *Group) receiveChunk(from *peer, id uint64, chunk *replicapb.Chunk) {
	h, in := g.host, g.incoming
	if in == nil || in.id != id || in.writing || chunk.Sequence != in.chunks+1 {
		g.sendReply(from, id, replicapb.Reply_REFUSED)
		return
	}
	in.chunks++
	in.bytes += int64(len(chunk.Pairs))
	in.deadline = h.now + transferTimeout
	if in.builder != nil {
		g.writeChunk(in, chunk)
	} else {
		g.rehearse(in, chunk)
	}
}

func (g *Group) writeChunk(in *incoming, chunk *replicapb.Chunk) {
	h, from, id := g.host, in.from, in.id
	if in.writing = true; chunk.Damaged != nil {
		in.rebuild = g.rebuilder()
	}
	h.offLoop(func() error { return in.write(g, chunk) }, func(err error) {
		in.writing = false
		switch {
		case g.incoming != in:
			h.discard(in.builder)
		case err != nil:
			g.logger().Warn("could not take a snapshot in", "from", from.name, "error", err)
			g.abortIncoming()
			g.sendReply(from, id, replicapb.Reply_REFUSED)
		case chunk.Last:
			g.install(in)
		case h.Pressure().Strained:
			h.m.After(strainedRest, func() { g.sendReply(from, id, replicapb.Reply_MORE) })
		default:
			g.sendReply(from, id, replicapb.Reply_MORE)
		}
	})
}

// install replaces the replica's state, and then its log. After a crash between the two, alignWith
// does the second.
func (g *Group) install(in *incoming) {
	h := g.host
	if verdict := g.judge(in.from, in.offer); verdict != replicapb.Reply_MORE {
		g.abortIncoming()
		g.sendReply(in.from, in.id, verdict)
		return
	}
	g.stopRaft()
	g.seal() // the log may be cut back meanwhile, and a crash may yet leave the old state
	g.installing, g.incoming = true, nil
	g.publish()
	var loadErr error
	replace := func() (err error) {
		if err = g.keys.Replace(in.builder); err == nil {
			loadErr = g.state.Load()
		}
		return err
	}
	g.whenIdle(func() {
		g.occupy(h.m.Go, replace, func(err error) {
			h.receiving--
			h.must(err, "installing a snapshot")
			g.installed(in, loadErr)
		})
	})
}

func (g *Group) installed(in *incoming, loadErr error) {
	g.installing, g.holding, g.repair.source = false, holding{shown: max(g.shown, g.applied.Index), spoiled: true}, ""
	g.applied, g.sealed, g.saved = in.offer.Applied, checkpoint{in.offer.Applied, g.host.now}, in.offer.Applied.Index
	at := position{g.applied.Term, g.applied.Index}
	g.log.head.Abandoned = false
	g.log.adoptTerm(in.offer.Term)
	if g.log.holds(at) && at.index+1 >= g.log.firstRecent() && !in.offer.Seed {
		g.log.head.Commit = max(g.log.head.Commit, at.index) // it was held, and keeps the entries that it has acknowledged
		g.log.release(at.index, at.index)
	} else {
		g.log.restartAt(g.applied)
	}
	if in.offer.Seed {
		g.suspect()
		g.compared, g.bestLog, g.seededIn = true, at, in.offer.Term
	}
	g.loaded(loadErr)
	g.logger().Info("installed a snapshot", "from", in.from.name, "index", at.index)
	if g.meetPeers(); g.compared {
		g.startRaft()
	}
	g.sendReply(in.from, in.id, replicapb.Reply_DONE)
}

func (g *Group) tendIncoming() {
	if in := g.incoming; in != nil && (g.host.now > in.deadline || !in.from.up()) {
		g.abortIncoming()
	}
}

func (g *Group) abortIncoming() {
	in := g.incoming
	if in == nil {
		return
	}
	g.incoming = nil
	g.host.receiving--
	if !in.writing && in.builder != nil {
		g.host.discard(in.builder)
	}
}

func (h *Host) discard(b *segments.Builder) {
	h.offLoop(b.Discard, func(err error) {
		if err != nil {
			h.m.Log().Warn("could not remove an unfinished snapshot; the next start will", "error", err)
		}
	})
}
