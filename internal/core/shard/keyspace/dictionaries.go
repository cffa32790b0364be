package keyspace

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// TenantDictionary is the one that a tenant's new documents are compressed with. The regions may differ in it.
type TenantDictionary struct {
	Id compression.ID // or zero
	// The entry that made it the tenant's. The offset is zero until there is one.
	Origin pb.Region
	Offset uint64
	// count is how many the tenant has had.
	count uint64
}

func parseTenantDictionary(b []byte) (d TenantDictionary, rest []byte) {
	var origin uint64
	rest = Uvarints(b, (*uint64)(&d.Id), &origin, &d.Offset, &d.count)
	d.Origin = pb.Region(origin)
	return d, rest
}

func (d TenantDictionary) appendTo(b []byte) []byte {
	for _, n := range [...]uint64{uint64(d.Id), uint64(d.Origin), d.Offset, d.count} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Shared reports whether both regions are known to have it, given how far the other has this region's outbox.
func (d TenantDictionary) Shared(here pb.Region, delivered uint64) bool {
	return d.Offset != 0 && (d.Origin != here || d.Offset <= delivered)
}

func (d *TenantDictionary) Become(id compression.ID, origin pb.Region, offset uint64) {
	if id != d.Id {
		d.count++
	}
	d.Id = id
	d.Origin, d.Offset = origin, offset
}

// Enact follows a write of either region.
func (d *TenantDictionary) Enact(origin pb.Region, offset uint64, e *shardpb.Entry) {
	if e.RenewsDictionary && len(e.Dictionaries) > 0 {
		d.Become(compression.IDOf(e.Dictionaries[0]), origin, offset)
	}
}

// Retract leaves the tenant with none, since the other region may never be sent a stranded entry whole.
func (d *TenantDictionary) Retract(e *shardpb.Entry) {
	if e.RenewsDictionary {
		*d = TenantDictionary{count: d.count}
	}
}

// MayRenewDictionary lets a tenant have two more each time that its writes double. They count toward no quota.
func (r *Row) MayRenewDictionary() bool { return r.Dictionary.count < 4+2*uint64(bits.Len64(r.Seq)) }

// DictionaryName names one within a bank.
type DictionaryName struct {
	Tenant string
	Id     compression.ID
}

// DictionaryKeys returns the keys of both copies of a dictionary.
func (k Keys) DictionaryKeys(tenant string, id compression.ID) [][]byte {
	name := string(binary.BigEndian.AppendUint64([]byte(tenant+"\x00"), uint64(id)))
	return [][]byte{k.Named(schema.TenantDictionaries, name), k.Named(schema.SpareDictionaries, name)}
}

func HasTenantDictionaries(t schema.Table) bool {
	return t == schema.TenantDictionaries || t == schema.SpareDictionaries
}

// DictionaryAt undoes dictionaryKeys for a portable key of a tenant's dictionary.
func DictionaryAt(portable []byte) DictionaryName {
	tenant, _, _ := bytes.Cut(portable[1:], []byte{0})
	return DictionaryName{string(tenant), compression.ID(OffsetOf(portable))}
}

// Dictionaries is one bank's part of the node's library. An ID names one dictionary only within a bank. So whenever a
// bank is opened, after a re-seed or a snapshot, the shard takes a new scope.
type Dictionaries struct {
	library *compression.Library
	scope   uint64
}

func NewDictionaries(l *compression.Library) *Dictionaries { return &Dictionaries{l, l.NewScope()} }

func (ds *Dictionaries) name(tenant string, id compression.ID) compression.Name {
	return compression.Name{Scope: ds.scope, Tenant: tenant, ID: id}
}

// Cached returns nil if the store would have to be read.
func (ds *Dictionaries) Cached(tenant string, id compression.ID) *compression.Dictionary {
	return ds.library.Find(ds.name(tenant, id))
}

// Dictionary returns nil for an ID of zero, or if the source then has an error or has met a lost one.
func (s *Source) Dictionary(tenant string, id compression.ID) *compression.Dictionary {
	if id == 0 {
		return nil
	}
	if slices.Contains(s.LostDictionaries, uint64(id)) {
		s.meetLostDictionary(tenant, id)
		return nil
	}
	if d := s.Dictionaries.Cached(tenant, id); d != nil {
		return d
	}
	stored := s.StoredDictionary(tenant, id)
	if stored == nil && s.AwaitsDictionary(tenant, id) {
		s.meetLostDictionary(tenant, id)
		return nil
	}
	d, err := compression.Parse(stored)
	if err != nil {
		s.Check(fmt.Errorf("dictionary %08x: %w", id, err))
		return nil
	}
	s.Dictionaries.library.Add(s.Dictionaries.name(tenant, id), d)
	return d
}

// AwaitsDictionary reports whether a re-seed has gone without it.
func (s *Source) AwaitsDictionary(tenant string, id compression.ID) bool {
	return s.Get(s.NoteOf(s.DictionaryKeys(tenant, id)[0])) != nil
}

// meetLostDictionary fails a read. A command must go on, and refuses whatever it would decide on such a document, as it
// does for a lost item (shard/damage_items.go).
func (s *Source) meetLostDictionary(tenant string, id compression.ID) {
	s.MetHidden, s.MetLostDictionary = true, true
	if s.Applying == nil {
		s.Check(&engine.Damage{Key: s.DictionaryKeys(tenant, id)[0], Cause: ErrStandIn})
	}
}

// StoredDictionary returns either copy, or nil. It does not count in source.fetched, which must be the same on every
// replica, whatever that has cached.
func (s *Source) StoredDictionary(tenant string, id compression.ID) []byte {
	var failure error
	for _, key := range s.DictionaryKeys(tenant, id) {
		stored, err := s.From.Get(key)
		if err != nil {
			failure = err
		} else if stored != nil {
			return stored
		}
	}
	s.Check(failure)
	return nil
}

// LacksDictionary reports whether a document needs one that the bank does not have.
func (s *Source) LacksDictionary(tenant string, compressed []byte) bool {
	id := compression.Needs(compressed)
	return id != 0 && s.StoredDictionary(tenant, id) == nil
}

// DictionariesNeeded returns those that some operations need, but for one.
func DictionariesNeeded(ops []*pb.Op, except compression.ID) (needed []compression.ID) {
	for _, op := range ops {
		if id := compression.Needs(op.Value); id != 0 && id != except && !slices.Contains(needed, id) {
			needed = append(needed, id)
		}
	}
	return needed
}
