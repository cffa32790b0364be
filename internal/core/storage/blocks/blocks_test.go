package blocks

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/system/usage"
)

// One shard of the peak has this many tenants, and about this many writes in a checkpoint.
const (
	tenants, recordsEach = 833, 200
	writesPerCheckpoint  = 10_000
)

// rival is one way to keep records in a space.
type rival interface {
	Save(records []Record) error
	Get(key []byte) ([]byte, error)
}

// withDictionaries compresses each record by itself.
type withDictionaries struct {
	below            *segments.Space
	byTenant         map[string]*compression.Dictionary
	document, buffer []byte
}

func (w *withDictionaries) Save(records []Record) error {
	changed := map[string][]byte{}
	for i, r := range records {
		if w.byTenant[string(r.tenant())] == nil {
			var samples [][]byte
			for _, sample := range records[i:][:compression.MostSamples] {
				samples = append(samples, sample.Value)
			}
			d := compression.New(1, samples)
			w.byTenant[string(r.tenant())] = d
			changed[string(r.tenant())] = slices.Concat(d.Bytes(), d.Bytes())
		}
		changed[string(r.Key)] = compression.Compress(w.byTenant[string(r.tenant())], r.Value)
	}
	return SaveAll(w.below, changed)
}

func (w *withDictionaries) Get(key []byte) (_ []byte, err error) {
	w.buffer, err = w.below.Get(key, w.buffer[:0])
	if err != nil {
		return nil, err
	}
	w.document, err = compression.Decompress(w.document[:0], w.byTenant[string(Record{Key: key}.tenant())], w.buffer)
	return w.document, err
}

var prefix = engine.SpaceID(1).Span().Start

func keyOf(record int) []byte {
	return fmt.Appendf(slices.Clip(prefix), "srshop-3fa9c1-%05d\x00%s", record/recordsEach, oracle.KeyName(uint32(1e6-record)))
}

// BenchmarkRivals loads one shard, overwrites records at random, and reads them. Run it with -benchtime 1x.
func BenchmarkRivals(b *testing.B) {
	for _, shape := range workload.ShapeNames {
		for _, blockBytes := range []int{0, 4 << 10, 16 << 10} {
			b.Run(fmt.Sprintf("%s/blocks-of-%d", shape, blockBytes), func(b *testing.B) {
				store, err := segments.Open(engine.Config{
					FS: osfs.FS{}, Dir: b.TempDir(), MemoryBytes: 256 << 20, UnsavedBytes: 64 << 20, Log: slog.Default(),
				})
				if err != nil {
					b.Fatal(err)
				}
				defer store.Close()
				var r rival = &withDictionaries{below: store.Space(1), byTenant: map[string]*compression.Dictionary{}}
				if blockBytes > 0 {
					r = New(store.Space(1), append(slices.Clip(prefix), "sb"...), blockBytes)
				}
				(&trial{B: b, rival: r, store: store, shape: oracle.Shapes[shape], random: rand.New(rand.NewPCG(1, 1))}).run()
			})
		}
	}
}

type trial struct {
	*testing.B
	rival
	store  *segments.Store
	shape  oracle.Shape
	random *rand.Rand
}

func (t *trial) run() {
	const all = tenants * recordsEach
	t.write("load", t.random.Perm(all))
	t.read("get", 1)
	t.read("list", 20)
	t.write("overwrite", t.random.Perm(all)[:writesPerCheckpoint])
	t.write("trickle", t.random.Perm(all)[:tenants])
	for range 20 {
		t.write("", t.random.Perm(all)[:writesPerCheckpoint])
	}
	t.ReportMetric(float64(t.store.Stats().LiveBytes[1])/all, "B/aged")
	t.read("aged-list", 20)
	t.ReportMetric(0, "ns/op")
}

func (t *trial) write(name string, chosen []int) {
	slices.Sort(chosen)
	var records []Record
	for _, record := range chosen {
		size := workload.Sizes{Median: 400, P99: 2000, Max: 65536}.Draw(t.random)
		records = append(records, Record{keyOf(record), t.shape.Document(t.random, size, 1, uint32(record), oracle.Stamp{})})
	}
	began, written := usage.CPU(), t.store.Stats().WrittenBytes
	if err := t.Save(records); err != nil {
		t.Fatal(err)
	}
	if name != "" {
		t.reportCPU(name, began, len(chosen))
		t.ReportMetric(float64(t.store.Stats().WrittenBytes-written)/float64(len(chosen)), "B/"+name)
	}
}

func (t *trial) read(name string, run int) {
	const reads = 40_000
	var records []int
	var keys [][]byte
	for range reads / run {
		first := t.random.IntN(tenants*recordsEach - run)
		for record := first; record < first+run; record++ {
			records, keys = append(records, record), append(keys, keyOf(record))
		}
	}
	began := usage.CPU()
	for i, key := range keys {
		document, err := t.Get(key)
		if _, wrong := oracle.Open(document, 1, uint32(records[i])); err != nil || wrong != nil {
			t.Fatal(err, wrong)
		}
	}
	t.reportCPU(name, began, reads/run)
}

func (t *trial) reportCPU(name string, began time.Duration, count int) {
	t.ReportMetric(float64((usage.CPU()-began).Microseconds())/float64(count), "us/"+name)
}
