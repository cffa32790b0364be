package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A document is compressed once, and the same bytes then lie in many values: the Raft proposal, the record, a run of the log,
// perhaps a run of the undo or an item of the ledger. Each value has its own checksum, so one may be damaged on every
// replica while another has the document whole. What is left of the damaged one says which documents it had, and where.
// A dictionary lies whole in a proposal too, and counts here as a document that names no record.
//
// A zeroed sector leaves nothing of a record to go by. But its key is in the index, and the rest of it is only its document and
// its write's place in the order. So it is made again from any entry that has the key, or from a command and its idempotency record.

// Rebuild returns each damaged value with its documents restored from the store and from some Raft proposals, or nil
// where that does not give the value's checksum. It is replica.Config.Rebuild, and blocks.
func Rebuild(id replica.GroupID, store storage.Reader, damage []*engine.Damage, proposals iter.Seq[[]byte]) [][]byte {
	return rebuildFrom(id, store, damage, proposals, (*rebuilding).offerProposal)
}

// Scavenge is Rebuild from the raw bytes of the Raft log's files. It finds a document that is intact in a command which is not,
// because that is damaged elsewhere or has been partly written over. It is replica.Config.Scavenge, and blocks.
func Scavenge(id replica.GroupID, store storage.Reader, damage []*engine.Damage, files iter.Seq[[]byte]) [][]byte {
	return rebuildFrom(id, store, damage, files, (*rebuilding).offerFile)
}

func rebuildFrom(id replica.GroupID, store storage.Reader, damage []*engine.Damage, sources iter.Seq[[]byte], offer func(*rebuilding, []byte)) [][]byte {
	r := &rebuilding{keys: keys{prefix: id.Prefix()}, store: &lastRead{storage.Remains{Reader: store}}, bySize: map[int][]*documentSite{}}
	r.damage, r.places, r.whole, r.unplaced = damage, map[string]int{}, make([][]byte, len(damage)), map[string][]*pb.Op{}
	values, sites, writes := make([][]byte, len(damage)), make([][]*documentSite, len(damage)), make([][]writeSites, len(damage))
	for i, d := range damage {
		if len(d.Key) > len(r.prefix) {
			r.places[string(r.portable(d.Key))] = i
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
		if r.whole[i] == nil && (restoreBytes(sites[i], sound) || settleWrites(writes[i]) && restoreBytes(sites[i], sound) || restore(sites[i], sound)) {
			r.whole[i] = values[i]
		}
	}
	r.remakeFromLogs()
	r.placeInLostRuns()
	return r.whole
}

// documentSite is where a damaged value has a document.
type documentSite struct {
	// tenant and key are empty if the value does not name the record.
	tenant, key string
	compressed  []byte // part of the value
	// nearest are the few other documents that differ from it in the fewest bits, nearest first. They may be damaged too.
	nearest []candidate
	// original is the nearest of the documents that came from a value or a proposal which passed its checksum. It may equal the site.
	original candidate
}

type candidate struct {
	site       *documentSite
	compressed []byte
	distance   int
}

const (
	// A site may be offered its document with the damage of either other replica, and whole.
	candidatesASite = 3
	// mostCombined bounds the tries of one search at 1,024, each of which has one chance in four billion of passing the checksum by accident.
	mostCombined = 10
	// Two documents that differ in at most one bit of so many are taken for copies of one.
	bitsADifference = 128
)

type rebuilding struct {
	keys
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
	if len(key) <= len(r.prefix) {
		return
	}
	switch portable := r.portable(key); {
	case tableOf(portable) == schema.Records:
		tenant, name, _ := bytes.Cut(portable[1:], []byte{0})
		r.addRecord(string(tenant), string(name), value)
	case hasTenantDictionaries(tableOf(portable)):
		r.addDictionary(dictionaryAt(portable), value)
	case tableOf(portable) == schema.Ledger:
		if item := (&shardpb.Item{}); item.UnmarshalVTUnsafe(value) == nil {
			r.addEntry(item.Write)
			r.offerAt(item.Offset)
		}
	case isRun(portable):
		in := parseRun(offsetOf(key), value)
		for _, item := range in.items {
			if tableOf(portable) == schema.Undo {
				r.addUndo(looseUndo(item))
			} else {
				r.addEntry(looseEntry(item))
			}
		}
		for i := range in.items {
			r.offerAt(in.first + uint64(i))
		}
	}
}

// looseEntry decodes as much as it can. The result shares the bytes.
func looseEntry(raw []byte) *shardpb.Entry {
	e := &shardpb.Entry{}
	_ = e.UnmarshalVTUnsafe(raw) // the checksum judges whatever comes of it
	return e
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
			r.offerEntry(looseEntry(src.itemAt(&cursor{series: src.log(origin)}, offset)))
		}
		r.offerUndo(looseUndo(src.itemAt(&cursor{series: src.undos()}, offset)))
	}
}

