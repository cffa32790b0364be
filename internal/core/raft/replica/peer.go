package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

const (
	nodeHeartbeatEvery = ticks(limits.RaftHeartbeat / tick)
	// wantedFor is how long heartbeats go on after the last sign that either side has a use for them.
	wantedFor = 3 * second
)

// peer is another node with which this one shares a group.
type peer struct {
	host    *Host
	name    string
	id      uint64
	address machine.Peer
	bootID  uint64
	// metAt is when that boot was first heard.
	metAt machine.Instant
	// metMajorityAt is when it says that it met most of the directory, or zero. See uptime_mark.go.
	metMajorityAt machine.Instant

	// heardAt is where that boot runs. admitsUs says that it has recorded this node's disk, and has told of the disks
	// that it knows since this process started. hasAdmittedUs says that any boot ever has. See disk_id.go.
	heardAt                 machine.Peer
	admitsUs, hasAdmittedUs bool
	// challengedAt is when another disk first called from another address, since the peer was last heard, or zero.
	challengedAt ticks
	// refusedFrom is where the peer last said that this node's name is taken, if it has. See duplicate.go.
	refusedFrom machine.Peer

	heard     bool // lately
	hearsUs   bool
	stalled   bool
	report    health.Report
	path      health.Path
	room      peerRoom
	handicaps map[GroupID]*replicapb.Handicap
	standings standings
	calendar  calendarReading
	changedAt ticks // when it last came up or went down

	// unansweredSince is when the first roll call since its last answer was made. See rollcall.go.
	unansweredSince ticks
	clogged         bool

	// transferFailed says that it has left a snapshot unanswered or refused it, since it last took a chunk.
	transferFailed bool

	wantedUntil ticks
	askedUntil  ticks

	link
	punctuality
}

// Up reports whether this node and another, with which it shares a group, hear each other.
func (h *Host) Up(node string) bool {
	p := h.peers[raftID(node)]
	return node == h.name || p != nil && p.up()
}

func (p *peer) up() bool { return p.heard && p.hearsUs && !p.clogged }

func (h *Host) peer(name string) *peer {
	id := raftID(name)
	p := h.peers[id]
	if p == nil {
		p = &peer{host: h, name: name, id: id, askedUntil: h.now + wantedFor, handicaps: map[GroupID]*replicapb.Handicap{}}
		h.peers[id] = p
		h.peerList = append(h.peerList, p)
	}
	return p
}

