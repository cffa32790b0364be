package stories

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
)

func ManualFailover(config *core.Config) { config.ManualFailover = true }

func WithOneLog(config *core.Config) { config.Shards = 1 }

func TwoSites(config *core.Config) { config.Witness = "" }

func OneShard(t *testing.T) *Cluster {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 }) // so that no checkpoint comes between
	c.Attend()
	c.Create("acme", East)
	c.Checkpoint()
	return c
}

func TinyBudget(config *core.Config) {
	config.LogRetention, config.LogBudgetBytes = 2*time.Second, 1000
}
