package shard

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

// A tenant's small documents are compressed with a dictionary of its own, and cannot be read without it. Three rules
// see to it that whoever has such a document also has its dictionary:
//
//  1. A dictionary never changes, and goes only with its tenant, even if the entry that brought it is stranded. It is
//     stored twice, on either side of the records, so that no one bad sector costs a tenant all its records.
//  2. A command or an entry carries every dictionary that it needs, unless both regions are known to have that: it is
//     then shared. A small commit has no room for one, so it stays plain until its tenant's dictionary is shared.
//  3. Nothing enters a bank that lacks its dictionary. A commit is refused, and an entry halts the shard. Only a
//     re-seed may go without one that is lost everywhere, and leaves a note of it (lacking.go). Its documents are then
//     refused as damaged, until it is found.
//
// The second is what lets repair go on as if there were no dictionaries. Say that one arrives in entry 7 during a cut,
// that entry 8 needs it without carrying it, and that all three Raft logs then lose entry 7. The write of entry 8 would
// be intact, and nobody could read it. As it is, any write can be rescued with what the other region has.

// tenantDictionary is the one that a tenant's new documents are compressed with. The regions may differ in it.
type tenantDictionary struct {
	id compression.ID // or zero
	// The entry that made it the tenant's. The offset is zero until there is one.
	origin pb.Region
	offset uint64
	// count is how many the tenant has had.
	count uint64
}

