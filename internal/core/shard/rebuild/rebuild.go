package rebuild

import (
	"bytes"
	"cmp"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// FromProposals returns each damaged value with its documents restored from the store and from some Raft proposals, or
// nil where that does not give the value's checksum. It is replica.Config.Rebuild, and blocks.
func FromProposals(id replica.GroupID, store storage.Reader, damage []*engine.Damage, proposals iter.Seq[[]byte]) [][]byte {
	return rebuildFrom(id, store, damage, proposals, (*rebuilding).offerProposal)
}

// Scavenge is FromProposals for the raw bytes of the Raft log's files. It finds a document that is intact in a command
// which is not, because that is damaged elsewhere or has been partly written over. It is replica.Config.Scavenge, and
// blocks.
func Scavenge(id replica.GroupID, store storage.Reader, damage []*engine.Damage, files iter.Seq[[]byte]) [][]byte {
	return rebuildFrom(id, store, damage, files, (*rebuilding).offerFile)
}

func rebuildFrom(
	id replica.GroupID, store storage.Reader, damage []*engine.Damage, sources iter.Seq[[]byte], offer func(*rebuilding, []byte),
) [][]byte {
	r := &rebuilding{
		Keys: keyspace.Keys{Prefix: id.Prefix()}, store: &lastRead{storage.Remains{Reader: store}},
		bySize: map[int][]*documentSite{},
	}
	r.damage, r.places, r.whole, r.unplaced = damage, map[string]int{}, make([][]byte, len(damage)), map[string][]*pb.Op{}
	values := make([][]byte, len(damage))
	sites := make([][]*documentSite, len(damage))
	writes := make([][]writeSites, len(damage))
	for i, d := range damage {
		if len(d.Key) > len(r.Prefix) {
			r.places[string(r.Portable(d.Key))] = i
		}
		values[i], r.sites, r.writes = bytes.Clone(d.Remains), nil, nil
		r.findSites(d.Key, values[i])
		sites[i], writes[i] = r.sites, r.writes
	}
	for source := range sources {
		offer(r, source)
	}
	for i, d := range damage {
		sound := func() bool { return engine.ChecksumOf(values[i]) == d.Checksum }
		if r.whole[i] == nil &&
			(restoreBytes(sites[i], sound) || settleWrites(writes[i]) && restoreBytes(sites[i], sound) ||
				restore(sites[i], sound)) {
			r.whole[i] = values[i]
		}
	}
	r.remakeFromLogs()
	r.placeInLostRuns()
	return r.whole
}

type rebuilding struct {
	keyspace.Keys
	store  *lastRead       // A damaged run may have other documents whole, so this gives remains too.
	sites  []*documentSite // of the value that is being taken apart
	writes []writeSites    // likewise
	bySize map[int][]*documentSite

	// A piece of a re-seed has whole values, and a record can be made again whole.
	damage []*engine.Damage
	places map[string]int // in the damage, by portable key
	whole  [][]byte
	// unplaced has, by tenant, the operations of commands that may have written damaged records (unplaced.go).
	unplaced map[string][]*pb.Op
}

// lastRead gives the remains of damaged values. Its MetDamage speaks of the latest read alone.
type lastRead struct{ storage.Remains }

func (l *lastRead) Get(key []byte) ([]byte, error) {
	l.MetDamage = false
	return l.Remains.Get(key)
}

func (l *lastRead) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	l.MetDamage = false
	return l.Remains.Scan(start, end, visit)
}

// findSites takes a damaged value apart as far as it can, and offers each site what the store has for it.
func (r *rebuilding) findSites(key, value []byte) {
	if len(key) <= len(r.Prefix) {
		return
	}
	switch portable := r.Portable(key); {
	case keyspace.TableOf(portable) == schema.Records:
		tenant, name, _ := bytes.Cut(portable[1:], []byte{0})
		r.addRecord(string(tenant), string(name), value)
	case keyspace.HasTenantDictionaries(keyspace.TableOf(portable)):
		r.addDictionary(keyspace.DictionaryAt(portable), value)
	case keyspace.TableOf(portable) == schema.Ledger:
		if item := (&shardpb.Item{}); item.UnmarshalVTUnsafe(value) == nil {
			r.addEntry(item.Write)
			r.offerAt(item.Offset)
		}
	case keyspace.IsRun(portable):
		in := keyspace.ParseRun(keyspace.OffsetOf(key), value)
		for _, item := range in.Items {
			if keyspace.TableOf(portable) == schema.Undo {
				r.addUndo(looseUndo(item))
			} else {
				r.addEntry(keyspace.LooseEntry(item))
			}
		}
		for i := range in.Items {
			r.offerAt(in.First + uint64(i))
		}
	}
}

func looseUndo(raw []byte) *shardpb.Undo {
	undo := &shardpb.Undo{}
	_ = undo.UnmarshalVTUnsafe(raw) // likewise
	return undo
}

// offerAt offers what the logs and the undo have at an offset. A rejoin makes new values of those, so a replica that is
// further on may have lost a run or an item that no other has yet, while they have every document of it.
func (r *rebuilding) offerAt(offset uint64) {
	for _, src := range r.banks() {
		for _, origin := range []pb.Region{pb.East, pb.West} {
			r.offerEntry(keyspace.LooseEntry(src.ItemAt(&keyspace.Cursor{Series: src.Log(origin)}, offset)))
		}
		r.offerUndo(looseUndo(src.ItemAt(&keyspace.Cursor{Series: src.Undos()}, offset)))
	}
}

