package directory

import (
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// pullGap is the time between a steward's requests for the other region's chart. They only
	// repair losses: the other steward sends changes as it publishes them.
	pullGap = time.Second
	// searchGap replaces it while no steward answers.
	searchGap = 250 * time.Millisecond
)

// link is a steward's exchange of charts with the other region. It needs no lease and no
// confirmation, since those are found through it.
type link struct {
	pulling, hurrying cooldown
	source            machine.Peer // the other steward
	heard             machine.Instant
	turn              int

	reader  machine.Peer // who pulled last
	edition uint64       // that the reader has

	merged, into []*credential // the lists that mergeCredentials last found nothing between
}

func (st *steward) pullFar(now machine.Instant) {
	l := &st.link
	awaited := st.grantor.catchUp != nil && !st.grantor.catchUp.answered
	switch answers := now.Sub(l.heard) < pullGap*3/2; {
	case answers && (awaited && l.hurrying.due(now, searchGap) || l.pulling.due(now, pullGap)):
		st.pull(l.source)
	case !answers && l.pulling.due(now, searchGap):
		st.searchFar()
	}
}

// searchFar asks one more node of the other region, any of which can say who leads there. Those that
// hold the directory are asked most.
func (st *steward) searchFar() {
	l, far := &st.link, st.far.chart
	var addresses []string
	for _, name := range holders(findGroup(far, uint32(replica.DirectoryGroup))) {
		addresses = append(addresses, findMember(far, name).GetPeer())
	}
	if seeds := st.config.Far; len(seeds) > 0 {
		addresses = append(addresses, seeds[l.turn/(len(addresses)+2)%len(seeds)])
	}
	if n := uint64(len(far.Members)); n > 0 {
		addresses = append(addresses, far.Members[st.m.Random()%n].Peer)
	}
	l.turn++
	if len(addresses) > 0 {
		st.pull(machine.Peer{Site: st.farSite(), Address: addresses[l.turn%len(addresses)]})
	}
}

func (st *steward) pull(from machine.Peer) {
	e := &directorypb.Exchange{Pull: &st.far.edition}
	if c := st.grantor.catchUp; c != nil {
		e.Nonce = c.nonce
	}
	if from.Address != "" {
		st.m.Send(from, machine.TopicAtlas, codec.Encode(e))
	}
}

func (st *steward) pushFar() {
	if l := &st.link; l.reader.Address != "" && l.edition != st.near.edition {
		st.offer(l.reader, l.edition, 0)
		l.edition = st.near.edition
	}
}

func (s *Service) offer(to machine.Peer, edition, nonce uint64) {
	e := &directorypb.Exchange{Deltas: s.near.since(edition), Edition: s.near.edition, Leading: s.steward != nil, Nonce: nonce}
	s.m.Send(to, machine.TopicAtlas, codec.Encode(e))
}

// RemoteIsLed reports whether the other region's directory has lately looked for this one's leader here. It asks one node after another.
func (s *Service) RemoteIsLed() bool {
	return s.pulledAt != 0 && s.m.Now().Sub(s.pulledAt) < 10*pullGap
}

func (s *Service) receiveFar(from machine.Sender, e *directorypb.Exchange) {
	st := s.steward
	if e.Pull != nil {
		s.pulledAt = s.m.Now()
		s.offer(from.Peer, *e.Pull, s.nonceFor(e.Nonce))
	}
	switch {
	case st == nil:
	case e.Pull == nil:
		st.offered(from.Peer, e)
	default:
		st.link.reader, st.link.edition = from.Peer, s.near.edition
		if st.link.source != from.Peer { // Only a steward pulls.
			st.link.source = from.Peer
			st.pull(from.Peer)
		}
	}
}

func (st *steward) offered(from machine.Peer, e *directorypb.Exchange) {
	l, now := &st.link, st.m.Now()
	switch {
	case e.Leading:
		l.source, l.heard = from, now
	case now.Sub(l.heard) < pullGap || len(e.Deltas) == 0:
		return
	case e.Deltas[len(e.Deltas)-1].Change.GetVersion() < st.far.chart.Version:
		return // Only a steward may take a chart back.
	}
	before := st.far.edition
	st.far.follow(e.Deltas)
	if c := st.grantor.catchUp; c != nil && e.Nonce == c.nonce && (e.Edition == st.far.edition || e.Edition == 0) {
		c.answered = true
	}
	if st.far.edition != before {
		st.stale, st.unplanned = true, true
		st.advance()
	} else if e.Edition != 0 && e.Edition != before && len(e.Deltas) > 0 {
		st.pull(from)
	}
}
