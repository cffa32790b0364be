package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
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
	if !s.group.HasLostValues() {
		return nil, nil
	}
	for i, op := range commit.Ops {
		switch d, writtenOff := s.group.LostValue(s.keys.Record(commit.Tenant, op.Key)); {
		case d == nil:
		case !writtenOff || needsRecord(op):
			return nil, damagedRecord(op.Key)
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
	v, keys := s.behind.Load(), keyspace.Keys{Prefix: s.prefix}
	const idBytes = 8
	if v == nil || len(key) <= len(s.prefix)+idBytes || !keyspace.HasTenantDictionaries(keys.TableOf(key)) {
		return nil
	}
	name := keyspace.DictionaryAt(keys.Portable(key))
	if d := v.dictionaries.Cached(name.Tenant, name.Id); d != nil {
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
	start := s.group.LostStart(d.Key)
	if len(keyspace.ParseRecord(start).Compressed) < 1+binary.MaxVarintLen32 {
		// a compressed document begins with a tag and its length
		return 0
	}
	stored := make([]byte, d.Checksum.Size)
	copy(stored, start)
	return uint32(compression.Size(keyspace.ParseRecord(stored).Compressed))
}

func damagedRecord(key string) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "record %q is damaged on disk, and no replica within reach has supplied it; "+
		"try again, or replace it with a put or a delete that has no condition", key)
	e.DamagedKey = strings.Clone(key)
	return e
}

// errDamaged explains a read that has met damage.
func (r *reading) errDamaged() *pb.Error {
	if _, key, isRecord := r.RecordOf(engine.DamagedValue(r.Err)); isRecord {
		return damagedRecord(key)
	}
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this needs data of shard %d that is damaged on disk, and no replica has supplied it yet; "+
		"try again, and if it lasts see `homeport status`", r.shard.ID)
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

// standsInFor returns the checksum that a stand-in has.
func standsInFor(stored []byte) engine.Checksum {
	sum := keyspace.ParseRecord(stored).Offset
	return engine.Checksum{Size: uint32(sum >> 32), CRC: uint32(sum)}
}

// shown parses a record for a client, and fails the read if that is a stand-in.
func (r *reading) shown(key, stored []byte) keyspace.Record {
	if keyspace.IsStandIn(stored) {
		r.Check(&engine.Damage{Key: bytes.Clone(key), Cause: keyspace.ErrStandIn})
	}
	return keyspace.ParseRecord(stored)
}

func isDamage(err error) bool { return errors.Is(err, engine.ErrDamaged) }

// replaced returns the record that a commit's operation replaces, or a stand-in if that is lost.
func (cm *committer) replaced(c *change, key []byte, op int, lost []*shardpb.LostRecord) []byte {
	for _, l := range lost {
		if int(l.Op) != op {
			continue
		}
		value, err := c.From.Get(key)
		sum := engine.ChecksumOf(value)
		if d := engine.DamagedValue(err); d != nil {
			sum = d.Checksum
		}
		if sum == (engine.Checksum{Size: l.Size, CRC: l.Crc}) {
			return keyspace.StandIn(l.DocumentBytes, sum)
		}
	}
	if stored := c.Get(key); !c.inHole(key, stored) {
		return stored
	}
	// It may not have existed, so it has no size. A write that fits its quota now did so before.
	return keyspace.Record{}.AppendTo(nil)
}

// LostValues are some that are no longer worth waiting for, by key. Each has the length of its document, if it is a
// record and that is known.
type LostValues map[string]uint32

func (l LostValues) has(d *engine.Damage) bool {
	_, found := l[string(d.Key)]
	return found && d.Lasting()
}

// WrittenOff returns the values that a re-seed goes on without.
func (s *Shard) WrittenOff() LostValues {
	lost := LostValues{}
	for _, d := range s.group.LostValues() {
		if _, writtenOff := s.group.LostValue(d.Key); writtenOff && d.Lasting() {
			lost[string(d.Key)] = s.lostDocumentBytes(d)
		}
	}
	return lost
}

// Named returns the keys and the checksums of some of this replica's lost values, for Seek.
func (s *Shard) Named(lost LostValues) (named []*shardpb.LostValue) {
	for _, d := range s.group.LostValues() {
		if lost.has(d) && len(d.Key) > len(s.prefix) {
			named = append(named, lostValue(s.keys.Portable(d.Key), d.Checksum))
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
	s.group.Seek(values, done)
}

// StuckWith and GiveUp are the replica's. See replica/giveup.go.
func (s *Shard) StuckWith() [][]byte { return s.group.StuckWith() }
func (s *Shard) GiveUp()             { s.group.GiveUp() }

// Repaired changes whenever this node repairs a value, and so may have one that a search has missed.
func (s *Shard) Repaired() uint64 { return s.group.Repaired() }

// CannotSeed reports whether the replica has lost part of its index, or a value that a snapshot cannot do without.
func (s *Shard) CannotSeed() bool {
	return s.group.HasLostValues() &&
		slices.ContainsFunc(s.group.LostValues(), func(d *engine.Damage) bool { return !s.keys.Dispensable(d.Key) })
}

// OutboxLost reports whether an entry that the other region lacks has been written off. No later entry can cross the
// link then, and the records can get there only in a snapshot. So this waits until nothing else would hold the snapshot
// up.
func (s *Shard) OutboxLost(delivered uint64) (lost bool) {
	if !s.group.HasLostValues() {
		return false
	}
	writtenOff := s.WrittenOff()
	for _, d := range s.group.LostValues() {
		if !writtenOff.has(d) || !s.keys.Dispensable(d.Key) {
			return false
		}
		lost = lost || bytes.HasPrefix(d.Key, s.keys.Log(s.region)) && keyspace.OffsetOf(d.Key) > delivered
	}
	return lost
}

// UndoLost reports whether a run of the outbox or of the undo has been written off, so that a rejoin may never end.
func (s *Shard) UndoLost() bool {
	for key := range s.WrittenOff() {
		if bytes.HasPrefix([]byte(key), s.keys.Log(s.region)) || bytes.HasPrefix([]byte(key), s.keys.Undos()) {
			return true
		}
	}
	return false
}

// abandonOutbox trims it all. The other region's shard then finds that it lacks entries which are gone, and asks to be
// re-seeded.
func (l *logStore) abandonOutbox(c *change) {
	c.preserveLog()
	c.shardState.IrreversibleAt = c.shardState.Outbox.End
	l.trim(c, c.here, c.shardState.Outbox.End)
}
