package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// envelopeGap is what the link may add to lag under load, to save packets and commits.
	envelopeGap = 10 * time.Millisecond
	// However small a batch is, it costs the loop that serves the other region's writes a proposal. So the gap after an
	// envelope is this much for each of its small batches, up to longestEnvelopeGap.
	gapPerSmallBatch   = 2 * time.Millisecond
	longestEnvelopeGap = 2 * envelopeGap
	// envelopeBytes is small enough that even on a slow link the receiver sees envelopes keep arriving.
	envelopeBytes = 128 << 10
	// silentAfter is less than the silence after which a leader is replaced, so its successor finds it silent.
	silentAfter = (fullEvery + 2) * heartbeatPeriod
	forgetAfter = time.Minute
)

// peer is a node of the other region.
type peer struct {
	mirror   *Mirror
	address  machine.Peer
	name     string // once it has been heard
	clock    machine.PeerClock
	streams  []*stream // whose peer shards it leads
	listings []listing // of the same
	chorus   chorus
	hellos   []*mirrorpb.Hello
	// attempts counts the writes that are being forwarded to it.
	attempts int

	data, greetings *machine.Throttle
	sent            machine.Instant
	used            machine.Instant
	// reachedAt is when the latest probe that it has answered was sent.
	reachedAt machine.Instant
	heard     machine.Instant
	// poured is when a full batch's worth of bytes last came from it, as an envelope or as part of one.
	poured machine.Instant
	// arrivingSince is when the envelope that is still coming from it was first noticed, or zero.
	arrivingSince machine.Instant
	// seeded is when it last answered a question of a re-seed.
	seeded machine.Instant
	// catchingUp and stopping are what the node last said of itself.
	catchingUp, stopping bool
	// newest is the clock of the newest envelope from it.
	newest int64
}

func (mr *Mirror) peer(address machine.Peer) *peer {
	i := slices.IndexFunc(mr.peers, func(p *peer) bool { return p.address == address })
	if i < 0 {
		p := &peer{mirror: mr, address: address}
		p.data = machine.NewThrottle(mr.m, envelopeGap, p.sendData)
		p.greetings = machine.NewThrottle(mr.m, envelopeGap, p.sendHellos)
		i, mr.peers = len(mr.peers), append(mr.peers, p)
	}
	mr.peers[i].used = mr.m.Now()
	return mr.peers[i]
}

func (p *peer) silent() bool {
	return !slices.ContainsFunc(p.streams, func(s *stream) bool { return s.heardWithin(silentAfter) })
}

func (p *peer) greet(h *mirrorpb.Hello) {
	p.hellos = append(p.hellos, h)
	p.greetings.Kick()
}

func (p *peer) sendHellos() {
	p.send(machine.TopicMirrorBeat, &mirrorpb.Envelope{Hellos: p.hellos})
	p.hellos = nil
}

func (p *peer) sendData() {
	envelope, size := &mirrorpb.Envelope{}, 0
	var gap time.Duration
	for s := range p.restless {
		if !s.granted() {
			continue
		}
		if !s.introduced {
			s.introduced, envelope.Hellos = true, append(envelope.Hellos, s.hello(true))
		}
		beat := s.beat()
		envelope.Beats = append(envelope.Beats, beat)
		for _, batch := range s.ship() {
			if size >= envelopeBytes {
				p.send(machine.TopicMirror, envelope)
				beat = s.beat()
				envelope, size = &mirrorpb.Envelope{Beats: []*mirrorpb.Beat{beat}}, 0
			}
			beat.Batches = append(beat.Batches, batch)
			bytes := batch.SizeVT()
			size += bytes
			if bytes < batchBytes {
				gap += gapPerSmallBatch
			}
		}
	}
	p.data.Gap = min(max(gap, envelopeGap), longestEnvelopeGap)
	if len(envelope.Beats) > 0 {
		p.send(machine.TopicMirror, envelope)
	}
	p.sent = p.mirror.m.Now()
}