func (d tenantDictionary) appendTo(b []byte) []byte {
	for _, n := range [...]uint64{uint64(d.id), uint64(d.origin), d.offset, d.count} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func parseTenantDictionary(b []byte) (d tenantDictionary, rest []byte) {
	var origin uint64
	rest = uvarints(b, (*uint64)(&d.id), &origin, &d.offset, &d.count)
	d.origin = pb.Region(origin)
	return d, rest
}

// shared reports whether both regions are known to have it, given how far the other has this region's outbox.
func (d tenantDictionary) shared(here pb.Region, delivered uint64) bool {
	return d.offset != 0 && (d.origin != here || d.offset <= delivered)
}

func (d *tenantDictionary) become(id compression.ID, origin pb.Region, offset uint64) {
	if id != d.id {
		d.count++
	}
	d.id = id
	d.origin, d.offset = origin, offset
}

// mayRenewDictionary lets a tenant have two more each time that its writes double. They count toward no quota.
func (r *row) mayRenewDictionary() bool { return r.dictionary.count < 4+2*uint64(bits.Len64(r.seq)) }

// dictionaryName names one within a bank.
type dictionaryName struct {
	tenant string
	id     compression.ID
}

func (k keys) dictionaryKeys(tenant string, id compression.ID) [][]byte {
	name := string(binary.BigEndian.AppendUint64([]byte(tenant+"\x00"), uint64(id)))
	return [][]byte{k.named(schema.TenantDictionaries, name), k.named(schema.SpareDictionaries, name)}
}

func hasTenantDictionaries(t schema.Table) bool {
	return t == schema.TenantDictionaries || t == schema.SpareDictionaries
}

// dictionaryAt undoes dictionaryKeys for a portable key of a tenant's dictionary.
func dictionaryAt(portable []byte) dictionaryName {
	tenant, _, _ := bytes.Cut(portable[1:], []byte{0})
	return dictionaryName{string(tenant), compression.ID(offsetOf(portable))}
}

// dictionaries is one bank's part of the node's library. An ID names one dictionary only within a bank. So whenever a
// bank is opened, after a re-seed or a snapshot, the shard takes a new scope.
type dictionaries struct {
	library *compression.Library
	scope   uint64
}

func newDictionaries(l *compression.Library) *dictionaries { return &dictionaries{l, l.NewScope()} }

func (ds *dictionaries) name(tenant string, id compression.ID) compression.Name {
	return compression.Name{Scope: ds.scope, Tenant: tenant, ID: id}
}

// cached returns nil if the store would have to be read.
func (ds *dictionaries) cached(tenant string, id compression.ID) *compression.Dictionary {
	return ds.library.Find(ds.name(tenant, id))
}

// dictionary returns nil for an ID of zero, or if the source then has an error or has met a lost one.
func (s *source) dictionary(tenant string, id compression.ID) *compression.Dictionary {
	if id == 0 {
		return nil
	}
	if d := s.dictionaries.cached(tenant, id); d != nil {
		return d
	}
	stored := s.storedDictionary(tenant, id)
	if stored == nil && s.awaitsDictionary(tenant, id) {
		s.meetLostDictionary(tenant, id)
		return nil
	}
	d, err := compression.Parse(stored)
	if err != nil {
		s.check(fmt.Errorf("dictionary %08x: %w", id, err))
		return nil
	}
	s.dictionaries.library.Add(s.dictionaries.name(tenant, id), d)
	return d
}

// awaitsDictionary reports whether a re-seed has gone without it.
func (s *source) awaitsDictionary(tenant string, id compression.ID) bool {
	return s.get(s.noteOf(s.dictionaryKeys(tenant, id)[0])) != nil
}

// meetLostDictionary fails a read. A command must go on, and refuses whatever it would decide on such a document, as it
// does for a lost item (lostitems.go).
func (s *source) meetLostDictionary(tenant string, id compression.ID) {
	s.metHidden, s.metLostDictionary = true, true
	if s.applying == nil {
		s.check(&engine.Damage{Key: s.dictionaryKeys(tenant, id)[0], Cause: errStandIn})
	}
}

// storedDictionary returns either copy, or nil. It does not count in source.fetched, which must be the same on every
// replica, whatever that has cached.
func (s *source) storedDictionary(tenant string, id compression.ID) []byte {
	var failure error
	for _, key := range s.dictionaryKeys(tenant, id) {
		stored, err := s.from.Get(key)
		if err != nil {
			failure = err
		} else if stored != nil {
			return stored
		}
	}
	s.check(failure)
	return nil
}

// lacksDictionary reports whether a document needs one that the bank does not have.
func (s *source) lacksDictionary(tenant string, compressed []byte) bool {
	id := compression.Needs(compressed)
	return id != 0 && s.storedDictionary(tenant, id) == nil
}

// dictionariesNeeded returns those that some operations need, but for one.
func dictionariesNeeded(ops []*pb.Op, except compression.ID) (needed []compression.ID) {
	for _, op := range ops {
		if id := compression.Needs(op.Value); id != 0 && id != except && !slices.Contains(needed, id) {
			needed = append(needed, id)
		}
	}
	return needed
}

// cannotRead reports whether some operations need a dictionary that neither the bank nor the command has.
func (c *change) cannotRead(tenant string, ops []*pb.Op) bool {
	return len(c.missingDictionaries(tenant, ops)) > 0
}

// canNeverRead is like cannotRead, but allows for a dictionary that is still being sought.
func (c *change) canNeverRead(tenant string, ops []*pb.Op) bool {
	unheardOf := func(id compression.ID) bool { return !c.awaitsDictionary(tenant, id) }
	return slices.ContainsFunc(c.missingDictionaries(tenant, ops), unheardOf)
}

func (c *change) missingDictionaries(tenant string, ops []*pb.Op) []compression.ID {
	if !needsDictionary(ops) {
		return nil
	}
	var surelyHere compression.ID
	if !c.state.MayHaveStandIns {
		surelyHere = c.current(tenant).dictionary.id
	}
	return slices.DeleteFunc(dictionariesNeeded(ops, surelyHere), func(id compression.ID) bool {
		offered := c.offered != nil && id == compression.IDOf(c.offered)
		return offered || c.storedDictionary(tenant, id) != nil
	})
}

func needsDictionary(ops []*pb.Op) bool {
	return slices.ContainsFunc(ops, func(op *pb.Op) bool { return compression.Needs(op.Value) != 0 })
}

// sharedDictionary returns the tenant's if it is shared, and otherwise zero.
func (c *change) sharedDictionary(tenant string) compression.ID {
	if d := c.current(tenant).dictionary; d.shared(c.here, knownDelivered(c.state)) {
		return d.id
	}
	return 0
}

// keepDictionary stores one, and reports false if another already has its name.
func (c *change) keepDictionary(tenant string, stored []byte) bool {
	id := compression.IDOf(stored)
	if held := c.storedDictionary(tenant, id); held != nil {
		return bytes.Equal(held, stored)
	}
	for _, key := range c.dictionaryKeys(tenant, id) {
		c.set(key, stored)
		c.written += len(stored)
	}
	return true
}

// keepCarried stores the dictionaries of an entry that has crossed the link, as keepDictionary does.
func (c *change) keepCarried(e *shardpb.Entry) bool {
	for _, stored := range e.Dictionaries {
		if !c.keepDictionary(e.Tenant, stored) {
			return false
		}
	}
	return true
}

// adoptDictionary makes a new one the tenant's, and reports whether it may. The tenant's next write carries it.
func (c *change) adoptDictionary(tenant string, stored []byte) bool {
	t := c.current(tenant)
	if !c.shardState.Writable() || !t.live() || t.owner != c.here || !t.mayRenewDictionary() {
		return false
	}
	kept := c.keepDictionary(tenant, stored)
	if kept {
		c.edit(tenant).dictionary.become(compression.IDOf(stored), c.here, 0)
	}
	return kept
}

// takeOffered adopts the dictionary that an accepted commit has brought, if that is new. Many commits may each have
// brought one at once. Those for which the tenant has no more room do without.
func (c *change) takeOffered(e *shardpb.Entry) {
	if c.offered == nil || bytes.Equal(c.storedDictionary(e.Tenant, compression.IDOf(c.offered)), c.offered) {
		return
	}
	if !c.adoptDictionary(e.Tenant, c.offered) {
		c.loosenOffered(c.offered, e.Ops)
	}
}

// attachDictionaries gives a write those that it must carry. A new one of the tenant's comes first.
func (c *change) attachDictionaries(e *shardpb.Entry) {
	c.takeOffered(e)
	known := c.sharedDictionary(e.Tenant)
	if d := c.current(e.Tenant).dictionary; d.id != 0 && d.offset == 0 && !c.awaitsDictionary(e.Tenant, d.id) {
		e.Dictionaries, e.RenewsDictionary = [][]byte{c.storedDictionary(e.Tenant, d.id)}, true
		known = d.id
	}
	for _, id := range dictionariesNeeded(e.Ops, known) {
		e.Dictionaries = append(e.Dictionaries, c.storedDictionary(e.Tenant, id))
	}
}

// enact follows a write of either region.
func (d *tenantDictionary) enact(origin pb.Region, offset uint64, e *shardpb.Entry) {
	if e.RenewsDictionary && len(e.Dictionaries) > 0 {
		d.become(compression.IDOf(e.Dictionaries[0]), origin, offset)
	}
}

// retract leaves the tenant with none, since the other region may never be sent a stranded entry whole.
func (d *tenantDictionary) retract(e *shardpb.Entry) {
	if e.RenewsDictionary {
		*d = tenantDictionary{count: d.count}
	}
}
