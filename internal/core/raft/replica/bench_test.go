package replica

import (
	"encoding/binary"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/process"
	"tidewell.dev/homeport/internal/system/osfs"
)

// BenchmarkWrites offers orders, open-loop, to three real nodes on the real disk. Its figures are for
// one copy of one write. To include compaction, run it with -benchtime 600000x.
func BenchmarkWrites(b *testing.B) {
	for _, perSecond := range []int{6000, 20000} {
		b.Run(fmt.Sprint(perSecond, "_a_second"), func(b *testing.B) { benchmarkWrites(b, perSecond) })
	}
}

const benchGroups = 30

func benchmarkWrites(b *testing.B, perSecond int) {
	run := &benchRun{waits: make([]time.Duration, b.N), began: time.Now()}
	leaders := run.start(b)
	run.pending.Add(b.N)
	cpu, written := processCosts(b)
	b.ResetTimer()

	first := time.Since(run.began)
	for i := range b.N {
		due := first + time.Duration(i)*time.Second/time.Duration(perSecond)
		time.Sleep(due - time.Since(run.began))
		leader, data := leaders[rand.IntN(benchGroups)], benchOrder(i, due)
		leader.host.m.Post(func() {
			if err := leader.Propose(data); err != nil {
				panic(err)
			}
		})
	}
	run.pending.Wait()

	cpuAfter, writtenAfter := processCosts(b)
	slices.Sort(run.waits)
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/float64(3*b.N), "cpu-us/copy")
	b.ReportMetric(float64(writtenAfter-written)/float64(3*b.N), "written-B/copy")
	b.ReportMetric(run.waits[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(run.waits[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(run.waits[b.N*999/1000].Seconds()*1000, "p999-ms")
}

type benchRun struct {
	began   time.Time
	waits   []time.Duration
	pending sync.WaitGroup
}

// start returns each group's leading replica.
func (r *benchRun) start(b *testing.B) []*Group {
	names, peers := []string{"a", "b", "c"}, map[string]machine.Peer{}
	var processes []*process.Process
	for _, name := range names {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		peers[name] = machine.Peer{Site: machine.East, Address: listener.Addr().String()}
		p, err := process.Start(process.Config{
			Cluster: "bench", Shards: benchGroups, Name: name, Peer: peers[name], Listener: listener,
			Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		})
		if err != nil {
			b.Fatal(err)
		}
		processes = append(processes, p)
	}
	leaders := make([]*Group, benchGroups)
	for i, p := range processes {
		config := Config{
			FS: osfs.FS{}, Dir: b.TempDir(), Cluster: "bench", MemoryBytes: 1 << 30,
			Resolve:         func(node string) (machine.Peer, bool) { return peers[node], true },
			NewStateMachine: func(g *Group) StateMachine { return &orders{run: r, group: g} },
		}
		p.Call(func() {
			h, err := Open(p, config)
			if err != nil {
				panic(err)
			}
			b.Cleanup(func() { p.Close(func() { _ = h.Close() }) })
			for id := range GroupID(benchGroups) {
				h.Place(id, slices.Concat(names[id%3:], names[:id%3]))
				if int(id%3) == i {
					leaders[id] = h.groups[id]
				}
			}
		})
	}
	for id, g := range leaders {
		for settled := false; !settled; time.Sleep(time.Millisecond) {
			processes[id%3].Call(func() { settled = g.replicator.settled() })
		}
	}
	return leaders
}

// benchOrder is a number, when it was due, and some 500 bytes of JSON.
func benchOrder(i int, due time.Duration) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 600), uint64(i)), uint64(due))
	for len(data) < 480 {
		data = fmt.Appendf(data, `{"sku":"%x","quantity":%d,"cents":%d},`, rand.Uint64(), rand.IntN(100), rand.IntN(1e6))
	}
	return data
}

// orders writes as a shard does: a record under a random key, and an outbox entry in sequence.
type orders struct {
	run   *benchRun
	group *Group
	count uint64
	fresh []Entry
}

func (o *orders) Apply(b storage.Batch, entries iter.Seq[Entry]) error {
	o.fresh = slices.DeleteFunc(slices.Collect(entries), func(e Entry) bool { return e.Restart != nil })
	for _, e := range o.fresh {
		o.count++
		record := binary.BigEndian.AppendUint64(append(o.group.id.Prefix(), 'r'), o.count*0x9e3779b97f4a7c15)
		outbox := binary.BigEndian.AppendUint64(append(o.group.id.Prefix(), 'o'), o.count)
		b.Set(record, e.Data)
		b.Set(outbox, e.Data)
	}
	return nil
}

func (*orders) Settle(storage.Batch) error { return nil }

func (o *orders) Applied(b storage.Batch) {
	b.Commit()
	if !o.group.status.Leading {
		return
	}
	for _, e := range o.fresh {
		due := time.Duration(binary.BigEndian.Uint64(e.Data[8:]))
		o.run.waits[binary.BigEndian.Uint64(e.Data)] = time.Since(o.run.began) - due
		o.run.pending.Done()
	}
}

func (o *orders) Load() error    { return nil }
func (o *orders) Loaded()        {}
func (o *orders) Changed(Status) {}
func (o *orders) Close()         {}

// processCosts returns the CPU time used so far, and the bytes given to write calls.
func processCosts(b *testing.B) (cpu time.Duration, written int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	text, err := os.ReadFile("/proc/self/io")
	if err == nil {
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", new(int64), &written)
	}
	if err != nil {
		b.Skip("this benchmark needs Linux: ", err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), written
}
