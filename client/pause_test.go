package client

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestPausedCallsShareTimersAndEachIsDispatchedOnce(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel() // so that a call that is dispatched ends
	const calls = 10_000
	c, began := &cluster{ctx: closed}, clock()
	var ended sync.WaitGroup
	ended.Add(calls)
	for range calls {
		(&call{cluster: c, done: func(Result) { ended.Done() }}).dispatchAfter(shortestPause)
	}
	c.paused.mu.Lock()
	if timers, most := len(c.paused.due), int((clock()-began)/time.Millisecond)+2; timers > most {
		t.Errorf("they have %d timers, for %d milliseconds", timers, most)
	}
	c.paused.mu.Unlock()
	if ended.Wait(); len(c.paused.due) > 0 {
		t.Errorf("%d timers are remembered", len(c.paused.due))
	}
}
