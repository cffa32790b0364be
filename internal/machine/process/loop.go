package process

import (
	"math"
	"runtime"
	"sync"
	"tidewell.dev/homeport/internal/lab"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
	"tidewell.dev/homeport/internal/system/threads"
)

// event is a function to run or, so that a message costs no closure, a message to deliver.
type event struct {
	run   func()
	from  *machine.Sender
	topic machine.Topic
	body  []byte
	// forCallers is set on what callers can cause in any amount: their requests, here or passed on by another node.
	forCallers bool
}

// callersTime is how long a turn gives to callers' events, if its own work took less.
const callersTime = 2 * time.Millisecond

// loop takes turns. Each runs all of the process's own events that have arrived, then callers' events for a limited
// time, and then the timers that are due. So none can starve the others, and a heartbeat waits for one turn's worth of
// callers, however many there are. Timers come last so that a round of Raft takes the writes that have come. The queues are bounded by those who feed them: connections stop
// reading, and the API stops admitting.
type loop struct {
	mutex    sync.Mutex
	arrived  []event
	asleep   bool
	stopping bool

	precedence
	wake    chan struct{}
	stopped chan struct{}
	metrics *metrics

	// The rest belongs to the loop's goroutine.
	receivers [math.MaxUint8 + 1]func(machine.Sender, []byte)
	timers    timers
	taken     []event // from arrived
	backlog   []event // of callers' events
	alarm     *clock.Alarm
	alarmAt   machine.Instant
}

func newLoop(metrics *metrics) (l *loop, err error) {
	l = &loop{wake: make(chan struct{}, 1), stopped: make(chan struct{}), metrics: metrics}
	l.expectAt(never)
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

func (l *loop) Post(f func()) { l.post(event{run: f, forCallers: true}) }
func (l *loop) Soon(f func()) { l.post(event{run: f}) }

// Call runs f on the loop and waits for it, unless the process closes first.
func (l *loop) Call(f func()) { l.call(f, true) }

// Begin is Call for what sets the process up. If that fails, the loop ends there and then, so that no timer or message
// finds the parts half made. All that is left to do is Close.
func (l *loop) Begin(f func() error) (err error) {
	l.Call(func() {
		if err = f(); err != nil {
			runtime.Goexit()
		}
	})
	return err
}

func (l *loop) call(f func(), forCallers bool) {
	done := make(chan struct{})
	l.post(event{forCallers: forCallers, run: func() {
		f()
		close(done)
	}})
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

func (l *loop) run() {
	defer close(l.stopped)
	defer l.alarm.Close()
	defer l.expectAt(never)
	pinned := false
	for {
		if want := lab.On("pin"); want != pinned {
			if pinned = want; want {
				runtime.LockOSThread()
			} else {
				runtime.UnlockOSThread()
			}
		}
		began := clock.Now()
		// The second pass is for what the first has put off, such as sending the answers that it made.
		for range 2 {
			if stopping := l.serveOwn(); stopping {
				return
			}
		}
		now := l.serveCallers(began)
		if l.timers.next() <= now {
			for l.timers.next() <= now {
				l.timers.take()()
			}
			now = clock.Now()
		}
		l.metrics.turns.Observe(now.Sub(began).Seconds())
		lab.Slow("loop3", now.Sub(began))
		lab.Most(&lab.MaxTurn, now.Sub(began))
		l.rest(now)
	}
}

// serveOwn runs the process's own events that have arrived, and adds the others to the backlog.
func (l *loop) serveOwn() (stopping bool) {
	l.mutex.Lock()
	l.taken, l.arrived = l.arrived, l.taken[:0]
	l.asleep = false
	stopping = l.stopping
	l.mutex.Unlock()
	if stopping {
		return true
	}
	for _, e := range l.taken {
		if e.forCallers {
			l.backlog = append(l.backlog, e)
		} else {
			l.deliver(e)
		}
	}
	clear(l.taken)
	return false
}

func (l *loop) deliver(e event) {
	if e.run != nil {
		e.run()
	} else if receive := l.receivers[e.topic]; receive != nil {
		receive(*e.from, e.body)
	}
}

// serveCallers takes when the turn began, and returns the time.
func (l *loop) serveCallers(began machine.Instant) machine.Instant {
	now, served := clock.Now(), 0
	for until := now.Add(max(callersTime, now.Sub(began))); served < len(l.backlog) && now < until; now = clock.Now() {
		l.deliver(l.backlog[served])
		served++
	}
	if clear(l.backlog[:served]); served < len(l.backlog) {
		l.backlog = l.backlog[served:]
	} else {
		l.backlog = l.backlog[:0]
	}
	return now
}

// rest returns once there may be something to do.
func (l *loop) rest(now machine.Instant) {
	due := min(l.timers.next(), now.Add(longestRest))
	l.mutex.Lock()
	idle := len(l.arrived)+len(l.backlog) == 0 && due > now && !l.stopping
	l.asleep = idle
	l.mutex.Unlock()
	if !idle {
		l.expectAt(now)
		return
	}
	l.expectAt(due)
	// Setting the alarm is a system call, so one that will ring in time is left alone.
	if l.alarmAt <= now || due < l.alarmAt {
		l.alarmAt = due
		l.alarm.Set(due)
	}
	<-l.wake
	threads.KeepPrompt()
}

func (l *loop) stop() {
	l.mutex.Lock()
	l.stopping = true
	l.mutex.Unlock()
	signal(l.wake)
	<-l.stopped
}
