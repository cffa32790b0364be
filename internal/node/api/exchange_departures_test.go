package api

import (
	"net"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

func TestANodeThatIsShortOfPacketsSendsOneForEachThatItGets(t *testing.T) {
	const gap, sent, queued = 4 * time.Millisecond, machine.Instant(time.Second), machine.Instant(2 * time.Second)
	for name, test := range map[string]struct {
		change func(*exchange)
		due    machine.Instant
	}{
		"a batch's reads":        {func(*exchange) {}, 0},
		"a late read":            {func(e *exchange) { e.asked = false }, queued.Add(2 * gap)},
		"a lone caller's":        {func(e *exchange) { e.asked, e.overlapping = false, false }, 0},
		"one at a quiet node":    {func(e *exchange) { e.asked, e.readGap = false, sparingGap/2 }, 0},
		"one at a stopping node": {func(e *exchange) { e.asked, e.closing = false, true }, 0},
		"one among many clients": {func(e *exchange) { e.asked, e.readGap = false, time.Hour }, queued.Add(longestHold)},
		"a read beside a write":  {func(e *exchange) { e.openChanges = 1 }, queued.Add(2 * gap)},
		"many reads beside one":  {func(e *exchange) { e.openChanges, e.queued = 1, ampleAnswers }, 0},
		"a round's writes":       {func(e *exchange) { e.openChanges, e.small[0].changes = 2, 1 }, 0},
		"the next round's": {
			func(e *exchange) { e.openChanges, e.small[0].changes, e.asked = 2, 1, false }, sent.Add(gap),
		},
		"the last that are owed": {
			func(e *exchange) { e.openChanges, e.small[0].changes, e.asked, e.open = 1, 1, false, 1 }, 0,
		},
	} {
		e := &exchange{small: []*parcel{{}}, queued: 1, open: 100, departures: departures{
			readGap: gap, writeGap: gap, queuedAt: queued, lastSent: sent, complete: true, asked: true, overlapping: true,
		}}
		test.change(e)
		if due := e.due(); due != test.due {
			t.Errorf("%s: due at %v, and not %v", name, due, test.due)
		}
	}
}

func TestABatchThatOutlivesItsStreamPlansNoDeparture(t *testing.T) {
	s, _ := start(t, &script{})
	socket, _ := net.Pipe()
	from := s.connections.Open(socket)
	defer from.Close()
	e := &exchange{server: s, small: []*parcel{newParcel(from)}, queued: 1, open: 2, wake: make(chan struct{}, 1)}
	e.readGap, e.overlapping = time.Hour, true
	e.dropAnswers()
	if e.hurry(); len(e.wake) > 0 || e.alarmAt != 0 {
		t.Error("answers that were dropped are to be sent")
	}
}
