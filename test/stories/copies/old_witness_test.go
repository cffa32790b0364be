package copies

import (
	"testing"

	"tidewell.dev/homeport/internal/vfs/memfs"
	. "tidewell.dev/homeport/test/stories"
)

// The witness's file is from before the successor, so it has the former machines' history as the present one.
func TestFormerMachinesDoNotPassForCurrentWithAWitnessOnAnOldDisk(t *testing.T) {
	c := NewClusterWithATenantEach(t, ManualFailover)
	old := giveTheWitnessADisk(c).CrashClone(memfs.Crash{})
	lost := runElsewhereInACut(c)
	bootWitnessOn(c, old)
	c.Heal()
	c.StartRegion(East)
	epoch := c.EpochOfAWrite(East, "acme")
	c.DemandEveryTenantWritable()
	Equal(c, "that a possible loss is listed", len(c.Losses(West)) > 0, true)
	Equal(c, "that the first write has a higher epoch", epoch > lost.Epoch, true)
}
