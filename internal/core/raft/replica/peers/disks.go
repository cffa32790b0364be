package peers

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// Raft knows a voter by its node's name, but several disks may have run under one name:
//
//   - c hangs, and is started again on another machine with an empty disk. The first machine wakes. If both counted as
//     c, then a with one and b with the other would each be a majority.
//   - c runs for a while on a copy of its folder, and is then started on the original. The watermark that was left
//     beside the original still proves it current, though it lacks all that the copy acknowledged.
//
// Neither disk can tell by itself, so its peers must. A disk that is not proved current takes a new ID (replica/watermark.go),
// which heartbeats carry. Each node records the latest ID of every peer, durably, before it hears that peer, and never
// hears an earlier one again. An unproved replica compares logs with all the other voters before it counts (replica/absent.go).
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
	saveAt          Ticks // no sooner, after a failure

	// outdatedBy is a later disk than this node's own, or zero. The node hears nobody until it has taken an ID above
	// that.
	outdatedBy diskID
	warnAt     Ticks
	// nameTakenAt is when a peer last said that it hears another process under this node's name, or zero.
	nameTakenAt Ticks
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

// LoadDisks finds no records in a file that is empty or damaged. This node's disk then has no ID, and so is not proved
// current.
func (s *Set) LoadDisks(data []byte) {
	s.disks = diskRecords{latest: map[string]diskRecord{}}
	file, end := &replicapb.Disks{}, len(data)-crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) ||
		file.UnmarshalVT(data[:end]) != nil {
		return
	}
	s.disks.revision, s.disks.saved = file.Revision, file.Revision
	for _, d := range file.Latest {
		s.disks.latest[d.Node] = diskRecord{diskID: diskIDOf(d), address: d.Address}
	}
}

// SaveDisks begins to save the records, if they have changed. It must be called at every tick, to repeat what failed.
func (s *Set) SaveDisks() {
	r := &s.disks
	if r.saving || r.saved == r.revision || s.now() < r.saveAt {
		return
	}
	r.saving = true
	revision := r.revision
	s.config.SaveDisks(r.encode(), func(err error) {
		r.saving = false
		s.savedDisks(revision, err)
		s.SaveDisks()
	})
}

// SaveDisksWith saves them at once, with a function that may block. It is for a node that is starting.
func (s *Set) SaveDisksWith(write func(file []byte) error) {
	s.savedDisks(s.disks.revision, write(s.disks.encode()))
}

func (s *Set) savedDisks(revision uint64, err error) {
	if err != nil {
		s.m.Log().Warn("cannot record which disks are current; until then this node cannot hear a peer that has rebooted", "error", err)
		s.disks.saveAt = s.now() + Second
		return
	}
	s.disks.saved = revision
	s.config.DisksSaved(revision)
}

// SavedRevision is the last revision of the records that is durable.
func (s *Set) SavedRevision() uint64 { return s.disks.saved }

// Disk returns the latest disk of a node that this one has heard of, which may be its own.
func (s *Set) Disk(node string) *replicapb.Disk { return s.disks.describe(node) }

func (s *Set) ownDisk() diskID { return s.disks.latest[s.name].diskID }

// RenameDisk gives this node's disk an ID above all that it has heard of, and returns the new name. The calendar only
// makes it likely that no peer knows a higher one: a peer that did, and came back later, would have this node compare
// all its logs again.
func (s *Set) RenameDisk() (name uint64) {
	above := cmp.Or(s.disks.outdatedBy, s.ownDisk())
	name = s.m.Random() | 1
	generation := max(above.generation+1, uint64(max(s.m.Wall().UnixMilli(), 0)))
	s.disks.set(s.name, diskID{generation, name}, "")
	s.disks.outdatedBy = diskID{}
	return name
}

// disksToTell returns this node's own disk, and the records of its peers.
func (s *Set) disksToTell() (own *replicapb.Disk, peers []*replicapb.Disk) {
	for _, p := range s.list {
		if _, known := s.disks.latest[p.Name]; known {
			peers = append(peers, s.disks.describe(p.Name))
		}
	}
	return s.disks.describe(s.name), peers
}

