package replica

import (
	"encoding/binary"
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

// link gathers all shards' messages to one peer into batches.
type link struct {
	batch []byte // goes at the end of this turn
	// news has the appends with no entries, which mostly tell of a commit. They ride with the next batch, unless a
	// later append of their group says it all. If no batch comes, they go once they are due.
	news    []envelope
	newsOf  map[GroupID]int
	due     machine.Instant
	timerAt machine.Instant // of the earliest timer that is set, or zero
}

func (p *peer) send(e envelope) {
	if !p.Heard() {
		return
	}
	if e.group == DirectoryGroup {
		// Each renewal of the lease needs a quorum of the directory, so its messages never queue behind shards' entries.
		p.host.m.Send(p.Address(), machine.TopicLeaseRaft, appendEnvelope(binary.BigEndian.AppendUint64(nil, p.BootID()), e))
		return
	}
	earlier := p.takeNews(e.group)
	appends := e.message.GetType() == raftpb.MsgApp
	if appends && len(e.message.Entries) == 0 {
		p.keepNews(e)
		return
	}
	if !appends && earlier.message != nil {
		p.add(earlier) // A group's messages stay in order.
	}
	p.add(e)
	if len(p.batch) >= batchBytes {
		p.flush()
	}
}

func (p *peer) add(e envelope) {
	if len(p.batch) == 0 {
		p.batch = binary.BigEndian.AppendUint64(p.batch, p.BootID())
	}
	p.batch = appendEnvelope(p.batch, e)
}

func (p *peer) keepNews(e envelope) {
	if len(p.news) == 0 {
		p.due = p.host.m.Now().Add(max(commitNewsWait, p.host.roundTime()))
	}
	if p.newsOf == nil {
		p.newsOf = map[GroupID]int{}
	}
	p.newsOf[e.group] = len(p.news)
	p.news = append(p.news, e)
}

// takeNews returns an envelope with no message if the group has none waiting.
func (p *peer) takeNews(id GroupID) (e envelope) {
	if i, kept := p.newsOf[id]; kept {
		e = p.news[i]
		p.news[i].message = nil
	}
	return e
}

// flushWhenDue runs at the end of each turn.
func (p *peer) flushWhenDue() {
	if len(p.batch) > 0 || len(p.news) == 0 {
		p.flush()
		return
	}
	m, due := p.host.m, p.due
	if wait := due.Sub(m.Now()); wait <= 0 {
		p.flush()
	} else if p.timerAt == 0 || due < p.timerAt {
		p.timerAt = due
		m.After(wait, func() {
			if p.timerAt == due {
				p.timerAt = 0
				p.flushWhenDue()
			}
		})
	}
}

func (p *peer) flush() {
	for _, e := range p.news {
		if e.message != nil {
			p.add(e)
		}
	}
	clear(p.newsOf)
	p.news = p.news[:0]
	if len(p.batch) > 0 {
		p.host.m.SendCopy(p.Address(), machine.TopicRaft, p.batch)
		p.batch = emptied(p.batch)
	}
}

func (h *Host) receiveBatch(from machine.Sender, body []byte) {
	d := codec.Decoder{Rest: body}
	p := h.peers[raftID(from.Name)]
	if p == nil || !p.Sent(from) || d.Fixed() != h.m.Self().BootID {
		return
	}
	p.NoteMessage()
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
			g.receive(p, e)
		}
	}
}
