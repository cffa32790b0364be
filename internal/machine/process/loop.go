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
type loop struct {
	mutex    sync.Mutex
	arrived  []event
	asleep   bool
	stopping bool

	wake    chan struct{}
	stopped chan struct{}
	metrics *metrics

	// The rest belongs to the loop's goroutine.
	receivers [math.MaxUint8 + 1]func(machine.Sender, []byte)
	timers    timers
	busy      time.Duration
	alarm     *clock.Alarm
	alarmAt   machine.Instant
}

func newLoop(metrics *metrics) (l *loop, err error) {
	l = &loop{wake: make(chan struct{}, 1), stopped: make(chan struct{}), metrics: metrics}
	l.alarm, err = clock.NewAlarm(func() { signal(l.wake) })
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
	l.mutex.Lock()
	l.arrived = append(l.arrived, e)
	asleep := l.asleep
	l.asleep = false
	l.mutex.Unlock()
	if asleep {
		signal(l.wake)
	}
}

func (l *loop) Handle(topic machine.Topic, receive func(machine.Sender, []byte)) {
	l.receivers[topic] = receive
}

func (l *loop) After(d time.Duration, f func()) { l.timers.add(clock.Now().Add(max(d, 0)), f) }

// LoopBusy returns the time that the turns so far have taken. It runs on the loop.
func (l *loop) LoopBusy() time.Duration { return l.busy }

func (l *loop) run() {
	defer close(l.stopped)
	defer l.alarm.Close()
	var events []event
	for {
		began := clock.Now()
		l.mutex.Lock()
		events, l.arrived = l.arrived, events[:0]
		l.asleep = false
		stopping := l.stopping
		l.mutex.Unlock()
		if stopping {
			return
		}

		for _, e := range events {
			if e.run != nil {
				e.run()
			} else if receive := l.receivers[e.topic]; receive != nil {
				receive(*e.from, e.body)
			}
		}
		clear(events)
		for l.timers.next() <= began {
			l.timers.take()()
		}

		now := clock.Now()
		l.busy += now.Sub(began)
		l.metrics.turns.Observe(now.Sub(began).Seconds())
		l.rest(now)
	}
}

// rest returns once there may be something to do.
func (l *loop) rest(now machine.Instant) {
	due := l.timers.next()
	l.mutex.Lock()
	idle := len(l.arrived) == 0 && due > now && !l.stopping
	l.asleep = idle
	l.mutex.Unlock()
	if !idle {
		return
	}
	// Setting the alarm is a system call, so one that will ring in time is left alone.
	if due != never && (l.alarmAt <= now || due < l.alarmAt) {
		l.alarmAt = due
		l.alarm.Set(due)
	}
	<-l.wake
}

func (l *loop) stop() {
	l.mutex.Lock()
	l.stopping = true
	l.mutex.Unlock()
	signal(l.wake)
	<-l.stopped
}
