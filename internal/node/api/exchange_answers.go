package api

import (
	"io"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A message takes no further answer once it has this much, well under gRPC's usual limit.
	messageBytes = 1 << 20
	// The goroutine that receives sends a message itself if it has less than this.
	lightParcelBytes = messageBytes / 4
)

var (
	errUnread      = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the client stopped reading its answers")
	errAllAnswered = pb.Errorf(pb.Code_CODE_UNAVAILABLE, frames.AllAnswered)
)

func (e *exchange) refuse(id uint64, refusal *pb.Error) {
	response := refusal.Response()
	response.Id = id
	e.enqueue(answer{Response: response, size: response.SizeVT()})
}

func (e *exchange) enqueue(a answer) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ended {
		a.release()
		return
	}
	queue := &e.small
	if a.size >= bulkyAnswer {
		queue = &e.bulky
	}
	if len(*queue) == 0 || a.size >= messageBytes || len((*queue)[len(*queue)-1].encoded) >= messageBytes {
		*queue = append(*queue, e.newParcel())
		if e.attended && queue == &e.small { // It is likely to be as large as the last, and would be copied as it grew.
			(*queue)[len(*queue)-1].grow(min(e.lastBytes, mostQueuedBytes))
		}
	}
	(*queue)[len(*queue)-1].add(a)
	e.queued++
	if e.queued == 1 {
		e.queuedAt = e.server.now()
	}
	switch {
	case e.attended || e.roundEnding:
	case a.toWrite || e.server.config.Upstream != nil: // A gateway's answers come in rounds too, one for each packet from a node.
		e.roundEnding = true
		e.server.config.Backend.Soon(e.mailbox.endRound)
	default:
		e.plan()
	}
}

// newParcel begins a message with the node's advice to its clients.
func (e *exchange) newParcel() *parcel {
	s := e.server
	e.readGap, e.writeGap = s.readers.asked(), s.writers.asked()
	p := newParcel(e.from).advise(e.readGap, e.writeGap, s.config.Backend.Behind())
	if s.writers.fillMachine(s.now()) {
		p.addNumber(busyField, 1)
	}
	if s.config.Backend.CutOff() {
		p.addNumber(noNodesField, 1)
	}
	return p
}

// endRound notes that the backend has given all the answers that it had together.
func (e *exchange) endRound() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.roundEnding = false
	e.hurry()
}

// A batch that keeps its stream from receiving for slowBatch has other goroutines read for slowFactor times as long.
const (
	slowBatch  = 4 * turnTime
	slowFactor = 8
)

// submit starts the requests of one message. endTurn must follow.
//
// The goroutine that received them makes their reads if no others wait (at_once.go). Over plain frames it also
// sends the answers, so that no other thread is woken. It does not if there are writes, since a large commit takes
// milliseconds to hand to the backend, and the answers to earlier writes should not wait for that.
//
// A read is never cut short, and the stream's next requests wait behind it. From a slow disk, one read at a time
// could not keep up with them. So after a slow batch the reads go to other goroutines, where they overlap.
func (e *exchange) submit(m message) {
	if len(m.batches)+len(m.reads) == 0 {
		return
	}
	arrived, onlyReads := e.server.now(), !slices.ContainsFunc(m.batches, (*batch).hasWrites)
	if onlyReads {
		e.server.readers.noteBatch(&e.readBatches, arrived)
	} else {
		e.server.writers.noteBatch(&e.writeBatches, arrived)
		e.wroteAt = arrived
	}
	if _, plain := e.wire.(*frameWire); plain && onlyReads {
		e.attend()
	}
	if arrived.Sub(e.turnBegan) > catchUpTime/2 { // It has been idle, or paused.
		e.behindSince = 0
	}
	e.turnBegan = arrived
	for _, b := range m.batches {
		e.start(b)
	}
	for _, group := range m.reads {
		e.payFor(group.caller)
		if others := e.readAtOnce(group, arrived); others != nil {
			e.start(others)
		}
	}
	if len(m.reads) > 0 {
		e.worked()
	}
	e.noteIfSlow()
}

func (e *exchange) noteIfSlow() {
	if now := e.server.now(); now.Sub(e.turnBegan) > slowBatch {
		e.slowUntil = now.Add(slowFactor * now.Sub(e.turnBegan))
	}
}

// attend keeps answers in the queue for endTurn.
func (e *exchange) attend() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.attended = true
}

