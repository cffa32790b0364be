package replica

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/core/rota"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs"
)

// Config says where a Host keeps its replicas and how it finds their peers and state machines.
type Config struct {
	FS      vfs.FS
	Dir     string
	Cluster string
	// Shards is only kept with the folder, so that a node cannot come back with another count.
	Shards int
	// NewestLevel, unless zero, is the highest feature level that the host knows, in place of the binary's.
	NewestLevel release.Level
	// AtLevel, if set, is told the data folder's feature level when the folder is opened, and whenever it rises.
	AtLevel func(release.Level)
	// NewJob, if set, paces checkpoints and compactions. See engine.Config.
	NewJob func() (rest func())
	// MemoryBytes is for the engine and for unsaved changes. The log's length is in proportion to it.
	MemoryBytes int64
	// LeastUnsavedBytes is the least share for unsaved changes, even if that is more than their part of MemoryBytes.
	LeastUnsavedBytes int
	// MoreHotBytes is what the store's table of hot values gets beyond its part of that.
	MoreHotBytes int64
	// JobBytes, unless zero, is the memory for applying entries that need much of it (largejobs.go).
	JobBytes        int
	Resolve         func(node string) (machine.Peer, bool)
	NewStateMachine func(*Group) StateMachine
	// HasMoved, if set, reports whether the node's cluster map has another address for it.
	HasMoved func() bool
	// Handicap, if set, counts this node's troubles in reaching those that a group's leader needs. See package succession.
	Handicap func(GroupID) uint32
	// NeedsSteadyLead, if set, reports whether this is a bad moment for a handover that can wait.
	NeedsSteadyLead func() bool
	// SendingHeldUpFor, if set, returns how long this node has kept the other region waiting for one piece of what it
	// owes.
	SendingHeldUpFor func() time.Duration
	// ReadsQueue, if set, reports whether clients' reads keep waiting for their turns on this node.
	ReadsQueue func() bool
	// RemoteReplicas, if set, returns the nodes of the other region that have a replica of a shard, and can be reached.
	RemoteReplicas func(shard uint32) []machine.Peer
	// CanReseed, if set, reports whether the other region is within reach, and has all that a replica with this summary can no longer hand over. See reassemble.go.
	CanReseed func(_ GroupID, summary []byte) bool
	// Unsent must be set with CanReseed, and follows that. It lists what replicas with these summaries had, and the other region lacks.
	Unsent func(_ GroupID, summaries [][]byte) repair.Checklist
	// Labelled, if set, names the keys of a shard whose values an Auditor must be able to find without the index. See unindexed.go.
	Labelled func(id GroupID, key []byte) bool
	// ContentBytes is engine.Config.ContentBytes.
	ContentBytes func(key, value []byte) uint32
	// Recall, if set, yields what another replica of a shard may hold under a key, for values that are kept differently here. See repair.go.
	Recall func(id GroupID, keys storage.Reader, key []byte, size int) iter.Seq[[]byte]
	// Splice, if set, returns a shard's value without what another replica has put under the key before it, which may be nil. See merge.go.
	Splice func(id GroupID, previous, key, value []byte) []byte
	// Adjoins, if set, reports whether a replica's first key from some point on may follow another's last key before that point.
	Adjoins func(id GroupID, previous, from, key, value []byte) bool
	// Rebuild, if set, makes a shard's damaged values whole from their remains, its other keys and the proposals in its log.
	// It returns nil for each that it cannot. See rebuild.go.
	Rebuild func(id GroupID, keys storage.Reader, damage []*engine.Damage, proposals iter.Seq[[]byte]) [][]byte
	// Scavenge, if set, is like Rebuild, but is given the whole of each file of the log.
	Scavenge func(id GroupID, keys storage.Reader, damage []*engine.Damage, files iter.Seq[[]byte]) [][]byte
	// Watermark, if set, is WatermarkBytes of memory that outlive the process but not the machine. See watermark.go.
	Watermark []byte
	// VouchAfter, if set, is an operator's standing word that this disk is never replaced by an older copy.
	// A group then goes on without a voter that has been silent for so long. See absent.go.
	VouchAfter time.Duration
	// Isolated, if set, reports whether a group that suspected a loss now would take no writes until an operator spoke. See absent.go.
	Isolated func() bool
	// NoSuccessorIsHidden, if set, reports whether somebody would tell a retired directory so. See absent.go.
	NoSuccessorIsHidden func() bool
	// HasWitness says that a witness may yet do that.
	HasWitness bool
	// ActsLarge has the node behave as a busy one with many shards does (lumps.go, rest.go). It is off, since with few
	// writes that only adds waits. The simulator sets it. See journal/decisions/shards-that-rest.md.
	ActsLarge bool
	// DirectoryInForce, if set, reports whether the node follows a directory that the lease has confirmed. See lineage.go.
	DirectoryInForce func() bool
}

