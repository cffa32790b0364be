package data

import (
	"bufio"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestChangesSaysThatAPageIsUndone(t *testing.T) {
	for _, asJSON := range []bool{false, true} {
		var said strings.Builder
		s := &session.Session{Terminal: session.Terminal{Out: bufio.NewWriter(&said), Side: &said, JSON: asJSON}}
		_, err := printChanges(s, func(yield func(*pb.ChangesResponse, error) bool) {
			yield(&pb.ChangesResponse{Undone: true}, nil)
		})
		if err != nil || !strings.Contains(said.String(), "undone") {
			t.Errorf("with JSON %v it said %q: %v", asJSON, &said, err)
		}
	}
}
