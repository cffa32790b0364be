package process

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tidewell.dev/homeport/internal/machine"
)

func TestTimersComeOutInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap timers
		var model []timer
		var ran uint64
		for i, at := range rapid.SliceOf(rapid.Int64Range(-8, 20)).Draw(t, "instants, or takes if negative") {
			if at >= 0 {
				heap.add(machine.Instant(at), func() { ran = uint64(i) })
				model = append(model, timer{at: machine.Instant(at), sequence: uint64(i)})
				slices.SortStableFunc(model, func(a, b timer) int { return int(a.at - b.at) })
			} else if len(model) > 0 {
				at := heap.next()
				if heap.take()(); at != model[0].at || ran != model[0].sequence {
					t.Fatalf("took timer %d at %d, want %d at %d", ran, at, model[0].sequence, model[0].at)
				}
				model = model[1:]
			}
		}
	})
}

func TestTimersAreNeverEarly(t *testing.T) {
	p := start(t, "east-0", machine.East)
	var rung sync.WaitGroup
	p.Call(func() {
		p.After(time.Hour, func() { t.Error("an hour's timer rang") })
	})
	for _, d := range []time.Duration{30 * time.Millisecond, 0, 100 * time.Microsecond, 5 * time.Millisecond, -time.Second} {
		rung.Add(1)
		p.Call(func() {
			set := p.Now()
			p.After(d, func() {
				if waited := p.Now().Sub(set); waited < d {
					t.Errorf("a timer of %v rang after %v", d, waited)
				}
				rung.Done()
			})
		})
	}
	rung.Wait()
}

func TestSoonRunsAfterWhatHasArrived(t *testing.T) {
	p := start(t, "east-0", machine.East)
	var order []string
	note := func(s string) func() { return func() { order = append(order, s) } }
	p.Call(func() {
		p.Post(func() { p.Soon(note("soon")) })
		p.Post(note("first"))
		p.Post(note("second"))
	})
	p.Call(func() {})
	p.Call(func() {})
	if want := []string{"first", "second", "soon"}; !slices.Equal(order, want) {
		t.Errorf("ran %v, want %v", order, want)
	}
}

func TestEventsAndTimersDoNotStarveEachOther(t *testing.T) {
	p := start(t, "east-0", machine.East)
	var again, tick func()
	again = func() { p.Soon(again) }
	tick = func() { p.After(0, tick) }
	p.Post(again)
	p.Post(tick)
	rang := make(chan struct{})
	p.Call(func() { p.After(time.Millisecond, func() { close(rang) }) })
	<-rang
}

func TestAHeartbeatOvertakesABacklogOfCallers(t *testing.T) {
	p := start(t, "east-0", machine.East)
	served, servedFirst := 0, make(chan int, 1)
	p.Call(func() {
		p.Handle(machine.TopicHeartbeat, func(machine.Sender, []byte) { servedFirst <- served })
		p.Post(func() { p.Send(p.self.Peer, machine.TopicHeartbeat, nil) })
		for range 200 {
			p.Post(func() { time.Sleep(callersTime); served++ })
		}
	})
	if n := <-servedFirst; n > 100 {
		t.Errorf("it waited for %d of 200 callers, each of which takes a whole turn's time", n)
	}
	p.Call(func() {})
	if served != 200 {
		t.Errorf("a later call overtook %d callers", 200-served)
	}
}

func TestCallersWaitWhileTheLoopIsLate(t *testing.T) {
	p := start(t, "east-0", machine.East)
	went := make(chan struct{})
	p.Call(func() {}) // Nothing is expected of it before its first turn.
	p.Call(func() {
		time.Sleep(longestRest + 2*mostLateness)
		go func() { p.YieldToLoop(); close(went) }()
		select {
		case <-went:
			t.Error("a caller went on")
		case <-time.After(mostLateness):
		}
	})
	<-went
	p.close()
	time.Sleep(longestRest + 2*mostLateness)
	p.YieldToLoop() // A loop that has stopped is never late.
}

func TestNoPostIsLost(t *testing.T) {
	p := start(t, "east-0", machine.East)
	var callers sync.WaitGroup
	count := 0
	for range 4 {
		callers.Go(func() {
			for range 5000 {
				p.Call(func() { count++ })
			}
		})
	}
	if callers.Wait(); count != 20000 {
		t.Errorf("%d of 20000 posts ran", count)
	}
}

func TestBlockedWorkHoldsUpNothingElse(t *testing.T) {
	p := start(t, "east-0", machine.East)
	const jobs = 3 * keptWorkers
	var all, done sync.WaitGroup
	all.Add(jobs)
	done.Add(jobs)
	p.Call(func() {
		for range jobs {
			p.Go(func() { all.Done(); all.Wait() }, done.Done)
		}
	})
	done.Wait()
}

// A write is acknowledged from the done of its sync.
func TestDoneWaitsForWork(t *testing.T) {
	p := start(t, "east-0", machine.East)
	worked, seen := false, make(chan bool, 1)
	p.Call(func() {
		p.Go(func() { p.Call(func() { worked = true }) }, func() { seen <- worked })
	})
	if !<-seen {
		t.Error("done ran while the work was still under way")
	}
}

// BenchmarkTimer reports how late a timer of 200 µs rings in a process with nothing else to do,
// beside one of Go's own.
func BenchmarkTimer(b *testing.B) {
	const d = 200 * time.Microsecond
	p, rang := start(b, "east-0", machine.East), make(chan struct{}, 1)
	ring := func() { rang <- struct{}{} }
	for name, set := range map[string]func(){
		"alarm": func() { p.Post(func() { p.After(d, ring) }) },
		"go":    func() { p.Post(func() { time.AfterFunc(d, ring) }) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				set()
				<-rang
			}
			b.ReportMetric(float64((b.Elapsed()/time.Duration(b.N) - d).Microseconds()), "µs-late")
		})
	}
}

func TestNothingRunsAfterAFailedBeginning(t *testing.T) {
	s, failure, ran := start(t, "a", machine.East), errors.New("the disk cannot be opened"), false
	err := s.Begin(func() error {
		s.After(0, func() { ran = true })
		return failure
	})
	s.Call(func() { ran = true })
	if s.close(); !errors.Is(err, failure) || ran {
		t.Fatalf("the error is %v, and the loop ran on: %v", err, ran)
	}
}
