package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func operationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "operations",
		Short:   "List recent moves, failovers, failbacks, replays and deletions, oldest first",
		Example: "  homeport operations",
		Args:    cobra.NoArgs,
	}
	return remote(command, func(s *session, _ []string) error {
		answers := askEach(s, (*client.Client).Operations)
		table := s.table("STARTED", "REGION", "ID", "KIND", "STATE", "PROGRESS", "DETAIL")
		for _, item := range inTimeOrder(answers, (*pb.Operation).GetStartedUnixMs) {
			o := item.value
			table.row(ofRegion(item.region, o), moment(o.StartedUnixMs), item.region,
				o.Id, o.Kind, stateOf(o), number(o.Done)+" of "+number(o.Total), o.Detail)
		}
		return table.end("There have been no operations.", failures(answers))
	})
}

// follow takes a region's answer to an order, and shows the operation's progress until it ends, or a takeover cuts it short.
func follow(s *session, o *pb.Operation, err error) (*pb.Operation, error) {
	if err != nil {
		return nil, err
	}
	id, progress := o.Id, s.progress()
	for o.State == "running" {
		if o.AwaitsRejoin() {
			return nil, fmt.Errorf("the %s was cut short, and operation %s is %s\n`homeport operations` shows it", o.Kind, id, o.Detail)
		}
		progress("%s of %s  %s", number(o.Done), count(o.Total, unitOf(o)), o.Detail)
		clock.Sleep(s.ctx, 100*time.Millisecond)
		if o, err = s.client.Operation(s.ctx, id); err != nil {
			return nil, fmt.Errorf("stopped following operation %s: %w\nIt goes on, and `homeport operations` shows it", id, err)
		}
	}
	if o.State == "unknown" {
		return nil, fmt.Errorf("the outcome of the %s is unknown: %s", o.Kind, o.Detail)
	}
	if o.State != "done" {
		return nil, fmt.Errorf("the %s failed after %s of %s: %s", o.Kind, number(o.Done), count(o.Total, unitOf(o)), o.Detail)
	}
	return o, nil
}

// unitOf returns what an operation counts.
func unitOf(o *pb.Operation) string {
	if o.Kind == "replay" {
		return "write"
	}
	return "tenant"
}
