package simulation

import (
	"log/slog"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

func logUpTo(end uint64) *ownership.Log {
	return &ownership.Log{End: end, Spans: []*ownership.Span{{First: 1, Incarnation: 7}}}
}

// East has lost disks and had copies. It acknowledges its fifth entry at 10 s. At 20 s West reports a lag of 1 s.
func TestLagMayLeaveOutOnlyAWriteThatItsOwnLogWentOnWithout(t *testing.T) {
	const s = time.Second
	writer, successor := branch{history: 1, raftTerm: 3}, branch{history: 2, raftTerm: 3}
	for name, c := range map[string]struct {
		// inboxEnds is what West's replicas had during the call, in turn.
		inboxEnds []uint64
		// leader was seen without the write at that time.
		leader   branch
		seen     time.Duration
		term     uint64
		writesOn bool
		under    mandate
		wrong    bool
	}{
		"West had it for a part of the call":  {inboxEnds: []uint64{4, 5, 4}},
		"East's log has it":                   {wrong: true},
		"East's log went on without it":       {leader: successor, seen: 19 * s},
		"East's log has had it back since":    {leader: successor, seen: 15 * s, wrong: true},
		"only a replaced leader lacks it":     {leader: branch{history: 1, raftTerm: 2}, seen: 19 * s, wrong: true},
		"only a copy of the writer lacks it":  {leader: writer, seen: 19 * s, wrong: true},
		"the writer was re-seeded without it": {leader: writer, seen: 19 * s, term: 9},
		"copies lack it, and originals write": {leader: successor, seen: 19 * s, writesOn: true, wrong: true},
		"the originals are brought back":      {leader: successor, seen: 19 * s, writesOn: true, under: mandate{term: 9}},
	} {
		t.Run(name, func(t *testing.T) {
			r, log := drawRun(1, slog.DiscardHandler), logName{pb.East, 0}
			r.rifts = []*rift{{}}
			r.truth.disksLost[pb.East] = 12 * s
			r.truth.heard[pb.West] = 20 * s
			write := func(offset uint64, at time.Duration) *written {
				position := ownership.Position{Origin: pb.East, Incarnation: 7, Offset: offset}
				return &written{Position: position, by: &history.Call{Start: at, End: at}, in: writer}
			}
			w, had := write(5, 10*s), inboxes{}
			r.truth.written[log] = []*written{w}
			if c.seen != 0 {
				w.seeLeader(c.seen, c.leader, &ownership.ShardState{Term: c.term, Outbox: logUpTo(4)})
			}
			for _, end := range c.inboxEnds {
				had.add(0, logUpTo(end))
			}
			r.checkLag(&history.Call{Start: 20 * s, End: 20 * s, Region: pb.West}, 1, had)
			if c.writesOn {
				later := write(6, 21*s)
				later.under = c.under
				r.checkOmissions(log, later)
			}
			if (len(r.errs) > 0) != c.wrong {
				t.Errorf("the check found %v", r.errs)
			}
		})
	}
}
