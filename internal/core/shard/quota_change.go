package shard

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// setQuota changes a tenant's quota with an entry of its owner's log. So the quota reaches the other region
// before any move does, and each write is judged by the quota that is in force at its place in the order.
func (cm *committer) setQuota(c *change, command *shardpb.SetQuota) Result {
	if e := Unwritable(c.shardState); e != nil {
		return refused(e)
	}
	name := command.Request.GetTenant()
	if c.current(name).Deleted {
		return refused(noSuchTenant(name))
	}
	if c.authority(name).Owner != c.here {
		return Result{Elsewhere: true}
	}
	t := c.current(name)
	if !t.Exists() {
		return refused(noSuchTenant(name))
	}
	e := &shardpb.Entry{
		Kind: shardpb.Kind_KIND_QUOTA, Tenant: name, MaxBytes: command.Request.MaxBytes, WasMaxBytes: t.Quota.MaxBytes(),
	}
	e.QuotaRequest = c.quotaRequestOf(command.Request)
	// A repeat must not be made again: it would undo a quota that was set after its first attempt.
	var offset uint64
	switch first := c.findIdempotencyRecord(name, quotaKey(e)); {
	case first == nil:
		if asked := command.Request.Epoch; asked != 0 && asked != t.Epoch {
			return refused(StaleEpoch(asked, t.Epoch, t.Owner))
		}
		if refusal := c.awaitsBump(); refusal != nil {
			return refused(refusal)
		}
		offset = cm.outbox.append(c, e)
	case first.Fingerprint != quotaFingerprint(e.QuotaRequest):
		return refused(pb.Errorf(pb.Code_CODE_IDEMPOTENCY_MISMATCH,
			"this idempotency key was used for another max_bytes; use a new key for each change of quota"))
	case first.Origin == c.here:
		offset = first.Offset
	}
	described := c.shard.describeTenant(name, c.current(name))
	answer := Result{Response: &pb.Response{Body: &pb.Response_Tenant{Tenant: described}}}
	if command.AwaitDelivery {
		answer.Offset = offset
	}
	return answer
}

// A change of quota names its request in one number, wherever its entry or its decision goes. The high bits stand for
// the idempotency key, and quotaValueBits for max_bytes. The lowest bit is clear.
const quotaValueBits = 1<<24 - 2

// quotaRequest returns that number, or zero if a request has no key.
func quotaRequest(r *pb.SetQuotaRequest) uint64 {
	if r.GetIdempotencyKey() == "" {
		return 0
	}
	key := nameRequest(r.Tenant, r.GetIdempotencyKey()) | 1<<63
	value := xxh3.HashStringSeed(r.GetIdempotencyKey(), uint64(keyspace.QuotaOf(r.MaxBytes)))
	return key&^(quotaValueBits|1) | value&quotaValueBits
}

// quotaFingerprint returns the part of a request's number that tells a repeat from another use of its key.
func quotaFingerprint(request uint64) uint64 {
	if isEarlierQuotaRequest(request) {
		return 0
	}
	return request & quotaValueBits
}

// quotaKey returns what the idempotency record of a change of quota is kept under, or nothing. No client's key is like
// it.
func quotaKey(e *shardpb.Entry) string {
	if e.QuotaRequest == 0 {
		return ""
	}
	return keyspace.SpareKey("", e.QuotaRequest^quotaFingerprint(e.QuotaRequest))
}

// QuotaKey returns what a request's idempotency record is kept under, or nothing.
func QuotaKey(r *pb.SetQuotaRequest) string {
	return quotaKey(&shardpb.Entry{QuotaRequest: quotaRequest(r)})
}

// unlessRemembered returns zero for a request that has an idempotency record. A second entry for it would take that
// record along if it were undone.
func (c *change) unlessRemembered(tenant string, request uint64) uint64 {
	if c.findIdempotencyRecord(tenant, quotaKey(&shardpb.Entry{QuotaRequest: request})) != nil {
		return 0
	}
	return request
}

func (c *change) keepQuotaKey(origin pb.Region, offset uint64, e *shardpb.Entry) {
	if e.QuotaRequest != 0 {
		record := keyspace.IdempotencyRecord{Fingerprint: quotaFingerprint(e.QuotaRequest), Origin: origin, Offset: offset}
		c.keepIdempotencyRecord(e.Tenant, quotaKey(e), record)
	}
}

func (c *change) dropQuotaKey(e *shardpb.Entry) {
	if e.QuotaRequest != 0 {
		c.dropIdempotencyRecord(e.Tenant, quotaKey(e))
	}
}
