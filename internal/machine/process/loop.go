package process

import (
	"math"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

// event is a function to run or, so that a message costs no closure, a message to deliver.
type event struct {
	run   func()
	from  *machine.Sender
	topic machine.Topic
	body  []byte
}

// loop takes turns. Each runs all the events that had arrived when it began, then the timers that
// are due, so neither can starve the other. The queue is bounded by those who feed it: connections
// stop reading, and the API stops admitting.
//
// One goroutine at a time takes turns: whichever found the loop asleep, until it lets the loop sleep again or hands
// it on. Usually that is the one that brought the event, since to wake another would wake a thread too.
type loop struct {
	mutex    sync.Mutex
	arrived  []event
	asleep   bool
	stopping bool

	wake    chan struct{} // hands the turns to the loop's own goroutine
	stopped chan struct{}
	metrics *metrics

	// The rest belongs to the goroutine that is taking turns.
	events []event
	receivers [math.MaxUint8 + 1]func(machine.Sender, []byte)
	timers    timers
	alarm     *clock.Alarm
	alarmAt   machine.Instant
}

func newLoop(metrics *metrics) (l *loop, err error) {
	l = &loop{asleep: true, wake: make(chan struct{}, 1), stopped: make(chan struct{}), metrics: metrics}
	l.alarm, err = clock.NewAlarm(func() { l.postAndRun(event{run: func() {}}) })
	return l, err
}

// signal leaves a token in a channel of one, unless one is there.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *loop) Post(f func()) { l.post(event{run: f}) }
func (l *loop) Soon(f func()) { l.post(event{run: f}) }

// Call runs f on the loop and waits for it, unless the process closes first.
func (l *loop) Call(f func()) {
	done := make(chan struct{})
	l.Post(func() {
		f()
		close(done)
	})
	select {
	case <-done:
	case <-l.stopped:
	}
}

func (l *loop) post(e event) {
	if l.add(e) {
		signal(l.wake)
	}
}

// borrowedTurns are enough for a message, the turn of Raft that it causes, and the answers to clients. A goroutine
// that went on for as long as the loop is busy would never return to its own work.
const borrowedTurns = 4

// postAndRun is post for a goroutine that holds no lock and would otherwise go to sleep.
func (l *loop) postAndRun(e event) {
	if !l.add(e) {
		return
	}
	for range borrowedTurns {
		if !l.turn() {
			return
		}
	}
	signal(l.wake)
}

// add queues an event, and reports whether the loop was asleep. If so, the caller must see that it takes a turn.
func (l *loop) add(e event) (wasAsleep bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.arrived = append(l.arrived, e)
	wasAsleep, l.asleep = l.asleep, false
	return wasAsleep
}

func (l *loop) Handle(topic machine.Topic, receive func(machine.Sender, []byte)) {
	l.receivers[topic] = receive
}

func (l *loop) After(d time.Duration, f func()) { l.timers.add(clock.Now().Add(max(d, 0)), f) }

// run takes the turns that no other goroutine can spare the time for.
func (l *loop) run() {
	for {
		select {
		case <-l.wake:
			for l.turn() {
			}
		case <-l.stopped:
			return
		}
	}
}

// turn reports whether another is due. If none is, the loop is asleep or stopped, and no longer the caller's.
func (l *loop) turn() (busy bool) {
	began := clock.Now()
	l.mutex.Lock()
	l.events, l.arrived = l.arrived, l.events[:0]
	stopping := l.stopping
	l.mutex.Unlock()
	if stopping {
		l.alarm.Close()
		close(l.stopped)
		return false
	}

	for _, e := range l.events {
		if e.run != nil {
			e.run()
		} else if receive := l.receivers[e.topic]; receive != nil {
			receive(*e.from, e.body)
		}
	}
	clear(l.events)
	for l.timers.next() <= began {
		l.timers.take()()
	}

	now := clock.Now()
	l.metrics.turns.Observe(now.Sub(began).Seconds())
	return !l.rest(now)
}

// rest lets the loop sleep if it has nothing to do, and reports whether it did.
func (l *loop) rest(now machine.Instant) bool {
	due := l.timers.next()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.asleep = len(l.arrived) == 0 && due > now
	// Setting the alarm is a system call, so one that will ring in time is left alone.
	if l.asleep && due != never && (l.alarmAt <= now || due < l.alarmAt) {
		l.alarmAt = due
		l.alarm.Set(due)
	}
	return l.asleep
}

func (l *loop) stop() {
	l.mutex.Lock()
	l.stopping = true
	l.mutex.Unlock()
	l.Post(func() {})
	<-l.stopped
}
