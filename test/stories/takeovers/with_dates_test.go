package takeovers

import (
	"testing"

	. "tidewell.dev/homeport/test/stories"
)

func TestWithDates(t *testing.T) {
	RunWithDates(t,
		TestALaterRivalPassesATakeoverFromRecordsThatLackEarlierTakeovers,
		TestASurvivorTakesOverAgainTheShardsThatItHadSurrendered,
		TestTheLaterRivalCreatesATenantAboveTheEarliersOfThatName,
		TestAReplayedCreationPassesTheTermsThatALoserLeftOut,
		TestASurvivorThatWasTakenOverByALostRegionGoesOnOnceThatIsStartedEmpty,
	)
}
