package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A write whose retry was stranded too has an attempt in each of two branches, and so two places in its tenant's order.
// One replay or retry closes both. What that replaced (ledger_order.go) depends on the place from which it is judged:
//
//	first branch    a   b
//	second branch          x   a again   y
//
// Say x is replayed, and then the second attempt at a. For y, that replaced only what came before it. For b, it
// replaced a later write. So each attempt keeps what was replaced as its own branch sees it, and an item goes by the
// attempts that it follows.

// retriesEarlier reports whether a later epoch's item retries one of some writes that precedes this one in its branch.
// It would be no conflict if it were in force, and is none for having been stranded.
func (j Judging) retriesEarlier(retry *shardpb.Item, writes []*shardpb.Item) bool {
	key := retry.Write.IdempotencyKey
	if j.BeforeThirdRelease || key == "" || ledger.IsRescued(retry) || retry.Write.Epoch <= j.item.Write.Epoch {
		return false
	}
	return slices.ContainsFunc(writes, func(first *shardpb.Item) bool {
		same := first.Write.IdempotencyKey == key && first.Write.Fingerprint == retry.Write.Fingerprint
		return same && j.earlierInBranch(first)
	})
}

// isLaterAttempt is retriesEarlier for a retry, or for a stranded replay of one.
func (j Judging) isLaterAttempt(r *shardpb.Item, remade []*shardpb.Item) bool {
	r = j.Original(r)
	return !ledger.SameBranch(r, j.item) && j.retriesEarlier(r, remade)
}

// WasJudgedApart reports whether the replay of a later attempt has closed an item, and said what it replaced for that.
func WasJudgedApart(r *shardpb.Item) bool { return r.State == ledger.Superseded && r.Beneath != nil }

// attemptsFollowed returns those of one write's items that say what it replaced, as this item's branch sees it. It
// returns none if only a later branch has judged that, as 0.2.0 had it.
func (j Judging) attemptsFollowed(remade []*shardpb.Item) (followed []*shardpb.Item) {
	if j.BeforeThirdRelease || len(remade) == 1 {
		return remade
	}
	replayedLater := false
	for _, r := range remade {
		switch {
		case j.isLaterAttempt(r, remade):
			replayedLater = replayedLater || r.State == ledger.Replayed
		case !WasJudgedApart(r) || j.earlierInBranch(j.Original(r)):
			followed = append(followed, r)
		}
	}
	if replayedLater && !slices.ContainsFunc(followed, WasJudgedApart) {
		return nil
	}
	return followed
}

// FollowsAnAttemptAt reports whether a write has closed an item of an earlier epoch than this one's.
func (j Judging) FollowsAnAttemptAt(seq uint64) bool {
	w := j.item.Write
	isEarlier := func(r *shardpb.Item) bool { return r.Write.Epoch < w.Epoch }
	return !j.BeforeThirdRelease && slices.ContainsFunc(j.remadeBy(w.Tenant, seq), isEarlier)
}
