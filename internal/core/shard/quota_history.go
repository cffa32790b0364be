package shard

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A change of quota has one identity, its idempotency key, and one place in the order, that of its first attempt. But a
// region that lacks the first attempt takes the retry for a new change:
//
//  1. East sets the quota to A, and then to B. Both are stranded or lost, and so is A's answer.
//  2. A is retried in West, which has taken over.
//  3. East's changes arrive. A's retry is newer than B, and yet B must end in force.
//
// So a decision carries those that led to it, wherever it goes. When two such histories meet, their retries are set
// aside before they are compared, and the tenant's owner keeps the keys of both, whichever stands. If B was West's own
// change, and A's retry has replaced it, B is put back.

// mostEarlierQuotas bounds a history. If more changes than this are retried, the retries stand.
const mostEarlierQuotas = 32

// history returns a decision and those that led to it, newest first.
func history(d *shardpb.Decision) []*shardpb.Decision {
	if d == nil {
		return nil
	}
	return append([]*shardpb.Decision{d}, d.Earlier...)
}

func hasDecision(list []*shardpb.Decision, d *shardpb.Decision) bool {
	return slices.ContainsFunc(list, func(o *shardpb.Decision) bool {
		return o.Origin == d.Origin && o.Incarnation == d.Incarnation && o.Offset == d.Offset
	})
}

// noteFork is for an entry after which a client may retry a change that this region lacks.
func (c *change) noteFork() { c.state.ForkedAtAgeMs, c.restated = c.state.AgeMs, true }

// noteHistory gives a new decision the changes whose keys have not expired, and the one before those without its key.
func (c *change) noteHistory(tenant string, d, was *shardpb.Decision) {
	d.MayBeRetry = c.state.AgeMs <= c.state.ForkedAtAgeMs+uint64(writerKeepsKey.Milliseconds())
	for _, earlier := range history(was.CloneVT()) {
		earlier.Earlier = nil
		if c.unlessRemembered(tenant, earlier.QuotaRequest) != 0 {
			earlier.QuotaRequest = 0
		}
		d.Earlier = append(d.Earlier, earlier)
		if earlier.QuotaRequest == 0 || len(d.Earlier) > mostEarlierQuotas {
			return
		}
	}
}