// nextTurn may send the answers so far, and waits for another turn, unless the stream's next message may not wait for that.
// It reports whether it did.
func (e *exchange) nextTurn() bool {
	plain, is := e.wire.(*frameWire)
	if !is || !e.attended || !e.mayKeepWaiting(plain.moreHasArrived()) {
		return false
	}
	e.noteIfSlow()
	if e.maySendTogether() {
		e.turn.End()
	} else {
		e.endTurn()
		e.attend()
	}
	began := e.from.Begin(e.turn)
	e.turnBegan = e.server.now()
	return began
}

// maySendTogether reports whether the answers so far should wait for those of the next turn, to spare a packet.
func (e *exchange) maySendTogether() bool {
	bytes := e.queuedBytes()
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.readGap >= sparingGap && e.openChanges == 0 && bytes < mostQueuedBytes/2
}

// A stream that has brought no write for readOnlyTime may fall behind for catchUpTime before its reads are spread over
// other goroutines. Any pause of the machine leaves it behind for a moment, and one goroutine catches up more cheaply.
const (
	readOnlyTime = time.Second
	catchUpTime  = 10 * turnTime
)

// mayKeepWaiting takes whether the stream's next message has begun to arrive.
func (e *exchange) mayKeepWaiting(behind bool) bool {
	now := e.server.now()
	switch {
	case !behind:
		e.behindSince = 0
		return true
	case e.behindSince == 0:
		e.behindSince = now
	}
	return now.Sub(e.behindSince) < catchUpTime && (e.wroteAt == 0 || now.Sub(e.wroteAt) > readOnlyTime)
}

// start gives a batch what is left of the stream's turn.
func (e *exchange) start(b *batch) {
	e.payFor(b.caller)
	if !b.needsDisk && e.turnBegan >= e.slowUntil && e.server.now().Sub(e.turnBegan) < turnTime {
		b.submit(e.turn)
	} else {
		b.submit(nil)
	}
}

// queuedBytes returns about how much of answers waits to be sent.
func (e *exchange) queuedBytes() (bytes int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, queue := range [...][]*parcel{e.small, e.bulky} {
		if len(queue) > 0 {
			bytes += (len(queue)-1)*messageBytes + len(queue[len(queue)-1].encoded)
		}
	}
	return bytes
}

// endTurn ends the stream's turn, and sends the answers that were kept for that.
func (e *exchange) endTurn() {
	e.turn.End() // The client may not be reading.
	if !e.attended {
		return
	}
	e.mu.Lock()
	e.attended = false
	light := len(e.small) == 1 && len(e.bulky) == 0 && len(e.small[0].encoded) < lightParcelBytes &&
		e.heldUntil() == 0 && e.sending.TryLock()
	if !light {
		e.hurry()
	}
	e.mu.Unlock()
	if light {
		e.sendAndUnlock()
	}
}

func (e *exchange) sendAndUnlock() {
	defer e.sending.Unlock()
	if err := e.sendMessage(); err != nil {
		e.end(err)
	}
}

// worked notes that a batch has been submitted.
func (e *exchange) worked() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.working--
	e.hurry()
}

// sendMessage sends the head of the queue. It returns an error once the stream has nothing more to do.
func (e *exchange) sendMessage() error {
	if p := e.take(); p != nil {
		p.handOver()
		// A credential revoked while its requests waited gets no answers to them.
		if _, refusal, mustEnd := e.caller(); mustEnd {
			p.Put(nil)
			return refusal
		}
		e.stuck.Reset(limits.TransferTime)
		err := e.wire.send(p)
		e.stuck.Stop()
		if err != nil {
			return err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.open -= e.leaving
	e.openChanges -= e.leavingChanges
	e.leaving, e.leavingChanges = 0, 0
	signal(e.room)
	switch {
	case e.ended:
		return io.EOF
	case e.closing && e.open == 0:
		// A request is open before it is admitted, and a server that is stopping admits none. So none can start from here on.
		return errAllAnswered
	}
	return nil
}

// take returns the next message, which is empty for the answer to a ping, and nil if none is due.
func (e *exchange) take() *parcel {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.depart()
	ponged, queue := e.ponged, &e.small
	if len(e.small) == 0 || e.bulkyNext && len(e.bulky) > 0 {
		queue = &e.bulky
	}
	e.ponged, e.bulkyNext = false, queue == &e.small
	switch {
	case len(*queue) > 0:
	case ponged:
		return e.newParcel().from(&e.server.config)
	default:
		return nil
	}
	p := (*queue)[0]
	if queue == &e.small {
		e.lastBytes = len(p.encoded)
	}
	*queue, e.queued = slices.Delete(*queue, 0, 1), e.queued-p.answers
	e.leaving, e.leavingChanges = p.answers, p.changes
	if e.queued > 0 {
		signal(e.wake)
	}
	return p
}
