package verdict

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/verdict/verdicttest"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func reportsOf(example verdicttest.Example) (regions reports) {
	for _, region := range []pb.Region{pb.East, pb.West} {
		answer := example.Answers()[region]
		regions = append(regions, Report{region, answer.Status, answer.Refusal.GetDetail()})
	}
	return regions
}

func TestTheVerdictNamesTheRunbookOfTheCause(t *testing.T) {
	for _, example := range verdicttest.Examples {
		if v := Of(reportsOf(example)...); v.Runbook != example.Runbook || v.Well != example.Well {
			t.Errorf("%s: %+v", example.Name, v)
		}
	}
}

func TestEveryFindingHasARunbookAndAnExample(t *testing.T) {
	all := slices.Concat(findings, risks)
	shown := map[*finding]bool{}
	for _, example := range verdicttest.Examples {
		found, _ := reportsOf(example).first(all)
		shown[found] = true
	}
	for i, f := range all {
		if !shown[&all[i]] {
			t.Errorf("package verdicttest has no example that comes to %q", f.words)
		}
		if _, err := os.Stat("../../docs/runbooks/" + f.runbook + ".md"); err != nil {
			t.Error(err)
		}
	}
}

func TestARegionThatHasNotHeardOfItsTakeoverOwnsNothing(t *testing.T) {
	east := Report{Region: pb.East, Status: &status{State: "fenced", Term: 1, TenantsOwned: 57}}
	west := Report{Region: pb.West, Status: &status{State: "serving", Term: 2, Deposed: pb.East}}
	if v := Of(east, west); v.TakenOver != "east" {
		t.Errorf("%+v", v)
	}
}

func TestANewClusterThatLacksAFounderIsNotSentToRecover(t *testing.T) {
	west := &status{State: "fenced", ShardsSilent: 48}
	regions := reports{
		{Region: pb.East, Status: &status{State: "fenced", Term: 1, Waits: []*pb.Wait{{Code: pb.WaitNotFounded}}}},
		{Region: pb.West, Status: west},
	}
	if headline := Of(regions...).Headline; !strings.Contains(headline, "homeport init") {
		t.Errorf("while west has yet to form: %s", headline)
	}
	west.Waits = []*pb.Wait{{Code: pb.WaitVotersMissing}}
	if headline := Of(regions...).Headline; !strings.Contains(headline, "homeport recover") {
		t.Errorf("while west remembers a cluster, and waits: %s", headline)
	}
}
