package directory

import (
	"testing"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
)

// The controller would otherwise count the last report of a burst for one more period.
func TestANodeReportsOnceThatItHasFallenQuiet(t *testing.T) {
	var count uint64
	var now machine.Instant
	a := &agent{Service: &Service{}}
	a.SetWorkCounter(func(uint32) (uint64, bool) { return count, true })
	a.holdings = &directorypb.Holdings{Replicas: []*directorypb.Replica{{Ready: true}}}
	reportAfter := func(work uint64) *directorypb.Work {
		count, now = count+work, now.Add(placement.Period)
		return a.measureWork(now)
	}
	reportAfter(0)
	busy, quiet, stillQuiet := reportAfter(1000), reportAfter(0), reportAfter(0)
	if len(busy.GetShards()) != 1 {
		t.Errorf("a busy node reports %v", busy)
	}
	if quiet == nil || len(quiet.Shards) > 0 {
		t.Errorf("one that has fallen quiet reports %v, want an empty report", quiet)
	}
	if stillQuiet != nil {
		t.Error("one that stays quiet reports again")
	}
}
