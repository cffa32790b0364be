package compression_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// These benchmarks set some ways of compressing a tenant's documents side by side.

// shaped returns orders of one shape, in the sizes of benchmarks/workloads/peak.json.
func shaped(shape string, seed uint64, n int) (documents [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	sizes := workload.Sizes{Median: 400, P99: 2000, Max: 65536}
	for key := range uint32(n) {
		stamp := oracle.Stamp{Run: 0x5eed1234, Serial: random.Uint32N(1 << 20)}
		documents = append(documents, oracle.Shapes[shape].Document(random, sizes.Draw(random), seed, key, stamp))
	}
	return documents
}

// design makes a stored dictionary of some samples, and opens that for compressing or for decompressing.
type design struct {
	name         string
	train        func(samples [][]byte) (stored []byte)
	compressor   func(stored []byte) func(document []byte) []byte
	decompressor func(stored []byte) func(to, compressed []byte) ([]byte, error)
}

// rawDictionary is 4 KiB of the samples themselves.
func rawDictionary(samples [][]byte) []byte {
	all := slices.Concat(samples...)
	return all[:min(len(all), 4<<10)]
}

func ourCompressor(stored []byte) func([]byte) []byte {
	d, _ := compression.Parse(stored)
	return func(document []byte) []byte { return compression.Compress(d, document) }
}

func ourDecompressor(stored []byte) func(_, _ []byte) ([]byte, error) {
	d, _ := compression.Parse(stored)
	return func(to, compressed []byte) ([]byte, error) { return compression.Decompress(to, d, compressed) }
}

var designs = []design{
	{
		name:       "phrases",
		train:      func(samples [][]byte) []byte { return compression.New(1, samples).Bytes() },
		compressor: ourCompressor, decompressor: ourDecompressor,
	},
	{
		name:  "zstd",
		train: rawDictionary,
		compressor: func(stored []byte) func([]byte) []byte {
			e, _ := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, stored), zstd.WithEncoderCRC(false),
				zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<16))
			return func(document []byte) []byte { return e.EncodeAll(document, nil) }
		},
		decompressor: func(stored []byte) func(_, _ []byte) ([]byte, error) {
			d, _ := zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, stored), zstd.WithDecoderConcurrency(1))
			return func(to, compressed []byte) ([]byte, error) { return d.DecodeAll(compressed, to) }
		},
	},
	{
		name:  "s2",
		train: func(samples [][]byte) []byte { return s2.MakeDict(rawDictionary(samples), nil).Bytes() },
		compressor: func(stored []byte) func([]byte) []byte {
			d := s2.NewDict(stored)
			//nolint:staticcheck // It is deprecated, and is only compared here.
			return func(document []byte) []byte { return d.Encode(nil, document) }
		},
		decompressor: func(stored []byte) func(_, _ []byte) ([]byte, error) { return s2.NewDict(stored).Decode },
	},
}

const (
	samplesTaken = 64
	coldTenants  = 40_000
)

func forEachDesign(b *testing.B, run func(b *testing.B, d design, shape string)) {
	for _, shape := range workload.ShapeNames {
		for _, d := range designs {
			b.Run(shape+"/"+d.name, func(b *testing.B) { run(b, d, shape) })
		}
	}
}

// BenchmarkStoredSize times the training, and reports how many times smaller a tenant of so many records becomes.
// Its dictionary counts once.
func BenchmarkStoredSize(b *testing.B) {
	forEachDesign(b, func(b *testing.B, d design, shape string) {
		samples := shaped(shape, 1, samplesTaken)
		for b.Loop() {
			d.train(samples)
		}
		for _, records := range []int{10, 100, 1500} {
			plain, kept := 0, 0
			for tenant := range uint64(8) {
				documents := shaped(shape, tenant, records)
				stored := d.train(documents[:min(records, samplesTaken)])
				compress := d.compressor(stored)
				kept += len(stored)
				for _, document := range documents {
					plain += len(document)
					kept += len(compress(document))
				}
			}
			b.ReportMetric(float64(plain)/float64(kept), fmt.Sprintf("x/%d", records))
		}
	})
}

// BenchmarkWarmTenant has one tenant, whose dictionary is open.
func BenchmarkWarmTenant(b *testing.B) {
	forEachDesign(b, func(b *testing.B, d design, shape string) {
		stored := d.train(shaped(shape, 1, samplesTaken))
		compress, decompress := d.compressor(stored), d.decompressor(stored)
		timeBothWays(b, shape, compress,
			func(_ int, document []byte) { compress(document) },
			func(_ int, to, compressed []byte) ([]byte, error) { return decompress(to, compressed) })
	})
}

// BenchmarkColdTenants opens another tenant's stored dictionary for each document.
func BenchmarkColdTenants(b *testing.B) {
	forEachDesign(b, func(b *testing.B, d design, shape string) {
		stored := [][]byte{d.train(shaped(shape, 1, samplesTaken))}
		for len(stored) < coldTenants {
			stored = append(stored, bytes.Clone(stored[0]))
		}
		timeBothWays(b, shape, d.compressor(stored[0]),
			func(tenant int, document []byte) { d.compressor(stored[tenant])(document) },
			func(tenant int, to, c []byte) ([]byte, error) { return d.decompressor(stored[tenant])(to, c) })
	})
}

// BenchmarkCachedTenants is a node's usual state: each dictionary is in its library, and none in the processor's cache.
func BenchmarkCachedTenants(b *testing.B) {
	const tenants = 10_000
	l, samples := compression.Library{Bytes: 128 << 20}, shaped("wholesale", 1, samplesTaken)
	var compressed [][]byte
	for tenant, document := range shaped("wholesale", 2, tenants) {
		d := compression.New(uint64(tenant), samples)
		l.Add(compression.Name{Tenant: "shop", ID: d.ID()}, d)
		compressed = append(compressed, compression.Compress(d, document))
	}
	room := make([]byte, 0, 1<<16)
	for i := 0; b.Loop(); i++ {
		document := compressed[i*7919%tenants]
		d := l.Find(compression.Name{Tenant: "shop", ID: compression.Needs(document)})
		if _, err := compression.Decompress(room, d, document); err != nil {
			b.Fatal(err)
		}
	}
}

func timeBothWays(b *testing.B, shape string, prepare func([]byte) []byte,
	compress func(tenant int, document []byte), decompress func(tenant int, to, compressed []byte) ([]byte, error),
) {
	const stride = 7919                   // a prime, so that the processor cannot fetch ahead
	documents := shaped(shape, 2, 10_000) // too many for the processor to learn their branches
	var compressed [][]byte
	for _, document := range documents {
		compressed = append(compressed, prepare(document))
	}
	b.Run("compress", func(b *testing.B) {
		b.ReportAllocs()
		for i := 0; b.Loop(); i++ {
			compress(i*stride%coldTenants, documents[i%len(documents)])
		}
	})
	b.Run("decompress", func(b *testing.B) {
		b.ReportAllocs()
		room := make([]byte, 0, 1<<16)
		for i := 0; b.Loop(); i++ {
			document, err := decompress(i*stride%coldTenants, room, compressed[i%len(documents)])
			if err != nil || !bytes.Equal(document, documents[i%len(documents)]) {
				b.Fatalf("%q came back as %q: %v", documents[i%len(documents)], document, err)
			}
		}
	})
}
