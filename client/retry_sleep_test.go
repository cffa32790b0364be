package client

import (
	"testing"
	"time"
)

func TestAWriteInDoubtIsNotRepeatedAfterAnHoursSleep(t *testing.T) {
	var ended Result
	k := &call{
		cluster: &cluster{ctx: t.Context()}, unknown: true, done: func(r Result) { ended = r },
		started: time.Now().Round(0).Add(-time.Hour),
	}
	k.traits.writes = true
	k.dispatch()
	if !ended.Err.GetOutcomeUnknown() {
		t.Errorf("it ended with %v", ended.Err)
	}
}