// Host holds all of a node's replicas. Its methods run on the loop unless they say otherwise.
type Host struct {
	m      machine.Machine
	config Config
	name   string

	folder     *folder.Folder
	reserve    *folder.Reserve
	store      *storage.Store
	logs       *wal.Log
	syncer     syncer
	watermark  watermark
	commitTime time.Duration
	rounds     roundTimer
	proposing  []*Group // in the next round
	lingering  []*Group // for a later one
	cadence    cadence
	lumps      lumps
	proposed   proposedRounds
	readBacks  readBackQueue
	scans      keyScans

	judge     health.Judge
	verdict   health.Verdict  // at the last tick
	watchedAt machine.Instant // that tick

	saves      int // that are under way; see saveLargest
	compacting bool
	retiring   bool

	groups        map[GroupID]*Group
	sorted        []*Group // replaced, never changed, so that it can be ranged over while groups come and go
	rota          *rota.Rota[*Group]
	readyUntils   []int64  // how long each of sorted lets the node be ready
	handicapped   bool     // some group may have a handicap
	damageMet     uint64   // the store's count, at the last tick
	touched       []*Group // for the next turn
	awake         []*Group // for the next tick
	unapplied     []*Group // that may have committed entries, and no job
	reservedBytes int      // by the large jobs under way
	turnDue       bool
	applying      time.Duration

	peerSet *peers.Set
	// mutedUntil is the sync which records that this node's disk was outdated. See disk_id.go.
	mutedUntil uint64
	peers      map[uint64]*peer // by Raft ID
	peerList   []*peer
	rollCalls  *call.Line[replicapb.RollCall, replicapb.RollAnswer, *replicapb.RollCall, *replicapb.RollAnswer]
	repairs    *call.Line[replicapb.RepairRequest, replicapb.RepairReply, *replicapb.RepairRequest, *replicapb.RepairReply]
	gaps       *call.Line[replicapb.GapRequest, replicapb.GapReply, *replicapb.GapRequest, *replicapb.GapReply]
	repaired   uint64

	unfiled      map[GroupID][]string // the files of writes that were set aside, oldest first
	lastUnfiled  atomic.Uint64
	newlyUnfiled newlyUnfiled

	keptFiles         []KeptFile
	checkingKeptFiles bool
	// leftAt has, for each group whose replica has left this node since it started, the log's last segment at the time.
	leftAt map[GroupID]uint32

	now          ticks
	disksWord    disksWord
	hurriedUntil ticks
	sending      []*outgoing
	receiving    int // snapshots
	chunksCopied uint64
	warnOfRoomAt ticks
	purgeLogAt   ticks

	readyUntil    atomic.Int64 // an Instant
	pressure      atomic.Pointer[Pressure]
	proposedBytes atomic.Int64 // since the node started
	toBeMade      int64        // the sum of its leaderships'
	inFlight      int64        // the same of their unapplied bytes
	// reservedRoom is what ReserveRoom was last given.
	reservedRoom atomic.Int64
	// receivedBytes counts the chunks of snapshots that have been written, and the writes of SetAsideIfRoom.
	receivedBytes atomic.Int64
	steppedBytes  int64 // of the entries that followers have taken in this turn, and have yet to log
	probing       bool
	liveBytes     map[engine.SpaceID]uint64

	// working is held for reading by work off the loop, so that Close can wait for it.
	working  sync.RWMutex
	closed   bool
	resigned bool
}

// ticks is time as the loop has lived it.
type ticks = peers.Ticks

const (
	tick   = limits.RaftTick
	second = peers.Second
)