// heartbeat sends a heartbeat if one is due, and reports whether the peer is worth remembering.
func (p *peer) heartbeat() bool {
	if p.attempts > 0 {
		p.probe()
	}
	now := p.mirror.m.Now()
	if len(p.streams) == 0 {
		return p.attempts > 0 || now.Sub(p.used) < forgetAfter
	}
	// A full one goes by the control lane even if data has just gone, since that may be held up.
	mr := p.mirror
	if !mr.full() && (!mr.sends(now) || now.Sub(p.sent) < heartbeatPeriod/2) {
		return true
	}
	envelope := &mirrorpb.Envelope{Eager: mr.calm && now < mr.eagerUntil}
	if mr.full() {
		p.tellResting(envelope, now)
	}
	for s := range p.restless {
		if s.heardWithin(limits.PeerShardLostAfter) && s.granted() {
			envelope.Beats = append(envelope.Beats, s.beat())
		}
	}
	if len(envelope.Beats)+len(envelope.Resting) > 0 {
		p.send(machine.TopicMirrorBeat, envelope)
	}
	return true
}

func (p *peer) send(topic machine.Topic, e *mirrorpb.Envelope) {
	m := p.mirror.m
	now := m.Now()
	e.Clock, e.YourClock, e.YourBootId = int64(now), int64(p.clock.AtLeast(now)), p.clock.BootID
	e.Echo = p.newest
	room := p.mirror.envelopeRoom[:]
	if encoded := codec.Append(room[:0], e); len(encoded) <= len(room) {
		m.SendCopy(p.address, topic, encoded)
	} else {
		m.Send(p.address, topic, encoded)
	}
}

func (mr *Mirror) receive(from machine.Sender, body []byte) {
	var e mirrorpb.Envelope
	if err := e.UnmarshalVTUnsafe(body); err != nil {
		mr.m.Log().Warn("dropped an envelope that does not decode", "from", from.Name, "error", err)
		return
	}
	p, now := mr.peer(from.Peer), mr.m.Now()
	p.name = from.Name
	if from.BootID != p.clock.BootID || e.Clock > p.newest {
		p.newest = e.Clock
	}
	p.clock.Observe(from.BootID, machine.Instant(e.Clock), now)
	p.heard = now
	if len(body) >= batchBytes {
		p.poured = now
	}
	if e.Eager {
		mr.urgedUntil = now.Add(eagerFor)
	}
	p.hearProbe(&e)
	sent := dating{theirs: machine.Instant(e.Clock)}
	var echo machine.Instant
	if e.YourBootId == mr.m.Self().BootID {
		sent.ours, echo = machine.Instant(e.YourClock), machine.Instant(e.Echo)
	}
	p.hearHellos(e.Hellos, sent)
	mr.hearStuck(e.Stuck)
	mr.hearRescuing(e.Rescuing)
	mr.hearKeeping(e.Keeping)
	if page := e.ShortHistories; page != nil {
		if s := mr.stream(page.Shard); s != nil && s.peer == p && s.flowing() {
			s.hearShortHistories(p, page)
		}
	}
	for _, r := range e.Referrals {
		if s := mr.stream(r.Shard); s != nil {
			s.peerLeader, s.referredAt = r.Leader, now
		}
	}
	for _, b := range e.Beats {
		if s := mr.stream(b.Shard); s != nil && s.peer == p {
			s.hearBeat(b, sent)
			s.hearEcho(echo)
		}
	}
	p.hearResting(&e, sent, echo)
}

func (p *peer) hearHellos(hellos []*mirrorpb.Hello, sent dating) {
	mr := p.mirror
	var referrals []*mirrorpb.Referral
	for _, h := range hellos {
		if h.ShardState.GetRegion() != mr.region.Other() || h.ShardState.Outbox == nil || h.ShardState.Inbox == nil || mr.lease.Disowns(h.Founding) {
			continue
		}
		if k := mr.replicas[h.Shard]; k != nil {
			k.unsettle()
			if k.greeter = p.name; !h.CannotSeed {
				k.seeder, k.seederHeard = h.ShardState, mr.m.Now()
			}
		}
		if r := mr.refer(h.Shard); r != nil {
			referrals = append(referrals, r)
		} else if s := mr.stream(h.Shard); s != nil && s.granted() {
			s.hearHello(p, h, sent)
		}
	}
	if len(referrals) > 0 {
		p.send(machine.TopicMirrorBeat, &mirrorpb.Envelope{Referrals: referrals})
	}
}
