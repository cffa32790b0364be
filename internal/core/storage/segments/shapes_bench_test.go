package segments

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/system/usage"
)

var (
	scale = flag.Float64("scale", 1, "the part of a full-size node's records that the benchmark of engines holds")
	churn = flag.Float64("churn", 0.3, "how many writes the benchmark of engines makes, for each record")
)

const (
	readsPerPhase = 400_000
	longestPhase  = 10 * time.Second
	listedRecords = 20
)

// BenchmarkShapes loads each shape on the real disk, and then writes, reads and reopens it, with no skew and
// no cache in front. Costs are the process's CPU time, background work included. Run it with
// -benchtime 1x, and one shape to a process if its resident memory is to mean anything.
func BenchmarkShapes(b *testing.B) {
	for _, s := range shapes {
		b.Run(s.name, func(b *testing.B) {
			n := &node{B: b, shape: s, dir: b.TempDir(), random: rand.New(rand.NewPCG(1, 1))}
			n.makeShards()
			n.start()
			defer func() { n.must(n.engine.Close()) }()
			n.load()
			n.churn()
			n.reads("get", readsPerPhase, n.get)
			n.reads("list", readsPerPhase/4, func(s *shard) error { return n.list(s, (*Iterator).First, (*Iterator).Next) })
			n.reads("list-back", readsPerPhase/4, func(s *shard) error { return n.list(s, (*Iterator).Last, (*Iterator).Prev) })
			n.reopen()
			b.ReportMetric(float64(usage.PeakMemoryBytes()>>20), "resident-MiB")
			b.ReportMetric(0, "ns/op")
		})
	}
}

type node struct {
	*testing.B
	shape
	dir    string
	random *rand.Rand
	engine *Store
	shards []*shard

	key, buffer []byte
}

func (n *node) must(err error) {
	if err != nil {
		n.Fatal(err)
	}
}

func (n *node) makeShards() {
	noise := make([]byte, 1<<16)
	for i := range noise {
		noise[i] = byte(n.random.Uint32())
	}
	for id := range engine.SpaceID(n.spaces) {
		size := int(*scale * float64(n.tenants*n.records/n.spaces))
		n.shards = append(n.shards, &shard{shape: n.shape, id: id, size: size, random: n.random, noise: noise})
	}
	n.buffer = make([]byte, 0, 1<<10)
}

func (n *node) start() {
	c, err := prepare(n, osfs.FS{}, n.dir)
	n.must(err)
	c.MemoryBytes, c.UnsavedBytes = n.memoryBytes, min(n.memoryBytes/16, 64<<20)
	n.engine, err = Open(c)
	n.must(err)
	for _, s := range n.shards {
		s.Space = n.engine.Space(s.id)
	}
}

// load imports runs of records in no particular order.
func (n *node) load() {
	const run, runsPerSave = 500, 40
	began, runs := usage.CPU(), n.random.Perm((n.shards[0].size+run-1)/run)
	for chosen := range slices.Chunk(runs, runsPerSave) {
		slices.Sort(chosen)
		var records []int
		for _, r := range chosen {
			for record := r * run; record < min((r+1)*run, n.shards[0].size); record++ {
				records = append(records, record)
			}
		}
		for _, s := range n.shards {
			n.must(s.save(s.puts(records), nil))
			n.settle()
		}
	}
	n.reportCPU("load", began, n.spaces*n.shards[0].size)
	n.ReportMetric(n.diskMiB(), "loaded-MiB")
}

// churn reads the old version of each record that it writes, as a shard does.
func (n *node) churn() {
	saves := max(1, int(*churn*float64(n.spaces*n.shards[0].size)/writesPerSave))
	began, written := usage.CPU(), n.engine.Stats().WrittenBytes
	for i := range saves {
		s := n.shards[i%len(n.shards)]
		pairs, dropped := s.writes()
		for _, p := range pairs {
			if p.key[3] == 'r' {
				n.must(n.find(s, p.key))
			}
		}
		n.must(s.save(pairs, dropped))
		n.settle()
	}
	n.reportCPU("write", began, saves*writesPerSave)
	n.ReportMetric(float64(n.engine.Stats().WrittenBytes-written)/float64(saves*writesPerSave), "B/write")
	n.ReportMetric(n.diskMiB(), "churned-MiB")
}

// settle compacts until nothing more is due.
func (n *node) settle() {
	for more := n.engine.Stats().CompactionDue; more; {
		var err error
		more, err = n.engine.Compact()
		n.must(err)
	}
}

func (n *node) reads(name string, most int, read func(*shard) error) {
	began, start, done := usage.CPU(), time.Now(), 0
	for ; done < most && time.Since(start) < longestPhase; done++ {
		n.must(read(n.shards[n.random.IntN(len(n.shards))]))
	}
	n.reportCPU(name, began, done)
	n.ReportMetric(time.Since(start).Seconds()*1e6/float64(done), name+"-wall-µs")
}

func (n *node) get(s *shard) error {
	n.key = s.recordKey(n.key[:0], n.random.IntN(s.size))
	return n.find(s, n.key)
}

func (n *node) find(s *shard, key []byte) error {
	value, err := s.Get(key, n.buffer[:0])
	if err == nil && value == nil {
		err = fmt.Errorf("%q is missing", key)
	}
	return err
}

func (n *node) list(s *shard, first, next func(*Iterator) bool) error {
	from, listed := n.random.IntN(s.size-listedRecords), 0
	it, err := s.Iterate(engine.Range{Start: s.recordKey(nil, from), End: s.recordKey(nil, from+listedRecords)})
	if err != nil {
		return err
	}
	for found := first(it); found && err == nil; found = next(it) {
		var value []byte
		value, err = it.Value()
		n.buffer, listed = append(n.buffer[:0], value...), listed+1
	}
	if err = errors.Join(err, it.Error(), it.Close()); err == nil && listed != listedRecords {
		err = fmt.Errorf("a list had %d records", listed)
	}
	return err
}

// reopen is timed until a thousand gets are answered, in case the engine loads what they need only then.
func (n *node) reopen() {
	n.must(n.engine.Close())
	debug.FreeOSMemory()
	start := time.Now()
	n.start()
	for i := range 1000 {
		n.must(n.get(n.shards[i%len(n.shards)]))
	}
	n.ReportMetric(time.Since(start).Seconds(), "reopen-s")
}

func (n *node) reportCPU(name string, began time.Duration, operations int) {
	n.ReportMetric((usage.CPU()-began).Seconds()*1e6/float64(operations), name+"-µs")
}

func (n *node) diskMiB() (size float64) {
	_ = filepath.WalkDir(n.dir, func(_ string, d fs.DirEntry, _ error) error { // files come and go meanwhile
		if info, err := d.Info(); err == nil {
			size += float64(info.Size()) / (1 << 20)
		}
		return nil
	})
	return size
}
