package call

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/call/callpb"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
)

// Any message will do as a question and as an answer.
type note = callpb.Part

var (
	asker  = machine.Peer{Site: machine.East, Address: "asker"}
	server = machine.Peer{Site: machine.East, Address: "server"}
)

// start runs a machine that answers each question with itself, after a pause.
func start(w *sim.World, at machine.Peer, pause func() time.Duration) (*sim.Machine, *Line[note, note, *note, *note]) {
	m := w.Start(at.Address, at, 0)
	return m, NewLine(m, machine.TopicCall, func(_ machine.Sender, question *note, answer func(*note)) {
		m.After(pause(), func() { answer(question) })
	})
}

func atOnce() time.Duration { return 0 }

func TestEachQuestionEndsOnceWithItsOwnAnswerOrAtItsDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := sim.NewWorld(rapid.Uint64().Draw(t, "seed"))
		loss := rapid.SampledFrom([]float64{0, 0.3}).Draw(t, "loss")
		w.Blocked = func(_, _ machine.Peer) bool { return w.Rand.Float64() < loss }
		const slowest = 200 * time.Millisecond
		start(w, server, func() time.Duration { return w.Between(0, slowest) })
		m, line := start(w, asker, atOnce)
		ended := make([]int, rapid.IntRange(1, 50).Draw(t, "questions"))
		for i := range ended {
			timeout := w.Between(0, 2*slowest)
			deadline := m.Now().Add(timeout)
			line.Ask(server, &note{Id: uint64(i)}, deadline, func(answer *note) {
				ended[i]++
				due := loss == 0 && timeout > slowest+5*time.Millisecond
				if answer == nil && (due || m.Now() < deadline) || answer != nil && answer.Id != uint64(i) || m.Now().Sub(deadline) > 21*time.Millisecond {
					t.Fatalf("question %d ended with %v, %v after its deadline", i, answer, m.Now().Sub(deadline))
				}
			})
			w.Run(w.Between(0, time.Millisecond))
		}
		w.Run(time.Second)
		for i, times := range ended {
			if times != 1 {
				t.Fatalf("question %d ended %d times", i, times)
			}
		}
	})
}

func TestAnAnswerToAnEarlierBootIsNotTaken(t *testing.T) {
	w := sim.NewWorld(1)
	start(w, server, func() time.Duration { return time.Second })
	var got *note
	for bootID := range uint64(2) {
		m, line := start(w, asker, atOnce)
		line.Ask(server, &note{Id: bootID}, m.Now().Add(time.Minute), func(answer *note) { got = answer })
		w.Run(100 * time.Millisecond)
	}
	if w.Run(2 * time.Second); got.GetId() != 1 {
		t.Fatalf("the second boot was answered %v", got)
	}
}

func TestQuestionsSharePacketsOfBoundedSize(t *testing.T) {
	for size, want := range map[int]int{10: 1, packetBytes / 4: 10} {
		w, packets := sim.NewWorld(1), 0
		w.Sent = func(_ machine.Sender, _ machine.Peer, _ machine.Topic, _ []byte) { packets++ }
		m, line := start(w, asker, atOnce)
		for range 30 {
			line.Ask(server, &note{Body: make([]byte, size)}, m.Now().Add(time.Second), func(*note) {})
		}
		if w.Run(0); packets != want {
			t.Errorf("30 questions of %d bytes went at once in %d packets, want %d", size, packets, want)
		}
	}
}

func FuzzPacket(f *testing.F) {
	part := &callpb.Part{Id: 1, Body: codec.Encode(&note{Id: 2})}
	f.Add(codec.Encode(&callpb.Packet{Questions: []*callpb.Part{part}, Answers: []*callpb.Part{part}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		w := sim.NewWorld(1)
		start(w, server, atOnce)
		m, line := start(w, asker, atOnce)
		m.Send(server, machine.TopicCall, body)
		w.Run(time.Second)
		var got *note
		line.Ask(server, &note{Id: 7}, m.Now().Add(time.Second), func(answer *note) { got = answer })
		if w.Run(time.Second); got.GetId() != 7 {
			t.Fatalf("the next question was answered %v", got)
		}
	})
}

// The path carries 8 MiB a second. Whatever the flood has sent is in front of the neighbour's question.
func TestAFloodWaitsAtItsSenderAndStillFillsThePath(t *testing.T) {
	w := sim.NewWorld(1)
	var busyUntil time.Duration
	w.Sent = func(from machine.Sender, _ machine.Peer, _ machine.Topic, body []byte) {
		if from.Peer == asker {
			busyUntil = max(busyUntil, w.Now()) + time.Duration(len(body))*time.Second/(8<<20)
		}
	}
	w.Delay = func(from, _ machine.Peer) time.Duration {
		if from == asker {
			return busyUntil - w.Now() + 35*time.Millisecond
		}
		return 35 * time.Millisecond
	}
	NewLine(w.Start(server.Address, server, 0), machine.TopicCall, func(_ machine.Sender, _ *note, answer func(*note)) { answer(&note{}) })
	m, line := start(w, asker, atOnce)
	served := 0
	for i := range 8 << 10 {
		line.AskInTurn(server, quota.AccountOf("hog", fmt.Sprint(i)), &note{Body: make([]byte, 8<<10)}, m.Now().Add(time.Minute), func(*note) { served++ })
	}
	for range 8 {
		answered := false
		line.AskInTurn(server, quota.AccountOf("shop", "acme"), &note{}, m.Now().Add(200*time.Millisecond), func(a *note) { answered = a != nil })
		if w.Run(500 * time.Millisecond); !answered {
			t.Fatalf("the neighbour had no answer in 200 ms, with %v of the flood on the path", busyUntil-w.Now())
		}
	}
	if most := 4 << 10; served < most*8/10 {
		t.Errorf("the flood had %d answers, and the path could have carried %d", served, most)
	}
}

func TestAWindowThatWasLostOpensAgain(t *testing.T) {
	w := sim.NewWorld(1)
	start(w, server, atOnce)
	m, line := start(w, asker, atOnce)
	w.Blocked = func(_, _ machine.Peer) bool { return true }
	for range 100 {
		line.AskInTurn(server, quota.Account{}, &note{Body: make([]byte, 8<<10)}, m.Now().Add(time.Second), func(*note) {})
	}
	w.Run(2 * time.Second)
	if !line.queues[server].waiting.Empty() {
		t.Error("questions that have expired still have their places")
	}
	w.Blocked = nil
	answered := false
	line.AskInTurn(server, quota.Account{}, &note{}, m.Now().Add(time.Second), func(a *note) { answered = a != nil })
	if w.Run(time.Second); !answered {
		t.Error("a question after the heal had no answer")
	}
}
