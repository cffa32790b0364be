// Package call makes questions and answers out of a machine's one-way messages, many to a packet.
//
// A Line (call.go) serves one topic. It gathers what is bound for each peer, and matches answers to questions by their
// IDs. Traffic that clients can cause in any amount waits at its sender, fairly between callers (turns.go), until the
// window to that peer has room (window.go). A line can reach a peer that it is cut from by way of a third (detour.go).
//
// A question or its answer may be lost, and a line repeats neither. The asker is then told so at its deadline, and cannot
// know whether the question was served. Everything runs on the loop.
package call

import (
	"maps"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/call/callpb"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// Calls that cross the link take tens of milliseconds anyway, so they wait longer for company.
	nearGap, farGap = 2 * time.Millisecond, 5 * time.Millisecond

	packetBytes = 1 << 20
	largeBytes  = 32 << 10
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
	waiting   map[uint64]*pending[A]
	queues    map[machine.Peer]*queue
	usage     *quota.Usage // of the windows, once there is one
	large     *Line[Q, A, PQ, PA]
	detours   *detours // nil unless it goes round cuts
	// Patient has calls across the link wait longer as the machine has less to spare.
	Patient bool
}

type pending[A any] struct {
	to   machine.Peer
	done func(*A)
	// takeReport, if set, sees each answer first, and says whether it was only a report that another is to come.
	takeReport func(*A) bool
	timeout    timeout
}

// queue is what is to be sent to one peer.
type queue struct {
	to       machine.Peer
	packet   *callpb.Packet
	size     int
	throttle *machine.Throttle
	// received is the number of the peer's latest packet.
	received uint64

	// These are made when a caller first waits for room (turns.go).
	window  *window
	waiting quota.Queue[*waiter]
	probe   *machine.Throttle
}

// NewLine starts serving a topic. serve may answer later, or never.
func NewLine[Q, A any, PQ Message[Q], PA Message[A]](
	m machine.Machine, topic machine.Topic, serve func(from machine.Sender, question *Q, answer func(*A)),
) *Line[Q, A, PQ, PA] {
	l := &Line[Q, A, PQ, PA]{
		m: m, topic: topic, serve: serve, deadlines: machine.NewDeadlines(m),
		lastID:  m.Random(), // so that an answer to an earlier boot is not taken for one to this
		waiting: map[uint64]*pending[A]{}, queues: map[machine.Peer]*queue{},
	}
	m.Handle(topic, l.receive)
	return l
}

// SendLargeAnswersBy gives large answers a topic of their own, on another connection. Nothing can overtake an answer once
// it has been sent, and a megabyte takes seconds on a narrow link.
func (l *Line[Q, A, PQ, PA]) SendLargeAnswersBy(topic machine.Topic) {
	l.large = NewLine[Q, A, PQ, PA](l.m, topic, l.serve)
	l.large.waiting = l.waiting
}

// ForAnswer returns the line that an answer of so many bytes takes, and so the one on which to await its turn.
func (l *Line[Q, A, PQ, PA]) ForAnswer(bytes int) *Line[Q, A, PQ, PA] {
	if l.large != nil && bytes > largeBytes {
		return l.large
	}
	return l
}

// Ask calls done once: with the answer, or with nil if none has come by the deadline.
func (l *Line[Q, A, PQ, PA]) Ask(to machine.Peer, question *Q, deadline machine.Instant, done func(*A)) {
	l.AskUntil(to, question, By(deadline), done)
}

// AskUntil is Ask with a deadline that may move.
func (l *Line[Q, A, PQ, PA]) AskUntil(to machine.Peer, question *Q, until Until, done func(*A)) {
	l.AskWithReports(to, question, until, nil, done)
}

// AskWithReports is AskUntil for a question whose server may answer several times. The answers for which takeReport
// returns true are only reports, and the wait goes on.
func (l *Line[Q, A, PQ, PA]) AskWithReports(
	to machine.Peer, question *Q, until Until, takeReport func(*A) bool, done func(*A),
) {
	l.lastID++
	id, p := l.lastID, &pending[A]{to: to, done: done, takeReport: takeReport}
	l.waiting[id] = p
	p.timeout.set(l.m, l.deadlines, until, func() { l.settle(id, nil) })
	part := &callpb.Part{Id: id, Body: codec.Encode(PQ(question))}
	packet := l.room(to, part)
	packet.Questions = append(packet.Questions, part)
}

