package session

import (
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Follow takes a region's answer to an order, and shows the operation's progress until it ends, or a takeover cuts it short.
func Follow(s *Session, o *pb.Operation, err error) (*pb.Operation, error) {
	if err != nil {
		return nil, err
	}
	id, progress := o.Id, s.Progress()
	for o.State == "running" {
		if o.AwaitsRejoin() {
			return nil, fmt.Errorf("the %s was cut short, and operation %s is %s\n`homeport operations` shows it", o.Kind, id, o.Detail)
		}
		progress("%s of %s  %s", Number(o.Done), Count(o.Total, unitOf(o)), o.Detail)
		clock.Sleep(s.Ctx, 100*time.Millisecond)
		if o, err = s.Client.Operation(s.Ctx, id); err != nil {
			return nil, fmt.Errorf("stopped following operation %s: %w\nIt goes on, and `homeport operations` shows it", id, err)
		}
	}
	if o.State == "unknown" {
		return nil, fmt.Errorf("the outcome of the %s is unknown: %s", o.Kind, o.Detail)
	}
	if o.State != "done" {
		return nil, fmt.Errorf("the %s failed after %s of %s: %s", o.Kind, Number(o.Done), Count(o.Total, unitOf(o)), o.Detail)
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
