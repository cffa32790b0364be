package compression_test

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"

	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

// orders returns the load generator's documents, in the sizes of benchmarks/workloads/peak.json.
func orders(seed uint64, n int) (documents [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range n {
		size := int(400 * math.Exp(0.69*random.NormFloat64()))
		documents = append(documents, oracle.Document(random, size, 1, 1, oracle.Stamp{Run: 1, Serial: random.Uint32N(1 << 26)}))
	}
	return documents
}

// contacts returns documents of another kind: indented, with prose and little that is random.
func contacts(seed uint64, n int) (documents [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	words := strings.Fields(`please leave the pallets at loading dock behind bakery and ring twice we are closed on
		Mondays ask for manager fragile keep cold invoice by mail Zoë Müller García Chen Okafor Smith Harbor Street Mill Road`)
	some := func(n int) string {
		picked := make([]string, n)
		for i := range picked {
			picked[i] = words[random.IntN(len(words))]
		}
		return strings.Join(picked, " ")
	}
	for range n {
		document, _ := json.MarshalIndent(map[string]any{
			"name": some(2), "active": random.IntN(9) > 0, "credit_limit": random.IntN(500) * 100, "instructions": some(random.IntN(30)),
			"address": map[string]any{"street": some(2), "number": random.IntN(900), "latitude": random.Float32() * 90},
		}, "", "  ")
		documents = append(documents, document)
	}
	return documents
}

func roundTrip(t interface{ Fatalf(string, ...any) }, d *compression.Dictionary, document []byte) (compressed []byte) {
	compressed = compression.Compress(d, document)
	if compression.Needs(compressed) == 0 {
		d = nil
	}
	if got, err := compression.Decompress([]byte("kept"), d, compressed); err != nil || string(got) != "kept"+string(document) || compression.Size(compressed) != len(document) {
		t.Fatalf("%q came back as %q, of size %d: %v", document, got, compression.Size(compressed), err)
	}
	return compressed
}

func TestAnyBytesComeBack(t *testing.T) {
	text := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.SliceOfN(rapid.ByteRange(0, 3), 0, 2*compression.LargeBytes), rapid.SliceOf(rapid.Just[byte]('a')))
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(text, 0, 8).Draw(t, "samples")
		trained := compression.New(1, samples)
		d, err := compression.Parse(trained.Bytes())
		if err != nil || d.ID() != trained.ID() {
			t.Fatalf("a trained dictionary does not parse: %v", err)
		}
		for _, document := range append(samples, text.Draw(t, "other"), bytes.Repeat(slices.Concat(samples...), 20)) {
			roundTrip(t, nil, document)
			if !bytes.Equal(roundTrip(t, d, document), compression.Compress(trained, document)) {
				t.Fatalf("a dictionary compresses differently once stored")
			}
		}
	})
}

func TestLikeDocumentsShrink(t *testing.T) {
	for name, kind := range map[string]func(uint64, int) [][]byte{"orders": orders, "contacts": contacts} {
		d, plain, compressed := compression.New(1, kind(1, 128)), 0, 0
		for _, document := range kind(2, 500) {
			plain, compressed = plain+len(document), compressed+len(roundTrip(t, d, document))
		}
		if ratio := float64(plain) / float64(compressed); ratio < 2.5 {
			t.Errorf("%s shrink only %.2f times", name, ratio)
		}
		if compression.New(1, kind(1, 128)).ID() != d.ID() {
			t.Errorf("the same %s gave two dictionaries", name)
		}
	}
}

func TestAnotherDictionaryIsRefused(t *testing.T) {
	compressed := compression.Compress(compression.New(1, orders(1, 20)), orders(2, 1)[0])
	if _, err := compression.Decompress(nil, compression.New(2, contacts(1, 20)), compressed); err == nil {
		t.Fatal("it was decompressed")
	}
}

func FuzzDecompress(f *testing.F) {
	d := compression.New(1, orders(1, 20))
	f.Add(d.Bytes(), compression.Compress(d, orders(2, 1)[0]))
	tenants := compression.New(1, orders(1, 20))
	f.Add(tenants.Bytes(), compression.Compress(tenants, orders(2, 1)[0]))
	f.Add([]byte{}, compression.Compress(nil, make([]byte, compression.LargeBytes)))
	f.Fuzz(func(t *testing.T, stored, compressed []byte) {
		d, _ := compression.Parse(stored)
		if document, err := compression.Decompress(nil, d, compressed); err == nil {
			roundTrip(t, d, document)
		}
	})
}