// GiveUp ends the waits for a peer's answers, and for room to send to it, now, as the deadlines would later.
func (l *Line[Q, A, PQ, PA]) GiveUp(on machine.Peer) {
	for _, id := range slices.Sorted(maps.Keys(l.waiting)) {
		if p := l.waiting[id]; p != nil && p.to == on {
			l.settle(id, nil)
		}
	}
	l.queue(on).dismiss()
}

func (l *Line[Q, A, PQ, PA]) settle(id uint64, answer *A) {
	p := l.waiting[id]
	if p == nil || answer != nil && p.takeReport != nil && p.takeReport(answer) {
		return
	}
	delete(l.waiting, id)
	p.timeout.cancel()
	p.done(answer)
}

func (l *Line[Q, A, PQ, PA]) queue(to machine.Peer) *queue {
	q := l.queues[to]
	if q == nil {
		q = &queue{to: to}
		q.throttle = machine.NewThrottle(l.m, l.gap(to), func() { l.flush(q) })
		l.queues[to] = q
	}
	return q
}

// gap shrinks within a region while cores are to spare. A write that a follower passes to its leader waits for it twice.
func (l *Line[Q, A, PQ, PA]) gap(to machine.Peer) time.Duration {
	switch {
	case to.Site == l.m.Self().Site:
		return min(nearGap, machine.Gap(nearGap, 1, l.m.Spare()))
	case l.Patient:
		return max(farGap, machine.Gap(farGap, 1, l.m.Spare()))
	default:
		return farGap
	}
}

// room returns the packet that a part should join.
func (l *Line[Q, A, PQ, PA]) room(to machine.Peer, part *callpb.Part) *callpb.Packet {
	q, size := l.queue(to), len(part.Body)+partBytes
	// A window holds several packets, so that room comes a little at a time and not once in a round trip.
	if q.size > 0 && (q.size+size > packetBytes || q.window != nil && q.size >= q.window.bytes/4) {
		l.flush(q)
	}
	q.size += size
	q.throttle.Kick()
	return q.open()
}

// open sees that there is a packet to send, though it may stay empty.
func (q *queue) open() *callpb.Packet {
	if q.packet == nil {
		q.packet = &callpb.Packet{}
	}
	return q.packet
}

func (l *Line[Q, A, PQ, PA]) flush(q *queue) {
	if q.packet == nil {
		return
	}
	// A mere acknowledgement has no number, or two peers could acknowledge each other's for ever.
	if q.packet.Acknowledged = q.received; q.window != nil && (q.size > 0 || q.packet.Urgent) {
		q.packet.Number, q.packet.Urgent = q.window.launch(q.size, q.packet.Urgent, l.m.Now())
	}
	if l.detours != nil && len(q.packet.Questions) > 0 {
		l.detours.want(q.to)
	}
	if packet := codec.Encode(q.packet); l.detours == nil || !l.detours.carry(q.to, packet) {
		l.m.Send(q.to, l.topic, packet)
	}
	q.packet, q.size, q.throttle.Gap = nil, 0, l.gap(q.to)
}

// hear does the part of receiving a packet that concerns the windows, on both sides.
func (l *Line[Q, A, PQ, PA]) hear(q *queue, packet *callpb.Packet) {
	if packet.Number != 0 {
		q.received = packet.Number
	}
	if packet.Urgent {
		q.open()
		q.throttle.Kick()
	}
	if q.window != nil && packet.Acknowledged != 0 {
		q.window.acknowledge(packet.Acknowledged, l.m.Now())
		l.giveTurns(q)
	}
}

func (l *Line[Q, A, PQ, PA]) receive(from machine.Sender, body []byte) {
	if l.detours != nil {
		l.detours.heard(from.Peer)
	}
	l.take(from, body)
}

// take handles a packet, whichever way it came.
func (l *Line[Q, A, PQ, PA]) take(from machine.Sender, body []byte) {
	var packet callpb.Packet
	if !l.decoded(from, packet.UnmarshalVTUnsafe(body)) {
		return
	}
	if packet.Number != 0 || packet.Acknowledged != 0 {
		l.hear(l.queue(from.Peer), &packet)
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
				packet := l.ForAnswer(len(part.Body)).room(from.Peer, part)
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
