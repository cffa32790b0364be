package sim

import (
	"bytes"
	"log/slog"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// Machine is one boot of a simulated process. For a disk, give the process Pebble's crashable
// in-memory file system, and its next boot a CrashClone of that.
type Machine struct {
	// Failure is what the process passed to Fail, if it did.
	Failure error
	// Slowness is the longest that work off the loop takes, such as an fsync.
	Slowness time.Duration
	// ComputeTime is the same for work that mostly reads memory, such as applying entries.
	ComputeTime time.Duration
	// TimerLag is how long after Resume the timers run that fell due in the pause. Messages then come first.
	TimerLag time.Duration
	// WallError is how far the calendar is wrong, on top of the error that every boot starts with.
	WallError time.Duration
	// Stolen is what Withheld reports. It slows nothing.
	Stolen float64
	// Processor, if set, makes the machine's work take time. Otherwise all of it is instant.
	Processor *Processor
	// Undialable has it receive only on the connections that it has opened itself, by sending.
	Undialable bool

	world     *World
	self      machine.Sender
	origin    machine.Instant
	rate      float64
	log       *slog.Logger
	handlers  map[machine.Topic]func(machine.Sender, []byte)
	arrivals  map[connection]time.Duration
	delays    map[*Machine]time.Duration // of the last message to each
	dead      bool
	paused    bool
	throttled bool
	held      []func()
	hung      bool
	workHangs bool
	hanging   []func() // the work that waits for a hung disk

	executing, working bool // an event of its own; one that is off the loop
}

// UsualComputeTime is the ComputeTime that a machine starts with.
const UsualComputeTime = 50 * time.Microsecond

type connection struct {
	to   *Machine
	lane machine.Lane
}

// failed unwinds a process that called Fail.
type failed struct{}

// Start begins a boot at an address, killing any earlier one. Its clock runs fast or slow by drift,
// such as 0.01 for one percent fast.
func (w *World) Start(name string, at machine.Peer, drift float64) *Machine {
	if old := w.machines[at]; old != nil {
		old.Kill()
	}
	m := &Machine{
		Slowness:    time.Millisecond,
		ComputeTime: UsualComputeTime,
		world:       w,
		self:        machine.Sender{Peer: at, Name: name, BootID: w.Rand.Uint64() | 1},
		origin:      machine.Instant(w.Between(time.Hour, 1000*time.Hour)),
		rate:        1 + drift,
		handlers:    map[machine.Topic]func(machine.Sender, []byte){},
		arrivals:    map[connection]time.Duration{},
		delays:      map[*Machine]time.Duration{},
	}
	m.log = w.Log().With("node", name)
	if !w.Calendar.IsZero() {
		m.SetCalendar(w.Calendar)
	}
	w.machines[at] = m
	return m
}

// SetCalendar has the machine believe that the world began on that date.
func (m *Machine) SetCalendar(began time.Time) { m.WallError += began.Add(m.world.Now()).Sub(m.Wall()) }

// Kill ends the boot: nothing more runs on it.
func (m *Machine) Kill() { m.dead, m.held = true, nil }

// Dead reports whether the boot has ended.
func (m *Machine) Dead() bool { return m.dead }

// Pause holds everything back until Resume. The clock runs on.
func (m *Machine) Pause() { m.paused = true }

// LoseTime makes the clock of a paused machine miss that much of the pause, as when a hypervisor stops it.
func (m *Machine) LoseTime(d time.Duration) { m.origin = m.origin.Add(-d) }

// Resume lets what was held back run, in order.
func (m *Machine) Resume() {
	m.paused = false
	m.runHeld()
}

func (m *Machine) stopped() bool { return m.paused || m.throttled }

func (m *Machine) runHeld() {
	held := m.held
	m.held = nil
	if m.Processor != nil {
		m.Processor.work(m)
	}
	for _, f := range held {
		m.run(f)
	}
}

// Throttle lets the process run only for the first part of each period, as a quota of processor time does, until the
// returned function is called. It is apart from Pause, so either may end while the other lasts.
func (m *Machine) Throttle(runs, period time.Duration) (end func()) {
	ended := false
	var cycle func()
	cycle = func() {
		m.throttled = false
		m.runHeld()
		if !ended && !m.dead {
			m.world.After(runs, func() { m.throttled = !ended })
			m.world.After(period, cycle)
		}
	}
	cycle()
	return func() { ended = true }
}

// HangDisk holds back all work that is given to Go from now on, until FreeDisk. The loop runs on.
func (m *Machine) HangDisk() { m.hung = true }

// HangWork is for the work that runs now, off the loop. It does not return until FreeDisk, while all other work goes
// on.
func (m *Machine) HangWork() { m.workHangs = m.working }

// FreeDisk lets the work that hangs go on.
func (m *Machine) FreeDisk() {
	hanging := m.hanging
	m.hung, m.hanging = false, nil
	for _, begin := range hanging {
		begin()
	}
}

// Reconnect breaks the machine's connections: what it sends from now on may overtake what is on its way.
func (m *Machine) Reconnect() { clear(m.arrivals) }

func (m *Machine) run(f func()) {
	switch {
	case m.dead:
	case m.stopped():
		m.held = append(m.held, f)
	case m.Processor != nil:
		m.Processor.enqueue(m, f)
	default:
		m.execute(f)
	}
}

func (m *Machine) execute(f func()) {
	m.executing = true
	defer func() {
		m.executing = false
		if m.Failure != nil {
			if r := recover(); r != nil && r != (failed{}) {
				panic(r)
			}
		}
	}()
	f()
}

func (m *Machine) schedule(d time.Duration, f func()) { m.world.schedule(d, m, f) }

// Self implements machine.Machine, as do the methods below.
func (m *Machine) Self() machine.Sender { return m.self }

func (m *Machine) Now() machine.Instant {
	return m.origin.Add(time.Duration(float64(m.world.now+m.Processor.elapsed()) * m.rate))
}

func (m *Machine) Wall() time.Time   { return time.Unix(1_700_000_000, int64(m.Now().Add(m.WallError))) }
func (m *Machine) Random() uint64    { return m.world.Rand.Uint64() }
func (m *Machine) Log() *slog.Logger { return m.log }

// Cores is one, since a simulated machine does one thing at a time.
func (m *Machine) Cores() int { return 1 }

func (m *Machine) Withheld() float64 { return m.Stolen }

// Spare is the whole core, unless the machine has a Processor.
func (m *Machine) Spare() float64 {
	if m.Processor == nil {
		return 1
	}
	return max(0, 1-m.Processor.loadAt(m.world.Now()))
}
func (m *Machine) ProcessorTime() time.Duration {
	if m.Processor == nil {
		return 0
	}
	return m.Processor.used
}

func (m *Machine) ObserveWrite(machine.Timeline) {}

func (m *Machine) ObserveSync(time.Duration) {}

func (m *Machine) Send(to machine.Peer, topic machine.Topic, body []byte) {
	w := m.world
	if !topic.Allowed(m.self.Site, to.Site) {
		panic("sim: a topic was sent where it is not allowed")
	}
	if w.Sent != nil {
		w.Sent(m.self, to, topic, body)
	}
	if w.Route == nil {
		m.deliver(w.machines[to], topic, body)
		return
	}
	for _, target := range w.Route(m, to) {
		m.deliver(target, topic, body)
	}
}

func (m *Machine) SendCopy(to machine.Peer, topic machine.Topic, body []byte) {
	m.Send(to, topic, bytes.Clone(body))
}

func (m *Machine) deliver(target *Machine, topic machine.Topic, body []byte) {
	w := m.world
	if target == nil || m.dead || target.self.Peer != m.self.Peer && w.Blocked != nil && w.Blocked(m.self.Peer, target.self.Peer) {
		return
	}
	if _, open := target.arrivals[connection{m, topic.Lane()}]; target.Undialable && target != m && !open {
		return
	}
	c := connection{target, topic.Lane()}
	begins := max(m.arrivals[c], w.now)
	m.arrivals[c] = max(m.arrivals[c], w.now+m.delay(target, topic))
	notices := topic.Notices(len(body))
	gap := (m.arrivals[c] - begins) / time.Duration(notices+1)
	for i := range notices {
		m.arrive(target, begins+time.Duration(i+1)*gap, machine.TopicArriving, nil)
	}
	m.arrive(target, m.arrivals[c], topic, body)
}

// delay returns how long a message takes. One that only tests a path takes as long as the last other did, and draws
// nothing. So such tests change a seed's run only by what they find.
func (m *Machine) delay(target *Machine, topic machine.Topic) time.Duration {
	if topic != machine.TopicProbe && topic != machine.TopicDetourPing {
		m.delays[target] = m.world.Delay(m.self.Peer, target.self.Peer)
	}
	return m.delays[target]
}

func (m *Machine) arrive(target *Machine, at time.Duration, topic machine.Topic, body []byte) {
	target.schedule(at-m.world.now, func() {
		if receive := target.handlers[topic]; receive != nil {
			receive(m.self, body)
		}
	})
}

func (m *Machine) Handle(topic machine.Topic, receive func(machine.Sender, []byte)) {
	m.handlers[topic] = receive
}

func (m *Machine) After(d time.Duration, f func()) {
	d = time.Duration(float64(d)/m.rate) + 1
	due := m.world.now + d
	m.schedule(d, func() {
		if m.world.now > due && m.TimerLag > 0 {
			m.schedule(m.TimerLag, f)
		} else {
			f()
		}
	})
}

func (m *Machine) Soon(f func()) { m.schedule(0, f) }
func (m *Machine) Post(f func()) { m.schedule(0, f) }

// Go lets time pass before the work and after it, so that a crash can fall on either side.
func (m *Machine) Go(work, done func()) {
	if m.hung {
		m.hanging = append(m.hanging, func() { m.Go(work, done) })
		return
	}
	m.offLoop(m.Slowness, work, 200*time.Microsecond, done)
}

// Compute lets most of its time pass after the work, while the loop must not yet see what that did.
func (m *Machine) Compute(work, done func()) { m.offLoop(0, work, m.ComputeTime, done) }

func (m *Machine) GiveWay() {}

func (m *Machine) offLoop(before time.Duration, work func(), after time.Duration, done func()) {
	m.schedule(m.world.Between(0, before), func() {
		m.workHangs = false
		m.Aside(work)
		if m.workHangs {
			m.hanging = append(m.hanging, func() { m.Soon(done) })
			return
		}
		m.schedule(m.world.Between(0, after), done)
	})
}

// Aside runs f now, as a worker or a caller's goroutine would.
func (m *Machine) Aside(f func()) {
	m.working = true
	f()
	m.working = false
}

// OnLoop reports whether what runs now is this machine's loop, and not one of its workers or a caller.
func (m *Machine) OnLoop() bool { return m.executing && !m.working }

func (m *Machine) Fail(err error) {
	m.Failure = err
	m.Kill()
	panic(failed{})
}
