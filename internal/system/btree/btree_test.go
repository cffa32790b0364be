package btree

import (
	"testing"

	"tidewell.dev/homeport/internal/core/engine/enginetest"
)

func TestConformance(t *testing.T) { enginetest.Run(t, Open) }

func BenchmarkShapes(b *testing.B) { enginetest.Benchmark(b, Open) }
