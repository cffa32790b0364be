package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// peer is what the node's groups know of another node. Whether that is up, and which process it is, is for package
// peers to say.
type peer struct {
	*peers.Peer
	host *Host
	id   uint64

	// heldUp is the longest stall that it has reported since the judge was last told.
	heldUp time.Duration
	// These are as its last heartbeat gave them.
	stalled   bool
	report    health.Report
	room      peerRoom
	handicaps map[GroupID]*replicapb.Handicap
	standings standings
	// metMajorityAt is when it says that it met most of the directory, or zero. See uptime_date.go.
	metMajorityAt machine.Instant

	roll *roll // its latest answer to a roll call, or nil
	// askedAt is when the first roll call since that answer was made.
	askedAt machine.Instant
	// rollAnswer is this node's answer to the peer's roll calls, or nil if that must be worked out again.
	rollAnswer *replicapb.RollAnswer
	path       health.Path
	probe      pathProbe
	// transferFailed says that it has left a snapshot unanswered or refused it, since it last took a chunk.
	transferFailed bool

	link
}

func (h *Host) newPeerSet() *peers.Set {
	return peers.NewSet(h.m, peers.Config{
		Now:        func() ticks { return h.now },
		Resolve:    func(node string) (machine.Peer, bool) { return h.config.Resolve(node) },
		MayBeCopy:  h.mayBeCopy,
		Watch:      h.watch,
		Muted:      func() bool { return h.syncer.durable < h.mutedUntil },
		SaveDisks:  h.saveDisks,
		DisksSaved: h.watermark.noteRevision,
	})
}

func (h *Host) mayBeCopy() bool {
	return h.config.HasMoved != nil && h.Level() >= release.CopiesAskFirst && h.config.HasMoved()
}

func (h *Host) watch(met *peers.Peer) peers.Watcher {
	p := &peer{Peer: met, host: h, id: raftID(met.Name), handicaps: map[GroupID]*replicapb.Handicap{}}
	h.peers[p.id] = p
	h.peerList = append(h.peerList, p)
	return p
}

// Up reports whether this node and another, with which it shares a group, hear each other.
func (h *Host) Up(node string) bool {
	p := h.peers[raftID(node)]
	return node == h.name || p != nil && p.Up()
}

// runs reports whether a node's process shows any sign of life. No word lets a group go on without such a node.
func (h *Host) runs(node string) bool {
	p := h.peers[raftID(node)]
	return node == h.name || p != nil && p.Runs()
}

// HeardAt returns where another node runs, if it is Up. Its disk is then the latest that is known under its name.
func (h *Host) HeardAt(node string) (machine.Peer, bool) {
	p := h.peers[raftID(node)]
	if p == nil || !p.Up() {
		return machine.Peer{}, false
	}
	return p.HeardAt(), true
}

// HearsElsewhere reports whether a peer of the sender's name has just been heard at another address.
func (h *Host) HearsElsewhere(from machine.Sender) bool { return h.peerSet.HearsElsewhere(from) }

func (h *Host) peer(name string) *peer {
	h.peerSet.Meet(name)
	return h.peers[raftID(name)]
}

// want keeps heartbeats going with a node.
func (h *Host) want(name string) *peer {
	p := h.peer(name)
	p.Want()
	return p
}

func (mk *memberKeeper) meetPeers() {
	for _, names := range [][]string{mk.placement, mk.membership().GetVoters(), mk.membership().GetLearners(), {mk.status.Leader}} {
		for _, name := range names {
			if name != mk.host.name && name != "" {
				mk.host.want(name)
			}
		}
	}
}

func (h *Host) tendPeers(groups []*Group) {
	if h.now%peers.HeartbeatEvery == 0 {
		h.reviewFitness(groups)
		h.reviewCurrency(groups)
		h.reviewRest(groups)
	}
	h.peerSet.Tick()
}

// Describe implements peers.Watcher, as do the five methods below.
func (p *peer) Describe(heartbeat *replicapb.NodeHeartbeat) {
	h := p.host
	heartbeat.Stalled, heartbeat.Farewell = h.cannotLead(), h.closed
	heartbeat.Handicaps = h.handicapsFor(p)
	p.tellHealth(heartbeat)
	h.tellRoom(heartbeat)
	h.tellMajorityMet(heartbeat)
	if heartbeat.Hears != 0 {
		p.tellStandings(heartbeat)
	}
}

func (p *peer) Hear(heartbeat *replicapb.NodeHeartbeat) {
	p.hearHealth(heartbeat)
	p.hearHandicaps(heartbeat.Handicaps)
	p.hearStandings(heartbeat)
	p.hearRoom(heartbeat)
	p.hearMajorityMet(heartbeat)
	p.stalled = heartbeat.Stalled
}

func (p *peer) Changed() {
	p.host.rota.StirAll()
	for _, g := range p.host.sorted {
		switch {
		case g.eraser.erasing:
		case g.leader == p:
			g.elector.forgetLeader()
			g.elector.maybeCampaign()
		case g.lead != nil:
			g.replicator.followerChanged(p)
		case g.leader == nil && p.Up() && slices.Contains(g.verifier.consulted(), p.Name):
			g.verifier.ask(p)
		}
	}
}

// Ending has the answers to the old process leave Raft, and be marked as its, before the new one is known.
func (p *peer) Ending() { p.host.turn() }

func (p *peer) Replaced() {
	p.link = link{standby: standby{lateAt: p.host.m.Now()}}
	p.voidStandings()
	p.path = health.Path{}
	p.metMajorityAt = 0
	for _, g := range p.host.sorted {
		delete(g.verifier.reports, p.Name)
		if g.lead != nil {
			g.replicator.resetFollower(p.Name)
		}
	}
}

func (p *peer) Forgotten() {
	h := p.host
	p.voidStandings()
	delete(h.peers, p.id)
	h.peerList = slices.DeleteFunc(h.peerList, func(other *peer) bool { return other == p })
}

// VotersMetAt returns an instant since which no other voter is known to have restarted.
func (g *Group) VotersMetAt() (latest machine.Instant) {
	for _, name := range g.membership().GetVoters() {
		if p := g.host.peers[raftID(name)]; p != nil {
			latest = max(latest, p.MetAt())
		}
	}
	return latest
}

// Processes returns a digest of the voters' boot IDs, as far as this replica has heard them.
func (g *Group) Processes() uint64 {
	digest := g.host.m.Self().BootID
	for _, name := range without(g.membership().GetVoters(), g.host.name) {
		if p := g.host.peers[raftID(name)]; p != nil {
			digest += p.BootID()
		}
	}
	return digest
}
