package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/health"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// This file tells package health what the node waits for, and carries its reports between nodes. It judges nothing.

// Health returns the verdict on this node.
func (h *Host) Health() health.Verdict { return h.judge.Verdict() }

// SpareCores returns how many the fullest node of the cell has lately left idle. It is negative while reads queue at one.
func (h *Host) SpareCores() float64 { return h.judge.LeastSpare(h.ownSpareCores()) }

func (h *Host) ownSpareCores() float64 {
	if h.config.ReadsQueue != nil && h.config.ReadsQueue() {
		return -1
	}
	return h.m.Spare()
}

// Judge is for what other parts of the node know of its health.
func (h *Host) Judge() *health.Judge { return &h.judge }

// watchHealth runs once a tick.
func (h *Host) watchHealth() {
	now := h.m.Now()
	// A pause leaves a backlog, and so do bulk writes that outrun the checkpoints.
	paused := now.Sub(h.watchedAt) > time.Second
	setBack := paused || h.checkpointsBehind()
	h.watchedAt = now

	groups := h.rota.Stirred()
	if setBack {
		groups = h.sorted
	}
	// One that rests has no lag, as far as it knows.
	sample := health.Sample{Syncing: h.since(h.syncer.busySince), HasLag: len(groups) < len(h.sorted)}
	sample.Owed.Bytes = h.inFlight
	if h.config.SendingHeldUpFor != nil && !paused {
		sample.Owed.Sending = h.config.SendingHeldUpFor()
	}
	for _, g := range groups {
		g.addOwed(&sample.Owed)
		if g.busy() && g.node != nil {
			sample.Working = max(sample.Working, h.since(g.busySince))
		}
		if lag, counts := g.prover.lag(now, setBack); counts {
			if lag > 0 {
				g.stir()
			}
			sample.Lag = max(sample.Lag, lag)
			sample.HasLag = true
		}
	}
	for _, p := range h.peerList {
		if p.Heard() {
			sample.Paths = append(sample.Paths, &p.path)
		}
	}
	h.judge.Tick(now, sample, h.situation)
	h.followVerdict()
	if h.verdict.Hung {
		for _, g := range h.sorted {
			g.elector.stepDownIfStuck()
		}
	}
}

// since returns how long the loop has lived since a tick, or zero for none.
func (h *Host) since(then ticks) time.Duration {
	if then == 0 {
		return 0
	}
	return time.Duration(h.now-then) * tick
}

// followVerdict acts on a change of the verdict.
func (h *Host) followVerdict() {
	was, is := h.verdict, h.Health()
	h.verdict = is
	if is.Hung && !was.Hung {
		h.m.Log().Warn("this node makes no progress; handing over what this node leads")
		for _, g := range h.sorted {
			g.wake()
		}
	}
	switch {
	case is.Sick && !was.Sick:
		h.m.Log().Warn("this node is sick, and is passed over: it " + is.Cause.String())
	case was.Sick && !is.Sick:
		h.m.Log().Info("this node is no longer sick")
	}
}

// lag returns how long the replica has known of a commit that it has yet to apply. That says nothing of the node unless
// the replica is in working order, and has kept up at some time since it last had a reason to be behind.
func (pv *prover) lag(now machine.Instant, setBack bool) (lag time.Duration, counts bool) {
	works := pv.status.Ready && pv.holder.held == nil && !pv.checker.silenced() && !pv.verifier.unplaced()
	if setBack || !works || pv.id == DirectoryGroup || pv.missesLeader() {
		pv.keptUp = false
		return 0, false
	}
	if !pv.Current(now) {
		return limits.StaleAfter, pv.keptUp && pv.lead == nil // A leader may be waiting for its followers.
	}
	for _, proof := range pv.unapplied {
		if proof.index > pv.applied.Index {
			return max(now.Sub(proof.madeAt)-longestLump, 0), pv.keptUp // A sound follower waits for its lump too.
		}
	}
	pv.keptUp = true
	return 0, true
}