func (r *rebuilding) offerUndo(undo *shardpb.Undo) {
	for _, stored := range undo.GetBefore() {
		r.offer("", "", keyspace.ParseRecord(stored).Compressed)
	}
}

func (r *rebuilding) addRecord(tenant, key string, stored []byte) {
	record := keyspace.ParseRecord(stored)
	if r.add(tenant, key, record.Compressed) && record.Origin.Valid() {
		for _, src := range r.banks() {
			r.offerEntry(keyspace.LooseEntry(src.ItemAt(&keyspace.Cursor{Series: src.Log(record.Origin)}, record.Offset)))
		}
	}
}

// addDictionary offers each of its copies, in either bank.
func (r *rebuilding) addDictionary(name keyspace.DictionaryName, stored []byte) {
	r.add("", "", stored)
	for _, src := range r.banks() {
		for _, key := range src.DictionaryKeys(name.Tenant, name.Id) {
			r.offer("", "", src.Get(key))
		}
	}
}

// dictionary returns nil unless either bank has a sound copy.
func (r *rebuilding) dictionary(tenant string, id compression.ID) *compression.Dictionary {
	for _, src := range r.banks() {
		src.From = r.store.Reader
		if d, err := compression.Parse(src.StoredDictionary(tenant, id)); err == nil {
			return d
		}
	}
	return nil
}

func (r *rebuilding) addEntry(e *shardpb.Entry) {
	first := len(r.sites)
	for _, op := range e.GetOps() {
		if r.add(e.Tenant, op.Key, op.Value) {
			for _, src := range r.banks() {
				r.offer(e.Tenant, op.Key, keyspace.ParseRecord(src.Get(src.Record(e.Tenant, op.Key))).Compressed)
			}
		}
	}
	if e.GetFingerprint() != 0 {
		w := writeSites{entry: e, sites: r.sites[first:]}
		if needed := keyspace.DictionariesNeeded(e.Ops, 0); needed != nil {
			w.dictionary = r.dictionary(e.Tenant, needed[0])
		}
		r.writes = append(r.writes, w)
	}
	for _, dictionary := range e.GetDictionaries() {
		r.addDictionary(keyspace.DictionaryName{Tenant: e.Tenant, Id: compression.IDOf(dictionary)}, dictionary)
	}
	r.addUndo(e.GetUndo())
}

func (r *rebuilding) addUndo(undo *shardpb.Undo) {
	for _, stored := range undo.GetBefore() {
		r.addRecord("", "", stored)
	}
}

func (r *rebuilding) add(tenant, key string, compressed []byte) bool {
	if len(compressed) == 0 {
		return false
	}
	site := &documentSite{tenant: tenant, key: key, compressed: compressed}
	r.sites, r.bySize[len(compressed)] = append(r.sites, site), append(r.bySize[len(compressed)], site)
	return true
}

func (r *rebuilding) banks() []*keyspace.Source {
	return []*keyspace.Source{{Keys: r.Keys, From: r.store}, {Keys: r.OtherBank(), From: r.store}}
}

func (r *rebuilding) offerProposal(proposal []byte) {
	var command shardpb.Command
	if command.UnmarshalVTUnsafe(proposal) != nil {
		return
	}
	r.store.MetDamage = false // The proposal has passed its checksum.
	r.offer("", "", cmp.Or(command.Offered, command.GetTenantDictionary()).GetStored())
	r.offerOps(command.GetCommit().GetTenant(), command.GetCommit().GetOps())
	r.remakeFromCommit(command.GetCommit())
	r.noteUnplaced(command.GetCommit())
	for i, raw := range command.GetBatch().GetEntries() {
		e := keyspace.LooseEntry(raw)
		r.offerEntry(e)
		r.remake(command.GetBatch().Origin, command.GetBatch().First+uint64(i), e)
	}
	for _, e := range command.GetSalvage().GetEntries() {
		r.offerEntry(e)
	}
	if seed := command.GetSeed(); seed != nil && keyspace.WellFormed(seed) {
		for i, portable := range seed.Keys {
			if place, damaged := r.places[string(portable)]; damaged &&
				engine.ChecksumOf(seed.Values[i]) == r.damage[place].Checksum {
				r.whole[place] = bytes.Clone(seed.Values[i])
			}
		}
	}
}

// documentTag precedes the length and the bytes of the document in an encoded pb.Op.
const documentTag = 2<<3 | byte(protowire.BytesType)

// offerFile offers all that looks like an operation's document. Its tenant and its key may be gone, so it goes to every
// site of its size.
func (r *rebuilding) offerFile(data []byte) {
	for found := len(r.bySize) > 0; found; {
		_, data, found = bytes.Cut(data, []byte{documentTag})
		compressed, _ := protowire.ConsumeBytes(data) // it is nil if the length makes no sense, and no site is empty
		for _, site := range r.bySize[len(compressed)] {
			site.offer(compressed, false)
		}
	}
}

func (r *rebuilding) offerEntry(e *shardpb.Entry) {
	r.offerOps(e.Tenant, e.Ops)
	r.offerUndo(e.Undo)
	for _, dictionary := range e.Dictionaries {
		r.offer("", "", dictionary)
	}
}

func (r *rebuilding) offerOps(tenant string, ops []*pb.Op) {
	for _, op := range ops {
		r.offer(tenant, op.Key, op.Value)
	}
}

func (r *rebuilding) offer(tenant, key string, compressed []byte) {
	for _, site := range r.bySize[len(compressed)] {
		if site.tenant == "" || site.tenant == tenant && site.key == key {
			site.offer(compressed, !r.store.MetDamage)
		}
	}
}
