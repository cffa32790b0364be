package core_test

import (
	"testing"
	"time"
)

// Each vouch is true of the second power loss. It says nothing of the disks that the recovery began from.
func TestAWordForALaterRestartLeavesEarlierKeysRefused(t *testing.T) {
	c := loseASecondUseInACut(t)
	c.restartWith(west, c.disks(west))
	c.correctCalendars()
	c.reunite()
	c.must(east, clearLosses(c.losses(east)...))
	c.wantTheRetryRefused(east)

	c.cut()
	c.blackOut(0, east, west)
	c.correctCalendars()
	c.Run(10 * time.Second)
	c.recover()
	c.reunite()
	c.must(east, clearLosses(c.losses(east)...))
	c.wantTheRetryRefused(east)
}
