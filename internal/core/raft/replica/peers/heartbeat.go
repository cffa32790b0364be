package peers

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// Heartbeat sends the peer one at once.
func (p *Peer) Heartbeat() {
	s := p.set
	if !p.heard {
		if address, ok := s.config.Resolve(p.Name); ok {
			p.address = address
		}
	}
	p.heartbeatTo(p.address)
}

func (p *Peer) heartbeatTo(address machine.Peer) {
	s := p.set
	if address == (machine.Peer{}) || s.silent() {
		return
	}
	heartbeat := &replicapb.NodeHeartbeat{Wanted: s.now() <= p.wantedUntil, Duplicate: s.isDuplicate()}
	heartbeat.Clock, heartbeat.UnixMs = int64(s.m.Now()), s.m.Wall().UnixMilli()
	heartbeat.Disk, heartbeat.PeerDisks = s.disksToTell()
	if p.heard && !p.clogged {
		heartbeat.Hears = p.bootID
	}
	p.watcher.Describe(heartbeat)
	s.m.Send(address, machine.TopicHeartbeat, codec.Encode(heartbeat))
	p.askOriginal(heartbeat)
}

// Receive takes a message of machine.TopicHeartbeat.
func (s *Set) Receive(from machine.Sender, body []byte) {
	var heartbeat replicapb.NodeHeartbeat
	if heartbeat.UnmarshalVT(body) != nil || !heartbeat.Wanted && s.byName[from.Name] == nil {
		return
	}
	p, now := s.Meet(from.Name), s.now()
	if heartbeat.Farewell {
		if from.BootID == p.bootID {
			p.runsUntil = 0
			p.update(false, false)
		}
		return
	}
	p.runsUntil = now + Second
	if heartbeat.Wanted {
		p.askedUntil = now + wantedFor
	}
	if !p.admits(from, &heartbeat) {
		return
	}
	p.watcher.Hear(&heartbeat)
	p.heartbeatAt, p.unixMs = s.m.Now(), heartbeat.UnixMs
	p.address = from.Peer

	wasSilent := !p.heard
	p.noteMessage(now)
	p.lastNodeHeartbeat = now
	p.update(true, p.admitsUs && heartbeat.Hears == s.m.Self().BootID)
	if wasSilent {
		p.Heartbeat()
	}
}
