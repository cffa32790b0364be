package process

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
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
	// forCallers is set on what callers can cause in any amount: their requests, here or passed on by another node.
	forCallers bool
}

// callersTime is how long a turn gives to callers' events, if its own work took less.
const callersTime = 2 * time.Millisecond

// loop takes turns. Each runs all of the process's own events that had arrived when it began, then the timers that are
// due, and then callers' events for a limited time. So none can starve the others, and a heartbeat waits for one
// turn's worth of callers, however many there are. The queues are bounded by those who feed them: connections stop
// reading, and the API stops admitting.
type loop struct {
	mutex    sync.Mutex
	arrived  []event
	claimed  bool // some worker takes turns, or is about to
	stopping bool
	// aside is the job that the present event has begun last. It starts when that event ends.
	aside atomic.Pointer[job]

	precedence
	workers *workers
	stopped chan struct{}
	metrics *metrics

	// The rest belongs to the worker that has claimed the loop.
	receivers [math.MaxUint8 + 1]func(machine.Sender, []byte)
	timers    timers
	events    []event // of this turn
	backlog   []event // of callers' events
	alarm     *clock.Alarm
	alarmAt   machine.Instant
}

func newLoop(metrics *metrics) (l *loop, err error) {
	l = &loop{stopped: make(chan struct{}), metrics: metrics}
	l.workers = &workers{loop: l, jobs: make(chan *job)}
	l.expectAt(never)
	l.alarm, err = clock.NewAlarm(l.wake)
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

func (l *loop) wake() { l.Soon(func() {}) }

func (l *loop) post(e event) {
	if l.offer(e) {
		l.workers.start(takeTurns)
	}
}

// offer queues an event. If it reports true, the caller must see that the loop runs.
func (l *loop) offer(e event) (claimed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.arrived = append(l.arrived, e)
	claimed = !l.claimed
	l.claimed = true
	return claimed
}

// setAside reports whether the loop will see to a job.
func (l *loop) setAside(j *job) bool {
	l.startAside()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.claimed && !l.stopping && len(l.arrived) == 0 && l.aside.CompareAndSwap(nil, j)
}

// startAside gives that job to another worker, since the loop has more to do.
func (l *loop) startAside() {
	if j := l.aside.Swap(nil); j != nil {
		l.workers.start(j)
	}
}

func (l *loop) Handle(topic machine.Topic, receive func(machine.Sender, []byte)) {
	l.receivers[topic] = receive
}

func (l *loop) After(d time.Duration, f func()) { l.timers.add(clock.Now().Add(max(d, 0)), f) }

// run takes turns until there is nothing to do, and returns the job that was set aside, if any.
// A loop that has ended stays claimed.
func (l *loop) run() (aside *job) {
	rested := false
	defer func() {
		if !rested {
			l.end()
		}
	}()
	for !rested && l.takeArrivals() {
		aside, rested = l.rest(l.turn())
	}
	return aside
}

// takeArrivals reports whether the loop goes on.
func (l *loop) takeArrivals() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events, l.arrived = l.arrived, l.events[:0]
	return !l.stopping
}

// turn returns when it ended.
func (l *loop) turn() machine.Instant {
	began := clock.Now()
	for _, e := range l.events {
		if e.forCallers {
			l.backlog = append(l.backlog, e)
		} else {
			l.deliver(e)
		}
	}
	clear(l.events)
	for l.timers.next() <= began {
		l.deliver(event{run: l.timers.take()})
	}
	now := l.serveCallers(began)
	l.metrics.turns.Observe(now.Sub(began).Seconds())
	return now
}

func (l *loop) deliver(e event) {
	l.startAside()
	if e.run != nil {
		e.run()
	} else if receive := l.receivers[e.topic]; receive != nil {
		receive(*e.from, e.body)
	}
}

// serveCallers ends a turn that began at some instant, and returns the time.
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

// rest gives up the loop, unless it has more to do.
func (l *loop) rest(now machine.Instant) (aside *job, rested bool) {
	due := min(l.timers.next(), now.Add(longestRest))
	if len(l.backlog) > 0 || due <= now || l.hasArrivals() {
		l.expectAt(now)
		return nil, false
	}
	// Setting the alarm is a system call, so one that will ring in time is left alone.
	if l.alarmAt <= now || due < l.alarmAt {
		l.alarmAt = due
		l.alarm.Set(due)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.arrived) > 0 {
		l.expectAt(now)
		return nil, false
	}
	l.expectAt(due)
	l.claimed = false
	return l.aside.Swap(nil), true
}

func (l *loop) hasArrivals() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.arrived) > 0
}

func (l *loop) stop() {
	l.beginStopping()
	l.wake()
	<-l.stopped
}

func (l *loop) beginStopping() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopping = true
}

func (l *loop) end() {
	defer close(l.stopped)
	defer l.alarm.Close()
	l.beginStopping()
	l.startAside()
	l.expectAt(never)
}
