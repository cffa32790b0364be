package segments

import (
	"testing"

	"tidewell.dev/homeport/internal/core/engine/enginetest"
)

func TestFaults(t *testing.T) { enginetest.RunFaults(t, Open) }
