package segments

import (
	"testing"

	"tidewell.dev/homeport/internal/core/engine/enginetest"
)

func TestConformance(t *testing.T) { enginetest.Run(t, Open) }
