package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// pullGap is the time between a controller's requests for the other region's cluster map. They only
	// repair losses: the other controller sends changes as it publishes them.
	pullGap = time.Second
	// searchGap replaces it while no controller answers.
	searchGap = 250 * time.Millisecond
)

// link is a controller's exchange of cluster maps with the other region. It needs no lease and no
// confirmation, since those are found through it.
type link struct {
	pulling, hurrying cooldown
	source            machine.Peer // the other controller
	heard             machine.Instant
	turn              int
	founding          remoteFounding

	reader  machine.Peer // who pulled last
	edition uint64       // that the reader has

	merged []*credential // the other region's list, when mergeCredentials last found nothing new in it
}

func (st *controller) pullRemote(now machine.Instant) {
	l := &st.link
	awaited := st.grantor.catchUp != nil && !st.grantor.catchUp.answered
	switch answers := now.Sub(l.heard) < pullGap*3/2; {
	case answers && (awaited && l.hurrying.due(now, searchGap) || l.pulling.due(now, pullGap)):
		st.pull(l.source)
	case !answers && l.pulling.due(now, searchGap):
		st.searchRemote()
	}
}

// searchRemote asks one more node of the other region, any of which can say who leads there. Those that
// hold the directory are asked most.
func (st *controller) searchRemote() {
	l, remote := &st.link, st.remote.clusterMap
	var addresses []string
	for _, name := range holders(findGroup(remote, uint32(replica.DirectoryGroup))) {
		addresses = append(addresses, findMember(remote, name).GetPeer())
	}
	// If that region has moved, only the controller that last called from there is at a known address.
	if l.source.Address != "" && !slices.Contains(addresses, l.source.Address) {
		addresses = append(addresses, l.source.Address)
	}
	if seeds := st.config.Remote; len(seeds) > 0 {
		addresses = append(addresses, seeds[l.turn/(len(addresses)+2)%len(seeds)])
	}
	if n := uint64(len(remote.Members)); n > 0 {
		addresses = append(addresses, remote.Members[st.m.Random()%n].Peer)
	}
	l.turn++
	if len(addresses) > 0 {
		st.pull(machine.Peer{Site: st.remoteSite(), Address: addresses[l.turn%len(addresses)]})
	}
}

func (st *controller) pull(from machine.Peer) {
	e := &directorypb.Exchange{Pull: &st.remote.edition, Founding: st.Restart().Nonce}
	if c := st.grantor.catchUp; c != nil {
		e.Nonce = c.nonce
	}
	if from.Address != "" {
		st.m.Send(from, machine.TopicTopology, codec.Encode(e))
	}
}

func (st *controller) pushRemote() {
	if l := &st.link; l.reader.Address != "" && l.edition != st.near.edition {
		st.offer(l.reader, l.edition, 0)
		l.edition = st.near.edition
	}
}

func (s *Service) offer(to machine.Peer, edition, nonce uint64) {
	e := &directorypb.Exchange{
		Deltas: s.deltasSince(&s.near, edition), Edition: s.near.edition, Leading: s.controller != nil, Nonce: nonce,
	}
	if s.controller != nil {
		s.controller.describeFounding(e)
	}
	s.m.Send(to, machine.TopicTopology, codec.Encode(e))
}

// RemoteIsLed reports whether the other region's directory has lately looked for this one's leader here. It asks one
// node after another.
func (s *Service) RemoteIsLed() bool {
	return s.pulledAt != 0 && s.m.Now().Sub(s.pulledAt) < 10*pullGap
}

// RemoteAnswers reports whether this node leads the directory, and the other region's leader has just answered it.
func (s *Service) RemoteAnswers() bool {
	st := s.controller
	return st != nil && st.link.heard != 0 && s.m.Now().Sub(st.link.heard) < 2*pullGap
}

func (s *Service) receiveRemote(from machine.Sender, e *directorypb.Exchange) {
	st := s.controller
	if e.Pull != nil {
		s.pulledAt = s.m.Now()
		s.offer(from.Peer, *e.Pull, 0)
		if st != nil && e.Nonce != 0 {
			st.answerCatchUp(from.Peer, s.near.edition, e.Nonce)
		}
	}
	switch {
	case st == nil || st.prefersAnotherTo(e.Founding):
	case e.Pull == nil:
		st.offered(from.Peer, e)
	default:
		st.link.reader, st.link.edition = from.Peer, s.near.edition
		if st.link.source != from.Peer { // Only a controller pulls.
			st.link.source = from.Peer
			st.pull(from.Peer)
		}
	}
}

// prefersAnotherTo reports whether the founding that this region deals with answers, and is not this one. A second
// directory's map would otherwise lead the shards away from their peers, and nothing would be mirrored.
func (st *controller) prefersAnotherTo(founding uint64) bool {
	l := &st.link
	return !st.dealsWith(founding) && st.dealsWith(l.founding.incarnation) && st.RemoteAnswers()
}

func (st *controller) offered(from machine.Peer, e *directorypb.Exchange) {
	l, now := &st.link, st.m.Now()
	switch {
	case e.Leading:
		l.source, l.heard = from, now
	case now.Sub(l.heard) < pullGap || len(e.Deltas) == 0:
		return
	case e.Deltas[len(e.Deltas)-1].Change.GetVersion() < st.remote.clusterMap.Version:
		return // Only a controller may take a cluster map back.
	}
	before := st.remote.edition
	st.takeDeltas(&st.remote, from, e.Deltas, st.current, func() {
		l.founding = remoteFounding{}
		st.remoteChanged()
		st.pull(from)
	})
	if e.Leading && e.Edition == st.remote.edition {
		l.founding = remoteFounding{e.Founding, e.Speaks, e.SecondDirectoryMayRun}
	} else if st.remote.edition != before {
		l.founding = remoteFounding{}
	}
	if c := st.grantor.catchUp; c != nil && e.Nonce == c.nonce && (e.Edition == st.remote.edition || e.Edition == 0) &&
		st.dealsWith(e.Founding) {
		c.answered = true
		c.answerer = e.Founding
		c.told = st.remote.clusterMap.Credentials
	}
	if st.remote.edition != before {
		st.remoteChanged()
	}
	if e.Edition != 0 && e.Edition != st.remote.edition && len(e.Deltas) > 0 && !st.remote.fetcher.busy() {
		st.pull(from)
	}
}

func (st *controller) remoteChanged() {
	st.stale, st.unplanned = true, true
	st.advance()
}
