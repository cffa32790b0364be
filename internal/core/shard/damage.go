package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A record is lost when it is damaged and no replica within reach can supply it. It still exists, and reads of it fail.
// A write reads what it replaces, so no replica could apply one to such a record. The leader therefore refuses a
// write with a condition on it, and once the record is written off names it in any other, by its checksum.
// Every replica then treats it as a stand-in, whether or not it can read the record.
// So a put or a delete is the way forward, and all replicas apply it alike.

// lostRecords returns those of a commit's records that are lost, or why the commit cannot be judged. It runs on the
// loop.
func (s *Shard) lostRecords(commit *pb.CommitRequest) (lost []*shardpb.LostRecord, _ *pb.Error) {
	if !s.Group.HasLostValues() {
		return nil, nil
	}
	for i, op := range commit.Ops {
		switch d, writtenOff := s.Group.LostValue(s.keys.Record(commit.Tenant, op.Key)); {
		case d == nil:
		case !writtenOff || rules.NeedsRecord(op):
			return nil, rules.DamagedRecord(op.Key)
		default:
			lost = append(lost, &shardpb.LostRecord{
				Op: uint32(i), Size: d.Checksum.Size, Crc: d.Checksum.CRC, DocumentBytes: s.lostDocumentBytes(d),
			})
		}
	}
	return lost, nil
}

// Remembered implements replica.Rememberer, for the dictionaries that are cached.
func (s *Shard) Remembered(key []byte) []byte {
	v, keys := s.Behind.Load(), keyspace.Keys{Prefix: s.Prefix}
	const idBytes = 8
	if v == nil || len(key) <= len(s.Prefix)+idBytes || !keyspace.HasTenantDictionaries(keys.TableOf(key)) {
		return nil
	}
	name := keyspace.DictionaryAt(keys.Portable(key))
	if d := v.Dictionaries.Cached(name.Tenant, name.Id); d != nil {
		return d.Bytes()
	}
	return nil
}

// DocumentBytes is replica.Config.ContentBytes. It returns zero for what is no record.
func DocumentBytes(key, value []byte) uint32 {
	if (keyspace.Keys{Prefix: replica.GroupID(0).Prefix()}).TableOf(key) != schema.Records {
		return 0
	}
	return uint32(compression.Size(keyspace.ParseRecord(value).Compressed))
}

// lostDocumentBytes returns the length of a lost record's document. The index lacks it if an earlier release stored the
// record. It is then read from what is left of the record's start, and is zero if that is too little.
func (s *Shard) lostDocumentBytes(d *engine.Damage) uint32 {
	if d.ContentBytes != 0 {
		return d.ContentBytes
	}
	start := s.Group.LostStart(d.Key)
	if len(keyspace.ParseRecord(start).Compressed) < 1+binary.MaxVarintLen32 {
		// a compressed document begins with a tag and its length
		return 0
	}
	stored := make([]byte, d.Checksum.Size)
	copy(stored, start)
	return uint32(compression.Size(keyspace.ParseRecord(stored).Compressed))
}

// Describe says in an operator's words what damage is to. It runs on the loop.
func (s *Shard) Describe(d *engine.Damage) string {
	if d.Key == nil {
		return fmt.Sprintf("the index of shard %d", s.ID)
	}
	if tenant, key, isRecord := s.keys.RecordOf(d); isRecord {
		return fmt.Sprintf("record %q of tenant %s", key, tenant)
	}
	if start, end := s.keys.OtherBank().Span(); s.state.OldBankKept &&
		(engine.Range{Start: start, End: end}).Contains(d.Key) {
		return fmt.Sprintf("the keys that shard %d had before its re-seed", s.ID)
	}
	if s.keys.Holds(d.Key) && keyspace.HasTenantDictionaries(s.keys.TableOf(d.Key)) {
		return "a dictionary of tenant " + keyspace.DictionaryAt(s.keys.Portable(d.Key)).Tenant
	}
	if bytes.HasPrefix(d.Key, s.keys.Item(nil)) {
		return "the stranded write " + ledger.IDSpelling.EncodeToString(s.keys.Rest(d.Key))
	}
	for _, origin := range []pb.Region{pb.East, pb.West} {
		if bytes.HasPrefix(d.Key, s.keys.Log(origin)) {
			return fmt.Sprintf("log %s, in the entries up to %d", pb.LogName(origin, s.ID), keyspace.OffsetOf(d.Key))
		}
	}
	return fmt.Sprintf("the key %q of shard %d", d.Key, s.ID)
}

// WrittenOff returns the values that a re-seed goes on without.
func (s *Shard) WrittenOff() reads.LostValues {
	lost := reads.LostValues{}
	for _, d := range s.Group.LostValues() {
		if _, writtenOff := s.Group.LostValue(d.Key); writtenOff && d.Lasting() {
			lost[string(d.Key)] = s.lostDocumentBytes(d)
		}
	}
	return lost
}

// Named returns the keys and the checksums of some of this replica's lost values, for Seek.
func (s *Shard) Named(lost reads.LostValues) (named []*shardpb.LostValue) {
	for _, d := range s.Group.LostValues() {
		if lost.Has(d) && len(d.Key) > len(s.Prefix) {
			named = append(named, apply.LostValue(s.keys.Portable(d.Key), d.Checksum))
		}
	}
	return named
}

// Seek looks in every replica for values that this shard or its peer shard has lost. See replica.Group.Seek.
func (s *Shard) Seek(lost []*shardpb.LostValue, done func(found [][]byte, conclusive bool)) {
	values := make([]*engine.Damage, len(lost))
	for i, l := range lost {
		values[i] = &engine.Damage{Checksum: engine.Checksum{Size: l.Size, CRC: l.Crc}}
		if keyspace.IsPortable(l.Key) {
			values[i].Key = s.keys.Local(l.Key)
		}
	}
	s.Group.Seek(values, done)
}

