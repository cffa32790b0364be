package call

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/call/callpb"
	"tidewell.dev/homeport/internal/machine"
)

// Two nodes may be cut from each other while both reach a third. So a peer that has been asked something and says
// nothing is pinged, directly and by way of a third node. If only the second way is answered, the line's packets take
// it until the first is answered again. The third node only passes bytes on: it keeps nothing, and decides nothing.
//
// The peer's packets come back that way for as long as those pings keep arriving. Nothing else makes a node go round,
// or two could keep each other doing so.
//
// Pings take the lane of heartbeats, so a peer that is merely busy with callers answers them.

const (
	pingGap = 250 * time.Millisecond
	// A peer is pinged once it has been quiet for so many gaps, and gone round after as many more.
	quietGaps = 2
	// After so many, a peer that nobody wants is forgotten, and a detour is reported.
	lastingGaps = 12
)

// Thirds returns the nodes by way of which a peer may be reached. If there are none, nothing is sent to find a way.
type Thirds func(to machine.Peer) []machine.Peer

// detours finds and keeps the ways round for one line.
type detours struct {
	m      machine.Machine
	thirds Thirds
	// deliver takes a packet of the line that has come by a detour.
	deliver func(from machine.Sender, packet []byte)
	quiet   map[machine.Peer]*quietPeer
	// pinged has the peers that have pinged this node by way of a third.
	pinged map[machine.Peer]wayBack
}

// wayBack is the third node that a peer's last ping came by, and until when packets to that peer take it.
type wayBack struct {
	via   machine.Peer
	until machine.Instant
}

// quietPeer is one that has not been heard directly since it was asked something. Its times count gaps, which do not
// pass while this process stands still.
type quietPeer struct {
	gaps int
	// wantedAt is when it was last asked something, or heard by way of a third node.
	wantedAt int
	// via is the third node that its packets take, or zero. It has been heard that way from viaSince to viaHeardAt.
	via                  machine.Peer
	viaSince, viaHeardAt int
	name                 string
}

// GoRoundCuts has the line reach a peer that it cannot hear by way of a third node. One line of a process may do so.
func (l *Line[Q, A, PQ, PA]) GoRoundCuts(thirds Thirds) {
	l.detours = &detours{
		m: l.m, thirds: thirds, deliver: l.take,
		quiet: map[machine.Peer]*quietPeer{}, pinged: map[machine.Peer]wayBack{},
	}
	machine.Receive(l.m, machine.TopicDetour, l.detours.receive)
	machine.Receive(l.m, machine.TopicDetourPing, l.detours.receive)
}

// GoneRound names the peers that the line has for some seconds reached only by way of a third node.
func (l *Line[Q, A, PQ, PA]) GoneRound() (names []string) {
	byAddress := func(a, b machine.Peer) int { return strings.Compare(a.Address, b.Address) }
	for _, peer := range slices.SortedFunc(maps.Keys(l.detours.quiet), byAddress) {
		if p := l.detours.quiet[peer]; p.goneRound() && p.viaHeardAt-p.viaSince >= lastingGaps {
			names = append(names, p.name)
		}
	}
	return names
}

func (p *quietPeer) goneRound() bool { return p != nil && p.via != machine.Peer{} }

// want notes that a peer should be heard soon.
func (d *detours) want(peer machine.Peer) {
	p := d.quiet[peer]
	if p == nil {
		p = &quietPeer{}
		d.quiet[peer] = p
		d.m.After(pingGap, func() { d.watch(peer, p) })
	}
	p.wantedAt = p.gaps
}

// heard notes a packet of the line that came directly. One direction may still be cut, so only a pong ends a detour.
func (d *detours) heard(peer machine.Peer) {
	if p := d.quiet[peer]; p != nil && !p.goneRound() {
		// It is forgotten at the next gap unless it is asked again. To do so now would cost a timer for each packet.
		p.gaps, p.wantedAt = 0, -lastingGaps
	}
}

// watch runs once in each gap, for as long as a peer is quiet and wanted.
func (d *detours) watch(peer machine.Peer, p *quietPeer) {
	if d.quiet[peer] != p {
		return
	}
	p.gaps++
	if p.gaps-p.wantedAt > lastingGaps {
		delete(d.quiet, peer)
		return
	}
	d.m.After(pingGap, func() { d.watch(peer, p) })
	if p.gaps < quietGaps {
		return
	}
	thirds := d.thirds(peer)
	if len(thirds) == 0 {
		delete(d.quiet, peer)
		return
	}
	if p.gaps-p.viaHeardAt > 2*quietGaps {
		p.via = machine.Peer{}
	}
	ping := &callpb.Detour{Body: &callpb.Detour_Ping{Ping: true}}
	d.send(peer, machine.Peer{}, ping)
	switch {
	case p.goneRound():
		d.send(peer, p.via, ping)
	case p.gaps >= 2*quietGaps:
		d.send(peer, thirds[p.gaps%len(thirds)], ping)
	}
}

// carry sends a packet of the line by its peer's detour, and reports whether there is one.
func (d *detours) carry(to machine.Peer, packet []byte) bool {
	back, pinged := d.pinged[to]
	via := back.via
	if p := d.quiet[to]; p.goneRound() {
		via = p.via
	} else if !pinged || d.m.Now() >= back.until {
		return false
	}
	d.send(to, via, &callpb.Detour{Body: &callpb.Detour_Packet{Packet: packet}})
	return true
}

// send sends a message by way of a third node, or directly if that is zero.
func (d *detours) send(to, via machine.Peer, message *callpb.Detour) {
	topic := machine.TopicDetourPing
	if message.GetPacket() != nil {
		topic = machine.TopicDetour
	}
	message.To = ""
	if via != (machine.Peer{}) {
		to, message.To = via, to.Address
	}
	d.m.Send(to, topic, codec.Encode(message))
}

func (d *detours) receive(from machine.Sender, message *callpb.Detour) {
	if message.To != "" {
		message.FromAddress, message.FromName, message.FromBootId = from.Address, from.Name, from.BootID
		d.send(machine.Peer{Site: from.Site, Address: message.To}, machine.Peer{}, message)
		return
	}
	var via machine.Peer
	if message.FromAddress != "" {
		via = from.Peer
		from.Address, from.Name, from.BootID = message.FromAddress, message.FromName, message.FromBootId
	}
	switch p := d.quiet[from.Peer]; {
	case message.GetPing():
		if via != (machine.Peer{}) {
			d.pinged[from.Peer] = wayBack{via, d.m.Now().Add(quietGaps * pingGap)}
		}
		d.send(from.Peer, via, &callpb.Detour{Body: &callpb.Detour_Pong{Pong: true}})
	case via == machine.Peer{}:
		delete(d.quiet, from.Peer)
	case message.GetPacket() != nil:
		d.deliver(from, message.GetPacket())
	case p != nil && p.gaps >= 2*quietGaps: // Otherwise it has been heard directly since that ping.
		p.goRound(from.Name, via)
	}
}

func (p *quietPeer) goRound(name string, via machine.Peer) {
	p.wantedAt = p.gaps
	if !p.goneRound() {
		p.viaSince = p.gaps
	}
	p.via = via
	p.viaHeardAt = p.gaps
	p.name = name
}
