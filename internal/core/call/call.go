// Package call makes questions and answers out of a machine's one-way messages, many to a packet.
package call

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/call/callpb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	gap         = 2 * time.Millisecond
	packetBytes = 1 << 20
)

// Message is a pointer to a generated message.
type Message[T any] interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Line carries questions of type Q and answers of type A on one topic. It runs on the loop.
type Line[Q, A any, PQ Message[Q], PA Message[A]] struct {
	m         machine.Machine
	topic     machine.Topic
	serve     func(from machine.Sender, question *Q, answer func(*A))
	deadlines *machine.Deadlines
	lastID    uint64
	waiting   map[uint64]pending[A]
	queues    map[machine.Peer]*queue
}

type pending[A any] struct {
	to      machine.Peer
	done    func(*A)
	timeout *machine.Deadline
}

type queue struct {
	packet   *callpb.Packet
	size     int
	throttle *machine.Throttle
}

// NewLine starts serving a topic. serve may answer later, or never.
func NewLine[Q, A any, PQ Message[Q], PA Message[A]](
	m machine.Machine, topic machine.Topic, serve func(from machine.Sender, question *Q, answer func(*A)),
) *Line[Q, A, PQ, PA] {
	l := &Line[Q, A, PQ, PA]{
		m: m, topic: topic, serve: serve, deadlines: machine.NewDeadlines(m),
		lastID:  m.Random(), // so that an answer to an earlier life is not taken for one to this
		waiting: map[uint64]pending[A]{}, queues: map[machine.Peer]*queue{},
	}
	m.Handle(topic, l.receive)
	return l
}

// Ask calls done once: with the answer, or with nil if none has come by the deadline.
func (l *Line[Q, A, PQ, PA]) Ask(to machine.Peer, question *Q, deadline machine.Instant, done func(*A)) {
	l.lastID++
	id := l.lastID
	l.waiting[id] = pending[A]{to, done, l.deadlines.At(deadline, func() { l.settle(id, nil) })}
	part := &callpb.Part{Id: id, Body: codec.Encode(PQ(question))}
	packet := l.room(to, part)
	packet.Questions = append(packet.Questions, part)
}

// GiveUp ends the wait for a peer's answers now, as the deadlines would later.
func (l *Line[Q, A, PQ, PA]) GiveUp(on machine.Peer) {
	for _, id := range slices.Sorted(maps.Keys(l.waiting)) {
		if l.waiting[id].to == on {
			l.settle(id, nil)
		}
	}
}

func (l *Line[Q, A, PQ, PA]) settle(id uint64, answer *A) {
	if a, ok := l.waiting[id]; ok {
		delete(l.waiting, id)
		a.timeout.Cancel()
		a.done(answer)
	}
}

// room returns the packet that a part should join.
func (l *Line[Q, A, PQ, PA]) room(to machine.Peer, part *callpb.Part) *callpb.Packet {
	q := l.queues[to]
	if q == nil {
		q = &queue{}
		q.throttle = machine.NewThrottle(l.m, gap, func() { l.flush(to, q) })
		l.queues[to] = q
	}
	if q.size+len(part.Body) > packetBytes {
		l.flush(to, q)
	}
	if q.packet == nil {
		q.packet = &callpb.Packet{}
	}
	q.size += len(part.Body)
	q.throttle.Kick()
	return q.packet
}

func (l *Line[Q, A, PQ, PA]) flush(to machine.Peer, q *queue) {
	if q.packet != nil {
		l.m.Send(to, l.topic, codec.Encode(q.packet))
		q.packet, q.size = nil, 0
	}
}

func (l *Line[Q, A, PQ, PA]) receive(from machine.Sender, body []byte) {
	var packet callpb.Packet
	if !l.decoded(from, packet.UnmarshalVTUnsafe(body)) {
		return
	}
	for _, part := range packet.Answers {
		if answer := new(A); l.decoded(from, PA(answer).UnmarshalVT(part.Body)) {
			l.settle(part.Id, answer)
		}
	}
	for _, part := range packet.Questions {
		if question, id := new(Q), part.Id; l.decoded(from, PQ(question).UnmarshalVT(part.Body)) {
			l.serve(from, question, func(answer *A) {
				part := &callpb.Part{Id: id, Body: codec.Encode(PA(answer))}
				packet := l.room(from.Peer, part)
				packet.Answers = append(packet.Answers, part)
			})
		}
	}
}

func (l *Line[Q, A, PQ, PA]) decoded(from machine.Sender, err error) bool {
	if err != nil {
		l.m.Log().Warn("dropped a message that does not decode", "from", from.Name, "topic", l.topic, "error", err)
	}
	return err == nil
}