// want keeps heartbeats going with a node.
func (h *Host) want(name string) *peer {
	p := h.peer(name)
	p.wantedUntil = h.now + wantedFor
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

func (h *Host) tendPeers() {
	if h.now%nodeHeartbeatEvery == 0 {
		h.reviewFitness()
		h.reviewCurrency()
	}
	for _, p := range h.peerList {
		if p.heard && (p.overdue(h.now) || p.unused()) {
			p.update(false, false)
		}
		if h.now%nodeHeartbeatEvery == 0 || p.bootID == 0 {
			p.heartbeat()
		}
	}
	h.peerList = slices.DeleteFunc(h.peerList, func(p *peer) bool {
		if p.unused() {
			delete(h.peers, p.id)
		}
		return p.unused()
	})
}

func (p *peer) unused() bool { return p.host.now > max(p.wantedUntil, p.askedUntil) }

func (p *peer) heartbeat() {
	h := p.host
	if !p.heard {
		if address, ok := h.config.Resolve(p.name); ok {
			p.address = address
		}
	}
	if p.address == (machine.Peer{}) || h.outdated() {
		return
	}
	heartbeat := &replicapb.NodeHeartbeat{Wanted: h.now <= p.wantedUntil, Stalled: h.cannotLead(), Farewell: h.closed}
	heartbeat.Handicaps = h.handicapsFor(p)
	p.tellHealth(heartbeat)
	heartbeat.Clock, heartbeat.UnixMs = int64(h.m.Now()), h.m.Wall().UnixMilli()
	h.tellRoom(heartbeat)
	h.tellMajorityMet(heartbeat)
	heartbeat.Duplicate = h.isDuplicate()
	heartbeat.Disk, heartbeat.PeerDisks = h.disksToTell()
	if p.heard && !p.clogged {
		heartbeat.Hears, heartbeat.Echo, heartbeat.Standings = p.bootID, int64(p.standings.clock), h.standingsFor(p)
	}
	h.m.Send(p.address, machine.TopicHeartbeat, codec.Encode(heartbeat))
	p.askRefuserAgain(heartbeat)
}

func (h *Host) receiveNodeHeartbeat(from machine.Sender, body []byte) {
	var heartbeat replicapb.NodeHeartbeat
	if heartbeat.UnmarshalVT(body) != nil || !heartbeat.Wanted && h.peers[raftID(from.Name)] == nil {
		return
	}
	p := h.peer(from.Name)
	if heartbeat.Farewell {
		if from.BootID == p.bootID {
			p.update(false, false)
		}
		return
	}
	if heartbeat.Wanted {
		p.askedUntil = h.now + wantedFor
	}
	if !p.admits(from, &heartbeat) {
		return
	}
	p.hearHealth(&heartbeat)
	p.hearHandicaps(heartbeat.Handicaps)
	p.hearStandings(&heartbeat)
	p.hearRoom(&heartbeat)
	p.hearMajorityMet(&heartbeat)
	p.calendar = calendarReading{unixMs: heartbeat.UnixMs, at: h.m.Now()}
	p.address, p.stalled = from.Peer, heartbeat.Stalled

	wasSilent := !p.heard
	p.noteMessage(h.now)
	p.lastNodeHeartbeat = h.now
	p.update(true, p.admitsUs && heartbeat.Hears == h.m.Self().BootID)
	if wasSilent {
		p.heartbeat()
	}
}

// reborn notes that the peer is a new process, whose disk may hold less than the last one's did. Zero stands for none.
func (p *peer) reborn(bootID uint64) {
	h := p.host
	// Answers to the old boot must be out of Raft, and marked as its, before the new one is known.
	h.turn()
	p.update(false, false)
	p.bootID = bootID
	p.admitsUs = false
	p.link = link{}
	p.punctuality = punctuality{}
	p.path = health.Path{}
	p.metAt, p.metMajorityAt = h.m.Now(), 0
	for _, g := range h.sorted {
		delete(g.verifier.reports, p.name)
		if g.lead != nil {
			g.replicator.resetFollower(p.name)
		}
	}
}

// VotersMetAt returns an instant since which no other voter is known to have restarted.
func (g *Group) VotersMetAt() (latest machine.Instant) {
	for _, name := range g.membership().GetVoters() {
		if p := g.host.peers[raftID(name)]; p != nil {
			latest = max(latest, p.metAt)
		}
	}
	return latest
}

// Processes returns a digest of the voters' boot IDs, as far as this replica has heard them.
func (g *Group) Processes() uint64 {
	digest := g.host.m.Self().BootID
	for _, name := range without(g.membership().GetVoters(), g.host.name) {
		if p := g.host.peers[raftID(name)]; p != nil {
			digest += p.bootID
		}
	}
	return digest
}

// update notes the peer's latest heartbeat, or that it has fallen silent.
func (p *peer) update(heard, hearsUs bool) {
	p.change(func() {
		p.heard, p.hearsUs = heard, hearsUs
		if !hearsUs {
			p.unansweredSince, p.clogged = 0, false
		}
	})
}

// change alters what is known of the peer, and tells the groups if it has come up or gone down.
func (p *peer) change(alter func()) {
	was := p.up()
	alter()
	if p.up() == was {
		return
	}
	h := p.host
	p.changedAt = h.now
	h.m.Log().Debug("a peer changed", "peer", p.name, "up", p.up())
	for _, g := range h.sorted {
		switch {
		case g.eraser.erasing:
		case g.leader == p:
			g.elector.forgetLeader()
			g.elector.maybeCampaign()
		case g.lead != nil:
			g.replicator.followerChanged(p)
		case g.leader == nil && p.up() && slices.Contains(g.verifier.consulted(), p.name):
			g.verifier.ask(p)
		}
	}
}
