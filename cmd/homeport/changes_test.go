package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func terminalInto(said *strings.Builder, asJSON bool) terminal {
	command := &cobra.Command{}
	command.SetOut(said)
	command.SetErr(said)
	return newTerminal(command, asJSON)
}

func TestChangesSaysThatAPageIsUndone(t *testing.T) {
	for _, asJSON := range []bool{false, true} {
		var said strings.Builder
		s := &session{terminal: terminalInto(&said, asJSON)}
		_, err := s.printChanges(func(yield func(*pb.ChangesResponse, error) bool) {
			yield(&pb.ChangesResponse{Undone: true}, nil)
		})
		if err != nil || !strings.Contains(said.String(), "undone") {
			t.Errorf("with JSON %v it said %q: %v", asJSON, &said, err)
		}
	}
}