func (r *rebuilding) offerUndo(undo *shardpb.Undo) {
	for _, stored := range undo.GetBefore() {
		r.offer("", "", parseRecord(stored).compressed)
	}
}

func (r *rebuilding) addRecord(tenant, key string, stored []byte) {
	record := parseRecord(stored)
	if r.add(tenant, key, record.compressed) && record.origin.Valid() {
		for _, src := range r.banks() {
			r.offerEntry(looseEntry(src.itemAt(&cursor{series: src.log(record.origin)}, record.offset)))
		}
	}
}

// addDictionary offers each of its copies, in either bank.
func (r *rebuilding) addDictionary(name dictionaryName, stored []byte) {
	r.add("", "", stored)
	for _, src := range r.banks() {
		for _, key := range src.dictionaryKeys(name.tenant, name.id) {
			r.offer("", "", src.get(key))
		}
	}
}

// dictionary returns nil unless either bank has a sound copy.
func (r *rebuilding) dictionary(tenant string, id compression.ID) *compression.Dictionary {
	for _, src := range r.banks() {
		src.from = r.store.Reader
		if d, err := compression.Parse(src.storedDictionary(tenant, id)); err == nil {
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
				r.offer(e.Tenant, op.Key, parseRecord(src.get(src.record(e.Tenant, op.Key))).compressed)
			}
		}
	}
	if e.GetFingerprint() != 0 {
		w := writeSites{entry: e, sites: r.sites[first:]}
		if needed := dictionariesNeeded(e.Ops, 0); needed != nil {
			w.dictionary = r.dictionary(e.Tenant, needed[0])
		}
		r.writes = append(r.writes, w)
	}
	for _, dictionary := range e.GetDictionaries() {
		r.addDictionary(dictionaryName{e.Tenant, compression.IDOf(dictionary)}, dictionary)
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

func (r *rebuilding) banks() []*source {
	return []*source{{keys: r.keys, from: r.store}, {keys: r.otherBank(), from: r.store}}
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
		e := looseEntry(raw)
		r.offerEntry(e)
		r.remake(command.GetBatch().Origin, command.GetBatch().First+uint64(i), e)
	}
	for _, e := range command.GetSalvage().GetEntries() {
		r.offerEntry(e)
	}
	if seed := command.GetSeed(); seed != nil && wellFormed(seed) {
		for i, portable := range seed.Keys {
			if place, damaged := r.places[string(portable)]; damaged && engine.ChecksumOf(seed.Values[i]) == r.damage[place].Checksum {
				r.whole[place] = bytes.Clone(seed.Values[i])
			}
		}
	}
}

// documentTag precedes the length and the bytes of the document in an encoded pb.Op.
const documentTag = 2<<3 | byte(protowire.BytesType)

// offerFile offers all that looks like an operation's document. Its tenant and its key may be gone, so it goes to every site of its size.
func (r *rebuilding) offerFile(data []byte) {
	for found := len(r.bySize) > 0; found; {
		_, data, found = bytes.Cut(data, []byte{documentTag})
		compressed, _ := protowire.ConsumeBytes(data) // it is nil if the length makes no sense, and no site is empty
		for _, site := range r.bySize[len(compressed)] {
			site.offer(compressed, false)
		}
	}
}

// wantedRecord returns the place in the damage of a record that is yet to be made whole.
func (r *rebuilding) wantedRecord(tenant, key string) (place int, wanted bool) {
	place, wanted = r.places[string(r.portable(r.record(tenant, key)))]
	return place, wanted && r.whole[place] == nil
}

