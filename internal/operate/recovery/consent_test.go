package recovery

import (
	"errors"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waitingOn has both regions wait in a history, with these processes in East.
func waitingOn(history uint64, bootIDs ...uint64) Statuses {
	statuses := waiting(history, pb.WaitBothForgot)
	statuses[pb.East].BootIds = bootIDs
	statuses[pb.West].BootIds = []uint64{100}
	return statuses
}

func TestAHistoryThatAWordBeganIsFollowedOnlyOnTheSameProcesses(t *testing.T) {
	for name, c := range map[string]struct {
		before, meanwhile, after []uint64
		want                     error
	}{
		"the same":                    {[]uint64{1, 2, 3}, []uint64{1, 2, 3}, []uint64{3, 2, 1}, nil},
		"one has stopped":             {[]uint64{1, 2, 3}, []uint64{1, 2, 3}, []uint64{1, 2}, nil},
		"one has restarted":           {[]uint64{1, 2, 3}, []uint64{1, 2, 3}, []uint64{1, 2, 4}, ErrChanged},
		"it restarted, and is silent": {[]uint64{1, 2, 3}, []uint64{1, 2, 4}, []uint64{1, 2}, ErrChanged},
		"one does not tell":           {[]uint64{1, 2, 0}, []uint64{1, 2, 0}, []uint64{1, 2, 0}, ErrChanged},
		"none tells":                  {nil, nil, nil, ErrChanged},
	} {
		o := newOperator()
		_, _, _ = o.follow(waitingOn(1, c.before...))
		_, _, _ = o.Next(waitingOn(1, c.meanwhile...), o.elapsed)
		if step, _, err := o.follow(waitingOn(2, c.after...)); !errors.Is(err, c.want) || (step == nil) == (err == nil) {
			t.Errorf("%s: the next step is %v, with the error %v", name, step, err)
		}
	}
}

// The processes may have been paused while the operator read the plan, and copies have run in their place.
func TestAHistoryThatBeganBeforeAnyWordEndsTheConsent(t *testing.T) {
	o := newOperator()
	for o.asked == 0 {
		o.elapsed += time.Second
		_, _, _ = o.Next(waitingOn(1, 1, 2, 3), o.elapsed)
	}
	if step, _, err := o.follow(waitingOn(2, 1, 2, 3)); !errors.Is(err, ErrChanged) {
		t.Errorf("the next step is %v, with the error %v", step, err)
	}
}
