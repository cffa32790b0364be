package shard

import (
	"cmp"
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A change of quota that was stranded or lost keeps its idempotency key, whether or not it is made again. Its repeat
// then undoes no later change.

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
