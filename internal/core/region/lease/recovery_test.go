package lease

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
)

// The directory has proposed a count since the shard restarted, but in ignorance of what the shard knows to be used.
func TestAShardCountsOnNoProposalThatFallsShortOfItsEpochs(t *testing.T) {
	proposal := generation.Next(1)
	for name, used := range map[string]uint64{
		"the same count":              proposal,
		"more bumps of release 0.1.0": 5,
		"the date of a recovery":      generation.OfDate(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()),
	} {
		s := &Service{}
		s.view.share.learnProposal(epochBumpProposal{count: proposal, at: 2})
		count, proposed := s.EpochBumpSince(1, used)
		if proposed || count != generation.Next(used) || s.view.share.wantedEpochBumps != count {
			t.Errorf("%s: the shard is told of count %d, and that it is proposed is %v", name, count, proposed)
		}
	}
}
