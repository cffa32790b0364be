package retries

import (
	"testing"
	"time"

	. "tidewell.dev/homeport/test/stories"
)

// Each vouch is true of the second power loss. It says nothing of the disks that the recovery began from.
func TestAWordForALaterRestartLeavesEarlierKeysRefused(t *testing.T) {
	c := LoseASecondUseInACut(t)
	c.RestartWith(West, c.Disks(West))
	c.CorrectCalendars()
	c.Reunite()
	c.Must(East, ClearLosses(c.Losses(East)...))
	c.WantTheRetryRefused(East)

	c.Cut()
	c.BlackOut(0, East, West)
	c.CorrectCalendars()
	c.Run(10 * time.Second)
	c.Recover()
	c.Reunite()
	c.Must(East, ClearLosses(c.Losses(East)...))
	c.WantTheRetryRefused(East)
}