// missesLeader reports whether the replica has no leader, and does not hear some node that could be it.
func (pv *prover) missesLeader() bool {
	return pv.leader == nil && pv.lead == nil && slices.ContainsFunc(pv.placement, func(node string) bool {
		p := pv.host.peers[raftID(node)]
		return node != pv.host.name && (p == nil || !p.Heard())
	})
}

// situation leaves out the directory, whose voters may be in other cells.
func (h *Host) situation() health.Situation {
	s := health.Situation{Empty: true, Copying: len(h.sending)+h.receiving > 0, ProcessorTime: h.m.ProcessorTime()}
	s.Withheld = h.m.Withheld()
	var met []*peer
	var lastPlacement []string
	for _, g := range h.sorted {
		if g.id == DirectoryGroup {
			continue
		}
		s.Leads = s.Leads || g.lead != nil
		s.Empty = s.Empty && g.verifier.unplaced()
		if g.seat.Resting() && slices.Equal(g.placement, lastPlacement) {
			continue
		}
		lastPlacement = g.placement
		for _, node := range g.placement {
			p := h.peers[raftID(node)]
			if p == nil || !p.JustHeard() || slices.Contains(met, p) || !slices.Contains(g.membership().GetVoters(), node) {
				continue
			}
			met = append(met, p)
			c := g.elector.candidateOn(p)
			able := p.Up() && !c.Unable
			s.Peers = append(s.Peers, health.Peer{
				Report: p.report, Able: able, Slow: c.Slow, HeldUp: p.heldUp, LosesLarge: p.probe.lost,
			})
			p.heldUp = 0
		}
	}
	return s
}

func (p *peer) tellHealth(heartbeat *replicapb.NodeHeartbeat) {
	report := p.host.judge.Report()
	heartbeat.TurnaroundUs = uint32(report.SyncTime.Microseconds())
	if p.host.Level() < release.Rolling {
		return
	}
	heartbeat.Waits = &replicapb.Waits{EchoHeldNs: int64(p.host.m.Now().Sub(p.HeartbeatAt())), Cores: float32(report.Cores)}
	heartbeat.Waits.SpareCores = float32(p.host.ownSpareCores())
	heartbeat.Waits.Withheld = float32(report.Withheld)
	heartbeat.Waits.PassesLarge = slices.ContainsFunc(p.host.peerList, func(other *peer) bool {
		return other.probe.passed
	})
	for _, w := range report.Waits {
		heartbeat.Waits.ShortestUs = append(heartbeat.Waits.ShortestUs, uint64(w.Shortest.Microseconds()))
		heartbeat.Waits.LongestUs = append(heartbeat.Waits.LongestUs, uint64(w.Longest.Microseconds()))
	}
}

func (p *peer) hearHealth(heartbeat *replicapb.NodeHeartbeat) {
	p.report = health.Report{SyncTime: time.Duration(heartbeat.TurnaroundUs) * time.Microsecond}
	waits := heartbeat.Waits
	if waits == nil {
		return
	}
	p.report.Cores, p.report.SpareCores = float64(waits.Cores), float64(waits.SpareCores)
	p.report.Withheld = float64(waits.Withheld)
	p.report.PassesLarge = waits.PassesLarge
	for i := range min(len(p.report.Waits), len(waits.ShortestUs), len(waits.LongestUs)) {
		p.report.Waits[i] = health.Wait{
			Shortest: time.Duration(waits.ShortestUs[i]) * time.Microsecond,
			Longest:  time.Duration(waits.LongestUs[i]) * time.Microsecond,
		}
	}
	p.heldUp = max(p.heldUp, p.report.LongestStall())
	if m := p.host.m; heartbeat.Hears == m.Self().BootID {
		p.path.Add(m.Now().Sub(machine.Instant(heartbeat.Echo)) - time.Duration(waits.EchoHeldNs))
	}
}

// noteHandOver notes that a peer has handed this node the group.
func (el *elector) noteHandOver(from *peer) {
	if el.candidateOn(from).Slow {
		el.host.judge.TookOverFromSlow()
	}
}
