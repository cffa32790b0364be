package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// This file is for the changes of quota that are made below the level release.Rolling. A later one is acknowledged only
// once it is safe, so a retry that meets no first attempt is a change like any other, and must not be undone.
//
// An earlier change may be acknowledged in a cut. It has one identity, its idempotency key, and one place in the order,
// that of its first attempt. But a region that lacks the first attempt takes the retry for a new change:
//
//  1. East sets the quota to A, and then to B. Both are stranded or lost, and so is A's answer.
//  2. A is retried in West, which has taken over.
//  3. East's changes arrive. A's retry is newer than B, and yet B must end in force.
//
// So a decision carries those that led to it, wherever it goes. When two such trails meet, their retries are set
// aside before they are compared, and the tenant's owner keeps the keys of both, whichever stands. If B was West's own
// change, and A's retry has replaced it, B is put back.

// MostEarlierQuotas bounds a trail. If more changes than this are retried, the retries stand.
const MostEarlierQuotas = 32

// isEarlierQuotaRequest reports whether a request's number is one hash of both its key and its max_bytes.
func isEarlierQuotaRequest(request uint64) bool { return request&1 != 0 }

// QuotaTrail returns a decision and those that led to it, newest first.
func QuotaTrail(d *shardpb.Decision) []*shardpb.Decision {
	if d == nil {
		return nil
	}
	return append([]*shardpb.Decision{d}, d.Earlier...)
}

func HasDecision(list []*shardpb.Decision, d *shardpb.Decision) bool {
	return slices.ContainsFunc(list, func(o *shardpb.Decision) bool {
		return o.Origin == d.Origin && o.Incarnation == d.Incarnation && o.Offset == d.Offset
	})
}

// BeneathRetries returns the newest decision in a trail that is no retry of one in a rival trail. It returns nil if
// there was none before the retries.
func BeneathRetries(d, rival *shardpb.Decision) *shardpb.Decision {
	own, other := QuotaTrail(d), QuotaTrail(rival)
	for _, later := range own {
		isRetry := later.MayBeRetry && later.QuotaRequest != 0 && !HasDecision(other, later) && slices.ContainsFunc(other, func(first *shardpb.Decision) bool {
			// If its region had the first use of the key, then the key had expired.
			return first.QuotaRequest == later.QuotaRequest && !HasDecision(own, first) &&
				CompareTermsAndBumps(later, first) > 0
		})
		if !isRetry {
			return later
		}
	}
	if d.GetSerial() > uint64(len(own)) {
		return d // What came before is not known.
	}
	return nil
}

// OnlyRetries reports whether a trail adds nothing but retries to the one in force.
func OnlyRetries(d, now *shardpb.Decision) bool {
	beneath := BeneathRetries(d, now)
	return beneath != d && (beneath == nil || HasDecision(QuotaTrail(now), beneath))
}

// UndoRetries returns nil unless a trail ends in retries that replaced a change which came after the rival trail.
// It then returns a decision that follows those retries, and repeats that change. The change may turn out to be a retry
// too, so the decision has its key.
func (s *Source) UndoRetries(d, rival *shardpb.Decision) *shardpb.Decision {
	replaced := BeneathRetries(d, rival)
	if s.BeforeThirdRelease || replaced == nil || replaced == d || CompareTermsAndBumps(replaced, rival) <= 0 {
		return nil
	}
	repeat := d.CloneVT()
	repeat.Serial++
	repeat.MaxBytes = replaced.MaxBytes
	repeat.QuotaRequest = replaced.QuotaRequest
	repeat.ExactQuota = replaced.ExactQuota
	repeat.MayBeRetry = replaced.MayBeRetry
	repeat.Earlier = nil
	ExtendQuotaTrail(repeat, QuotaTrail(d))
	return repeat
}

func ExtendQuotaTrail(d *shardpb.Decision, older []*shardpb.Decision) {
	for _, earlier := range older {
		if len(d.Earlier) > MostEarlierQuotas {
			return
		}
		earlier = earlier.CloneVT()
		earlier.Earlier = nil
		d.Earlier = append(d.Earlier, earlier)
	}
}
