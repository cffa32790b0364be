package releases

import (
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// StartBeforeUpgrade starts a cluster whose processes run this tree's binary, at the feature level of 0.3.0. It is for
// a test that only that level can set up, such as one that creates a tenant in a cut.
func StartBeforeUpgrade(t testing.TB, options local.Options) *harness.Cluster {
	t.Helper()
	installed, current := NewLink(t, Third.Build(t)), harness.Binary(t)
	options.Binary = string(installed)
	c := harness.Start(t, options)
	installed.Install(t, current)
	targets := []string{"east", "west"}
	if !options.NoWitness {
		targets = append(targets, "witness")
	}
	for _, target := range targets {
		c.Must(c.Stop(target))
	}
	for _, target := range targets {
		c.Must(c.Start(target))
	}
	c.Must(c.WaitServing(t.Context()))
	return c
}