// BenchmarkCompression sets our dictionary beside zstd's, each trained on the same documents.
func BenchmarkCompression(b *testing.B) {
	for name, kind := range map[string]func(uint64, int) [][]byte{"orders": orders, "contacts": contacts} {
		samples, documents := kind(1, 128), kind(2, 2000)
		d := compression.New(1, samples)
		compare(b, name+"/ours", documents,
			func(document []byte) []byte { return compression.Compress(d, document) },
			func(compressed []byte) ([]byte, error) { return compression.Decompress(nil, d, compressed) })

		theirs, err := zstd.BuildDict(zstd.BuildDictOptions{ID: 1, Contents: samples[16:], History: slices.Concat(samples[:16]...), Offsets: [3]int{1, 4, 8}})
		if err != nil {
			b.Fatal(err)
		}
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderDict(theirs), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderDicts(theirs), zstd.WithDecoderConcurrency(1))
		compare(b, name+"/zstd", documents,
			func(document []byte) []byte { return encoder.EncodeAll(document, nil) },
			func(compressed []byte) ([]byte, error) { return decoder.DecodeAll(compressed, nil) })
		b.Run(name+"/train", func(b *testing.B) {
			for b.Loop() {
				compression.New(1, samples)
			}
		})
	}
}

func compare(b *testing.B, name string, documents [][]byte, compress func([]byte) []byte, decompress func([]byte) ([]byte, error)) {
	var compressed [][]byte
	for _, document := range documents {
		compressed = append(compressed, compress(document))
	}
	b.Run(name+"/compress", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			compress(documents[i%len(documents)])
		}
		b.ReportMetric(float64(len(slices.Concat(documents...)))/float64(len(slices.Concat(compressed...))), "ratio")
	})
	b.Run(name+"/decompress", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if _, err := decompress(compressed[i%len(compressed)]); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkDecompressCold is closer to a node, where other work has pushed a dictionary's tables out of
// the processor's nearer caches by the time that it is next used.
func BenchmarkDecompressCold(b *testing.B) {
	trained := compression.New(1, orders(1, 200))
	var compressed [][]byte
	for _, document := range orders(2, 2000) {
		compressed = append(compressed, compression.Compress(trained, document))
	}
	copies := make([]*compression.Dictionary, 1000)
	for i := range copies {
		copies[i], _ = compression.Parse(trained.Bytes())
	}
	for i := 0; b.Loop(); i++ {
		if _, err := compression.Decompress(nil, copies[i*37%len(copies)], compressed[i%len(compressed)]); err != nil {
			b.Fatal(err)
		}
	}
}

func TestALibraryGoesByTheWholeName(t *testing.T) {
	var l compression.Library
	d := compression.New(7, orders(1, 20))
	name := compression.Name{Scope: l.NewScope(), Tenant: "shop", ID: d.ID()}
	l.Add(name, d)
	first := l.Find(name)
	l.Add(name, d)
	if first == nil || l.Find(name) != first || !bytes.Equal(first.Bytes(), d.Bytes()) {
		t.Error("it should be in memory, and only once")
	}
	for _, other := range []compression.Name{
		{Scope: l.NewScope(), Tenant: "shop", ID: d.ID()},
		{Scope: name.Scope, Tenant: "mallory", ID: d.ID()},
		{Scope: name.Scope, Tenant: "shop", ID: d.ID() + 1},
	} {
		if l.Find(other) != nil {
			t.Errorf("it is also found as %v", other)
		}
	}
}

func TestALibraryKeepsOnlySoManyDictionaries(t *testing.T) {
	l := compression.Library{Bytes: 100 << 10}
	var names []compression.Name
	for seed := range uint64(200) {
		d := compression.New(seed, orders(seed, 8))
		names = append(names, compression.Name{ID: d.ID()})
		l.Add(names[seed], d)
	}
	last := l.Find(names[len(names)-1])
	kept := slices.DeleteFunc(names, func(name compression.Name) bool { return l.Find(name) == nil })
	if last == nil || len(kept) < 10 || len(kept) > 100 {
		t.Errorf("100 KiB hold %d of 200 dictionaries, and the last is %p", len(kept), last)
	}
}
