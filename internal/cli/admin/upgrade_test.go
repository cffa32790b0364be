package admin

import (
	"context"
	"testing"
	"testing/synctest"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAFinishOutlastsOnlyAShortRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for refusals, succeeds := range map[int]bool{0: true, 3: true, 100: false} {
			asked := 0
			err := finishOnceHeard(t.Context(), func(context.Context) error {
				if asked++; asked <= refusals {
					return pb.Errorf(pb.Code_CODE_CONFLICT, "west-1 runs 0.3.0")
				}
				return nil
			})
			if (err == nil) != succeeds {
				t.Errorf("after %d refusals: %v", refusals, err)
			}
		}
	})
}
