package link

import (
	"sync"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

// delay calls functions a fixed time after it was given them. They fall due in the order they came,
// so one queue and one alarm serve every connection.
type delay struct {
	by    time.Duration
	alarm *clock.Alarm

	mutex sync.Mutex
	queue []delayed
}

type delayed struct {
	due  machine.Instant
	call func()
}

func newDelay(by time.Duration) (d *delay, err error) {
	d = &delay{by: by}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.alarm, err = clock.NewAlarm(d.ring)
	return d, err
}

func (d *delay) after(call func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue = append(d.queue, delayed{clock.Now().Add(d.by), call})
	if len(d.queue) == 1 {
		d.alarm.Set(d.queue[0].due)
	}
}

func (d *delay) ring() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for now := clock.Now(); len(d.queue) > 0 && d.queue[0].due <= now; {
		d.queue[0].call()
		d.queue[0] = delayed{}
		d.queue = d.queue[1:]
	}
	if len(d.queue) > 0 {
		d.alarm.Set(d.queue[0].due)
	}
}
