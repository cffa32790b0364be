package replica

import (
	"encoding/binary"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// batchBytes is the size at which a batch goes without waiting for the end of the turn.
	batchBytes = keptBufferBytes / 2
	// keptBufferBytes bounds the buffers that are used again. A new one is memory that the processor has not cached,
	// and to grow it from nothing in every round costs a leader that is catching up more than to encrypt it.
	keptBufferBytes = 512 << 10
	// commitNewsWait is the least that news of a commit waits for a round to ride with.
	commitNewsWait = time.Millisecond
)

// emptied returns a buffer to be used again, unless it is too large to keep.
func emptied(buffer []byte) []byte {
	if cap(buffer) > keptBufferBytes {
		return nil
	}
	return buffer[:0]
}

// link gathers all shards' messages to one peer into batches. What nobody waits for is put off, to save packets.
type link struct {
	batch []byte
	// urgent says that the batch goes at the end of this turn. Otherwise it goes with whatever next does, or by batchBy.
	urgent  bool
	batchBy machine.Instant

	// held has at most one append for each group, which a later one replaces or extends. Most have no entries, and only
	// tell of a commit. The others are a standby's (standby.go).
	held      []envelope
	heldOf    map[GroupID]int
	heldSince machine.Instant
	heldBytes int

	timerAt machine.Instant // of the earliest timer that is set, or zero
	standby
}

// send has a message go at the end of the turn, after all that is held of its group.
func (p *peer) send(e envelope) {
	if !p.Heard() {
		return
	}
	if e.group == DirectoryGroup {
		// Each renewal of the lease needs a quorum of the directory, so its messages never queue behind shards' entries.
		p.host.m.Send(p.Address(), machine.TopicLeaseRaft, appendEnvelope(binary.BigEndian.AppendUint64(nil, p.BootID()), e))
		return
	}
	p.add(p.joinHeld(e))
	p.urgent = true
	p.flushIfLarge()
}

// sendLater is send for a message that nobody waits for.
func (p *peer) sendLater(e envelope) {
	switch {
	case !p.Heard() || e.group == DirectoryGroup:
		p.send(e)
		return
	case e.message.GetType() == raftpb.MsgApp:
		p.hold(p.joinHeld(e))
	default:
		p.add(p.joinHeld(e))
	}
	p.flushIfLarge()
}

func (p *peer) add(e envelope) {
	if len(p.batch) == 0 {
		p.batch = binary.BigEndian.AppendUint64(p.batch, p.BootID())
		p.batchBy = p.host.m.Now().Add(lumpTime)
	}
	p.batch = appendEnvelope(p.batch, e)
	p.acks.noteAdded(e)
}

func (p *peer) hold(e envelope) {
	if len(p.held) == 0 {
		p.heldSince = p.host.m.Now()
	}
	if p.heldOf == nil {
		p.heldOf = map[GroupID]int{}
	}
	if i, has := p.heldOf[e.group]; has {
		p.held[i] = e
	} else {
		p.heldOf[e.group] = len(p.held)
		p.held = append(p.held, e)
	}
}

// joinHeld takes out the append that is held for a message's group, and returns one message that says all that both do.
// If there is no such message it adds the append to the batch, so that a group's messages stay in order.
func (p *peer) joinHeld(e envelope) envelope {
	i, has := p.heldOf[e.group]
	if !has || p.held[i].message == nil {
		return e
	}
	earlier := p.held[i]
	p.held[i].message = nil
	appends := e.message.GetType() == raftpb.MsgApp
	switch {
	case appends && len(earlier.message.Entries) == 0:
		return e
	case appends && e.continues(earlier):
		earlier.message.Entries = append(earlier.message.Entries, e.message.Entries...)
		earlier.message.Commit = e.message.Commit
		return earlier
	default:
		p.add(earlier)
		p.urgent = true
		return e
	}
}

// continues reports whether an append begins where another of the same leader ends.
func (e envelope) continues(earlier envelope) bool {
	m, before := e.message, earlier.message
	return m.GetTerm() == before.GetTerm() && m.GetIndex() == before.GetIndex()+uint64(len(before.Entries)) &&
		e.recoveryGeneration == earlier.recoveryGeneration && e.suspectedLoss == earlier.suspectedLoss
}

func (p *peer) flushIfLarge() {
	if p.heldBytes >= batchBytes {
		p.releaseHeld()
	}
	if len(p.batch) >= batchBytes {
		p.sendBatch()
	}
}

// flushWhenDue runs at the end of each turn.
func (p *peer) flushWhenDue() {
	if len(p.batch)+len(p.held) == 0 {
		return
	}
	now, due := p.host.m.Now(), machine.Instant(math.MaxInt64)
	if len(p.held) > 0 {
		var mayRide machine.Instant
		mayRide, due = p.heldUntil(now)
		if now >= due || p.urgent && now >= mayRide {
			p.flush()
			return
		}
	}
	if p.urgent || now >= p.batchBy {
		p.sendBatch()
	}
	if len(p.batch) > 0 {
		due = min(due, p.batchBy)
	}
	if due != math.MaxInt64 && (p.timerAt == 0 || due < p.timerAt) {
		p.timerAt = due
		p.host.m.After(due.Sub(now), func() {
			if p.timerAt == due {
				p.timerAt = 0
				p.flushWhenDue()
			}
		})
	}
}

// heldUntil returns from when the appends that are held go with any other message, and when they go by themselves.
func (p *peer) heldUntil(now machine.Instant) (mayRide, due machine.Instant) {
	hedgeAt := p.hedge(now)
	switch {
	case p.takesLumps(now):
		due = p.heldSince.Add(lumpTime)
		return due.Add(-lumpTime / 4), min(due, hedgeAt)
	case p.heldBytes > 0:
		return now, now
	default:
		return now, p.heldSince.Add(max(commitNewsWait, p.host.roundTime()))
	}
}

func (p *peer) flush() {
	p.releaseHeld()
	p.sendBatch()
}

func (p *peer) releaseHeld() {
	for _, e := range p.held {
		if e.message != nil {
			p.add(e)
			p.urgent = true
		}
	}
	clear(p.heldOf)
	clear(p.held)
	p.held, p.heldBytes = p.held[:0], 0
	p.withheld.Clear()
}

func (p *peer) sendBatch() {
	if len(p.batch) > 0 {
		p.host.m.SendCopy(p.Address(), machine.TopicRaft, p.batch)
		p.batch = emptied(p.batch)
		p.acks.noteSent(p.host.m.Now())
	}
	p.urgent = false
}

func (h *Host) receiveBatch(from machine.Sender, body []byte) {
	d := codec.Decoder{Rest: body}
	p := h.peers[raftID(from.Name)]
	if p == nil || !p.Sent(from) || d.Fixed() != h.m.Self().BootID {
		return
	}
	p.NoteMessage()
	if len(d.Rest) == 0 {
		p.hearHurry()
	}
	now := h.m.Now()
	var message raftpb.Message
	for len(d.Rest) > 0 {
		e := decodeEnvelope(&d, &message)
		switch g := h.groups[e.group]; {
		case d.Bad:
			h.m.Log().Warn("dropped a malformed batch of Raft messages", "from", from.Name)
		case g == nil:
			h.reportNoReplica(p, e)
		case g.eraser.erasing:
		case g.log.hasGap():
			g.logMender.gapSearch.overhear(e.report)
		case e.report != nil:
			g.verifier.receiveReport(p, e.report)
		default:
			h.lumps.notice(e)
			p.acks.noteReceived(e, now)
			g.receive(p, e)
		}
	}
	h.lumps.cadence.noteRound(now)
}
