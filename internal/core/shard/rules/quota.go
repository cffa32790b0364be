package rules

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// SizeOf takes a compressed document, which is empty if there is no record.
func SizeOf(keyBytes int, compressed []byte) keyspace.Size {
	if len(compressed) == 0 {
		return keyspace.Size{}
	}
	return keyspace.Size{Records: 1, Bytes: int64(keyBytes + compression.Size(compressed))}
}

// Growth returns how a commit changes its tenant's size, given the stored record that each operation's key had before
// it.
func Growth(ops []*pb.Op, before [][]byte) (added keyspace.Size) {
	counted := map[string]bool{}
	for i, op := range slices.Backward(ops) { // Of several operations on one key, only the last has any effect.
		if counted[op.Key] {
			continue
		}
		added.Add(SizeOf(len(op.Key), op.Value))
		added.Subtract(SizeOf(len(op.Key), keyspace.ParseRecord(before[i]).Compressed))
		if i > 0 {
			counted[op.Key] = true
		}
	}
	return added
}

// A change of quota names its request in one number, wherever its entry or its decision goes. The high bits stand for
// the idempotency key, and QuotaValueBits for max_bytes. The lowest bit is clear.
const QuotaValueBits = 1<<24 - 2

// QuotaFingerprint returns the part of a request's number that tells a repeat from another use of its key, where no
// ExactQuota came with it.
func QuotaFingerprint(request uint64) uint64 {
	if isEarlierQuotaRequest(request) {
		return 0
	}
	return request & QuotaValueBits
}

// ExactQuota returns a number that no other max_bytes has, and that is no QuotaFingerprint.
func ExactQuota(maxBytes *uint64) uint64 {
	return uint64(keyspace.QuotaOf(maxBytes)) + QuotaValueBits + 1
}

// QuotaChange is an entry or a decision, as far as its idempotency key goes.
type QuotaChange interface {
	GetQuotaRequest() uint64
	GetExactQuota() uint64
}

// QuotaKey returns what the idempotency record of a change of quota is kept under, or nothing. No client's key is like
// it.
func QuotaKey(e *shardpb.Entry) string {
	if e.QuotaRequest == 0 {
		return ""
	}
	return keyspace.SpareKey("", e.QuotaRequest^QuotaFingerprint(e.QuotaRequest))
}

// MissingKeys returns the requests of a history that a tenant has no idempotency record of, unless it had one that has
// expired.
func (s *Source) MissingKeys(
	tenant string, d *shardpb.Decision, find func(tenant, key string) *keyspace.IdempotencyRecord,
) (requests []QuotaChange) {
	known := QuotaTrail(s.DecisionOn(&shardpb.Setting{Tenant: tenant, Kind: shardpb.Kind_KIND_QUOTA}))
	for _, change := range QuotaTrail(d) {
		if change.QuotaRequest != 0 && !HasDecision(known, change) &&
			find(tenant, QuotaKey(&shardpb.Entry{QuotaRequest: change.QuotaRequest})) == nil {
			requests = append(requests, change)
		}
	}
	return requests
}

// CameBefore reports whether the change that is noted under a stranded quota's key, if any, came before a decision.
func CameBefore(noted []byte, d *shardpb.Decision) bool {
	var term, serial uint64
	keyspace.Uvarints(noted, &term, &serial)
	return cmp.Or(cmp.Compare(term, d.Term), cmp.Compare(serial, d.Serial)) < 0
}

// KeysReplacedBy returns the requests of the stranded changes of quota that came before a setting. A later one is still
// to be made, perhaps by its retry.
func (s *Source) KeysReplacedBy(setting *shardpb.Item) (requests []QuotaChange) {
	if setting.Write.Kind != shardpb.Kind_KIND_QUOTA {
		return nil
	}
	d, tenant, of := DecisionOf(setting), setting.Write.Tenant, ledger.WrittenTo(setting)
	start, end := s.StrandedQuotaKeysOf(tenant, of)
	s.Scan(start, end, func(key, value []byte) bool {
		if CameBefore(value, d) {
			noted := &shardpb.Decision{QuotaRequest: binary.BigEndian.Uint64(key[len(key)-8:])}
			keyspace.Uvarints(value, &noted.Term, &noted.Serial, &noted.ExactQuota)
			requests = append(requests, noted)
		}
		return true
	})
	return requests
}

func (s *Source) QuotaNoteKey(note *shardpb.Histories_QuotaNote) []byte {
	return s.Named(schema.StrandedQuotaKeys, string(note.Key))
}
