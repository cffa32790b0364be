// Package process is the real machine.Machine: a loop on one goroutine, the machine's clock, and TCP.
//
// Invariants:
//   - Callbacks run one at a time. Timers run in the order they fall due, and never early. Posts and messages run
//     in the order they arrived, except that the process's own events may overtake those of its callers.
//   - Callers run only while the loop is on time (precedence.go).
//   - Nothing on the loop waits for the network. What cannot be queued is dropped and counted.
//   - A message reaches its receiver only from a process of the same cluster and shard count, whose
//     site may speak on that topic and, with TLS, is the site in its certificate.
//   - Two processes share one connection a lane, in both directions, and only while they use it.
package process

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
	"tidewell.dev/homeport/internal/system/threads"
	"tidewell.dev/homeport/internal/system/usage"
)

// Config says who a process is and how it meets its peers.
type Config struct {
	Cluster string
	Shards  int // the witness has none, and agrees with any count
	Name    string
	Peer    machine.Peer // as the others dial it

	// Listener is closed with the process. Anybody may dial it, so it should accept each connection as a [Stranger].
	Listener net.Listener
	Keys     *certs.Keys // nil for no TLS
	Proxy    Proxy

	Log      *slog.Logger
	FlushLog func() // called by Fail, if set
	Metrics  prometheus.Registerer
}

// Process implements machine.Machine.
type Process struct {
	*loop
	*workers
	*transport
	*stageTimes
}

var _ machine.Machine = (*Process)(nil)

// Start runs the loop and accepts peers. Use Post or Call to put something on it.
func Start(c Config) (*Process, error) {
	metrics := newMetrics(c.Metrics)
	l, err := newLoop(metrics)
	if err != nil {
		return nil, errors.Join(err, c.Listener.Close())
	}
	p := &Process{loop: l, workers: newWorkers(l), transport: newTransport(c, l, metrics), stageTimes: &metrics.stages}
	go l.run()
	p.running.Go(p.accept)
	p.running.Go(p.closeIdle)
	return p, nil
}

// Close stops the loop, waits for the work that Go began, and then runs last, which has all that
// belonged to the loop to itself. What last sends goes out, if it can at once, before the process hangs up.
func (p *Process) Close(last func()) {
	p.loop.stop()
	p.all.Wait()
	last()
	p.transport.stop()
	p.workers.stop()
}

// Self implements machine.Machine, as do the methods below.
func (p *Process) Self() machine.Sender { return p.self }

func (p *Process) Now() machine.Instant { return clock.Now() }
func (p *Process) Wall() time.Time      { return time.Now() }
func (p *Process) Cores() int           { return threads.Limit() }
func (p *Process) Spare() float64       { return threads.Spare() }
func (p *Process) GiveWay()             { threads.GiveWay() }
func (p *Process) Log() *slog.Logger    { return p.config.Log }

func (p *Process) ProcessorTime() time.Duration { return usage.CPU() }

func (p *Process) Random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // It never fails.
	return binary.LittleEndian.Uint64(b[:])
}

func (p *Process) Fail(err error) {
	p.Log().Error("stopping at once", "error", err)
	if p.config.FlushLog != nil {
		p.config.FlushLog()
	}
	os.Exit(1)
}
