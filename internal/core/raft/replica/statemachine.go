package replica

import (
	"iter"

	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// GroupID names a Raft group within a region. A shard's group has the shard's number.
type GroupID uint32

// Prefix returns the bytes that start every key of the group's state machine. A snapshot of the
// group is exactly the keys with this prefix. Keys that differ in the next byte are saved apart.
func (id GroupID) Prefix() []byte {
	return id.key('s')
}

// prefixEnd returns the first key after those that start with Prefix.
func (id GroupID) prefixEnd() []byte { return id.key('s' + 1) }

// appliedKey holds how far the state machine has come. It lies next to the state, so that one space
// of the store is a whole copy, to be replaced or dropped in one step.
func (id GroupID) appliedKey() []byte { return id.key('a') }

// spareAppliedKey has the same, at the other end of the index. So a checkpoint that has lost its first page can still
// be merged (merge.go).
func (id GroupID) spareAppliedKey() []byte { return id.key('z') }

func (id GroupID) space() engine.SpaceID { return engine.SpaceID(id) }

func (id GroupID) inLog() wal.GroupID { return wal.GroupID(id) }

func (id GroupID) key(kind byte) []byte { return []byte{byte(id >> 8), byte(id), kind} }

// DirectoryGroup is the one group that is not a shard.
const DirectoryGroup GroupID = 0xfffe

// StateMachine is what a group replicates. Load, Apply and Settle may run on a worker, one at a time, while the loop
// goes on and calls Changed. They may wait for the disk, and must change nothing that the loop or a reader sees.
// The directory's Apply is the exception: it runs on the loop, reads only memory, and leaves nothing to settle.
type StateMachine interface {
	// Load reads the state from the store: when the replica opens, and after a snapshot replaced it.
	// The replica is not Ready from before its keys are touched until after Loaded. After a crash the
	// state may be an older one; the entries since are applied again before the replica is Ready.
	Load() error
	// Loaded runs on the loop, and puts that state in use.
	Loaded()
	// Apply executes committed entries into a batch, the same way on every replica. It must take them all, unless one
	// fails, and then it must stop at that one. Replicas differ in how many they are given at a time, and there may be
	// none.
	Apply(b storage.Batch, entries iter.Seq[Entry]) error
	// Applied runs on the loop. It commits that batch, and puts the new state in use.
	Applied(b storage.Batch)
	// Settle comes before a checkpoint or a snapshot, and writes whatever Apply has kept
	// only in memory. If nothing was applied since the last time, it must write nothing.
	Settle(b storage.Batch) error
	// Changed runs on the loop when the replica's status changes.
	Changed(Status)
	// Close runs on the loop before the replica's keys are deleted from this node.
	Close()
}

// Entry is a committed entry: a proposal's data, a Restart, a Branch, or news of a reassembly. Data is part of a larger
// buffer, so copy what is to be kept for long.
type Entry struct {
	Data []byte
	// Index is that of the Raft entry which has the Data, or is the Restart.
	Index   uint64
	Restart *Restart
	// Branch is a random number, not zero. Of any two histories of a shard's group, at least one has a
	// Branch or a Restart where they part, before any proposal. So a shard can give their entries
	// different names, even if lost disks let one history take the other's place.
	Branch uint64
	// Reassembled is a random number, not zero. It says that the state, which has Holes, has had all the entries that
	// it can. See reassemble.go.
	Reassembled uint64
	// Superseded tells a state with Holes that the entries from here on were applied to another, which was reassembled
	// earlier.
	Superseded bool
}

// Restart is a new leader's first entry in a group that formed from nothing, or in which more than
// one voter restarted at a time. Either way it may have forgotten entries, and none of the replicas
// that restarted is Ready before applying this.
type Restart struct {
	// Nonce is random and not zero.
	Nonce uint64
	// Whole says that no voter can answer for the group: none stayed up throughout, or the Restart is Lossy.
	// The state machine then waits until the other region has confirmed it.
	Whole bool
	// Lossy says that it could not be proved that the group still has every entry that it had committed.
	Lossy bool
	// Presumed says that it is Lossy, but that nothing was lost if the standing word is true (Config.VouchAfter).
	Presumed bool
	// Unlisted says that release 0.2.0 proposed it, and listed no loss for it on the strength of that word.
	Unlisted bool
	// Narrow says that release 0.1.0 proposed it. See restartID.
	Narrow bool
	// Shared, unless zero, is the last index that a majority was known to have. If it is Lossy, the entries between that and
	// the Restart may have been replaced by others, which were acknowledged and are now lost.
	Shared uint64
}

// Status is one replica's standing in its group.
type Status struct {
	// Ready says that the replica has applied all that was committed before this process started, and may answer.
	Ready bool
	// Leading says that the replica is Ready, leads, and has applied an entry of its own term. When it
	// turns false or RaftTerm changes, proposals not yet applied may or may not be.
	Leading bool
	// Leader is the name of the leader's node, or "" if none is known.
	Leader   string
	RaftTerm uint64
}