// Open opens the data folder and every replica in it.
func Open(m machine.Machine, c Config) (*Host, error) {
	h := &Host{m: m, config: c, name: m.Self().Name, groups: map[GroupID]*Group{}, peers: map[uint64]*peer{}, now: 1}
	h.syncer = syncer{host: h, open: 1}
	h.peerSet = h.newPeerSet()
	h.rota = rota.New[*Group](restBeats, restBeats, c.ActsLarge)
	h.lumps.host = h
	h.leftAt = map[GroupID]uint32{}
	h.pressure.Store(&Pressure{})

	replicas, err := h.openDisk()
	if err != nil {
		return nil, folder.Explain(err, c.Dir)
	}
	current := h.openWatermark(replicas)
	for _, stored := range replicas {
		stored.intact = current && stored.log.head.CaughtUp
		h.openGroup(stored)
	}

	m.Handle(machine.TopicRaft, h.unlessClosed(h.receiveBatch))
	m.Handle(machine.TopicLeaseRaft, h.unlessClosed(h.receiveBatch))
	m.Handle(machine.TopicHeartbeat, h.unlessClosed(h.peerSet.Receive))
	m.Handle(machine.TopicSnapshot, h.unlessClosed(h.receiveTransfer))
	m.Handle(machine.TopicProbe, h.unlessClosed(h.receiveProbe))
	h.rollCalls = call.NewLine(m, machine.TopicRollCall, h.answerRoll)
	h.repairs = call.NewLine(m, machine.TopicRepair, h.answerRepair)
	h.gaps = call.NewLine(m, machine.TopicGap, h.answerGap)
	h.probeDisk()
	machine.Every(m, tick, h.tick)
	return h, nil
}

// Place says where a group should be; nodes[0] should lead it. If this node is named, it gets a
// replica. If it is not, its replica is deleted once the group's leader has let it go.
func (h *Host) Place(id GroupID, nodes []string) {
	g := h.groups[id]
	if g == nil {
		if h.closed || !slices.Contains(nodes, h.name) {
			return
		}
		arrives := h.Ready() && !h.HoldsNoShard()
		g = h.openGroup(storedReplica{log: logOfUnseen(id, h.logs), applied: &replicapb.Applied{}})
		if arrives {
			g.prover.arrivingUntil = h.m.Now().Add(time.Second)
		}
	}
	if len(nodes) == 0 || slices.Equal(g.placement, nodes) {
		return
	}
	g.placement = slices.Clone(nodes)
	g.memberKeeper.meetPeers()
	g.verifier.nextPoll = 0
	g.wake()
	g.stir()
	g.prover.noteReadiness()
	h.reviewReadiness()
}

// ReplicaReport describes one replica.
type ReplicaReport struct {
	ID     GroupID
	Status Status
	// Behind says that it is not current, or does not vote yet, and so keeps its node from being ready.
	Behind bool
	// Voters are those that this replica knows of.
	Voters []string
	// Settled is set on the leader, once the voters are the placement and all have caught up.
	Settled bool
	// Damaged counts the values that cannot be read, and one for a damaged index. Held says that they stop it applying.
	Damaged int
	Held    bool
	// Differs is the Group's.
	Differs bool
	// Awaited are the nodes that are down, and without which it stays held.
	Awaited []string
	// Lost are the values that no replica within reach has supplied.
	Lost []*engine.Damage
	// Unfiled says that the node has writes of the group which are not yet known to be in force or in the ledger.
	Unfiled bool
	// Stuck is why it cannot set such writes aside, or read them back.
	Stuck error
}

// Replicas describes this node's replicas, in order of ID.
func (h *Host) Replicas() []ReplicaReport { return describeAll(h.sorted) }

// RestlessReplicas is Replicas for those that do not rest, and only counts the others. Those are sound and current.
func (h *Host) RestlessReplicas() (_ []ReplicaReport, resting int) {
	groups := h.restless()
	return describeAll(groups), len(h.sorted) - len(groups)
}

// PartOfReplicas is Replicas for one of so many equal parts, if any rest. Otherwise it describes none.
func (h *Host) PartOfReplicas(part, parts int) []ReplicaReport {
	if !h.rota.Rests() {
		return nil
	}
	return describeAll(h.sorted[len(h.sorted)*part/parts : len(h.sorted)*(part+1)/parts])
}

func describeAll(groups []*Group) []ReplicaReport {
	reports := make([]ReplicaReport, 0, len(groups))
	for _, g := range groups {
		if !g.eraser.erasing {
			reports = append(reports, g.describe())
		}
	}
	return reports
}

// Replica describes one of them.
func (h *Host) Replica(id GroupID) (_ ReplicaReport, exists bool) {
	if g := h.groups[id]; g != nil && !g.eraser.erasing {
		return g.describe(), true
	}
	return ReplicaReport{}, false
}

