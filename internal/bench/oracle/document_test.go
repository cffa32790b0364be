package oracle

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/bench/workload"
)

func TestDocumentsAreJSONOfTheSizeAskedFor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := range 3000 {
		doc := Document(random, size, Seal("shop"), 7, Stamp{3, 4})
		if len(doc) != max(size, SmallestDocument) || !json.Valid(doc) {
			t.Fatalf("asked for %d bytes, got %d: %s", size, len(doc), doc)
		}
		if stamp, err := Open(doc, Seal("shop"), 7); err != nil || stamp != (Stamp{3, 4}) {
			t.Fatalf("%s opens as %v, %v", doc, stamp, err)
		}
	}
}

func TestEveryShapeIsJSONOfTheSizeAskedFor(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range workload.ShapeNames {
		for size := range 1500 {
			doc := Shapes[name].Document(random, size, Seal("shop"), 7, Stamp{3, 4})
			if len(doc) != max(size, SmallestDocument) || !json.Valid(doc) || !utf8.Valid(doc) {
				t.Fatalf("asked for %d bytes of %s, got %d: %s", size, name, len(doc), doc)
			}
			if stamp, err := Open(doc, Seal("shop"), 7); err != nil || stamp != (Stamp{3, 4}) {
				t.Fatalf("%s opens as %v, %v", doc, stamp, err)
			}
		}
		t.Logf("%s: %s", name, Shapes[name].Document(random, 500, 0, 0, Stamp{}))
	}
}

func TestOpenRefusesAnyOtherDocument(t *testing.T) {
	doc := Document(rand.New(rand.NewPCG(1, 2)), 400, Seal("shop"), 7, Stamp{3, 4})
	refused := func(why string, doc []byte, tenant string, key uint32) {
		if _, err := Open(doc, Seal(tenant), key); err == nil {
			t.Errorf("opened with %s: %s", why, doc)
		}
	}
	refused("another key", doc, "shop", 8)
	refused("another tenant", doc, "shed", 7)
	for i := range doc {
		refused("its end cut off", doc[:i], "shop", 7)
		doc[i] ^= 1
		refused("a bit flipped", doc, "shop", 7)
		doc[i] ^= 1
	}
}

// Documents that compressed too well would flatter the disks and the link.
func TestDocumentsCompressNoBetterThanThreeToOne(t *testing.T) {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithEncoderConcurrency(1))
	random := rand.New(rand.NewPCG(1, 2))
	for _, median := range []int{100, 400, 2000, 30000} {
		sizes := workload.Sizes{Median: median, P99: 5 * median, Max: 1 << 20}
		var docs []byte
		for key := uint32(0); len(docs) < 1<<20; key++ {
			docs = append(docs, Document(random, sizes.Draw(random), Seal("shop"), key, Stamp{})...)
		}
		compressed := 0
		for block := range 32 {
			compressed += len(encoder.EncodeAll(docs[block<<15:][:1<<15], nil))
		}
		ratio := float64(1<<20) / float64(compressed)
		t.Logf("a median of %d bytes compresses %.2f to 1", median, ratio)
		if ratio > 3 || ratio < 2.5 {
			t.Errorf("that is not from 2.5 to 3")
		}
	}
}

func BenchmarkDocument(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		if _, err := Open(Document(random, 500, 1, 2, Stamp{}), 1, 2); err != nil {
			b.Fatal(err)
		}
	}
}
