package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
)

// Raft knows a voter by its node's name, but several disks may have run under one name:
//
//   - c hangs, and is started again on another machine with an empty disk. The first machine wakes. If both counted as
//     c, then a with one and b with the other would each be a majority.
//   - c runs for a while on a copy of its folder, and is then started on the original. The watermark that was left
//     beside the original still proves it current, though it lacks all that the copy acknowledged.
//
// Neither disk can tell by itself, so its peers must. A disk that is not proved current takes a new ID (watermark.go),
// which heartbeats carry. Each node records the latest ID of every peer, durably, before it hears that peer, and never
// hears an earlier one again. An unproved replica compares logs with all the other voters before it counts (absent.go).
// So by then they have all stopped hearing its predecessor, and their reports cover all that the predecessor helped to
// commit.
//
// IDs are ordered, so that two successors cannot each win one voter. Heartbeats pass the records on, so that a voter
// which is new, or has lost its own disk, knows what the others do.

// diskID is one disk's claim to a node's name. The zero value precedes all others.
type diskID struct {
	generation uint64
	name       uint64 // random, and never zero
}

func diskIDOf(d *replicapb.Disk) diskID { return diskID{d.GetGeneration(), d.GetName()} }

func (d diskID) before(other diskID) bool {
	return cmp.Or(cmp.Compare(d.generation, other.generation), cmp.Compare(d.name, other.name)) < 0
}

// diskRecords is the latest disk of every node that this one has heard of, itself included.
type diskRecords struct {
	latest map[string]diskRecord
	// revision counts the changes, and saved is the last that is durable.
	revision, saved uint64
	saving          bool
	saveAt          ticks // no sooner, after a failure

	// outdatedBy is a later disk than this node's own, or zero. The node hears nobody until it has taken an ID above
	// that.
	outdatedBy diskID
	// silentUntil is the sync which records that its own disk was outdated.
	silentUntil uint64
	warnAt      ticks
	// nameTakenAt is when a peer last said that it hears another process under this node's name, or zero.
	nameTakenAt ticks
}

type diskRecord struct {
	diskID
	revision uint64 // that made it
	address  string // where a peer was last heard
}

func (r *diskRecords) set(node string, id diskID, address string) {
	r.revision++
	r.latest[node] = diskRecord{id, r.revision, address}
}

func (r *diskRecords) describe(node string) *replicapb.Disk {
	record := r.latest[node]
	return &replicapb.Disk{Node: node, Generation: record.generation, Name: record.name, Address: record.address}
}

func (r *diskRecords) encode() []byte {
	file := &replicapb.Disks{Revision: r.revision}
	for _, node := range slices.Sorted(maps.Keys(r.latest)) {
		file.Latest = append(file.Latest, r.describe(node))
	}
	data := codec.Encode(file)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// loadDiskRecords finds none in a file that is missing or damaged. The disk then has no ID, and so is not proved
// current.
func (h *Host) loadDiskRecords() {
	h.disks = diskRecords{latest: map[string]diskRecord{}}
	data, err := durable.ReadFile(h.config.FS, h.folder.Path(folder.DiskNameFile))
	file, end := &replicapb.Disks{}, len(data)-crc32.Size
	if err != nil || end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) ||
		file.UnmarshalVT(data[:end]) != nil {
		return
	}
	h.disks.revision, h.disks.saved = file.Revision, file.Revision
	for _, d := range file.Latest {
		h.disks.latest[d.Node] = diskRecord{diskID: diskIDOf(d), address: d.Address}
	}
}

func (h *Host) saveDiskRecords() {
	r := &h.disks
	if r.saving || r.saved == r.revision || h.now < r.saveAt {
		return
	}
	r.saving = true
	revision, data := r.revision, r.encode()
	path := h.folder.Path(folder.DiskNameFile)
	h.offLoop(func() error { return durable.WriteFile(h.config.FS, path, data) }, func(err error) {
		r.saving = false
		h.savedDiskRecords(revision, err)
		h.saveDiskRecords()
	})
}

func (h *Host) savedDiskRecords(revision uint64, err error) {
	if err != nil {
		h.m.Log().Warn("cannot record which disks are current; until then this node cannot hear a peer that has rebooted", "error", err)
		h.disks.saveAt = h.now + second
		return
	}
	h.disks.saved = revision
	h.watermark.noteRevision(revision)
}

func (h *Host) ownDisk() diskID { return h.disks.latest[h.name].diskID }

// DiskGeneration is that of the latest disk of a node that this one has heard of. It is higher for a later disk, unless
// the calendars went back and nobody remembered the earlier one.
func (h *Host) DiskGeneration(node string) uint64 { return h.disks.latest[node].generation }

// renameDisk gives this node's disk an ID above another. The calendar only makes it likely that no peer knows a higher
// one: a peer that did, and came back later, would have this node compare all its logs again.
func (h *Host) renameDisk(above diskID) {
	h.watermark.disarm()
	h.watermark.name = h.m.Random() | 1
	h.disks.set(h.name, diskID{h.generationAfter(above), h.watermark.name}, "")
}

func (h *Host) generationAfter(d diskID) uint64 {
	return max(d.generation+1, uint64(max(h.m.Wall().UnixMilli(), 0)))
}

