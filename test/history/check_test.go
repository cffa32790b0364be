package history

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	replayed   = pb.StrandedState_STRANDED_STATE_REPLAYED
	discarded  = pb.StrandedState_STRANDED_STATE_DISCARDED
	superseded = pb.StrandedState_STRANDED_STATE_SUPERSEDED
)

// judge checks a changed story, by way of the file format.
func judge(t *testing.T, change func(*story)) *Report {
	t.Helper()
	s := newStory()
	change(s)
	h, err := s.observed()
	var file bytes.Buffer
	if err == nil {
		err = h.Write(&file)
	}
	if err == nil {
		h, err = Read(&file)
	}
	if err != nil {
		t.Fatal(err)
	}
	h.AbandonedUntil, h.SurvivorAt = s.AbandonedUntil, s.SurvivorAt // No file keeps them.
	return Check(h)
}

func TestAllowed(t *testing.T) {
	for name, change := range map[string]func(*story){
		"the story itself":              func(*story) {},
		"a stale read":                  func(s *story) { s.get(pb.East, "a", "", found("1", "etag-1.1")) },
		"a list of the stranded branch": func(s *story) { s.list(pb.East, 3, record("a", "3", "etag-1.3"), record("b", "2", "etag-1.2")) },
		"a repeat under a later epoch":  func(s *story) { s.commit(pb.West, "k1", put("a", "1"), acknowledged(1, 1)) },
		"an unknown write that is not applied": func(s *story) {
			s.commit(pb.West, "k5", put("c", "5"), unknown())
		},
		"an unanswered write that is applied late": func(s *story) {
			s.commit(pb.West, "k6", put("c", "6"), nil)
			s.commit(pb.West, "k5", put("c", "5"), acknowledged(2, 5))
			s.survives(put("c", "5"))
			s.survives(put("c", "6"))
		},
		"an unknown delete like an earlier one": func(s *story) {
			s.commit(pb.West, "", put("b", ""), unknown())
			s.survives(put("b", ""))
		},
		"an unknown outcome after a loss of disks": func(s *story) {
			s.filesRequest("5", pb.StrandedState_STRANDED_STATE_OPEN)
			s.fault(LostDisks, "west")
		},
		"a record whose commit's other put may have been replaced": func(s *story) {
			s.filesHalfACommit()
			s.commit(pb.West, "k6", put("d", "6"), unknown())
		},
		"an incomplete item that lacks its key after a loss of disks": func(s *story) {
			s.itemHasKey("", true)
			s.fault(LostDisks, "east")
		},
		"an incomplete item that lacks a delete":                                func(s *story) { s.lacksAfterLoss(put("c", "")) },
		"an incomplete item under another token, if the client's reads as lost": func(s *story) { s.renames(pb.Code_CODE_LOST) },
		"an incomplete item that lacks a put which was replaced": func(s *story) {
			s.lacksAfterLoss(put("c", "5"))
			s.strandsNext(put("c", "6"))
		},
		"an incomplete item of a write that was not answered": func(s *story) {
			s.lacksAfterLoss(put("c", ""))
			s.a3.Response = unknown()
		},
		"the forced replay of what an incomplete item has": func(s *story) {
			s.lacksAfterLoss(put("c", ""))
			s.resolve(&pb.ResolveRequest{Force: true}, replayed)
			s.survives(put("a", "3"))
			s.ledgerSays(replayed)
		},
		"the record of a first attempt, which an unanswered creation may have taken": func(s *story) { s.filesFirstWriteInWest(unknown()) },
		"a record that is all that is left of a request":                             func(s *story) { s.filesRecord("5") },
		"the record of a first attempt, whose retry after a takeover survived": func(s *story) {
			s.filesAttemptAt(s.cut.Start + time.Second)
		},
		"an unanswered request that a restart could not tell from a lost write": func(s *story) {
			s.hasListedLoss("another")
			s.filesUnansweredRequest(&pb.LossWindow{Log: "west.0"})
		},
		"an unanswered request, and a later write after the loss": func(s *story) {
			s.filesUnansweredRequest(&pb.LossWindow{Log: "west.0", AfterOffset: 2})
			s.writesMuchLater()
		},
		"an unanswered request without a key, after a refused one with the same content": func(s *story) {
			s.filesKeylessDelete(refused(pb.Code_CODE_QUOTA_EXCEEDED), unknown())
		},
		"a creation of unknown outcome after a loss of disks": func(s *story) {
			s.filesCreation()
			s.fault(LostDisks, "east")
		},
		"a lost delete whose first proposal old disks revive": func(s *story) {
			s.losesDeleteAndMakesOne()
			s.fault(OldDisks, "west")
		},
		"a late answer under the old epoch": func(s *story) { s.a3.End = s.now },
		"an old epoch after a false word": func(s *story) {
			s.fault(FalseWord, "")
			s.a3.End = s.now + time.Second
			s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
		},
		"a repeat while a rival has its write in force again": func(s *story) {
			s.rivalWrites(4)
			s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
		},
		"a repeat under a takeover that was built on it, and then lost": func(s *story) { s.repeatsLostWrite(6) },
		"an old epoch after a false word whose date was lost": func(s *story) {
			s.fault(FalseWord, "west")
			s.writesBelowLostDate()
		},
		"a repeat by a rival that then loses its disks": func(s *story) {
			s.fault(Rivals, "west")
			s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
			s.fault(LostDisks, "east")
		},
		"a repeat by a rival that is then taken over in turn": func(s *story) {
			s.fault(Rivals, "west")
			s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
			s.fault(Rivals, "east")
		},
		"a repeat by a rival that then gives way to an abandoned log": func(s *story) {
			s.fault(Rivals, "west")
			s.fault(AbandonedLog, "west")
			s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
		},
		"a provisional stranded that a rival revives": func(s *story) {
			s.get(pb.West, "a", "token-1.1", provisional())
			s.fault(Rivals, "west")
		},
		"a provisional stranded that a listed loss revives": func(s *story) {
			s.get(pb.West, "a", "token-1.1", provisional())
			s.fault(LostDisks, "west")
			s.listsLoss(&pb.LossWindow{Log: "west.0"})
		},
		"an unknown before after lost disks": func(s *story) {
			s.fault(LostDisks, "west")
			s.forgetsBefore()
		},
		"a reported loss": func(s *story) {
			s.fault(LostDisks, "east")
			s.vanishes()
			s.inBoth(func(e *ending) { e.takeover.LossWindows = []*pb.LossWindow{{Log: "east.0", AfterOffset: 2}} })
			s.listsLoss(&pb.LossWindow{Log: "east.0"})
		},
		"a loss that is listed only as possible": func(s *story) {
			s.listsLoss(&pb.LossWindow{Log: "east.0"})
			s.fault(LostDisks, "east")
			s.fault(OldDisks, "east")
			s.vanishes()
		},
		"a lost write whose first attempt old disks revive": func(s *story) { s.revivesFirstAttempt("etag-first") },
		"a region fenced by order during a cut": func(s *story) {
			s.inCut(s.call(pb.West, &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: pb.East}}}, nil))
			isFencedInCut(s)
		},
		"a trimmed log":                      func(s *story) { s.inBoth(func(e *ending) { e.logs[pb.East] = e.logs[pb.East][1:] }) },
		"a later write of the same document": (*story).goesBack,
		"a forced replay": func(s *story) {
			s.resolve(&pb.ResolveRequest{Force: true}, replayed)
			s.survives(put("a", "3"))
			s.ledgerSays(replayed)
		},
		"a retry of a stranded write": func(s *story) {
			s.commit(pb.West, "k3", put("a", "3"), acknowledged(2, 5))
			s.survives(put("a", "3"))
			s.ledgerSays(superseded)
		},
		"a later branch that follows the replay of an earlier one": func(s *story) { s.replaysBeforeStrandedDelete(0) },
		"a discard that closes its stranded replay":                func(s *story) { s.discardsAfterStrandedReplay(discarded) },
		"a conflict with a write that a replay has replaced":       func(s *story) { s.forcesOverLaterWrite(pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN) },
		"a later branch that follows replays made out of order":    func(s *story) { s.forcesOutOfOrder(0) },
		"a stranded replay with its original's conflict":           func(s *story) { s.strandsForcedReplay(pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN) },
		"a discard of a request that closes its stranded replay": func(s *story) {
			s.discardsRequestAfterStrandedReplay("request", "rescued:7:f", "5")
		},
		"a discard of a stranded replay that closes its request": func(s *story) {
			s.discardsRequestAfterStrandedReplay("second", "rescued:7:f", "5")
		},
		"a commit that resolves excludes, over a later write": func(s *story) {
			s.strandsResolvingCommit("", discarded)
		},
		"a failed precondition": func(s *story) {
			s.commit(pb.West, "", &pb.Op{Key: "a", IfMatch: new("etag-1.1")}, refused(pb.Code_CODE_PRECONDITION_FAILED))
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := judge(t, change).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

var violations = []struct {
	rule   Rule
	name   string
	change func(*story)
}{
	{ruleSaved, "a write vanishes", (*story).vanishes},
	{ruleSaved, "a write vanishes with the other region's disks", func(s *story) { s.fault(LostDisks, "west"); s.vanishes() }},
	{ruleSaved, "a deleted record is back in the end", func(s *story) {
		s.get(pb.West, "b", "", found("2", "etag-1.2")).Final = true
	}},
	{ruleSafe, "a safe write is stranded", func(s *story) { s.a3.Request.GetCommit().Safe = true }},
	{ruleBoth, "a both write is stranded", func(s *story) { s.a3.Request.GetCommit().Both = true }},
	{ruleBoth, "falsely vouched disks strand a both write", func(s *story) {
		s.a3.Request.GetCommit().Both = true
		s.fault(LostDisks, "west")
		s.fault(FalseWord, "west")
	}},
	{ruleBoth, "the survivor had a stranded write", func(s *story) { s.get(pb.West, "a", "", found("3", "etag-1.3")) }},
	{ruleLedger, "an item is there twice", func(s *story) {
		s.inBoth(func(e *ending) { e.ledger = append(e.ledger, e.ledger[0]); e.takeover.StrandedWrites++ })
	}},
	{ruleLedger, "an item has the wrong before", func(s *story) { s.inBoth(func(e *ending) { e.ledger[0].Ops[0].Before = nil }) }},
	{ruleLedger, "an item forgets its before", (*story).forgetsBefore},
	{ruleLedger, "an item forgets its before long after disks were lost", func(s *story) {
		s.Faults = append(s.Faults, &Fault{End: s.a1.End, Kind: LostDisks, Target: "west"})
		s.forgetsBefore()
	}},
	{ruleLedger, "an incomplete item lacks its key, though no disks were lost", func(s *story) { s.itemHasKey("", true) }},
	{ruleLedger, "an incomplete item lacks its key, though only the other region lost its disks", func(s *story) {
		s.itemHasKey("", true)
		s.fault(LostDisks, "west")
	}},
	{ruleLedger, "an incomplete item lacks a delete, though only the other region lost its disks", func(s *story) {
		s.lacks(put("c", ""))
		s.itemHasKey("k3", true)
		s.fault(LostDisks, "west")
	}},
	{ruleLedger, "an incomplete item lacks a put that nothing replaced", func(s *story) {
		s.lacksAfterLoss(put("c", "5"))
		s.strandsNext(put("d", "6"))
	}},
	{ruleUnique, "an item lacks a delete, and is not called incomplete", func(s *story) {
		s.lacksAfterLoss(put("c", ""))
		s.itemHasKey("k3", false)
	}},
	{ruleUnique, "an incomplete item has a put that its write had not", func(s *story) {
		s.lacksAfterLoss(put("c", ""))
		s.a3.Request.GetCommit().Ops[0] = put("a", "9")
	}},
	{ruleAsked, "an incomplete item has another token, though the client's reads as stranded", func(s *story) { s.renames(pb.Code_CODE_STRANDED) }},
	{ruleAsked, "an incomplete item has another token, and a put that its write had not", func(s *story) {
		s.renames(pb.Code_CODE_LOST)
		s.a3.Request.GetCommit().Ops[0] = put("a", "9")
	}},
	{ruleLedger, "a write is in the ledger under two tokens that no client has", func(s *story) {
		s.renames(pb.Code_CODE_LOST)
		s.inBoth(func(e *ending) {
			twin := e.ledger[0].CloneVT()
			twin.Id, twin.Token = "twin", "a third"
			e.ledger, e.takeover.StrandedWrites = append(e.ledger, twin), 2
		})
	}},
	{ruleLedger, "an incomplete item has another token and another key", func(s *story) {
		s.renames(pb.Code_CODE_LOST)
		s.itemHasKey("k9", true)
	}},
	{ruleLoss, "an incomplete item has another token, and no loss is listed", func(s *story) {
		s.renames(pb.Code_CODE_LOST)
		s.inBoth(func(e *ending) { e.losses = nil })
	}},
	{ruleAsked, "an incomplete item is replayed without force", func(s *story) {
		s.lacksAfterLoss(put("c", ""))
		s.resolve(&pb.ResolveRequest{}, replayed)
		s.survives(put("a", "3"))
		s.ledgerSays(replayed)
	}},
	{ruleLedger, "the record of a write that survived is filed, in a first epoch that is not 1", func(s *story) { s.filesFirstWriteInWest() }},
	{ruleLedger, "a whole item lacks its key", func(s *story) {
		s.itemHasKey("", false)
		s.fault(LostDisks, "east")
	}},
	{ruleLedger, "an incomplete item has another key", func(s *story) {
		s.itemHasKey("other", true)
		s.fault(LostDisks, "east")
	}},
	{ruleLedger, "an item has the wrong current", func(s *story) { s.inBoth(func(e *ending) { e.ledger[0].Ops[0].Current = nil }) }},
	{ruleLedger, "the takeover miscounts", func(s *story) { s.inBoth(func(e *ending) { e.takeover.StrandedWrites = 0 }) }},
	{ruleResolution, "an item is discarded unasked", func(s *story) { s.ledgerSays(discarded) }},
	{ruleResolution, "a discard is forgotten", func(s *story) { s.resolve(&pb.ResolveRequest{Discard: true}, discarded) }},
	{ruleResolution, "a stranded write is merged", func(s *story) { s.survives(put("a", "3")) }},
	{ruleResolution, "a replay overwrites without force", func(s *story) {
		s.resolve(&pb.ResolveRequest{}, replayed)
		s.survives(put("a", "3"))
		s.ledgerSays(replayed)
	}},
	{ruleResolution, "a replay undoes a later write of the same document", func(s *story) {
		s.goesBack()
		s.resolve(&pb.ResolveRequest{}, replayed)
		s.survives(put("a", "3"))
		s.ledgerSays(replayed)
	}},
	{ruleConflict, "an item hides a later write of the same document", func(s *story) { s.goesBack(); s.conflictIs(0) }},
	{ruleConflict, "a record's guard hides a later write", func(s *story) {
		s.strandsResolvingCommit("stock-1", discarded)
	}},
	{ruleConflict, "resolves excludes a commit for no reason", func(s *story) {
		s.strandsResolvingCommit("", pb.StrandedState_STRANDED_STATE_OPEN)
	}},
	{ruleConflict, "an item is in doubt for no reason", func(s *story) { s.conflictIs(pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN) }},
	{ruleConflict, "a later branch is refused for the replay of an earlier one", func(s *story) {
		s.replaysBeforeStrandedDelete(pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN)
	}},
	{ruleConflict, "a later branch is refused for replays made out of order", func(s *story) {
		s.forcesOutOfOrder(pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN)
	}},
	{ruleConflict, "a later branch would undo the retry of an earlier one", func(s *story) {
		s.replaysBeforeStrandedDelete(0)
		s.ledgerSays(superseded)
	}},
	{ruleConflict, "a forced replay clears the next item's conflict", func(s *story) { s.forcesOverLaterWrite(0) }},
	{ruleConflict, "a stranded replay lacks its original's conflict", func(s *story) { s.strandsForcedReplay(0) }},
	{ruleResolution, "a discard leaves its stranded replay open", func(s *story) { s.discardsAfterStrandedReplay(pb.StrandedState_STRANDED_STATE_OPEN) }},
	{ruleResolution, "a discard closes a different write", func(s *story) {
		s.commit(pb.West, "k5", put("a", "3"), acknowledged(2, 5))
		s.strandsInWest("k5", "3", discarded, 0)
		s.resolve(&pb.ResolveRequest{Discard: true}, discarded)
		s.ledgerSays(discarded)
	}},
	{ruleResolution, "a discard closes the replay of another request", func(s *story) { s.discardsRequestAfterStrandedReplay("request", "rescued:8:f", "5") }},
	{ruleResolution, "a discard of a request closes a stranded write's replay", func(s *story) { s.discardsRequestAfterStrandedReplay("request", "stranded:e", "5") }},
	{ruleResolution, "a discard of a request closes other content", func(s *story) { s.discardsRequestAfterStrandedReplay("request", "rescued:7:f", "6") }},
	{ruleResolution, "a request and its replay are discarded unasked", func(s *story) { s.discardsRequestAfterStrandedReplay("none", "rescued:7:f", "5") }},
	{ruleLedger, "an outcome is unknown for no reason", func(s *story) { s.filesRequest("5", pb.StrandedState_STRANDED_STATE_OPEN) }},
	{ruleLedger, "an unanswered request is filed, and no loss is listed", func(s *story) {
		s.filesUnansweredRequest(&pb.LossWindow{Log: "west.0"})
		s.inBoth(func(e *ending) { e.losses = nil })
	}},
	{ruleLedger, "an unanswered request is filed, and the loss does not name its tenant", func(s *story) {
		s.filesUnansweredRequest(&pb.LossWindow{Log: "west.0"})
		s.inBoth(func(e *ending) { e.losses[0].Tenants = nil })
	}},
	{ruleLedger, "an unanswered request is filed, and the loss was listed before it was sent", func(s *story) {
		s.hasListedLoss("")
		s.filesUnansweredRequest(&pb.LossWindow{Log: "west.0"})
	}},
	{ruleLedger, "an unanswered request is filed, and its shard took a later write before the loss", func(s *story) {
		s.filesUnansweredRequest(&pb.LossWindow{Log: "west.0", AfterOffset: 5})
		s.writesMuchLater()
	}},
	{ruleLedger, "a request without a key is filed, and each with its content was refused", func(s *story) {
		s.filesKeylessDelete(refused(pb.Code_CODE_QUOTA_EXCEEDED), refused(pb.Code_CODE_QUOTA_EXCEEDED))
	}},
	{ruleLedger, "a request that was surely refused is filed, though no disks were lost", func(s *story) {
		s.filesRequest("5", pb.StrandedState_STRANDED_STATE_OPEN)
		s.listsLoss(&pb.LossWindow{Log: "west.0"})
	}},
	{ruleLedger, "a creation's outcome is unknown for no reason", (*story).filesCreation},
	{ruleResolution, "a request is discarded unasked", func(s *story) {
		s.filesRequest("5", discarded)
		s.fault(LostDisks, "west")
	}},
	{ruleAsked, "the ledger has a request that nobody sent", func(s *story) {
		s.filesRequest("6", pb.StrandedState_STRANDED_STATE_OPEN)
		s.fault(LostDisks, "west")
	}},
	{ruleLedger, "the ledger has only half of what is left of a commit", (*story).filesHalfACommit},
	{ruleAsked, "the ledger has a record that nobody sent", func(s *story) { s.filesRecord("6") }},
	{ruleLedger, "the record of a write that survived is filed", func(s *story) {
		s.filesRecord("5")
		s.inBoth(func(e *ending) { e.ledger[len(e.ledger)-1].Ops = []*pb.StrandedOp{{Key: "a", Value: []byte("1")}} })
	}},
	{ruleLedger, "the record of a write that survived is filed, and its other attempt can only have repeated it", func(s *story) {
		s.filesAttemptAt(s.now)
	}},
	{ruleResolution, "a request is replayed without force", func(s *story) {
		s.filesRequest("5", pb.StrandedState_STRANDED_STATE_REPLAYED)
		s.fault(LostDisks, "west")
	}},
	{ruleTenantKept, "a tenant vanishes", func(s *story) {
		s.call(pb.East, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: "gone"}}}, s.Calls[0].Response)
	}},
	{ruleOneWriter, "east writes under an even epoch", func(s *story) {
		s.inBoth(func(e *ending) {
			e.logs[pb.East], e.logs[pb.West] = append(e.logs[pb.East], entry(9, 2, 4, put("b", ""))), e.logs[pb.West][:1]
		})
	}},
	{ruleOneWriter, "a copy of west gives out a seq that west gave out", func(s *story) {
		s.repeatsSeq()
	}},
	{ruleOneWriter, "west gives a seq out twice within a lease, and loses no disk", func(s *story) {
		s.commit(pb.West, "again", put("c", "5"), acknowledged(2, 4)).Response.GetCommit().Token = "another"
	}},
	{ruleOneWriter, "west repeats a seq on old disks, with no word", func(s *story) {
		s.fault(OldDisks, "west")
		s.repeatsSeq()
	}},
	{ruleOneWriter, "west repeats a seq after a true word", func(s *story) {
		s.vouchesFor(pb.West)
		s.repeatsSeq()
	}},
	{ruleFence, "the old owner acknowledges a write", func(s *story) { s.a3.Start, s.a3.End = s.now, s.now }},
	{ruleFence, "the old owner acknowledges a repeat", func(s *story) { s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3)) }},
	{ruleFence, "the old owner loses its disks and acknowledges a repeat", func(s *story) {
		s.fault(LostDisks, "east")
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	}},
	{ruleFence, "the loser of rival takeovers acknowledges a repeat", func(s *story) {
		s.fault(Rivals, "east")
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	}},
	{ruleFence, "a rival repeats a write after it has given way to an abandoned log", func(s *story) {
		s.fault(Rivals, "west")
		s.fault(AbandonedLog, "west")
		s.commit(pb.West, "k5", put("c", "5"), acknowledged(2, 5))
		s.survives(put("c", "5"))
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	}},
	{ruleFence, "a rival repeats a write that it has not built on", func(s *story) {
		s.rivalWrites(3)
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	}},
	{ruleFence, "a takeover that is later lost repeats a write that it has not built on", func(s *story) { s.repeatsLostWrite(4) }},
	{ruleFence, "an old epoch after a true word whose takeover was lost", (*story).writesBelowLostEpoch},
	{ruleFence, "an old epoch after a true word whose date was lost", (*story).writesBelowLostDate},
	{ruleFence, "an old epoch after a false word whose takeover was lost", func(s *story) {
		s.commit(pb.East, "c", put("c", "5"), nil) // first sent before the word
		s.fault(FalseWord, "west")
		s.writesBelowLostEpoch()
	}},
	{ruleFence, "the old owner acknowledges a repeat, and only then takes over and loses its disks", func(s *story) {
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
		s.fault(Rivals, "west")
		s.fault(LostDisks, "east")
	}},
	{ruleFence, "a rival that was taken over again repeats a write, and then loses its disks", func(s *story) {
		s.fault(Rivals, "west")
		s.fault(Rivals, "east")
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
		s.fault(LostDisks, "east")
	}},
	{ruleFence, "the later of two rivals writes under a lower epoch", func(s *story) {
		s.fault(Rivals, "east")
		s.rivalWrites(4)
		s.commit(pb.West, "k6", put("d", "6"), acknowledged(2, 5))
		s.survives(put("d", "6"))
	}},
	{ruleFence, "a rival goes back to an epoch that it had itself ended", func(s *story) {
		s.fault(Rivals, "east")
		s.rivalWrites(3)
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	}},
	{ruleFence, "a rival repeats a write after it has lost", func(s *story) {
		s.rivalWrites(4)
		s.commit(pb.West, "k6", put("d", "6"), acknowledged(4, 5))
		s.survives(put("d", "6"))
		s.inBoth(func(e *ending) { e.tenant.Epoch, e.logs[pb.West][2].Epoch, e.records["d"].Etag = 4, 4, "etag-4.5" })
		s.commit(pb.East, "k3", put("a", "3"), acknowledged(1, 3))
	}},
	{ruleEpochHeader, "a stale epoch is accepted", func(s *story) { s.a4.Request.GetCommit().Epoch = 1 }},
	{ruleOrder, "a sequence number is used twice", func(s *story) {
		s.inBoth(func(e *ending) { e.logs[pb.East][2].Stranded = false })
	}},
	{ruleOrder, "a sequence number is skipped", func(s *story) {
		s.inBoth(func(e *ending) { e.tenant.Seq++ })
		s.commit(pb.West, "k5", put("c", "5"), acknowledged(2, 6))
		s.survives(put("c", "5"))
	}},
	{ruleAsked, "a write comes from nowhere", func(s *story) { s.survives(put("c", "5")) }},
	{ruleOnce, "a repeat is applied again", func(s *story) {
		s.commit(pb.West, "k1", put("a", "1"), acknowledged(2, 5))
		s.survives(put("a", "1"))
	}},
	{ruleOnce, "a delete is applied twice", func(s *story) { s.survives(put("b", "")) }},
	{ruleNotQueued, "a lost delete comes back from empty disks", (*story).losesDeleteAndMakesOne},
	{ruleNotQueued, "a lost delete comes back from the other region's old disks", func(s *story) {
		s.losesDeleteAndMakesOne()
		s.fault(OldDisks, "east")
	}},
	{ruleOnce, "a takeover forgets a key, and rivals follow", func(s *story) {
		s.commit(pb.West, "k1", put("a", "1"), refused(pb.Code_CODE_PRECONDITION_FAILED))
		s.fault(Rivals, "west")
	}},
	{ruleOnce, "a takeover forgets a key, and later loses its disks", func(s *story) {
		s.commit(pb.West, "k1", put("a", "1"), refused(pb.Code_CODE_PRECONDITION_FAILED))
		s.fault(LostDisks, "west")
	}},
	{ruleOnce, "a repeat is refused", func(s *story) {
		s.commit(pb.West, "k4", s.a4.Request.GetCommit().Ops[0], refused(pb.Code_CODE_PRECONDITION_FAILED))
	}},
	{ruleCondition, "a stranded ETag matches", func(s *story) { s.a4.Request.GetCommit().Ops[0].IfMatch = new("etag-1.3") }},
	{ruleCondition, "a present record counts as absent", func(s *story) { s.deleteB.Request.GetCommit().Ops[0].IfAbsent = true }},
	{ruleLinear, "a later write comes first", func(s *story) { s.a1.Start, s.a1.End = s.b2.End+1, s.b2.End+2 }},
	{ruleLinear, "a true precondition fails", failsTrueCondition},
	{rulePrefix, "a read invents a document", func(s *story) { s.get(pb.West, "a", "", found("9", "etag-1.1")) }},
	{rulePrefix, "a read comes before its write", func(s *story) { s.inCut(s.get(pb.West, "a", "", found("4", "etag-2.3"))) }},
	{rulePrefix, "a list skips a write", func(s *story) { s.list(pb.West, 2, record("b", "2", "etag-1.2")) }},
	{rulePrefix, "a list is half undone", func(s *story) { s.list(pb.East, 3, record("a", "1", "etag-1.1"), record("b", "2", "etag-1.2")) }},
	{ruleToken, "a token is ignored", func(s *story) { s.get(pb.East, "a", "token-2.3", found("1", "etag-1.1")) }},
	{ruleToken, "a write is called stranded for good, and a rival revives it", func(s *story) {
		s.get(pb.West, "a", "token-1.1", refused(pb.Code_CODE_STRANDED))
		s.fault(Rivals, "west")
	}},
	{ruleToken, "a provisional stranded is revived with no rival", func(s *story) { s.get(pb.West, "a", "token-1.1", provisional()) }},
	{ruleToken, "a provisional stranded is revived by a loss that is not listed", func(s *story) {
		s.get(pb.West, "a", "token-1.1", provisional())
		s.fault(LostDisks, "west")
	}},
	{ruleToken, "stranded is provisional for ever", func(s *story) { s.final[pb.West].tokens["token-1.3"] = provisional() }},
	{ruleToken, "a stranded token is served", func(s *story) { s.get(pb.West, "a", "token-1.3", found("4", "etag-2.3")) }},
	{ruleToken, "a good token is called stranded", func(s *story) { s.get(pb.West, "b", "token-1.2", refused(pb.Code_CODE_STRANDED)) }},
	{ruleToken, "a stranded token is for ever not yet", func(s *story) {
		s.fault(LostDisks, "west")
		s.inBoth(func(e *ending) { e.tokens["token-1.3"] = refused(pb.Code_CODE_NOT_CAUGHT_UP) })
	}},
	{ruleToken, "a read's token is ignored", func(s *story) {
		s.get(pb.West, "a", "", found("4", "etag-2.3")).Response.GetGet().Token = "seen"
		s.get(pb.East, "a", "seen", found("1", "etag-1.1"))
	}},
	{ruleUnique, "a token is reused", func(s *story) { s.a4.Response.GetCommit().Token = "token-1.3" }},
	{ruleUnique, "an ETag is reused", func(s *story) { s.a4.Response.GetCommit().Etag = "etag-1.3" }},
	{ruleLogStable, "an offset is reused", func(s *story) {
		s.call(pb.East, &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: pb.East}}},
			&pb.Response{Body: &pb.Response_ReadLog{ReadLog: &pb.ReadLogResponse{Items: []*pb.LogEntry{entry(2, 1, 2, put("b", "9"))}}}})
	}},
	{ruleNotQueued, "a refused write is applied", func(s *story) {
		s.commit(pb.East, "k5", put("c", "5"), refused(pb.Code_CODE_OWNER_UNREACHABLE))
		s.survives(put("c", "5"))
	}},
	{ruleNotQueued, "a far write waits out the cut", func(s *story) {
		s.inCut(s.commit(pb.East, "k5", put("c", "5"), unknown()))
		s.survives(put("c", "5"))
	}},
	{ruleCutServes, "a cut fences a region", isFencedInCut},
	{ruleCutServes, "an ordered failover fences the survivor", func(s *story) {
		s.inCut(s.call(pb.East, &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: pb.West}}}, nil))
		isFencedInCut(s)
	}},
	{ruleCutReported, "lag reads zero in a cut", func(s *story) {
		s.inCut(s.call(pb.West, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}},
			&pb.Response{Body: &pb.Response_Status{Status: &pb.StatusResponse{Link: &pb.Link{}}}}))
	}},
	{ruleConverged, "the records differ", func(s *story) { s.final[pb.West].records["z"] = record("z", "0", "etag") }},
	{ruleConverged, "the digests differ", func(s *story) { s.final[pb.West].digest = "other" }},
	{ruleConverged, "the ledgers differ", func(s *story) { s.final[pb.West].ledger = nil }},
	{ruleConverged, "the logs differ", func(s *story) { s.final[pb.West].logs[pb.East][2].Stranded = false }},
	{ruleNeverLess, "a node restarts and shows less", func(s *story) {
		s.get(pb.West, "a", "", found("4", "etag-2.3"))
		s.fault(Crash, "west-0")
		s.get(pb.West, "a", "", found("1", "etag-1.1"))
	}},
	{ruleNeverLess, "a node restarts and shows less of the other region", func(s *story) {
		s.get(pb.East, "a", "", found("4", "etag-2.3")).Response.AnsweredBy = pb.West
		s.fault(Crash, "east-0")
		s.get(pb.East, "a", "", found("1", "etag-1.1")).Response.AnsweredBy = pb.West
	}},
	{rulePrefix, "a region passes a read on to itself", func(s *story) {
		s.get(pb.West, "a", "", found("4", "etag-2.3")).Response.AnsweredBy = pb.West
	}},
	{rulePrefix, "a read is passed on through a cut", func(s *story) {
		call := s.get(pb.East, "a", "", found("1", "etag-1.1"))
		call.Response.AnsweredBy = pb.West
		s.inCut(call)
	}},
	{ruleLoss, "a loss is not reported", func(s *story) { s.fault(LostDisks, "east"); s.vanishes() }},
	{ruleLoss, "only its token reports a loss from old disks", func(s *story) {
		s.fault(LostDisks, "east")
		s.fault(OldDisks, "east")
		s.vanishes()
		s.listsLoss(&pb.LossWindow{Log: "west.0"})
	}},
	{ruleLoss, "a loss does not name its tenant", func(s *story) {
		s.listsLoss(&pb.LossWindow{Log: "east.0"})
		s.inBoth(func(e *ending) { e.losses[0].Tenants = nil })
		s.fault(LostDisks, "east")
		s.fault(OldDisks, "east")
		s.vanishes()
	}},
	{ruleLoss, "a revived attempt hides a loss that is not listed", func(s *story) {
		s.revivesFirstAttempt("etag-first")
		s.inBoth(func(e *ending) { e.losses = nil })
	}},
	{rulePrefix, "a revived attempt passes for the write that was acknowledged", func(s *story) {
		s.revivesFirstAttempt("etag-first")
		s.inBoth(func(e *ending) { delete(e.tokens, "token-2.5") })
	}},
	{ruleUnique, "a write that old disks kept is called lost", func(s *story) { s.revivesFirstAttempt("etag-2.5") }},
	{ruleLoss, "a loss window ends before it begins", func(s *story) { s.listsLoss(&pb.LossWindow{FromUnixMs: 2, ToUnixMs: 1}) }},
}

