package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// keys builds the keys of one bank of a shard: its prefix, a byte for the bank and the table, and what
// that table is keyed by. Nothing after the prefix says which region stores the key, so one region's
// snapshot can seed the other.
//
// A shard has two banks, each a range of keys with room for every table. One is in use. The other is
// empty, except while a re-seed stages the other region's snapshot there, or keeps the old keys there (staging.go).
// The shard's state, which says which is which, lies outside both.
type keys struct {
	prefix []byte
	bank   byte // zero or secondBank
}

// secondBank is the bit of a table's byte that puts it in the second bank.
const secondBank = 0x80

func (k keys) start(t schema.Table, room int) []byte {
	return k.appendStart(make([]byte, 0, len(k.prefix)+1+room), t)
}

func (k keys) appendStart(b []byte, t schema.Table) []byte {
	return append(append(b, k.prefix...), k.bank|byte(t))
}

// span returns the range of all the bank's tables.
func (k keys) span() (start, end []byte) { return k.start(schema.First, 0), k.start(schema.Last+1, 0) }

// holds reports whether a key is in this bank.
func (k keys) holds(key []byte) bool {
	start, end := k.span()
	return engine.Range{Start: start, End: end}.Contains(key)
}

// tableOf takes a key of either bank.
func (k keys) tableOf(key []byte) schema.Table { return schema.Table(key[len(k.prefix)] &^ secondBank) }

func (k keys) otherBank() keys { return keys{k.prefix, k.bank ^ secondBank} }

// stateKey is the same for both banks.
func (k keys) stateKey() []byte { return append(slices.Clip(k.prefix), 0) }

// portable returns a copy of a key that names neither the shard nor the bank, and local undoes that.
func (k keys) portable(key []byte) []byte {
	return append([]byte{key[len(k.prefix)] &^ secondBank}, k.rest(key)...)
}

func (k keys) local(portable []byte) []byte {
	return append(k.start(tableOf(portable), len(portable)-1), portable[1:]...)
}

// isPortable reports whether local would put a key inside the bank.
func isPortable(key []byte) bool {
	return len(key) > 0 && schema.First <= tableOf(key) && tableOf(key) <= schema.Last
}

func tableOf(portable []byte) schema.Table { return schema.Table(portable[0]) }

func (k keys) table(t schema.Table) (start, end []byte) { return k.start(t, 0), k.start(t+1, 0) }
func (k keys) named(t schema.Table, name string) []byte {
	return append(k.start(t, len(name)), name...)
}

// rest strips the prefix and the table.
func (k keys) rest(key []byte) []byte { return key[len(k.prefix)+1:] }

func (k keys) record(tenant, key string) []byte {
	return k.appendRecord(make([]byte, 0, len(k.prefix)+1+len(tenant)+1+len(key)), tenant, key)
}

func (k keys) appendRecord(b []byte, tenant, key string) []byte {
	b = append(append(append(b, k.prefix...), k.bank|byte(schema.Records)), tenant...)
	return append(append(b, 0), key...)
}

func (k keys) log(origin pb.Region) series {
	return k.start(schema.EastLog+schema.Table(origin-pb.East), 0)
}
func (k keys) undos() series { return k.start(schema.Undo, 0) }

// offsetOf reads the offset that ends a run's key.
func offsetOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func (k keys) idempotencyRecord(generation uint32, h keyHash) []byte {
	return appendKeyHash(k.start(schema.IdempotencyRecords, 4+len(h)), generation, h)
}

func appendKeyHash(b []byte, generation uint32, h keyHash) []byte {
	return append(binary.BigEndian.AppendUint32(b, generation), h[:]...)
}

func (k keys) namesakes(h keyHash) []byte { return append(k.start(schema.Namesakes, len(h)), h[:]...) }
func (k keys) item(name []byte) []byte    { return append(k.start(schema.Ledger, len(name)), name...) }

func (k keys) itemPart(name []byte, part itemPart) []byte {
	return append(append(k.start(schema.ItemParts, len(name)+1), name...), byte(part))
}

// ofTenant returns the span of a table whose keys begin with a tenant and a 0.
func (k keys) ofTenant(t schema.Table, tenant string) (start, end []byte) {
	return k.named(t, tenant+"\x00"), k.named(t, tenant+"\x01")
}

// tombstone says that a write deleted a record. A record's newest comes first.
func (k keys) tombstone(tenant, key string, seq uint64) []byte {
	h := hashKey(tenant, key)
	return binary.BigEndian.AppendUint64(append(k.named(schema.Watched, tenant+"\x00d"), h[:]...), ^seq)
}

// remake says that a write was the replay or the retry of an item of the ledger.
func (k keys) remake(tenant string, seq uint64, item []byte) []byte {
	return append(binary.BigEndian.AppendUint64(k.named(schema.Watched, tenant+"\x00r"), seq), item...)
}

// keptRetry holds the idempotency record of a write that repeats an item of the ledger.
func (k keys) keptRetry(tenant, key string, fingerprint uint64) []byte {
	h := hashKey(tenant, spareKey(key, fingerprint))
	return append(k.named(schema.Watched, tenant+"\x00k"), h[:]...)
}

// keyHash stands for a tenant's idempotency key, or for a deleted record's key. It is cryptographic because tenants choose the keys.
type keyHash [12]byte

func hashKey(tenant, key string) keyHash {
	var buffer [128]byte
	sum := sha256.Sum256(append(append(append(buffer[:0], tenant...), 0), key...))
	return keyHash(sum[:len(keyHash{})])
}

// past returns a key after every key that is the given one followed by text.
func past(prefix []byte) []byte { return append(prefix[:len(prefix):len(prefix)], 0xff) }

// record is a stored document, with the write that put it.
type record struct {
	origin     pb.Region
	offset     uint64
	epoch, seq uint64
	compressed []byte
}

func (r record) appendTo(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(r.origin)), r.offset)
	return append(binary.AppendUvarint(binary.AppendUvarint(b, r.epoch), r.seq), r.compressed...)
}

// parseRecord reads what appendTo wrote; nothing at all is a record with no document.
func parseRecord(b []byte) (r record) {
	if len(b) > 0 {
		r.origin = pb.Region(b[0])
		r.compressed = uvarints(b[1:], &r.offset, &r.epoch, &r.seq)
	}
	return r
}

// uvarints reads numbers from the front of b and returns the rest, or nil if b is too short.
func uvarints(b []byte, numbers ...*uint64) []byte {
	for _, number := range numbers {
		var n int
		if *number, n = binary.Uvarint(b); n <= 0 {
			return nil
		}
		b = b[n:]
	}
	return b
}
