package replica

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// A node's peers cannot tell it of a later disk if they have gone back too:
//
//  1. In a cut, c is down. a and b are moved to other machines, are vouched for, and acknowledge a write.
//  2. Both are started on their former machines, whose watermarks still prove their folders, and c returns.
//
// But the region needed the witness's lease in step 1. So each node tells the witness its disk's ID, and a process that starts asks
// what the witness has. If that is a later disk of which no peer has told (namesake.go), the replicas go on as in absent.go: by their
// proof, but with a Lossy Restart. The node then takes an ID above that disk's. So its next start raises no alarm, and a
// start of that disk does, since it now lacks what this one acknowledges.
//
// That waits for every replica, and one shard may write long before another has a quorum. So the node at once gives the witness, and nobody
// else, an ID above both disks'. Until it has taken such an ID itself, a start of either is disputed, and its peers can still outdate it.
//
// Only the first answer is heeded, since two foundings of a region may both run under the same names. The witness may be dead, so it is
// awaited only for a moment. A replica that has gone on meanwhile compares logs again when the answer comes.
const (
	witnessWait = second
	// retellEvery is for a witness that has restarted.
	retellEvery = 2 * second
	// maxGeneration is above any true ID. A false witness must not bring a node to where its next ID would overflow.
	maxGeneration = 1 << 62
)

// witnessRecord is what a node knows of the witness's record of its disk.
type witnessRecord struct {
	// latest is the last answer.
	latest *replicapb.Disk
	// reserved is just above the first answer, if that named a later disk than this one.
	reserved diskID
	toldAt   ticks
}

// tellWitness runs at the start, and then once a tick.
func (h *Host) tellWitness() {
	w, every := &h.disks.witness, retellEvery
	if w.reserved != (diskID{}) && !h.actOnSuccessor() {
		h.outrank(w.reserved)
	}
	told := h.ownDisk()
	if told.before(w.reserved) {
		told = w.reserved
	}
	if diskIDOf(w.latest).before(told) {
		every = pollEvery
	}
	if h.config.Witness != "" && (w.toldAt == 0 || h.now >= w.toldAt+every) {
		w.toldAt = h.now
		claim := &replicapb.DiskClaim{Disk: &replicapb.Disk{Node: h.name, Generation: told.generation, Name: told.name}, Seen: w.latest}
		h.m.Send(machine.Peer{Site: machine.Witness, Address: h.config.Witness}, machine.TopicDisks, codec.Encode(claim))
	}
}

// outrank raises this disk's ID above another. It keeps its name, and so the watermark's proof.
func (h *Host) outrank(other diskID) {
	if own := h.ownDisk(); own.before(other) && other.generation < maxGeneration && !h.outdated() {
		h.disks.set(h.name, diskID{h.generationAfter(other), own.name})
		h.saveDiskRecords()
	}
}

// actOnSuccessor reports whether some replica has yet to see its Lossy Restart.
func (h *Host) actOnSuccessor() (pending bool) {
	for _, g := range h.sorted {
		vf := &g.verifier
		if pending = pending || vf.hadSuccessor(); vf.hadSuccessor() && vf.compared && !vf.suspectedLoss.lossy && !g.eraser.occupied() {
			vf.compareAgain()
		}
	}
	return pending
}

// compareAgain takes a replica that has compared logs out of Raft, since it has heard of a later disk.
func (vf *verifier) compareAgain() {
	vf.snapshotter.abortIncoming()
	vf.suspect()
	vf.renamed = true
	vf.publish()
}

func (h *Host) hearWitness(_ machine.Sender, latest *replicapb.Disk) {
	w := &h.disks.witness
	first := w.latest == nil
	if diskIDOf(latest) != diskIDOf(w.latest) && diskIDOf(latest).before(h.ownDisk()) {
		w.toldAt = 0 // The claim was not taken, and now can be.
	}
	if w.latest = latest.CloneVT(); !first || h.closed {
		return
	}
	if h.ownDisk().before(diskIDOf(latest)) {
		h.m.Log().Warn("the witness has heard this node on another disk since it last ran on this one")
		w.reserved = diskID{min(latest.GetGeneration(), maxGeneration) + 1, h.ownDisk().name}
	}
	for _, g := range h.sorted {
		g.verifier.disputed, g.verifier.nextPoll = w.reserved != diskID{}, 0
	}
}

// hadSuccessor reports whether only the witness knows that this replica has gone on from another disk.
func (vf *verifier) hadSuccessor() bool { return vf.disputed && vf.intact }

// awaitsWitness reports whether a replica must keep its proof to itself. Until it reports, no replica can compare logs with it.
func (vf *verifier) awaitsWitness() bool {
	h := vf.host
	return vf.intact && h.config.Witness != "" && h.disks.witness.latest == nil && h.now <= witnessWait
}

// JudgeClaim is the witness's part. It returns what to record of a node, given what was recorded.
//
// Only a process that has seen the record may replace it. A claim that was held up may be from a disk that is long gone, and whose ID
// came from a calendar that was ahead. The node's next start would take that for a successor, and in a cut would wait for an operator.
func JudgeClaim(recorded *replicapb.Disk, claim *replicapb.DiskClaim) *replicapb.Disk {
	if recorded != nil && diskIDOf(claim.GetSeen()) != diskIDOf(recorded) || diskIDOf(claim.GetDisk()).before(diskIDOf(recorded)) {
		return recorded
	}
	return &replicapb.Disk{Generation: claim.GetDisk().GetGeneration(), Name: claim.GetDisk().GetName()}
}