func (g *Group) describe() ReplicaReport {
	membership, _ := g.memberKeeper.committedMembership()
	return ReplicaReport{
		ID: g.id, Status: g.status, Behind: g.Behind(),
		Voters: slices.Clone(membership.GetVoters()), Settled: g.replicator.settled(),
		Damaged: g.repairer.progress.Damaged, Held: g.holder.held != nil && !g.eraser.abandoned() && !g.log.head.Diverged,
		Differs: g.Differs(), Awaited: g.repairer.awaited(), Lost: g.LostValues(),
		Unfiled: g.hasUnfiled(), Stuck: cmp.Or(g.eraser.failure, g.logMender.filing.failure),
	}
}

func (g *Group) hasUnfiled() bool { return len(g.host.unfiled[g.id]) > 0 || g.verifier.holdsOut }

func (g *Group) rescues() bool {
	return len(keptFor(g.log.head.Kept, needRescue...)) > 0 || g.hasUnfiled() || g.eraser.mayOwe(nil) && !g.eraser.setAside
}

// Rescuing returns the groups whose replicas here may have writes that they have yet to hand to the leader (rescue.go).
func (h *Host) Rescuing() (ids []GroupID) {
	for _, g := range h.rota.Stirred() {
		if g.rescues() {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// Close tells the peers, so that they elect new leaders at once, and closes the store. Nothing may
// read the store from then on.
func (h *Host) Close() error {
	if h.closed {
		return nil
	}
	h.working.Lock()
	h.closed = true
	h.working.Unlock()

	for _, p := range h.peerList {
		p.flush()
		p.Heartbeat()
	}
	for len(h.sending) > 0 {
		h.endTransfer(h.sending[0])
	}
	for _, g := range h.sorted {
		g.checker.endScan()
	}
	return h.closeDisk()
}

func (h *Host) tick() {
	if h.closed {
		return
	}
	h.now++

	groups := h.groupsForTick()
	h.watchHealth()
	h.watchScans()
	h.newlyUnfiled.run()
	h.saveLargest()
	h.tendDiskID()
	h.armWatermark()
	for _, g := range groups {
		g.repairer.tendRepair()
		g.logMender.tendKept()
		g.checker.tendChecks()
	}
	h.tendHeldLog(groups)
	h.retireSegments()
	if h.now%second == 0 {
		h.probeDisk()
		h.probePaths()
		h.testDirectory()
		h.saveStale()
		h.retrySaves()
		h.tendKeptFiles()
		h.purgeOldLog()
	}
	for _, g := range h.groupsOfTheSecond() {
		g.memberKeeper.meetPeers()
		g.purger.tendPurge()
	}
	h.tendPeers(groups)

	awake := h.awake
	h.awake = nil
	for _, g := range awake {
		g.awake = false
		if g.tend() {
			g.wake()
		}
	}
}

func (h *Host) add(g *Group) {
	h.groups[g.id] = g
	g.seat = h.rota.Add(uint32(g.id), g)
	h.sorted = h.rota.All()
	h.readyUntils = slices.Insert(h.readyUntils, g.seat.Index(), 0)
}

func (h *Host) remove(g *Group) {
	g.checker.endScan()
	delete(h.groups, g.id)
	h.leftAt[g.id] = h.logs.LastSegment()
	if i := g.seat.Index(); i >= 0 {
		h.readyUntils = slices.Delete(h.readyUntils, i, i+1)
	}
	h.forgetRollAnswers()
	h.rota.Remove(g.seat)
	h.sorted = h.rota.All()
}

// offLoop runs work off the loop and then done on it. Once the host is closed, neither starts.
func (h *Host) offLoop(work func() error, done func(error)) {
	var err error
	h.m.Go(h.whileOpen(func() { err = work() }), func() {
		if !h.closed {
			done(err)
		}
	})
}

// whileOpen wraps work for a worker, so that it does not start after Close, and Close waits for it.
func (h *Host) whileOpen(work func()) func() {
	return func() {
		h.working.RLock()
		defer h.working.RUnlock()
		if !h.closed {
			work()
		}
	}
}

func (h *Host) unlessClosed(receive func(machine.Sender, []byte)) func(machine.Sender, []byte) {
	return func(from machine.Sender, body []byte) {
		if !h.closed && from.Name != h.name {
			receive(from, body)
		}
	}
}

// must ends the process after a failed write: what the disk holds is no longer known.
func (h *Host) must(err error, doing string) {
	if err != nil {
		h.m.Fail(folder.Explain(fmt.Errorf("%s: %w", doing, err), h.config.Dir))
	}
}