// beneathRetries returns the newest decision in a history that is no retry of one in a rival history. It returns nil if
// there was none before the retries.
func beneathRetries(d, rival *shardpb.Decision) *shardpb.Decision {
	own, other := history(d), history(rival)
	for _, later := range own {
		isRetry := later.MayBeRetry && later.QuotaRequest != 0 && !hasDecision(other, later) && slices.ContainsFunc(other, func(first *shardpb.Decision) bool {
			// If its region had the first use of the key, then the key had expired.
			return first.QuotaRequest == later.QuotaRequest && !hasDecision(own, first) &&
				compareTermsAndBumps(later, first) > 0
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

// onlyRetries reports whether a history adds nothing but retries to the one in force.
func onlyRetries(d, now *shardpb.Decision) bool {
	beneath := beneathRetries(d, now)
	return beneath != d && (beneath == nil || hasDecision(history(now), beneath))
}

// undoRetries returns nil unless a history ends in retries that replaced a change which came after the rival history.
// It then returns a decision that follows those retries, and repeats that change. The change may turn out to be a retry
// too, so the decision has its key.
func (s *source) undoRetries(d, rival *shardpb.Decision) *shardpb.Decision {
	replaced := beneathRetries(d, rival)
	if s.beforeThirdRelease || replaced == nil || replaced == d || compareTermsAndBumps(replaced, rival) <= 0 {
		return nil
	}
	repeat := d.CloneVT()
	repeat.Serial++
	repeat.MaxBytes = replaced.MaxBytes
	repeat.QuotaRequest = replaced.QuotaRequest
	repeat.MayBeRetry = replaced.MayBeRetry
	repeat.Earlier = nil
	extendHistory(repeat, history(d))
	return repeat
}

// noteOutranked is for a decision that is made again. It gets the older changes that it replaces and never knew of,
// since their retries may follow it.
func noteOutranked(d, was *shardpb.Decision) {
	own := history(d)
	extendHistory(d, slices.DeleteFunc(history(was), func(other *shardpb.Decision) bool {
		return hasDecision(own, other) || compareTermsAndBumps(other, d) >= 0
	}))
}

func extendHistory(d *shardpb.Decision, older []*shardpb.Decision) {
	for _, earlier := range older {
		if len(d.Earlier) > mostEarlierQuotas {
			return
		}
		earlier = earlier.CloneVT()
		earlier.Earlier = nil
		d.Earlier = append(d.Earlier, earlier)
	}
}

// compareGenerations orders the decisions of rival histories. Whoever goes on after a loss has a generation that nobody
// has used, so the higher is the later. Those of release 0.1.0 were counted again after a loss, and so compare as
// equal.
func compareGenerations(a, b *shardpb.Decision) int {
	if generation.Wide(max(a.GetEpochBumps(), b.GetEpochBumps())) {
		return 0
	}
	return cmp.Compare(a.GetEpochBumps(), b.GetEpochBumps())
}

// compareTermsAndBumps puts the generation first, since a term can be forgotten with its takeover.
func compareTermsAndBumps(a, b *shardpb.Decision) int {
	terms := cmp.Compare(a.GetTerm(), b.GetTerm())
	return cmp.Or(compareGenerations(a, b), terms, cmp.Compare(a.GetEpochBumps(), b.GetEpochBumps()))
}

// missingKeys returns the requests of a history that a tenant has no idempotency record of, unless it had one that has
// expired.
func (s *source) missingKeys(
	tenant string, d *shardpb.Decision, find func(tenant, key string) *keyspace.IdempotencyRecord,
) (requests []uint64) {
	known := history(s.DecisionOn(&shardpb.Setting{Tenant: tenant, Kind: shardpb.Kind_KIND_QUOTA}))
	for _, change := range history(d) {
		if change.QuotaRequest != 0 && !hasDecision(known, change) &&
			find(tenant, quotaKey(&shardpb.Entry{QuotaRequest: change.QuotaRequest})) == nil {
			requests = append(requests, change.QuotaRequest)
		}
	}
	return requests
}

// keepKeys appends an entry that changes nothing for each of some requests, so that their repeats change nothing
// either.
func (o *outboxWriter) keepKeys(c *change, tenant string, requests ...uint64) {
	for _, request := range requests {
		if t := c.current(tenant); t.Exists() && t.Owner == c.here && c.unlessRemembered(tenant, request) != 0 {
			o.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_RESOLUTION, Tenant: tenant, QuotaRequest: request})
		}
	}
}

func onlyKeepsKey(e *shardpb.Entry) bool {
	return e.Kind == shardpb.Kind_KIND_RESOLUTION && e.QuotaRequest != 0
}

// noteStrandedQuotaKey is for the case that the tenant's creation is stranded too. Only one quota awaits that, and its
// history has no key from before a change that had none, nor from a rival creation that was stranded as well. Both
// regions file the entry, so either may create the tenant.
func (c *change) noteStrandedQuotaKey(e *shardpb.Entry) {
	d := decisionIn(e, e.Tenant)
	if d.GetQuotaRequest() == 0 || d.Condemned {
		return
	}
	// A key may have expired and been used again, and the regions file the two uses in opposite orders.
	key := c.StrandedQuotaKey(e.Tenant, keyspace.Identity{FirstHome: d.FirstHome, Creation: d.Creation}, d.QuotaRequest)
	if !c.afterFirstRelease || cameBefore(c.Get(key), d) {
		c.set(key, binary.AppendUvarint(binary.AppendUvarint(nil, d.Term), d.Serial))
	}
}

// cameBefore reports whether the change that is noted under a stranded quota's key, if any, came before a decision.
func cameBefore(noted []byte, d *shardpb.Decision) bool {
	var term, serial uint64
	keyspace.Uvarints(noted, &term, &serial)
	return cmp.Or(cmp.Compare(term, d.Term), cmp.Compare(serial, d.Serial)) < 0
}

// keysReplacedBy returns the requests of the stranded changes of quota that came before a setting. A later one is still
// to be made, perhaps by its retry.
func (s *source) keysReplacedBy(setting *shardpb.Item) (requests []uint64) {
	if setting.Write.Kind != shardpb.Kind_KIND_QUOTA {
		return nil
	}
	d, tenant, of := decisionOf(setting), setting.Write.Tenant, ledger.WrittenTo(setting)
	start, end := s.StrandedQuotaKeysOf(tenant, of)
	s.Scan(start, end, func(key, value []byte) bool {
		if cameBefore(value, d) {
			requests = append(requests, binary.BigEndian.Uint64(key[len(key)-8:]))
		}
		return true
	})
	return requests
}
