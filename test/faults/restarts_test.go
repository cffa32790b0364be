package faults

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/system/clock"
	"tidewell.dev/homeport/internal/system/shm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file says whether a round of torture may call for an operator. It goes by the order of events, and by no length
// of time. On a slow machine a region is seen whole less often, which can only excuse more.

// restarts is those of one region's nodes since the region was last seen whole.
type restarts struct {
	mu    sync.Mutex
	nodes []string
	// unproved says that some node has lacked the proof of its disk meanwhile.
	unproved bool
	// stops and starts count the faults that have begun and ended.
	stops, starts int
	// mayHaveForgotten says that a group may have begun a history, at any time. One node's restart begins none, and nor
	// do any on proved disks.
	mayHaveForgotten bool
}

func (s *restarts) noteStop(nodes []string, unproved bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stops++
	s.nodes = slices.Compact(slices.Sorted(slices.Values(append(s.nodes, nodes...))))
	s.unproved = s.unproved || unproved
	s.mayHaveForgotten = s.mayHaveForgotten || s.unproved && len(s.nodes) > 1
}

func (s *restarts) noteStart() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.starts++
}

// forgetIf drops the restarts if the region is whole, and no node was down at any time while that was asked.
func (s *restarts) forgetIf(whole func() bool) {
	s.mu.Lock()
	starts := s.starts
	worthAsking := len(s.nodes) > 0 && s.stops == starts
	s.mu.Unlock()
	if !worthAsking || !whole() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stops == starts {
		s.nodes = nil
		s.unproved = false
	}
}

// noted returns a fault that does the same, and records it.
func (r *torture) noted(region pb.Region, losesDisk bool, stop func(string) func()) func(string) func() {
	record := r.restarts[region]
	return func(target string) func() {
		record.noteStop(r.nodes(target), losesDisk || slices.ContainsFunc(r.nodes(region.Name()), r.lacksProof))
		start := stop(target)
		return func() {
			start()
			record.noteStart()
		}
	}
}

// lacksProof reports whether a node's watermark is blank.
func (r *torture) lacksProof(node string) bool {
	memory, err := shm.Peek(r.cluster.Node(node).Data)
	r.check(err)
	return len(memory) == 0 || bytes.HasPrefix(memory, make([]byte, 8))
}

// watchRestarts looks for the moments at which all a region's nodes are ready and proved, for the rest of the test.
func (r *torture) watchRestarts(region pb.Region) {
	unsettled := func(node string) bool { return r.notReady(node) != nil || r.lacksProof(node) }
	whole := func() bool { return !slices.ContainsFunc(r.nodes(region.Name()), unsettled) }
	var watcher sync.WaitGroup
	r.t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for clock.Sleep(r.t.Context(), 250*time.Millisecond) {
			r.restarts[region].forgetIf(whole)
		}
	})
}

// mayNeedWord must be called only once the faults have ended.
func (r *torture) mayNeedWord() bool {
	return r.restarts[east].mayHaveForgotten || r.restarts[west].mayHaveForgotten
}

func TestOnlyARestartBesideAnUnprovedDiskCallsForAWord(t *testing.T) {
	type event func(*restarts)
	restart := func(unproved bool, nodes ...string) event {
		return func(s *restarts) {
			s.noteStop(nodes, unproved)
			s.noteStart()
		}
	}
	wipeA, killA, killB := restart(true, "a"), restart(false, "a"), restart(false, "b")
	seen := func(whole bool, meanwhile ...event) event {
		return func(s *restarts) {
			s.forgetIf(func() bool {
				for _, happen := range meanwhile {
					happen(s)
				}
				return whole
			})
		}
	}
	for name, c := range map[string]struct {
		events []event
		word   bool
	}{
		"every process":          {[]event{restart(false, "a", "b", "c")}, false},
		"one machine, twice":     {[]event{wipeA, killA}, false},
		"two machines in turn":   {[]event{killB, seen(true), wipeA, seen(true), killB}, false},
		"a restart after a loss": {[]event{wipeA, seen(false), killB}, true},
		"a loss after a restart": {[]event{killB, wipeA}, true},
		"a loss during the look": {[]event{killA, seen(true, wipeA), killB}, true},
	} {
		var s restarts
		for _, happen := range c.events {
			happen(&s)
		}
		if s.mayHaveForgotten != c.word {
			t.Errorf("%s: that a word is allowed is %v", name, s.mayHaveForgotten)
		}
	}
}
