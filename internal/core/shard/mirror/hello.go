package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// helloPeriod is how often a stream greets, for as long as entries cannot flow.
const helloPeriod = 200 * time.Millisecond

// greet sends the shard's account to its twin or, if that is quiet, to every copy that might now lead.
func (s *stream) greet() {
	s.greeted = s.m.Now()
	hello := s.hello(false)
	if s.heardWithin(searchAfter) {
		s.peer.greet(hello)
		return
	}
	far := s.mirror.geography.Far()
	for _, member := range copiesOf(far, replica.GroupID(s.shard.ID)) {
		s.mirror.peer(far.Members[member].Peer).greet(hello)
	}
}

func (s *stream) hello(isReply bool) *mirrorpb.Hello {
	return &mirrorpb.Hello{
		Shard: s.shard.ID, RaftTerm: s.raftTerm, Account: s.shard.Account().CloneVT(), Echo: s.twinIncarnation, IsReply: isReply, Expected: s.expected(),
		Delivered: s.marks.delivered.reached.encode(), Received: s.marks.received.reached.encode(),
		CannotSeed: s.shard.CannotSeed(),
		Losses:     shard.MergeLosses(nil, s.shard.State().Losses), // a copy, since the hello is encoded later
	}
}

// hearHello takes its sender for the twin, and has the shard act on the twin's account.
func (s *stream) hearHello(from *peer, h *mirrorpb.Hello, sent dating) {
	// A lower Raft term is a replaced leader's, unless it is the twin itself, back from lost disks.
	if h.RaftTerm < s.twinRaftTerm && from != s.peer && s.heardWithin(searchAfter) {
		return
	}
	twin, a := h.Account, s.shard.Account()
	if from != s.peer || h.RaftTerm != s.twinRaftTerm {
		s.follow(from)
	}
	news := twin.Incarnation != s.twinIncarnation
	s.heard, s.twinRaftTerm, s.twinIncarnation, s.twinEnd = s.m.Now(), h.RaftTerm, twin.Incarnation, twin.Outbox.End
	if !h.IsReply || news {
		from.greet(s.hello(true))
	}
	s.marks.receive(sent.decode(h.Delivered))
	s.hearLosses(h, sent)
	meet := &shardpb.Meet{Twin: twin, Echo: h.Echo, UndoLost: s.shard.UndoLost()}
	if shard.Judge(a, meet) != ownership.CarryOn && !s.meeting {
		s.meeting = true
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Meet{Meet: meet}}, func(shard.Result) { s.meeting = false })
	}
	met := s.agreed
	s.hearInbox(twin.Term, twin.Readable(), twin.Inbox.Head().Incarnation, twin.Inbox.End)
	if !met && s.agreed && h.Expected <= a.Outbox.End+1 {
		// It is still committing what the last leader sent. Should that fail, it reports a gap.
		s.next = max(s.next, h.Expected)
	}
}

// follow turns to a new leader of the twin.
func (s *stream) follow(leader *peer) {
	// Far writes that a dead twin has yet to answer are better retried with its successor.
	if old := s.peer; old != nil && old != leader && old.silent() {
		s.m.Soon(func() { s.mirror.far.GiveUp(old.address) })
	}
	s.attach(leader)
	s.rewind(0) // what is in flight went to another; its first word says where to start
	s.agreed = false
}
