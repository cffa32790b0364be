package sim

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

func TestEventsRunInOrder(t *testing.T) {
	w := NewWorld(1)
	var ran []time.Duration
	for i := range 1000 {
		at := w.Between(0, 50)
		w.After(at, func() { ran = append(ran, at*1000+time.Duration(i)) })
	}
	w.Run(time.Second)
	if len(ran) != 1000 || !slices.IsSorted(ran) {
		t.Fatalf("%d events ran, in the order %v", len(ran), ran)
	}
}

func TestOnlyABrokenConnectionReorders(t *testing.T) {
	w := NewWorld(1)
	from := w.Start("a", machine.Peer{Site: machine.East, Address: "a"}, 0)
	to := w.Start("b", machine.Peer{Site: machine.East, Address: "b"}, 0)
	var got []byte
	to.Handle(machine.TopicRaft, func(_ machine.Sender, body []byte) { got = append(got, body...) })
	send := func(body string, delay time.Duration) {
		w.Delay = func(_, _ machine.Peer) time.Duration { return delay }
		from.Send(to.Self().Peer, machine.TopicRaft, []byte(body))
	}

	send("1", time.Minute)
	send("2", time.Millisecond)
	from.Reconnect()
	send("3", time.Millisecond)
	w.Run(time.Hour)
	if string(got) != "312" {
		t.Fatalf("the messages arrived as %s", got)
	}
}
