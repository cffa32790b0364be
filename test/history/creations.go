package history

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkCreation requires a tenant that was created to exist, or its creation to be in the ledger.
func (t *tenant) checkCreation() {
	for _, item := range t.creations {
		t.checkStrandedCreation(item)
	}
	i := slices.IndexFunc(t.calls, func(call *Call) bool { return call.Response.GetCreateTenant() != nil })
	if t.info != nil || len(t.creations) > 0 || i < 0 {
		return
	}
	if at := t.calls[i].Start; !t.oldDisksOwnUp(at) && (!t.lossReported || !t.disksLostSince(at)) {
		t.violate(ruleTenantKept, "a tenant is gone, and its creation is not in the ledger", t.calls[i])
	}
}

func (t *tenant) checkStrandedCreation(item *pb.StrandedWrite) {
	creates := func(call *Call) bool {
		possible := !call.NotApplied()
		if item.OutcomeUnknown {
			possible = t.mayBeFiledAsRequest(call)
		}
		return call.Request.GetCreateTenant().GetHome() == item.Home && possible
	}
	replays := func(call *Call) bool { return !call.Request.GetResolve().GetDiscard() && !call.NotApplied() }
	discardedAlike := func(other *pb.StrandedWrite) bool { return other.Home == item.Home && t.mayBeDiscarded(other) }
	if !slices.ContainsFunc(t.calls, creates) {
		t.violate(ruleLedger, "the ledger has a creation that no client sent", item)
	}
	switch item.State {
	case pb.StrandedState_STRANDED_STATE_OPEN:
		if exists := t.info != nil; exists != (item.Conflict == pb.StrandedConflict_STRANDED_CONFLICT_TENANT) {
			t.violate(ruleConflict, "an open creation must conflict if its tenant exists, and only then", item)
		}
	case pb.StrandedState_STRANDED_STATE_REPLAYED:
		if !slices.ContainsFunc(t.resolves[item.Id], replays) {
			t.violate(ruleResolution, "a creation was replayed though nobody asked for that", item)
		}
	case pb.StrandedState_STRANDED_STATE_DISCARDED:
		if !slices.ContainsFunc(t.creations, discardedAlike) {
			t.violate(ruleResolution, "a creation was discarded though nobody asked for that", item)
		}
	}
	if made := item.State == pb.StrandedState_STRANDED_STATE_REPLAYED || item.State == pb.StrandedState_STRANDED_STATE_SUPERSEDED; made && t.info == nil {
		t.violate(ruleResolution, "a creation was made again, and its tenant does not exist", item)
	}
}

// hasCreation reports whether the ledger has a creation of the tenant in that state.
func (t *tenant) hasCreation(state pb.StrandedState) bool {
	return slices.ContainsFunc(t.creations, func(item *pb.StrandedWrite) bool { return item.State == state })
}

// isOfUndoneTenant reports whether a write is held back by a creation from before it that was never made again. The
// name is then another tenant's, whose writes are no retries of it.
func (t *tenant) isOfUndoneTenant(write *pb.StrandedWrite) bool {
	conflicts := map[pb.StrandedState]pb.StrandedConflict{
		pb.StrandedState_STRANDED_STATE_OPEN:      pb.StrandedConflict_STRANDED_CONFLICT_EARLIER,
		pb.StrandedState_STRANDED_STATE_DISCARDED: pb.StrandedConflict_STRANDED_CONFLICT_TENANT,
	}
	return slices.ContainsFunc(t.creations, func(creation *pb.StrandedWrite) bool {
		conflict, unmade := conflicts[creation.State]
		strandedApart := write.Conflict == pb.StrandedConflict_STRANDED_CONFLICT_TENANT && creation.Term != write.Term
		return unmade && creation.Epoch <= write.Epoch && (write.Conflict == conflict || strandedApart)
	})
}
