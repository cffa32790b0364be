package simulation

import (
	"slices"
	"testing"
)

func TestAGroupWaitsUnlessOnlyItsNewReplicaDoes(t *testing.T) {
	for name, c := range map[string]struct {
		states []replicaState
		waits  bool
	}{
		"a new replica in a group that serves": {[]replicaState{{1, 0, true}, {1, 9, false}}, false},
		"a replica that has applied something": {[]replicaState{{1, 8, true}, {1, 9, false}}, true},
		"no replica has applied anything":      {[]replicaState{{1, 0, true}, {1, 0, true}, {2, 9, false}}, true},
	} {
		if waiting := waitingShards(c.states); slices.Contains(waiting, 1) != c.waits {
			t.Errorf("%s: groups %v wait", name, waiting)
		}
	}
}
