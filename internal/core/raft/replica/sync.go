package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"tidewell.dev/homeport/internal/lab"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// unsyncedBytes and heldMessages bound what piles up behind a disk that hangs.
	unsyncedBytes = 64 << 20
	heldMessages  = 1 << 18
)

// syncer makes the log durable for all groups at once. One sync is under way at a time, and what is
// written meanwhile shares the next. Syncs are numbered from 1.
type syncer struct {
	host *Host

	open     uint64 // the sync that will cover what is written now
	wanted   uint64
	durable  uint64
	followUp uint64 // one that is wanted only to follow another (wal/torn.go)
	bytes    int    // written and not yet durable
	held     []heldMessage

	busySince ticks           // zero if no sync is under way
	began     machine.Instant // the one that is under way
}

// heldMessage is an acknowledgement or a vote that waits for a sync.
type heldMessage struct {
	sync    uint64
	group   *Group
	node    *raft.RawNode
	bootID  uint64 // of the process that it answers
	message *raftpb.Message
}

// request returns the sync that covers all that has been written, and sees that it happens.
func (s *syncer) request() uint64 {
	if s.wanted = s.open; s.followUp == s.open {
		s.followUp = 0
	}
	return s.open
}

func (s *syncer) count(entries []*raftpb.Entry) { s.bytes += dataBytes(entries) }

func (s *syncer) full() bool { return s.bytes > unsyncedBytes }

// hold delivers a message once all that its group has written is durable.
func (s *syncer) hold(g *Group, m *raftpb.Message) {
	held := heldMessage{sync: g.pipeline.wrote, group: g, node: g.node, message: m}
	to := s.host.peers[m.GetTo()]
	if to != nil {
		held.bootID = to.BootID()
	}
	if g.pipeline.wrote <= s.durable {
		held.deliver()
	} else if to == nil || len(s.held) < heldMessages {
		s.held = append(s.held, held)
	}
}

func (m heldMessage) deliver() {
	g := m.group
	if g.node != m.node {
		return
	}
	if m.message.GetTo() == m.message.GetFrom() {
		if g.lead != nil {
			g.lead.stopwatch.noteSynced(m.message.GetIndex(), g.host.m.Now())
		}
		g.step(m.message)
	} else if to := g.host.peers[m.message.GetTo()]; to != nil && to.BootID() == m.bootID {
		g.pipeline.send(m.message)
	}
}

func (s *syncer) start() {
	if s.busySince != 0 || s.wanted < s.open {
		return
	}
	h := s.host
	number, bytes, began := s.open, s.bytes, h.m.Now()
	mustBeFollowed := h.config.VouchAfter > 0 && s.followUp != number
	s.open++
	s.busySince, s.began = h.now, began

	sync, synced := h.logs.Seal()
	var ended machine.Instant
	h.offLoop(func() error {
		defer func() { ended = h.m.Now() }()
		return sync()
	}, func(err error) {
		h.must(err, "syncing the log")
		synced()
		h.watermark.raise(h.logs.Written())
		s.durable, s.bytes, s.busySince = number, s.bytes-bytes, 0
		if mustBeFollowed {
			s.durable--
			s.follow()
		}
		turnaround := h.m.Now().Sub(began)
		h.judge.Synced(ended.Sub(began), turnaround)
		h.m.ObserveSync(turnaround)
		lab.Slow("sync3", ended.Sub(began))
		lab.Add("log#", 1)
		lab.Most(&lab.MaxSync, ended.Sub(began))
		lab.Add("log", 1000*ended.Sub(began).Seconds())
		s.release()
		h.roundWhenDue()
		h.turnSoon()
	})
}

func (s *syncer) release() {
	waiting := s.held[:0]
	for _, m := range s.held {
		if m.sync <= s.durable {
			m.deliver()
		} else {
			waiting = append(waiting, m)
		}
	}
	clear(s.held[len(waiting):])
	s.held = waiting
}

// follow sees that another write follows the one that has just been synced.
func (s *syncer) follow() {
	s.host.logs.WriteFollowUp()
	if s.wanted < s.open {
		s.wanted, s.followUp = s.open, s.open
	}
}
