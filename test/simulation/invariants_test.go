package simulation

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// East's takeover in term 4 is in effect at 10 s, and West rejoins at 20 s. West answers a write at 30 s, which the ledger lists under term 4 at 50 s.
func TestOnlyALaterRoundExplainsAWriteThatIsStrandedInItsOwnTerm(t *testing.T) {
	const s = time.Second
	fourth, rival := ownership.TermOf(4, pb.East), ownership.TermOf(4, pb.West)
	round := shardTerm{pb.East, 0, fourth.NextRound(pb.East)}
	for name, c := range map[string]struct {
		under     ownership.Term
		firstSent time.Duration
		rounds    map[shardTerm]time.Duration
		wrong     bool
	}{
		"a round after the answer":   {fourth, 29 * s, map[shardTerm]time.Duration{round: 40 * s}, false},
		"no round":                   {fourth, 29 * s, map[shardTerm]time.Duration{}, true},
		"a round of another shard":   {fourth, 29 * s, map[shardTerm]time.Duration{{pb.East, 1, round.term}: 40 * s}, true},
		"a round of the writer's":    {fourth, 29 * s, map[shardTerm]time.Duration{{pb.West, 0, fourth.NextRound(pb.West)}: 40 * s}, true},
		"a round before the answer":  {fourth, 29 * s, map[shardTerm]time.Duration{round: 25 * s, {pb.East, 0, round.term.NextRound(pb.East)}: 40 * s}, true},
		"a round seen a moment late": {fourth, 29 * s, map[shardTerm]time.Duration{round: 30*s + watchEvery}, true},
		"a replica in an old term":   {ownership.FirstTerm, 29 * s, map[shardTerm]time.Duration{round: 40 * s}, true},
		"a replica in a rival term":  {rival, 29 * s, map[shardTerm]time.Duration{round: 40 * s, {pb.West, 0, rival}: 5 * s}, true},
		"a round after the listing":  {fourth, 29 * s, map[shardTerm]time.Duration{round: 60 * s}, true},
		"a repeat of an old write":   {fourth, 5 * s, map[shardTerm]time.Duration{round: 40 * s}, true},
	} {
		t.Run(name, func(t *testing.T) {
			write := &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{
				Tenant: "shop", IdempotencyKey: new("k"),
			}}}
			answer := &history.Call{Start: 29 * s, End: 30 * s, Region: pb.West, Request: write,
				Response: &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Token: "t"}}}}
			ledger := &pb.ListStrandedResponse{Items: []*pb.StrandedWrite{{Token: "t", Term: 4}}}
			r := &run{world: sim.NewWorld(1), history: &history.History{}, truth: newTruth()}
			r.history.Calls = []*history.Call{
				{Start: c.firstSent, Request: write}, answer,
				{Start: 50 * s, End: 50 * s, Response: &pb.Response{Body: &pb.Response_ListStranded{ListStranded: ledger}}},
			}
			r.oldLeaseExpired, r.entered = map[takeover]time.Duration{{pb.West, 4}: 10 * s}, c.rounds
			r.entered[shardTerm{pb.West, 0, ownership.FirstTerm}], r.entered[shardTerm{pb.West, 0, fourth}] = s, 20*s
			if c.under == rival {
				r.entered[shardTerm{pb.West, 0, fourth}] = 35 * s
			}
			r.firstHand = []acknowledgement{{answer, shardTerm{pb.West, 0, c.under}}}
			if r.checkFences(); (len(r.errs) > 0) != c.wrong {
				t.Errorf("the check found %v", r.errs)
			}
		})
	}
}

func TestARepeatIsJudgedByTheTakeoverFromTheRegionThatMadeTheWrite(t *testing.T) {
	const s = time.Second
	token := ownership.Position{Origin: pb.East, Incarnation: 1, Offset: 1, Term: ownership.FirstTerm}.Token("shop")
	answer := &history.Call{
		Start: 29 * s, End: 30 * s, Region: pb.West,
		Request:  &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "shop"}}},
		Response: &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Token: token}}},
	}
	ledger := &pb.ListStrandedResponse{Items: []*pb.StrandedWrite{{Token: token, Term: 2}}}
	listing := &history.Call{Response: &pb.Response{Body: &pb.Response_ListStranded{ListStranded: ledger}}}
	for deposed, wrong := range map[pb.Region]bool{pb.East: true, pb.West: false} {
		r := &run{world: sim.NewWorld(1), history: &history.History{}, truth: newTruth()}
		r.history.Calls = []*history.Call{answer, listing}
		r.oldLeaseExpired = map[takeover]time.Duration{{deposed, 2}: 10 * s}
		r.firstHand = []acknowledgement{{Call: answer}}
		r.checkFences()
		if (len(r.errs) > 0) != wrong {
			t.Errorf("after a takeover from %s, the check found %v", deposed.Name(), r.errs)
		}
	}
}

// East's takeover is in effect at 10 s, and West's at 25 s. West answers a write at 30 s, which is filed under East's term.
func TestALaterRivalMayGiveWayOnlyOnOldDisksAndAfterItsAnswer(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		disksLost, gaveWay time.Duration
		wrong              bool
	}{
		"afterwards":        {20 * s, 40 * s, false},
		"before the answer": {20 * s, 28 * s, true},
		"never":             {20 * s, 0, true},
		"on current disks":  {0, 40 * s, true},
	} {
		t.Run(name, func(t *testing.T) {
			term := ownership.TermOf(3, pb.West)
			r := &run{truth: newTruth(), history: &history.History{}}
			r.truth.disksLost[pb.West] = c.disksLost
			r.tookOver = map[pb.Region][]leaseExpiry{pb.West: {{at: 25 * s}}}
			r.entered = map[shardTerm]time.Duration{{pb.East, 0, term.NextRound(pb.East)}: c.gaveWay}
			ack := acknowledgement{&history.Call{End: 30 * s, Region: pb.West}, shardTerm{pb.West, 0, term}}
			if excused := r.byLaterRival(ack, 10*s); excused == c.wrong {
				t.Errorf("excused is %v", excused)
			}
		})
	}
}