func isFencedInCut(s *story) {
	for i := range 2 * enoughTries {
		s.inCut(s.commit(pb.East, "", put("c", fmt.Sprint(i)), refused(pb.Code_CODE_FENCED)))
	}
}

func failsTrueCondition(s *story) {
	s.commit(pb.West, "", &pb.Op{Key: "a", IfMatch: new("etag-2.3")}, refused(pb.Code_CODE_PRECONDITION_FAILED))
}

func TestViolations(t *testing.T) {
	for _, v := range violations {
		t.Run(v.name, func(t *testing.T) {
			if report := judge(t, v.change); report.Broken[v.rule] == 0 || report.Holds(string(v.rule[:2])) {
				t.Errorf("want a violation of %q, got: %v", v.rule, report.Err())
			}
		})
	}
}

func TestAVouchForOldDisksExcusesARepeatedSeq(t *testing.T) {
	report := judge(t, func(s *story) {
		s.fault(OldDisks, "west")
		s.vouchesFor(pb.West)
		s.repeatsSeq()
	})
	if report.Broken[ruleOneWriter] > 0 {
		t.Error(report.Err())
	}
}

func TestEvidenceIsSmallest(t *testing.T) {
	report := judge(t, func(s *story) {
		for seq := range uint64(200) {
			op := put("c", fmt.Sprint(100+seq))
			s.commit(pb.West, "", op, acknowledged(2, 5+seq))
			s.survives(op)
		}
		failsTrueCondition(s)
	})
	if len(report.Violations) != 1 || len(report.Violations[0].Evidence) != 2 {
		t.Fatalf("want one violation, shown by a write and the refusal; got: %v", report.Err())
	}
}

func TestAnUnfinishedHistoryProvesNothing(t *testing.T) {
	if report := Check(&newStory().History); report.Holds("P5") {
		t.Error("a history without final observations passed")
	}
}

func TestReadNamesTheBadLine(t *testing.T) {
	_, err := Read(strings.NewReader(`{"fault":{"start":1,"kind":"cut"}}` + "\n" + `{"call":{"region":"north"}}`))
	if err == nil || !strings.HasPrefix(err.Error(), "line 2:") {
		t.Errorf("got %v", err)
	}
}