// remake takes each record that an entry wrote, if it has the checksum of a damaged one.
func (r *rebuilding) remake(origin pb.Region, offset uint64, e *shardpb.Entry) {
	for _, op := range e.Ops {
		if place, wanted := r.wantedRecord(e.Tenant, op.Key); wanted {
			if stored := (record{origin, offset, e.Epoch, e.Seq, op.Value}).appendTo(nil); engine.ChecksumOf(stored) == r.damage[place].Checksum {
				r.whole[place] = stored
			}
		}
	}
}

// remakeFromCommit does not ask the state which generations of idempotency records there are, since the state may be damaged too.
func (r *rebuilding) remakeFromCommit(commit *pb.CommitRequest) {
	wanted := func(op *pb.Op) bool { _, wanted := r.wantedRecord(commit.Tenant, op.Key); return wanted }
	if commit.GetIdempotencyKey() == "" || !slices.ContainsFunc(commit.Ops, wanted) {
		return
	}
	for _, src := range r.banks() {
		start, end := src.table(schema.IdempotencyRecords)
		for {
			generation, found := uint32(0), false
			src.scan(start, end, func(key, _ []byte) bool {
				generation, found = binary.BigEndian.Uint32(src.rest(key)), true
				return false
			})
			if start = src.idempotencyRecord(generation+1, keyHash{}); !found || generation == math.MaxUint32 {
				break
			}
			if answer := parseIdempotencyRecord(src.get(src.idempotencyRecord(generation, hashKey(commit.Tenant, commit.IdempotencyKey)))); answer != nil {
				r.remake(answer.origin, answer.offset, &shardpb.Entry{Tenant: commit.Tenant, Ops: commit.Ops, Epoch: answer.epoch, Seq: answer.seq})
			}
		}
	}
}

// takeOverwritten takes each record that an entry of the outbox overwrote, if it has the checksum of a damaged one.
// When a takeover has stranded that entry, the record is still in force in the other region, and here only the undo has it.
func (r *rebuilding) takeOverwritten(src *source, offset uint64, e *shardpb.Entry) {
	for i, op := range e.Ops {
		if place, wanted := r.wantedRecord(e.Tenant, op.Key); wanted {
			before := looseUndo(src.itemAt(&cursor{series: src.undos()}, offset)).Before
			if i < len(before) && engine.ChecksumOf(before[i]) == r.damage[place].Checksum {
				r.whole[place] = bytes.Clone(before[i])
			}
		}
	}
}