// disksToTell returns this node's own disk, and the records of its peers.
func (h *Host) disksToTell() (own *replicapb.Disk, peers []*replicapb.Disk) {
	for _, p := range h.peerList {
		if _, known := h.disks.latest[p.name]; known {
			peers = append(peers, h.disks.describe(p.name))
		}
	}
	return h.disks.describe(h.name), peers
}

// admits takes in what a heartbeat says of disks, and reports whether its sender may be heard as this peer.
func (p *peer) admits(from machine.Sender, heartbeat *replicapb.NodeHeartbeat) bool {
	h := p.host
	doubted := p.mayBeDuplicate(from, heartbeat)
	if doubted || h.HearsElsewhere(from) {
		// Or else two former machines, neither of which is heard, could each have the other's successor outdated.
		heartbeat.PeerDisks = nil
		heartbeat.NameTaken = false
	}
	var recorded diskID // by the sender, for this node
	for _, d := range heartbeat.PeerDisks {
		if d.Node != h.name {
			h.recordDisk(d.Node, diskIDOf(d), d.Address)
		} else if recorded = diskIDOf(d); h.ownDisk().before(recorded) {
			if p.hasAdmittedUs && !heartbeat.Refusal {
				// This was meant for the later disk's process, if there is one. Only the peer's refusal of this process
				// says whether it must end.
				p.heartbeat()
				return false
			}
			h.outdate(recorded, heartbeat.Refusal && d.Heard && p.hasAdmittedUs && heartbeat.Hears == h.m.Self().BootID,
				from.Name)
		}
	}
	claimed, latest := diskIDOf(heartbeat.Disk), h.disks.latest[p.name].diskID
	if heartbeat.NameTaken && heartbeat.Hears == h.m.Self().BootID && !claimed.before(latest) {
		h.disks.nameTakenAt = h.now
		p.refusedFrom = from.Peer
	}
	if heartbeat.Refusal || h.outdated() {
		return false
	}
	switch {
	case claimed.before(latest):
		refusal := h.refusalOf(from)
		_, refusal.PeerDisks = h.disksToTell()
		for _, d := range refusal.PeerDisks {
			// Only another process can have taken the sender's place. If this is the one that is heard, the record is
			// wrong, and it need only take a new ID.
			d.Heard = d.Node == p.name && p.justHeard() && p.bootID != from.BootID
		}
		h.m.Send(from.Peer, machine.TopicHeartbeat, codec.Encode(refusal))
		return false
	case claimed == latest:
	case h.HearsElsewhere(from):
		// Or else two machines that are both restarted whenever they stop would keep replacing each other.
		p.refuseDuplicate(from)
		return false
	case doubted:
		return false
	default:
		h.recordDisk(p.name, claimed, from.Address)
	}
	if h.disks.latest[p.name].revision > h.disks.saved {
		return false
	}
	if from.BootID != p.bootID {
		p.reborn(from.BootID)
	}
	p.noteHeardAt(from.Peer)
	if heartbeat.Hears == h.m.Self().BootID && recorded == h.ownDisk() {
		p.admitsUs, p.hasAdmittedUs = true, true
	}
	return true
}

// HearsElsewhere reports whether a peer of the sender's name has just been heard at another address.
func (h *Host) HearsElsewhere(from machine.Sender) bool {
	p := h.peers[raftID(from.Name)]
	return p != nil && from.Peer != p.heardAt && p.lastHeard != 0 && h.now-p.lastHeard <= longestHiccup
}

// recordDisk notes a node's disk, if it is the latest, and stops hearing the process that runs on an earlier one.
func (h *Host) recordDisk(node string, id diskID, address string) {
	if !h.disks.latest[node].before(id) {
		return
	}
	if p := h.peers[raftID(node)]; p != nil {
		p.reborn(0)
	}
	h.disks.set(node, id, address)
	h.saveDiskRecords()
}

// outdate acts on a peer's word that a later disk has run under this node's name. If that one took the name from this
// very process, and still runs, this one ends. Otherwise it is an old disk like any other, and compares logs under a
// new ID.
func (h *Host) outdate(by diskID, replaced bool, teller string) {
	if replaced {
		h.m.Fail(fmt.Errorf("%s says that another machine has taken the place of %s; do not start this one again while that one runs", teller, h.name))
	}
	if h.disks.outdatedBy.before(by) {
		h.disks.outdatedBy = by
	}
	for _, p := range h.peerList {
		p.reborn(0)
	}
}

// outdated reports whether this node must neither hear nor be heard, since its disk has yet to take a new ID.
func (h *Host) outdated() bool {
	return h.disks.outdatedBy != diskID{} || h.syncer.durable < h.disks.silentUntil
}

// tendDiskRecords runs once a tick.
func (h *Host) tendDiskRecords() {
	defer h.saveDiskRecords()
	busy := func(g *Group) bool { return g.eraser.occupied() }
	if h.disks.outdatedBy == (diskID{}) || slices.ContainsFunc(h.sorted, busy) {
		return
	}
	h.m.Log().Warn("this node has run on another disk since it last ran on this one; comparing logs as on an old disk")
	h.renameDisk(h.disks.outdatedBy)
	for _, g := range h.sorted {
		g.snapshotter.abortIncoming()
		running := g.verifier.compared || g.verifier.renamed
		g.verifier.suspect()
		g.verifier.intact, g.verifier.renamed = false, running
		g.log.noteForgotten()
		g.publish()
	}
	h.disks.outdatedBy, h.disks.silentUntil = diskID{}, h.syncer.request()
	h.turnSoon()
}