// admits takes in what a heartbeat says of disks, and reports whether its sender may be heard as this peer.
func (p *Peer) admits(from machine.Sender, heartbeat *replicapb.NodeHeartbeat) bool {
	s := p.set
	doubted := p.mayBeDuplicate(from, heartbeat)
	if doubted || s.HearsElsewhere(from) {
		// Or else two former machines, neither of which is heard, could each have the other's successor outdated.
		heartbeat.PeerDisks = nil
		heartbeat.NameTaken = false
	}
	var recorded diskID // by the sender, for this node
	for _, d := range heartbeat.PeerDisks {
		if d.Node != s.name {
			s.recordDisk(d.Node, diskIDOf(d), d.Address)
		} else if recorded = diskIDOf(d); s.ownDisk().before(recorded) {
			if p.hasAdmittedUs && !heartbeat.Refusal {
				// This was meant for the later disk's process, if there is one. Only the peer's refusal of this process
				// says whether it must end. The peer may have moved, and no cluster map may be left to say so.
				p.Heartbeat()
				if !p.heard && from.Peer != p.address {
					p.heartbeatTo(from.Peer)
				}
				return false
			}
			s.outdate(recorded, heartbeat.Refusal && d.Heard && p.hasAdmittedUs && heartbeat.Hears == s.m.Self().BootID,
				from.Name)
		}
	}
	claimed, latest := diskIDOf(heartbeat.Disk), s.disks.latest[p.Name].diskID
	if heartbeat.NameTaken && heartbeat.Hears == s.m.Self().BootID && !claimed.before(latest) {
		s.disks.nameTakenAt = s.now()
		p.refusedFrom = from.Peer
	}
	if heartbeat.Refusal || s.silent() {
		return false
	}
	switch {
	case claimed.before(latest):
		refusal := s.refusalOf(from)
		_, refusal.PeerDisks = s.disksToTell()
		for _, d := range refusal.PeerDisks {
			// Only another process can have taken the sender's place. If this is the one that is heard, the record is
			// wrong, and it need only take a new ID.
			d.Heard = d.Node == p.Name && p.JustHeard() && p.bootID != from.BootID
		}
		s.m.Send(from.Peer, machine.TopicHeartbeat, codec.Encode(refusal))
		return false
	case claimed == latest:
	case s.HearsElsewhere(from):
		// Or else two machines that are both restarted whenever they stop would keep replacing each other.
		p.refuseDuplicate(from)
		return false
	case doubted:
		return false
	default:
		s.recordDisk(p.Name, claimed, from.Address)
	}
	if s.disks.latest[p.Name].revision > s.disks.saved {
		return false
	}
	if from.BootID != p.bootID {
		p.reborn(from.BootID)
	}
	p.noteHeardAt(from.Peer)
	if heartbeat.Hears == s.m.Self().BootID && recorded == s.ownDisk() {
		p.admitsUs, p.hasAdmittedUs = true, true
	}
	return true
}

// recordDisk notes a node's disk, if it is the latest, and stops hearing the process that runs on an earlier one.
func (s *Set) recordDisk(node string, id diskID, address string) {
	if !s.disks.latest[node].before(id) {
		return
	}
	if p := s.byName[node]; p != nil {
		p.reborn(0)
	}
	s.disks.set(node, id, address)
	s.SaveDisks()
}

// outdate acts on a peer's word that a later disk has run under this node's name. If that one took the name from this
// very process, and still runs, this one ends. Otherwise it is an old disk like any other, and compares logs under a
// new ID.
func (s *Set) outdate(by diskID, replaced bool, teller string) {
	if replaced {
		s.m.Fail(fmt.Errorf("%s says that another machine has taken the place of %s; do not start this one again while that one runs", teller, s.name))
	}
	if s.disks.outdatedBy.before(by) {
		s.disks.outdatedBy = by
	}
	for _, p := range s.list {
		p.reborn(0)
	}
}

// Outdated reports whether a later disk has run under this node's name. It neither hears nor is heard until RenameDisk.
func (s *Set) Outdated() bool { return s.disks.outdatedBy != diskID{} }

func (s *Set) silent() bool { return s.Outdated() || s.config.Muted() }
