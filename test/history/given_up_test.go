package history

import (
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An allowance excuses a change to the story if every one of its conditions is met.
type allowance struct {
	rule       Rule
	change     func(*story)
	conditions []func(*story)
}

func suffers(kind, target string) func(*story) { return func(s *story) { s.fault(kind, target) } }

var allowancesForGivingUp = map[string]allowance{
	"a first proposal supersedes the second, which had crossed the link": {
		ruleNotQueued,
		(*story).strandsDeleteAndMakesOne,
		[]func(*story){
			suffers(LostDisks, "west"),
			suffers(OldDisks, "west"),
			suffers(GivenUp, "east"),
			func(s *story) { s.inBoth(func(e *ending) { e.ledger[1].State = superseded }) },
		},
	},
	"a provisional stranded is overruled": {
		ruleToken,
		func(s *story) { s.get(pb.West, "a", "token-1.1", provisional()) },
		[]func(*story){suffers(LostDisks, "east"), suffers(GivenUp, "west")},
	},
	"a both write is on the side of a fork that is not kept": {
		ruleBoth,
		func(s *story) { s.a3.Request.GetCommit().Both = true },
		[]func(*story){suffers(LostDisks, "west"), keeps(pb.West)},
	},
	"a write that the other region showed is on the side of a fork that its own region does not keep": {
		ruleBoth,
		func(s *story) { s.get(pb.West, "a", "", found("3", "etag-1.3")) },
		[]func(*story){suffers(LostDisks, "east"), keeps(pb.East)},
	},
	"a safe write goes with a survivor's disks": {
		ruleSafe,
		func(s *story) {
			s.a3.Request.GetCommit().Safe = true
			s.SurvivorAt = map[pb.Region][]time.Duration{}
		},
		[]func(*story){
			suffers(LostDisks, "east"),
			func(s *story) { s.SurvivorAt[pb.East] = []time.Duration{s.a3.Start} },
		},
	},
	"a trimmed write is filed from its records": {
		ruleSaved,
		func(s *story) {
			s.vanishes()
			s.fault(OldDisks, "west")
			s.listsLoss(&pb.LossWindow{Log: "east.0"})
		},
		[]func(*story){
			suffers(LostDisks, "west"),
			suffers(GivenUp, "east"),
			func(s *story) { s.inBoth(func(e *ending) { e.losses[0].Cause = "reseed" }) },
			(*story).filesVanishedRecord,
		},
	},
	"a write of an abandoned log is filed from its records": {
		ruleSaved,
		func(s *story) {
			s.vanishes()
			s.listsLoss(&pb.LossWindow{Log: "east.0"})
		},
		[]func(*story){
			abandons("east.0"),
			suffers(FalseWord, "east"),
			suffers(GivenUp, "east"),
			func(s *story) { s.inBoth(func(e *ending) { e.losses[0].Cause = "reseed" }) },
			(*story).filesVanishedRecord,
		},
	},
}

func TestAnAllowanceNeedsEachOfItsConditions(t *testing.T) {
	for name, a := range allowancesForGivingUp {
		t.Run(name, func(t *testing.T) {
			if report := a.judgeWith(t, a.conditions); report.Broken[a.rule] > 0 {
				t.Errorf("with every condition: %v", report.Err())
			}
			for i := range a.conditions {
				others := slices.Delete(slices.Clone(a.conditions), i, i+1)
				if report := a.judgeWith(t, others); report.Broken[a.rule] == 0 {
					t.Errorf("without condition %d, want a violation of %q, got: %v", i, a.rule, report.Err())
				}
			}
		})
	}
}

func TestAnAbandonedLogExcusesNothingOfAnother(t *testing.T) {
	for name, c := range map[string]struct {
		log    string
		rule   Rule
		change func(*story)
	}{
		"another shard's item lacks what it overwrote": {"east.1", ruleLedger, func(s *story) {
			s.inBoth(func(e *ending) { e.ledger[0].BeforeUnknown, e.ledger[0].Ops[0].Before = true, nil })
		}},
		"a token of the side that was kept is called stranded for good": {"east.0", ruleToken, func(s *story) {
			s.get(pb.West, "a", "token-2.3", refused(pb.Code_CODE_STRANDED))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			conditions := []func(*story){abandons(c.log), suffers(FalseWord, "east"), suffers(GivenUp, "east")}
			if report := (allowance{change: c.change}).judgeWith(t, conditions); report.Broken[c.rule] == 0 {
				t.Errorf("want a violation of %q, got: %v", c.rule, report.Err())
			}
		})
	}
}

func (a allowance) judgeWith(t *testing.T, conditions []func(*story)) *Report {
	return judge(t, func(s *story) {
		a.change(s)
		for _, meet := range conditions {
			meet(s)
		}
	})
}

func TestALossThatIsListedBetweenTheReadingsSpoilsThem(t *testing.T) {
	s := newStory()
	err := s.Observe(func(region pb.Region, request *pb.Request) *Call {
		if region == pb.West && request.GetListLosses() != nil {
			s.listsLoss(&pb.LossWindow{Log: "east.0"})
		}
		return s.timed(region, request, s.final[region].answer(request))
	})
	if err == nil {
		t.Error("the readings were kept")
	}
}

// strandsDeleteAndMakesOne puts a delete of West's in the ledger. The log has one too, which no answer names.
func (s *story) strandsDeleteAndMakesOne() {
	s.commit(pb.West, "k5", put("a", ""), acknowledged(2, 5))
	s.commit(pb.West, "k6", put("a", ""), refused(pb.Code_CODE_FENCED))
	s.strandsInWest("k5", "", pb.StrandedState_STRANDED_STATE_OPEN, 0)
	s.survives(put("a", ""))
}

func abandons(log string) func(*story) {
	return func(s *story) { s.AbandonedUntil = map[string]time.Duration{log: forever} }
}

func keeps(side pb.Region) func(*story) {
	return func(s *story) {
		s.call(side, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "fork"}}}, &pb.Response{})
	}
}

func (s *story) filesVanishedRecord() {
	s.inBoth(func(e *ending) {
		e.ledger = append(e.ledger, &pb.StrandedWrite{
			Id: "record", Tenant: "shop", State: pb.StrandedState_STRANDED_STATE_OPEN,
			OutcomeUnknown: true, Incomplete: true, Ops: []*pb.StrandedOp{{Key: "a", Value: []byte("3")}},
		})
	})
}
