package lsm

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/engine/enginetest"
)

func TestConformance(t *testing.T) { enginetest.Run(t, Open) }

func BenchmarkShapes(b *testing.B) { enginetest.Benchmark(b, Open) }

func open(t *testing.T) (*store, func(enginetest.Edit)) {
	e, err := enginetest.Open(t, Open, vfs.NewMem(), "data")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { e.Close() })
	return e.(*store), func(edit enginetest.Edit) {
		if err := e.Space(engine.SpaceOf([]byte("ke"))).Save(edit.Changes()); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWhatIsAddedToALogIsNeverCompacted(t *testing.T) {
	s, save := open(t)
	const rounds, entries = 3, 300
	entry := func(n int) []byte { return binary.BigEndian.AppendUint32([]byte("kelog:"), uint32(n)) }
	for round := range rounds {
		edit := enginetest.Edit{Pairs: map[string][]byte{"kehead": entry(round), "ketail": entry(round)}}
		if round > 0 {
			edit.Dropped = []engine.Range{{Start: entry(0), End: entry(round)}}
		}
		for i := range entries {
			edit.Pairs[string(entry(round*entries+i))] = make([]byte, 4<<10)
		}
		save(edit)
	}
	if last := s.db.Metrics().Levels[6]; last.TableBytesIngested < rounds*entries<<12 {
		t.Fatalf("only %d bytes went straight to the last level", last.TableBytesIngested)
	}
}

func TestAStaircaseOfTablesIsNoDebt(t *testing.T) {
	s, save := open(t)
	const strained = usualSublevels + engine.StrainedDebt
	for step := range byte(2 * strained) {
		save(enginetest.Edit{Pairs: map[string][]byte{string([]byte{'k', 'e', 's', step}): {}, string([]byte{'k', 'e', 's', step + 1}): {}}})
	}
	if stats, steps := s.Stats(), s.db.Metrics().Levels[0].Sublevels; steps < strained || stats.Debt > 0 {
		t.Fatalf("with %d sublevels, two deep: %+v", steps, stats)
	}
}
