package copies

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Only a key that grew old during the stop can have been used again, by a region that ran elsewhere (bug 796).
func TestAStopOfTheWholeClusterRefusesOnlyKeysThatGrewOld(t *testing.T) {
	for name, passed := range map[string]time.Duration{"short": 0, "long": time.Hour, "backwards": -time.Minute} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, TwoSites)
			write := Put("acme", "a", "1", "key")
			first := c.Must(East, write).GetCommit()
			c.Converge()
			c.Calendar = c.Calendar.Add(passed)
			c.StopFor(20*time.Second, c.Crash, East, West)
			c.DemandEveryTenantWritable()
			c.Must(East, ClearLosses(c.Losses(East)...))
			if passed != 0 {
				c.Expect(pb.Code_CODE_UNAVAILABLE, East, write)
				return
			}
			Equal(c, "the answer to a repeat", c.Must(East, write).GetCommit().Token, first.Token)
		})
	}
}