// StuckWith and GiveUp are the replica's. See replica/giveup.go.
func (s *Shard) StuckWith() [][]byte { return s.Group.StuckWith() }
func (s *Shard) GiveUp()             { s.Group.GiveUp() }

// Repaired changes whenever this node repairs a value, and so may have one that a search has missed.
func (s *Shard) Repaired() uint64 { return s.Group.Repaired() }

// CannotSeed reports whether the replica has lost part of its index, or a value that a snapshot cannot do without.
func (s *Shard) CannotSeed() bool {
	return s.Group.HasLostValues() &&
		slices.ContainsFunc(s.Group.LostValues(), func(d *engine.Damage) bool { return !s.keys.Dispensable(d.Key) })
}

// OutboxLost reports whether an entry that the other region lacks has been written off. No later entry can cross the
// link then, and the records can get there only in a snapshot. So this waits until nothing else would hold the snapshot
// up.
func (s *Shard) OutboxLost(delivered uint64) (lost bool) {
	if !s.Group.HasLostValues() {
		return false
	}
	writtenOff := s.WrittenOff()
	for _, d := range s.Group.LostValues() {
		if !writtenOff.Has(d) || !s.keys.Dispensable(d.Key) {
			return false
		}
		lost = lost || bytes.HasPrefix(d.Key, s.keys.Log(s.Region)) && keyspace.OffsetOf(d.Key) > delivered
	}
	return lost
}

// UndoLost reports whether a run of the outbox or of the undo has been written off, so that a rejoin may never end.
func (s *Shard) UndoLost() bool {
	for key := range s.WrittenOff() {
		if bytes.HasPrefix([]byte(key), s.keys.Log(s.Region)) || bytes.HasPrefix([]byte(key), s.keys.Undos()) {
			return true
		}
	}
	return false
}

// lostDictionaries returns those of which both copies are lost: a tenant's, or all if the name is empty. It runs on
// the loop.
func (s *Shard) lostDictionaries(tenant string) (ids []uint64) {
	if !s.Group.HasLostValues() {
		return nil
	}
	first, _ := s.keys.Table(schema.TenantDictionaries)
	if tenant != anyTenant {
		first, _ = s.keys.OfTenant(schema.TenantDictionaries, tenant)
	}
	for _, d := range s.Group.LostValues() {
		if !bytes.HasPrefix(d.Key, first) {
			continue
		}
		spare, _ := s.Group.LostValue(s.keys.Named(schema.SpareDictionaries, string(s.keys.Rest(d.Key))))
		if spare != nil {
			ids = append(ids, uint64(keyspace.DictionaryAt(s.keys.Portable(d.Key)).Id))
		}
	}
	return ids
}

// LacksMoreThanDictionaries reports whether any other value is lost. It runs on the loop.
func (s *Shard) LacksMoreThanDictionaries() bool {
	return slices.ContainsFunc(s.Group.LostValues(), func(d *engine.Damage) bool {
		return !s.keys.Holds(d.Key) || !keyspace.HasTenantDictionaries(s.keys.TableOf(d.Key))
	})
}

// MayHaveStandIns implements replica.StandInKeeper, as do MayStandIn and StandsInFor.
func (s *Shard) MayHaveStandIns() bool { return s.state.MayHaveStandIns }

func (s *Shard) MayStandIn(key []byte) bool {
	return len(key) > len(s.Prefix) && slices.Contains(reads.StandInTables, keyspace.Keys{Prefix: s.Prefix}.TableOf(key))
}

func (s *Shard) StandsInFor(key, stored []byte) *engine.Damage {
	if len(key) <= len(s.Prefix) ||
		!keyspace.IsStandIn(stored) && (keyspace.Keys{Prefix: s.Prefix}).TableOf(key) != schema.Lacking {
		return nil
	}
	bank := keyspace.Keys{Prefix: s.Prefix, Bank: key[len(s.Prefix)] & keyspace.SecondBank}
	l := apply.LostBehind(bank.Portable(key), stored)
	if l == nil {
		return nil
	}
	return &engine.Damage{Key: bank.Local(l.Key), Checksum: engine.Checksum{Size: l.Size, CRC: l.Crc}}
}

// DescribeLost is Describe for the value behind a stand-in.
func (s *Shard) DescribeLost(l *shardpb.LostValue) string {
	return s.Describe(&engine.Damage{Key: s.keys.Local(l.Key)})
}

// LogPreserved reports whether the replicas have been told to preserve their Raft logs for the salvage that is under
// way.
func (s *Shard) LogPreserved() bool {
	return s.state.PreservedLog == apply.PreservedName(s.ShardState())
}

// salvagesCompactly reports whether a salvage may leave the entries as a rejoin would: compressed with their
// dictionaries, and referring to each other's documents. That takes a third of the room in the ledger, and no more is
// reserved for it (backlog.go). It may if neither shard has lost anything, as when the survivor only abandoned its log.
func salvagesCompactly(state *shardpb.State) bool {
	a := state.ShardState
	return a.Phase >= ownership.Phase_PHASE_SALVAGING && state.Loss == nil && !a.Damaged && !a.Halted &&
		state.Common >= max(a.UndoFloor, a.Outbox.Trimmed, a.SalvagedAt, a.IrreversibleAt)
}

// Proposals returns what ReadSalvage needs of the Raft log.
func (s *Shard) Proposals() iter.Seq[[]byte] { return s.Group.EveryProposal() }
