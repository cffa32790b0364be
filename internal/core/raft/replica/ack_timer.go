package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// longestAckTime bounds a sample, so that one stall is soon forgotten. An append that is unanswered after
	// ackLostAfter counts as that, and another is timed.
	longestAckTime = 2 * lumpTime
	ackLostAfter   = 10 * longestAckTime
	// ackSamples is about how many make up the mean.
	ackSamples = 32
	// A follower is clearly slower than another if it takes so many times as long. The standby's appends are larger,
	// so a small difference says nothing.
	clearlySlower = 1.5
)

// ackTimer measures how long a follower takes to acknowledge entries, one append at a time.
type ackTimer struct {
	mean time.Duration // zero until the first sample

	// The append that is being timed. Its last index is zero if there is none, and sentAt until it has left.
	group  GroupID
	last   uint64
	sentAt machine.Instant
}

// noteAdded takes each message that joins a batch to the follower.
func (t *ackTimer) noteAdded(e envelope) {
	if m := e.message; t.last == 0 && len(m.GetEntries()) > 0 {
		t.group = e.group
		t.last = m.GetIndex() + uint64(len(m.Entries))
	}
}

func (t *ackTimer) noteSent(now machine.Instant) {
	switch {
	case t.last == 0:
	case t.sentAt == 0:
		t.sentAt = now
	case now.Sub(t.sentAt) > ackLostAfter:
		t.sample(now)
	}
}

// noteReceived takes each message from the follower.
func (t *ackTimer) noteReceived(e envelope, now machine.Instant) {
	m := e.message
	if t.sentAt != 0 && e.group == t.group && m.GetType() == raftpb.MsgAppResp && m.GetIndex() >= t.last {
		t.sample(now)
	}
}

func (t *ackTimer) sample(now machine.Instant) {
	took := min(now.Sub(t.sentAt), longestAckTime)
	if t.mean != 0 {
		took = t.mean + (took-t.mean)/ackSamples
	}
	*t = ackTimer{mean: took}
}

func (t *ackTimer) slowerThan(other *ackTimer) bool {
	return other.mean != 0 && float64(t.mean) > clearlySlower*float64(other.mean)
}

// waiting returns for how long the append that is being timed has been unanswered.
func (t *ackTimer) waiting(now machine.Instant) time.Duration {
	if t.sentAt == 0 {
		return 0
	}
	return now.Sub(t.sentAt)
}
