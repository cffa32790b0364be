package keyspace

import (
	"encoding/binary"
	"math"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Setting holds the decision that is in force on a tenant's quota or home.
func (k Keys) Setting(s *shardpb.Setting) []byte {
	return append(k.Named(schema.Settings, s.Tenant), 0, byte(s.Kind))
}

// Deferred holds a setting that awaits its tenant's creation.
func (k Keys) Deferred(tenant string, of Identity, kind shardpb.Kind) []byte {
	return binary.BigEndian.AppendUint64(append(k.Named(schema.Deferred, tenant), 0, byte(kind), byte(of.FirstHome)),
		of.Creation)
}

func (k Keys) StrandedQuotaKey(tenant string, of Identity, request uint64) []byte {
	key := binary.BigEndian.AppendUint64(append(k.Named(schema.StrandedQuotaKeys, tenant), 0, byte(of.FirstHome)),
		of.Creation)
	return binary.BigEndian.AppendUint64(key, request)
}

func (k Keys) UndoneQuotaKey(offset uint64) []byte {
	return binary.BigEndian.AppendUint64(k.Start(schema.UndoneQuotaKeys, 8), offset)
}

// DecisionOn returns the decision that is in force for a setting, or nil.
func (s *Source) DecisionOn(setting *shardpb.Setting) *shardpb.Decision {
	if d := (&shardpb.Decision{}); s.Load(s.Setting(setting), d) {
		return d
	}
	return nil
}

// StrandedQuotaKeysOf returns the range of one tenant's.
func (k Keys) StrandedQuotaKeysOf(tenant string, of Identity) (start, end []byte) {
	return k.StrandedQuotaKey(tenant, of, 0), Past(k.StrandedQuotaKey(tenant, of, math.MaxUint64))
}
