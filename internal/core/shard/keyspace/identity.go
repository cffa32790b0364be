package keyspace

import (
	"cmp"
	"encoding/binary"
	"math"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Identity tells the tenants of one name apart. Those of earlier releases have only a home.
type Identity struct {
	FirstHome pb.Region
	Creation  uint64
}

func (i Identity) Known() bool { return i != Identity{} }

// ByName reports whether its creator knows it by name alone. Any other creation is odd, or zero.
func (i Identity) ByName() bool { return i.Creation != 0 && i.Creation%2 == 0 }

func IdentityOf(creation *shardpb.Entry) Identity {
	return Identity{creation.Handovers[0].Home, creation.Handovers[0].Creation}
}

// Identity is zero for a tenant that was undone, though its row keeps these until the end of the batch.
func (r *Row) Identity() Identity {
	if !r.Exists() {
		return Identity{}
	}
	return Identity{r.FirstHome, r.Creation}
}

// MadeFor returns the tenant that a token was made for. One of an earlier release may not say, and is good only for a
// tenant as old.
func MadeFor(scope *pb.TenantScope, tenant *Row) Identity {
	if !scope.FirstHome.Valid() {
		return Identity{FirstHome: tenant.Identity().FirstHome}
	}
	return Identity{scope.FirstHome, scope.Creation}
}

// Condemnation is a tenant, with a request that ordered its deletion or with zero.
type Condemnation struct {
	Tenant  Identity
	Request uint64
	// FirstEpoch is the tenant's. A survivor that lacks its creation and its deletion may repeat the creation, under a
	// higher epoch. That tenant has the same identity, and is not condemned. Zero condemns it too.
	FirstEpoch uint64
}

// Reaches reports whether it condemns a tenant of its identity that began at an epoch.
func (d Condemnation) Reaches(firstEpoch uint64) bool {
	return d.FirstEpoch == 0 || firstEpoch <= d.FirstEpoch
}

// Value is what its key holds, and is never empty.
func (d Condemnation) Value() []byte {
	if d.FirstEpoch == 0 {
		return []byte{1}
	}
	return binary.AppendUvarint([]byte{1}, d.FirstEpoch)
}

// WithValue completes one that was parsed from its key.
func (d Condemnation) WithValue(value []byte) Condemnation {
	d.FirstEpoch, _ = binary.Uvarint(value[min(len(value), 1):])
	return d
}

// Removal is its part of an erasure, but for the tenant.
func (d Condemnation) Removal() *shardpb.Removal {
	return &shardpb.Removal{Request: d.Request, FirstEpoch: d.FirstEpoch}
}

// CondemnationBy is the inverse.
func CondemnationBy(r *shardpb.Removal, tenant Identity) Condemnation {
	return Condemnation{Tenant: tenant, Request: r.GetRequest(), FirstEpoch: r.GetFirstEpoch()}
}

// identityBytes is the length of an identity in a key.
const identityBytes = 9

// ParseCondemnation takes what follows the name and 0 in such a key.
func ParseCondemnation(b []byte) (d Condemnation) {
	if len(b) < identityBytes {
		return d
	}
	if len(b) > identityBytes {
		d.Request = binary.BigEndian.Uint64(b[1:])
	}
	tenant := b[len(b)-identityBytes:]
	d.Tenant = Identity{pb.Region(tenant[0]), binary.BigEndian.Uint64(tenant[1:])}
	return d
}

// CondemnedBy returns the start of the keys of a request's condemnations. A second 0, which is no region, tells them
// from those that have no request.
func (k Keys) CondemnedBy(name string, request uint64) []byte {
	key := append(k.Named(schema.Condemned, name), 0)
	if request == 0 {
		return key
	}
	return binary.BigEndian.AppendUint64(append(key, 0), request)
}

func (k Keys) Condemned(name string, d Condemnation) []byte {
	key := append(k.CondemnedBy(name, d.Request), byte(d.Tenant.FirstHome))
	return binary.BigEndian.AppendUint64(key, d.Tenant.Creation)
}

// HasCondemnation reports whether one is stored that reaches as far.
func (s *Source) HasCondemnation(name string, d Condemnation) bool {
	stored := s.Get(s.Condemned(name, d))
	return stored != nil && d.WithValue(stored).Reaches(cmp.Or(d.FirstEpoch, math.MaxUint64))
}

// ForCondemned reports whether a decision on a setting was for a tenant that is condemned. It is never made again: the
// name's next tenant may have the same identity.
func (s *Source) ForCondemned(name string, d *shardpb.Decision) bool {
	of := Condemnation{Tenant: Identity{d.GetFirstHome(), d.GetCreation()}, FirstEpoch: d.GetFirstEpoch()}
	return d.GetCondemned() || of.FirstEpoch != 0 && s.HasCondemnation(name, of)
}

// FlagCondemned marks an entry's settings whose tenants are condemned, and reports whether there were any. It is for an
// entry that is about to be stranded. The survivor files that before the erasure that follows it, and must not give
// its settings to a later tenant.
func (s *Source) FlagCondemned(e *shardpb.Entry) (marked bool) {
	for _, setting := range e.Settings {
		if s.ForCondemned(setting.Tenant, setting.Decision) {
			setting.Decision.Condemned = true
			marked = true
		}
	}
	return marked
}
