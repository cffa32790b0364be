package usage

import (
	"bufio"
	"fmt"
	"os"
	"time"
)

// Gauge measures how busy the processors are that a process may use.
type Gauge struct {
	Processors int

	readAt    time.Time
	own       time.Duration
	idle, all uint64
}

// Busy returns their share that has been taken since the last call: by this process, by others, or by the machine's
// host. Where the kernel does not tell, only the process counts. The first call returns zero.
func (g *Gauge) Busy() float64 {
	was := *g
	g.readAt, g.own = time.Now(), CPU()
	g.idle, g.all = machineTicks()
	if was.readAt.IsZero() || !g.readAt.After(was.readAt) {
		return 0
	}
	busy := float64(g.own-was.own) / float64(g.readAt.Sub(was.readAt)) / float64(g.Processors)
	if g.all > was.all && g.idle >= was.idle {
		busy = max(busy, 1-float64(g.idle-was.idle)/float64(g.all-was.all))
	}
	return min(busy, 1)
}

// machineTicks returns zeros if the kernel does not tell.
func machineTicks() (idle, all uint64) {
	file, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	var user, nice, system, waiting, interrupts, softInterrupts, stolen uint64
	_, err = fmt.Fscan(bufio.NewReader(file), new(string),
		&user, &nice, &system, &idle, &waiting, &interrupts, &softInterrupts, &stolen)
	if err != nil {
		return 0, 0
	}
	idle += waiting
	return idle, idle + user + nice + system + interrupts + softInterrupts + stolen
}
