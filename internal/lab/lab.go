// Package lab has switches for experiments.
package lab

import (
	"os"
	"strconv"
	"sync/atomic"
)

// Switch reads a number from the environment.
func Switch(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return otherwise
}

var (
	Pace    = Switch("HP_PACE", 0)
	Part    = Switch("HP_PART", 0.5)
	Elastic = Switch("HP_ELASTIC", 0)
	Taken   atomic.Int64
	Share   = Switch("HP_SHARE", 0)
	Unsaved = Switch("HP_UNSAVED", 0)
)
