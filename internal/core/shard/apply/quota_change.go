package apply

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// setQuota changes a tenant's quota with an entry of its owner's log. So the quota reaches the other region
// before any move does, and each write is judged by the quota that is in force at its place in the order.
func (cm *committer) setQuota(c *Change, command *shardpb.SetQuota) Result {
	if e := Unwritable(c.ShardState); e != nil {
		return Refused(e)
	}
	name := command.Request.GetTenant()
	if c.current(name).Deleted {
		return Refused(NoSuchTenant(name))
	}
	if c.authority(name).Owner != c.Here {
		return Result{Elsewhere: true}
	}
	t := c.current(name)
	if !t.Exists() {
		return Refused(NoSuchTenant(name))
	}
	e := &shardpb.Entry{
		Kind: shardpb.Kind_KIND_QUOTA, Tenant: name, MaxBytes: command.Request.MaxBytes, WasMaxBytes: t.Quota.MaxBytes(),
	}
	e.QuotaRequest = c.quotaRequestOf(command.Request)
	exact := rules.ExactQuota(e.MaxBytes)
	if e.QuotaRequest != 0 && c.Allows(release.ExactQuotas) {
		e.ExactQuota = exact
	}
	// A repeat must not be made again: it would undo a quota that was set after its first attempt.
	var offset uint64
	switch first := c.FindIdempotencyRecord(name, rules.QuotaKey(e)); {
	case first == nil:
		if asked := command.Request.Epoch; asked != 0 && asked != t.Epoch {
			return Refused(StaleEpoch(asked, t.Epoch, t.Owner))
		}
		if refusal := c.awaitsBump(); refusal != nil {
			return Refused(refusal)
		}
		offset = cm.outbox.append(c, e)
	case first.Fingerprint != exact && first.Fingerprint != rules.QuotaFingerprint(e.QuotaRequest):
		return Refused(pb.Errorf(pb.Code_CODE_IDEMPOTENCY_MISMATCH,
			"this idempotency key was used for another max_bytes; use a new key for each change of quota"))
	case first.Origin == c.Here:
		offset = first.Offset
	}
	described := c.Shard.DescribeTenant(name, c.current(name))
	answer := Result{Response: &pb.Response{Body: &pb.Response_Tenant{Tenant: described}}}
	if command.AwaitDelivery {
		answer.Offset = offset
	}
	return answer
}

// quotaRequest returns that number, or zero if a request has no key.
func quotaRequest(r *pb.SetQuotaRequest) uint64 {
	if r.GetIdempotencyKey() == "" {
		return 0
	}
	key := NameRequest(r.Tenant, r.GetIdempotencyKey()) | 1<<63
	value := xxh3.HashStringSeed(r.GetIdempotencyKey(), uint64(keyspace.QuotaOf(r.MaxBytes)))
	return key&^(rules.QuotaValueBits|1) | value&rules.QuotaValueBits
}

// QuotaKey returns what a request's idempotency record is kept under, or nothing.
func QuotaKey(r *pb.SetQuotaRequest) string {
	return rules.QuotaKey(&shardpb.Entry{QuotaRequest: quotaRequest(r)})
}

// unlessRemembered returns zero for a request that has an idempotency record. A second entry for it would take that
// record along if it were undone.
func (c *Change) unlessRemembered(tenant string, request uint64) uint64 {
	if c.FindIdempotencyRecord(tenant, rules.QuotaKey(&shardpb.Entry{QuotaRequest: request})) != nil {
		return 0
	}
	return request
}

func (c *Change) keepQuotaKey(origin pb.Region, offset uint64, e *shardpb.Entry) {
	if e.QuotaRequest != 0 {
		fingerprint := cmp.Or(e.ExactQuota, rules.QuotaFingerprint(e.QuotaRequest))
		record := keyspace.IdempotencyRecord{Fingerprint: fingerprint, Origin: origin, Offset: offset}
		c.keepIdempotencyRecord(e.Tenant, rules.QuotaKey(e), record)
	}
}

func (c *Change) dropQuotaKey(e *shardpb.Entry) {
	if e.QuotaRequest != 0 {
		c.DropIdempotencyRecord(e.Tenant, rules.QuotaKey(e))
	}
}

// A change of quota that was stranded or lost keeps its idempotency key, whether or not it is made again. Its repeat
// then undoes no later change.

// keepKeys appends an entry that changes nothing for each of some requests, so that their repeats change nothing
// either.
func (o *outboxWriter) keepKeys(c *Change, tenant string, requests ...rules.QuotaChange) {
	for _, r := range requests {
		t := c.current(tenant)
		if t.Exists() && t.Owner == c.Here && c.unlessRemembered(tenant, r.GetQuotaRequest()) != 0 {
			o.append(c, &shardpb.Entry{
				Kind: shardpb.Kind_KIND_RESOLUTION, Tenant: tenant,
				QuotaRequest: r.GetQuotaRequest(), ExactQuota: r.GetExactQuota(),
			})
		}
	}
}

func onlyKeepsKey(e *shardpb.Entry) bool {
	return e.Kind == shardpb.Kind_KIND_RESOLUTION && e.QuotaRequest != 0
}

// noteStrandedQuotaKey is for the case that the tenant's creation is stranded too. Only one quota awaits that, and its
// history has no key from before a change that had none, nor from a rival creation that was stranded as well. Both
// regions file the entry, so either may create the tenant.
func (c *Change) noteStrandedQuotaKey(e *shardpb.Entry) {
	d := decisionIn(e, e.Tenant)
	if d.GetQuotaRequest() == 0 || d.Condemned {
		return
	}
	// A key may have expired and been used again, and the regions file the two uses in opposite orders.
	key := c.StrandedQuotaKey(e.Tenant, keyspace.Identity{FirstHome: d.FirstHome, Creation: d.Creation}, d.QuotaRequest)
	if !c.AfterFirstRelease || rules.CameBefore(c.Get(key), d) {
		note := binary.AppendUvarint(binary.AppendUvarint(nil, d.Term), d.Serial)
		if d.ExactQuota != 0 {
			note = binary.AppendUvarint(note, d.ExactQuota)
		}
		c.Set(key, note)
	}
}
