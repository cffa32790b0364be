package storage

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/selfcheck"
	"tidewell.dev/homeport/internal/system/memory"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/system/pagecache"
	"tidewell.dev/homeport/internal/system/usage"
	"tidewell.dev/homeport/internal/vfs"
)

var (
	shards = flag.Int("shards", 2, "how many of a full-size node's twelve shards BenchmarkNode holds")
	diskMB = flag.Uint64("disk", 0, "the megabytes of disk that BenchmarkNode has for each shard (default: the real disk)")
	churn  = flag.Float64("churn", 1, "how many writes BenchmarkNode measures for each record, after as many that it does not")
)

// What a full-size node's store has for each of its shards.
const shardMemoryBytes, shardUnsavedBytes = 60 << 20, 13 << 20

// BenchmarkNode gives a store on the real disk what shards of 1.25 million records would. Costs are the process's
// CPU time, with sorting, checkpoints and compaction. Run it with -benchtime 1x.
func BenchmarkNode(b *testing.B) {
	b.Run("zipf", func(b *testing.B) { startNode(b).serve(zipf) })
	b.Run("even", func(b *testing.B) { startNode(b).serve(even) })
}

type node struct {
	*testing.B
	dir    string
	random *rand.Rand
	store  *Store
	shards []*shardTraffic
	paced  bool
	used   uint64 // of the disk, before the last checkpoint
}

// smallDisk reports the room that the flag gives, since that decides how much garbage is tolerated.
type smallDisk struct {
	vfs.FS
	node *node
}

func (d smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	size := *diskMB * 1e6 * uint64(*shards)
	if size == 0 {
		return d.FS.GetDiskUsage(dir)
	}
	return vfs.DiskUsage{AvailBytes: size - min(size, d.node.used), TotalBytes: size}, nil
}

func startNode(b *testing.B) *node {
	selfcheck.Suspend(b)
	n := &node{B: b, dir: b.TempDir(), random: rand.New(rand.NewPCG(1, 1))}
	e, err := segments.Open(engine.Config{
		FS: smallDisk{pagecache.New(osfs.FS{}, memory.Ample), n}, Dir: n.dir, Log: slog.Default(), NewJob: n.newJob,
		MemoryBytes: int64(*shards * shardMemoryBytes), UnsavedBytes: int64(*shards * shardUnsavedBytes),
		Labelled: func(key []byte) bool { return key[3] != 'k' },
	})
	must(b, err)
	b.Cleanup(func() { must(b, e.Close()) })
	n.store = NewStore(e, 64<<20, 1)
	for id := range engine.SpaceID(*shards) {
		s := &shardTraffic{TB: b, Space: n.store.Space(id), id: id, random: n.random, noise: make([]byte, 1<<10)}
		s.around = func(checkpoint func()) {
			n.used = n.diskUsed()
			checkpoint()
		}
		n.shards = append(n.shards, s)
	}
	n.measure("load", len(n.shards), recordsInShard, (*shardTraffic).load)
	n.reportDisk("loaded")
	b.ReportMetric(0, "ns/op")
	return n
}

// churnBatches makes whole checkpoints.
func (n *node) churnBatches() int {
	return int(*churn*recordsInShard) / writesPerSave * writesPerSave / writesPerBatch * len(n.shards)
}

func (n *node) serve(from skew) {
	// It ends between two checkpoints, so that reads meet a memtable of the usual size.
	batches := n.churnBatches()
	overwrite := func(s *shardTraffic) { s.overwrite(from) }
	n.repeat(batches+writesPerSave/2/writesPerBatch*len(n.shards), overwrite)
	before := n.store.engine.Stats().WrittenBytes
	n.measure("write", batches, writesPerBatch, overwrite)
	written := float64(n.store.engine.Stats().WrittenBytes - before)
	n.ReportMetric(written/float64(batches*writesPerBatch*documentBytes), "B/B")
	n.reportDisk("churned")

	get := func(s *shardTraffic) { s.get(s, s.draw(from)) }
	n.repeat(500_000*len(n.shards), get)
	n.measure("get", 1_000_000, 1, get)
	n.measure("list", 50_000, 1, func(s *shardTraffic) { s.list(s.draw(from), forward) })
	// At the peak a follower serves one list for every eight writes that it applies.
	n.measure("write-beside-lists", n.churnBatches()/8, writesPerBatch, func(s *shardTraffic) {
		overwrite(s)
		if s.writes%8 == 0 {
			s.list(s.draw(from), forward)
		}
	})
	n.measure("list-back", 50_000, 1, func(s *shardTraffic) { s.list(s.draw(from), backward) })
}

func (n *node) repeat(times int, work func(*shardTraffic)) {
	for i := range times {
		work(n.shards[i%len(n.shards)])
	}
}

func (n *node) measure(name string, times, operationsEach int, work func(*shardTraffic)) {
	began := usage.CPU()
	n.repeat(times, work)
	n.ReportMetric((usage.CPU()-began).Seconds()*1e6/float64(times*operationsEach), name+"-µs")
}

func (n *node) reportDisk(name string) {
	n.ReportMetric(float64(n.diskUsed())/float64(len(n.shards)*recordsInShard), name+"-B/record")
}

func (n *node) diskUsed() (size uint64) {
	files, err := os.ReadDir(n.dir)
	must(n, err)
	for _, file := range files {
		info, err := file.Info()
		must(n, err)
		size += uint64(info.Size())
	}
	return size
}
