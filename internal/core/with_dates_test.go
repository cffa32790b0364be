package core_test

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

// A word with no date leaves the epochs to margins, and one with a date to a recovery.
// These stories must hold both ways.
func TestWithDates(t *testing.T) {
	t.Parallel()
	for _, story := range []func(*testing.T){
		TestNoEpochFallsThoughATakeoverIsForgotten,
		TestATenantThatArrivesAfterTheRaiseIsRaisedToo,
		TestFormerMachinesThatNeverRebootedUndoNoLaterWrite,
		TestAForgottenTakeoverThatComesBackGivesWay,
		TestAForgottenTakeoverGivesWayThoughItsTermWasUsedAgain,
		TestATakeoverIncludesAnEpochBumpThatItsRegionHadOnlyReserved,
		TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAFalseVouch,
		TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAVouchAfterAFreeze,
		TestEpochsAreRaisedWhenAForgottenTakeoverMeetsTwoVouches,
		TestARegionThatOwesAnEpochBumpGrantsNothing,
		TestATenantThatBeganAtAHighEpochIsRaisedToo,
		TestAnEpochBumpAlonePassesATakeoverThatEmptyDisksForgot,
		TestATenantIsCreatedAboveOneOfItsNameThatWasForgottenWithATakeover,
		TestAnOrderToTakeOverDoesNotVouchForOldDisks,
		TestARegionThatLostPowerTakesOverFromADeadSurvivorOnTrueWords,
		TestATakeoverThatFollowsAFalseVouchPassesTheDeadSurvivorsEpochs,
		TestATenantThatOldDisksLackIsCreatedAgainAboveItsEpochs,
		TestASurvivorsShardOnOldDisksGoesOnByTrueWords,
		TestALaterRivalPassesATakeoverOnVouchedDisks,
		TestARivalThatWasOnlyCutOffPassesATakeoverOnVouchedDisks,
		TestNoEpochFallsThoughTheDisksThatAreLeftAreOlderThanAnEpochBump,
		TestARepeatedFailoverGivesANewTermToAShardThatForgotTheTakeover,
		TestNoEpochIsUsedAgainThoughAShardForgetsATakeoverTwice,
		TestATakeoverFromBeforeAnEpochBumpSaysThatEpochsMayHaveFallen,
		TestNoEpochFallsThoughAVouchCutsAnAgreementShort,
		TestTheLaterRivalHasHigherEpochsThoughAVouchCutsAnAgreementShort,
		TestALaterRivalPassesATakeoverFromRecordsThatLackEarlierTakeovers,
		TestAVouchEndsAShardsWaitForAnEpochBump,
		TestTheMarginsOfManyTakeoversAreNotTakenForAnEpochBump,
		TestASurvivorTakesOverAgainTheShardsThatItHadSurrendered,
		TestTheLaterRivalCreatesATenantAboveTheEarliersOfThatName,
		TestAReplayedCreationPassesTheTermsThatALoserLeftOut,
		TestASurvivorThatWasTakenOverByALostRegionGoesOnOnceThatIsStartedEmpty,
		TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump,
		TestAnOrderEndsASurvivorsShardsWaitForAnEpochBump,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(story).Pointer()).Name()
		t.Run(strings.TrimPrefix(path.Ext(name), ".Test"), story)
	}
}
