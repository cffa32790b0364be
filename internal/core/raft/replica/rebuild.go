package replica

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A value that no store has may still be in a log. Say that two replicas have saved a record and both are damaged in
// it, while the third has only the entry and cannot apply that. So when asking for a value has failed, the asker sends
// what is left of it, and every replica searches its log for the rest (Config.Rebuild). That reads the whole log, so it
// comes last.
//
// The search takes in entries that are uncommitted, or that have left the log (kept.go). They need not be of the
// group's history, since the checksum says whether the result is the value. If those do not have it, the search goes
// through every byte of the log's files, whether or not the log still knows what lies there (wal/labels.go). It looks
// first for whole proposals, and then for what is left of the others (Config.Scavenge).

// rebuilder returns a function that gives the value for each damage that this replica can make whole, and nil for the
// others. That function blocks, and may be called once.
func (rr *repairer) rebuilder() repair.Rebuilder {
	rebuild, proposals, files := rr.host.config.Rebuild, rr.proposals(), rr.host.logs.Reader()
	return func(damage []*engine.Damage) [][]byte {
		if rebuild == nil || rr.id == DirectoryGroup || len(damage) == 0 {
			return make([][]byte, len(damage))
		}
		values := rebuild(rr.id, rr.keys, damage, proposals)
		rr.savedKeys().FindUnindexed(damage, values)
		fillIn(values, func() [][]byte { return rebuild(rr.id, rr.keys, damage, files.EveryProposal(rr.id.inLog())) })
		if scavenge := rr.host.config.Scavenge; scavenge != nil {
			fillIn(values, func() [][]byte { return scavenge(rr.id, rr.keys, damage, files.EveryFile) })
		}
		return values
	}
}

// fillIn takes the values that are missing from a search, which it makes only if there are any.
func fillIn(values [][]byte, search func() [][]byte) {
	if !slices.ContainsFunc(values, func(value []byte) bool { return value == nil }) {
		return
	}
	for i, value := range search() {
		if values[i] == nil {
			values[i] = value
		}
	}
}

// EveryProposal returns each proposal of the group that is intact anywhere in the log's files, committed or not.
// Ranging over it blocks.
func (g *Group) EveryProposal() iter.Seq[[]byte] {
	return g.host.logs.Reader().EveryProposal(g.id.inLog())
}

// ProposalsThrough is like EveryProposal, but leaves out what earlier uses of the files have left, and says where each
// lay in the log. It stops at an index, and is safe from any goroutine.
func (g *Group) ProposalsThrough(index uint64) iter.Seq[Proposal] {
	files := g.host.logs.Files
	return func(yield func(Proposal) bool) {
		for p := range files.Proposals(g.id.inLog()) {
			if p.Index <= index && !yield(Proposal{p.Index<<placeBits | p.Place, p.Data}) {
				return
			}
		}
	}
}

func (rr *repairer) answerSearch(request *replicapb.RepairRequest, answer func(*replicapb.RepairReply)) {
	var damage []*engine.Damage
	for _, w := range request.Values {
		damage = append(damage, repair.DamageOf(w))
	}
	reply, rebuild := &replicapb.RepairReply{}, rr.rebuilder()
	rr.host.offLoop(func() error { reply.Values = rebuild(damage); return nil }, func(error) { answer(reply) })
}

// proposals returns all that this node's log has of the group now. Ranging over it blocks, and skips what cannot be
// read.
func (rr *repairer) proposals() iter.Seq[[]byte] {
	l, reader := rr.log, rr.host.logs.Reader()
	onDisk, inMemory := slices.Clone(l.slots[:len(l.slots)-len(l.recent)]), slices.Clone(l.recent)
	kept := l.keptEntries(replaced, beyondGap, givenUp, overtaken)
	// Entries that have been trimmed, or cut off by a snapshot, stay on the disk for as long as other groups need their
	// segments.
	trimmed := &replicapb.Kept{
		From: wal.Location{Segment: l.store.FirstSegment()}.Position(), To: l.store.Written().Position(),
	}
	if len(onDisk) > 0 {
		trimmed.To = onDisk[0].At.Position()
	}
	return func(yield func([]byte) bool) {
		defer func() { _ = reader.Close() }()
		for _, e := range inMemory {
			if !wal.YieldProposals(e, yield) {
				return
			}
		}
		for _, s := range onDisk {
			if !wal.YieldProposals(reader.OpenAndRead(s.At), yield) {
				return
			}
		}
		stops := func(e *raftpb.Entry) bool { return !wal.YieldProposals(e, yield) }
		for _, found := range kept {
			if slices.ContainsFunc(entriesOf(found), stops) {
				return
			}
		}
		found, _ := reader.ReadKept(rr.id.inLog(), trimmed)
		_ = slices.ContainsFunc(entriesOf(found), stops)
	}
}

// tendHeldLog runs once a tick.
func (h *Host) tendHeldLog(groups []*Group) {
	was := h.logs.Held
	h.logs.Held = h.holdsLog(groups)
	if was && !h.logs.Held && h.logs.RetiredCount() > 0 {
		h.syncer.request() // which frees them, though the node is idle
		h.turnSoon()
	}
}

// holdsLog reports whether no file of the log may be written over or deleted just now. Any of them may have the last
// sound copy of a value, until the store is known to have that value or the files have been searched for it.
//
// The files take only room on the disk, and clients' writes are refused for it first. They are let go only if the disk
// goes on filling until half of what those must leave is gone, since a node whose disk fills up stops, and then repairs
// nothing.
func (h *Host) holdsLog(groups []*Group) bool {
	if h.Room().Writes < -int64(leastFreeBytes(h.pressure.Load().DiskTotal)/2) {
		return false
	}
	return slices.ContainsFunc(groups, func(g *Group) bool { return g.repairer.mayNeedItsLog() })
}

// mayNeedItsLog reports whether the replica may have damage for which the logs have yet to be searched.
func (rr *repairer) mayNeedItsLog() bool {
	known := rr.progress.Damaged
	return !rr.eraser.erasing && !rr.eraser.abandoned() &&
		(rr.keys.Unchecked() || known > len(rr.losses.ByKey()) || rr.keys.DamageCount() > known)
}
