package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const lagProbesRemembered = 128

// A lag probe says that a log had got no further than an entry at an instant. Lag is the age of the newest
// lag probe of the peer shard's log that the inbox has reached: true while a backlog drains, and growing when the
// link is dead even if nobody writes.
//
// A lag probe stays true whatever happens later, so any replica may pass one to any other (lag_probes.go), and the
// newest wins. Each passing can only age it. No calendar and no disk can say how long a process was
// away, so lag probes live in running processes alone, and a replica that has reached none does not know its lag.
type lagProbe struct {
	incarnation, end uint64
	// at is on this process's clock, perhaps from before it started. It is zero for no lag probe.
	at machine.Instant
}

func lagProbeOf(log *ownership.Log, at machine.Instant) lagProbe {
	return lagProbe{log.Head().Incarnation, log.End, at}
}

func (m lagProbe) in(log *ownership.Log) bool { return log.Has(m.incarnation, m.end) }

func (m lagProbe) newerThan(other lagProbe) bool {
	return m.at != 0 && (other.at == 0 || m.at > other.at)
}

func (m lagProbe) encode() *mirrorpb.LagProbe {
	if m.at == 0 {
		return nil
	}
	return &mirrorpb.LagProbe{Incarnation: m.incarnation, End: m.end, At: int64(m.at)}
}

// A dating ties a message to this process's clock, which read at least ours when the sender's read
// theirs. So a message that was held up, by TCP or in a frozen process, is never taken for news.
type dating struct{ theirs, ours machine.Instant }

func (d dating) decode(m *mirrorpb.LagProbe) lagProbe {
	if m == nil || d.ours == 0 {
		return lagProbe{}
	}
	return lagProbe{m.Incarnation, m.End, d.ours.Add(machine.Instant(m.At).Sub(d.theirs))}
}

// A trail is the lag probes of one log, as far as they concern the region that receives it.
type trail struct {
	reached lagProbe
	ahead   []lagProbe // by rising end and time
}

// add notes a lag probe, given the receiver's inbox.
func (t *trail) add(m lagProbe, inbox *ownership.Log) {
	t.advance(inbox)
	switch n := len(t.ahead); {
	case !m.newerThan(t.reached):
	case m.in(inbox):
		t.reached = m
	case n == 0 || m.at >= t.ahead[n-1].at:
		t.await(m)
	}
}

func (t *trail) await(m lagProbe) {
	n := len(t.ahead)
	for n > 0 && t.ahead[n-1].end >= m.end {
		n--
	}
	if n == lagProbesRemembered {
		n /= 2
		for i := range n {
			t.ahead[i] = t.ahead[2*i]
		}
	}
	t.ahead = append(t.ahead[:n], m)
}

func (t *trail) advance(inbox *ownership.Log) {
	for ; len(t.ahead) > 0 && t.ahead[0].end <= inbox.End; t.ahead = t.ahead[1:] {
		if m := t.ahead[0]; m.newerThan(t.reached) && m.in(inbox) {
			t.reached = m
		}
	}
}

// lag returns the age of the newest lag probe that the inbox has reached, allowing for a clock that is 1%
// slow. It asks the inbox each time, since a re-seed replaces it.
func (t *trail) lag(inbox *ownership.Log, now machine.Instant) time.Duration {
	t.advance(inbox)
	if t.reached.at == 0 || !t.reached.in(inbox) {
		return pb.UnknownLag
	}
	age := now.Sub(t.reached.at)
	return age + age/99
}
