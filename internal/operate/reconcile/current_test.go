package reconcile

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestOnlyLagShowsThatALedgerIsCurrent(t *testing.T) {
	for name, c := range map[string]struct {
		up, cut bool
		deposed pb.Region
		err     error
		want    bool
	}{
		"a sound link":          {up: true, want: true},
		"a cut":                 {cut: true},
		"a cut not yet noticed": {up: true, cut: true},
		"no status":             {up: true, err: errors.New("unavailable")},
		"the other is deposed":  {cut: true, deposed: pb.West, want: true},
		"this one is deposed":   {cut: true, deposed: pb.East},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got := AwaitCurrent(t.Context(), func(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
				link := &pb.Link{Up: c.up, LagSeconds: 0.12}
				if c.cut {
					link.LagSeconds += time.Since(began).Seconds()
				}
				return &pb.StatusResponse{Region: pb.East, Deposed: c.deposed, Link: link}, c.err
			})
			if got != c.want {
				t.Errorf("%s: current is %v", name, got)
			}
		})
	}
}
