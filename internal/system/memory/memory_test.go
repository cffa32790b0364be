package memory

import "testing"

func TestTheRoomForGarbageGrowsWithAllocationButOnlyIntoWhatIsFree(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct{ budget, live, perSecond, want uint64 }{
		"a quiet node":           {4096, 496, 10, 512},
		"a busy one":             {4096, 496, 100, 800},
		"a flooded one":          {4096, 496, 1000, 1200},
		"one with little free":   {512, 400, 1000, 64},
		"one beyond its budget":  {512, 600, 1000, 64},
		"a large and quiet node": {8192, 496, 10, 512},
	} {
		if got := garbageRoom(c.budget*mib, c.live*mib, c.perSecond*mib) / mib; got != c.want {
			t.Errorf("%s has %d MiB of room, want %d", name, got, c.want)
		}
	}
}
