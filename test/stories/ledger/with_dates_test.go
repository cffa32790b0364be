package ledger

import (
	"testing"

	. "tidewell.dev/homeport/test/stories"
)

func TestWithDates(t *testing.T) {
	RunWithDates(t,
		TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump,
	)
}
