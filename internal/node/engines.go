package node

import (
	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/engine/lsm"
	"tidewell.dev/homeport/internal/core/engine/segments"
	"tidewell.dev/homeport/internal/system/btree"
)

// engines are those that are being compared, by the names that Config.Store takes.
var engines = map[string]engine.Opener{
	"pebble":   lsm.Open,
	"segments": segments.Open,
	"bolt":     btree.Open,
}
