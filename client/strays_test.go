package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACallEndsOnlyOnceTheAttemptThatItGaveUpHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended := make(chan time.Time, 1)
		k := &call{
			traits: traits{writes: true}, attemptExpiry: time.Now().Add(time.Second),
			deadline: time.Now().Add(time.Minute), cluster: &cluster{ctx: t.Context()},
			done: func(Result) { ended <- time.Now() },
		}
		k.noteStray()
		k.end(Result{})
		if early := k.attemptExpiry.Sub(<-ended); early > 0 {
			t.Errorf("the call ended %v before its attempt expired", early)
		}
	})
}
