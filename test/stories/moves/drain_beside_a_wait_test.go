package moves

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// The witness notes no new seats of East's directory while West waits to be confirmed, which takes East's lease.
func TestADrainKeepsItsRegionsLeaseWhileTheOtherWaits(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 2500 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			c := NewClusterOf(t, 6)
			c.Create("acme", East)
			c.Converge()
			c.RestartWith(West, nil)
			c.Run(after)
			c.DrainFounders()
			c.Eventually("both regions serve", func() bool { return c.Status(East).State == "serving" && c.Status(West).State == "serving" })
			c.Converge()
		})
	}
}
