package history

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// noteBulkReplay counts a call as a replay, without force, of every item that it is for. It may be made at any later time.
func (c *checker) noteBulkReplay(call *Call, tenantOfItem map[string]*tenant) {
	only := call.Request.GetReplayStranded().GetTenant()
	for id, t := range tenantOfItem {
		if only == "" || only == t.name {
			t.resolves[id] = append(t.resolves[id], call)
		}
	}
}

func (c *Call) replaysInBulk() bool { return c.Request.GetReplayStranded() != nil }

// resolvedBy returns the stranded writes that a commit resolves, and those that they resolve in their turn.
func (t *tenant) resolvedBy(ids []string) (items []*pb.StrandedWrite) {
	if len(ids) == 0 {
		return nil
	}
	for _, item := range slices.Concat(t.ledger, t.requests) {
		if slices.Contains(ids, item.Id) {
			items = append(append(items, item), t.resolvedBy(item.Resolves)...)
		}
	}
	return items
}

// mayBeDisplaced reports whether a commit may have resolved an item, or another with its content.
func (t *tenant) mayBeDisplaced(item *pb.StrandedWrite) bool {
	alike := func(other *pb.StrandedWrite) bool { return contentOf(opsOf(other)) == contentOf(opsOf(item)) }
	return slices.ContainsFunc(t.calls, func(call *Call) bool {
		return !call.NotApplied() && slices.ContainsFunc(t.resolvedBy(call.Request.GetCommit().GetResolves()), alike)
	})
}

// mayBeExcluded reports whether an item may be kept from a replay by what it resolves, or by what has resolved its write.
func (t *tenant) mayBeExcluded(item *pb.StrandedWrite) bool {
	closed := func(other *pb.StrandedWrite) bool { return other.State != pb.StrandedState_STRANDED_STATE_OPEN }
	return slices.ContainsFunc(t.resolvedBy(item.Resolves), closed) || t.mayBeDisplaced(item)
}

// checkResolves requires a commit that survived to have closed the writes that it resolves, and none of those to survive too.
// Nor may two commits take the place of one write, through the items of its retries and replays.
func (t *tenant) checkResolves() {
	displacedBy := map[*intent]*write{}
	for _, in := range t.intents {
		commit := in.survivor()
		if commit == nil {
			continue
		}
		for _, item := range t.resolvedBy(in.commit().Resolves) {
			if item.State != pb.StrandedState_STRANDED_STATE_SUPERSEDED {
				t.violate(ruleResolution, "a commit is in force, and a write that it resolves is not superseded", commit, item)
			}
			w := t.tokens[item.Token]
			if w == nil || w.intent == nil {
				continue
			}
			if other := displacedBy[w.intent]; other != nil && other != commit {
				t.violate(ruleOnce, "two commits are in force in place of one write", other, commit, item)
			}
			displacedBy[w.intent] = commit
			if w.intent.survivor() != nil {
				t.violate(ruleOnce, "a commit is in force, and so is a write that it resolves", commit, w.intent.survivor())
			}
		}
	}
}
