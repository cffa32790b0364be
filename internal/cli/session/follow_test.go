package session

import (
	"io"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The session has no client, so none of these may be asked for again.
func TestAnOrderThatIsNotDoneEndsItsCommandWithAnError(t *testing.T) {
	for want, o := range map[string]*pb.Operation{
		"failed":    {State: "failed"},
		"unknown":   {State: "unknown"},
		"cut short": {State: "running", Detail: "waiting: west was taken over in term 2; " + pb.UntilTheRejoin},
	} {
		s := &Session{Terminal: Terminal{Side: io.Discard}, Ctx: t.Context()}
		if _, err := Follow(s, o, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v ended as %v", o, err)
		}
	}
}