// remakeFromLogs reads the outbox with its undo, and the inbox, for as long as some record is still damaged.
func (r *rebuilding) remakeFromLogs() {
	var records []int
	for portable, place := range r.places {
		if tableOf([]byte(portable)) == schema.Records {
			records = append(records, place)
		}
	}
	wanted := func() bool {
		return slices.ContainsFunc(records, func(place int) bool { return r.whole[place] == nil })
	}
	for _, src := range r.banks() {
		for _, origin := range []pb.Region{pb.East, pb.West} {
			if !wanted() {
				return
			}
			src.runs(src.log(origin), 0, func(in run) bool {
				for i, raw := range in.items {
					e := looseEntry(raw)
					r.remake(origin, in.first+uint64(i), e)
					r.takeOverwritten(src, in.first+uint64(i), e)
				}
				return wanted()
			})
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

// offer keeps a document of the site's size if it is among the nearest.
func (site *documentSite) offer(compressed []byte, sound bool) {
	c := candidate{site: site}
	for i := range compressed {
		c.distance += bits.OnesCount8(compressed[i] ^ site.compressed[i])
	}
	if sound && c.isCopy() && (site.original.site == nil || c.distance < site.original.distance) {
		site.original = candidate{site, bytes.Clone(compressed), c.distance}
	}
	at, _ := slices.BinarySearchFunc(site.nearest, c, nearer)
	if at < candidatesASite && c.distance > 0 && !slices.ContainsFunc(site.nearest, func(had candidate) bool { return bytes.Equal(had.compressed, compressed) }) {
		c.compressed = bytes.Clone(compressed)
		site.nearest = slices.Insert(site.nearest, at, c)[:min(len(site.nearest)+1, candidatesASite)]
	}
}

func (c candidate) isCopy() bool { return c.distance*bitsADifference <= 8*len(c.site.compressed) }

// restoreBytes is restore for a value in which many documents have a few bad bits. It leaves the value as it was if it fails.
//
// Another replica's remains may have the only sound copy of one document, and bad copies of twenty that are sound here. All are equally
// near, and too many to combine. So each site that has a copy which is known to be sound takes that. At the other sites either copy
// may be wrong, or both in different places, so each byte in which they differ becomes a site of its own.
func restoreBytes(sites []*documentSite, sound func() bool) bool {
	var was [][]byte
	var disputed []*documentSite
	for _, site := range sites {
		was = append(was, bytes.Clone(site.compressed))
		if site.original.site != nil {
			copy(site.compressed, site.original.compressed)
			continue
		}
		for _, c := range site.nearest {
			for i := 0; c.isCopy() && i < len(c.compressed); i++ {
				if c.compressed[i] != site.compressed[i] {
					disputed = append(disputed, &documentSite{compressed: site.compressed[i : i+1]})
					disputed[len(disputed)-1].offer(c.compressed[i:i+1], false)
				}
			}
		}
	}
	if sound() || restore(disputed, sound) {
		return true
	}
	for i, site := range sites {
		copy(site.compressed, was[i])
	}
	return false
}

// writeSites are the sites of one write's documents.
type writeSites struct {
	entry      *shardpb.Entry
	sites      []*documentSite
	dictionary *compression.Dictionary // or nil
}

// mostSettledBytes bounds the documents of a write that are decompressed for each of a thousand tries.
const mostSettledBytes = 256 << 10

// settleWrites restores each write of a value by its own fingerprint, and reports whether any is now known to be sound.
//
// A run whose two copies are each damaged in ten writes has twenty disputed bytes. To try a million combinations would let a wrong one
// pass the run's checksum too often. But each write has only one or two of them, and a fingerprint of 64 bits.
func settleWrites(writes []writeSites) (settled bool) {
	for _, w := range writes {
		if !slices.ContainsFunc(w.sites, func(site *documentSite) bool { return len(site.nearest) > 0 }) || !restoreBytes(w.sites, w.matchesFingerprint) {
			continue
		}
		for _, site := range w.sites {
			site.original, settled = candidate{site: site, compressed: bytes.Clone(site.compressed)}, true
		}
	}
	return settled
}

// matchesFingerprint is false for a write whose dictionary is missing.
func (w writeSites) matchesFingerprint() bool {
	var ops []*pb.Op
	room := mostSettledBytes
	for _, op := range w.entry.Ops {
		size := compression.Size(op.Value)
		if room -= size; size < 0 || room < 0 {
			return false
		}
		document, err := compression.Decompress(nil, w.dictionary, op.Value)
		if err != nil {
			return false
		}
		ops = append(ops, &pb.Op{Key: op.Key, Value: document})
	}
	return fingerprint(ops, w.entry.Resolves...) == w.entry.Fingerprint
}

// nearer orders candidates by their share of differing bits. Two versions of a tiny document may differ in a single bit.
func nearer(a, b candidate) int {
	return cmp.Compare(a.distance*len(b.site.compressed), b.distance*len(a.site.compressed))
}

// restore writes documents into a value's sites until it is sound, and reports whether it is.
//
// A site may be sound, and have been offered only another version of its record. That is as a rule further from it than a
// damaged document is from its original, so the nearest are tried in every combination. Each of the others is tried alone,
// for damage that hit many bits, and then all in turn, for damage that hit many documents.
func restore(sites []*documentSite, sound func() bool) bool {
	var all []candidate
	for _, s := range sites {
		all = append(all, s.nearest...)
	}
	slices.SortStableFunc(all, nearer)
	var someOf func([]candidate) bool
	someOf = func(candidates []candidate) bool {
		for i, c := range candidates {
			was := bytes.Clone(c.site.compressed)
			if copy(c.site.compressed, c.compressed); sound() || someOf(candidates[i+1:]) {
				return true
			}
			copy(c.site.compressed, was)
		}
		return false
	}
	if someOf(all[:min(len(all), mostCombined)]) || slices.ContainsFunc(all, func(c candidate) bool { return someOf([]candidate{c}) }) {
		return true
	}
	return slices.ContainsFunc(all, func(c candidate) bool {
		copy(c.site.compressed, c.site.nearest[0].compressed)
		return sound()
	})
}
