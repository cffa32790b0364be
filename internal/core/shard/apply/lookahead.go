package apply

import (
	"sync"
	"unsafe"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
)

// Most of the time that a write takes to apply would go to waiting for memory: for its tenant, its record, its
// idempotency key and the filters, one miss of the processor's cache after another. So the worker first skims a window of
// the writes to come, and asks for all that they will need at once. Nothing that a command does depends on that.

// windowWrites is how many are skimmed together. The misses of a few already overlap as far as the processor allows.
const windowWrites = 24

// lookahead is what a worker knows of the proposals that it is about to apply.
type lookahead struct {
	expected [][]byte
	next     int // of those
	skimmed  int // the first that no window has had

	// hashes are those of the window's idempotency keys, which take too long to work out twice.
	hashes   []hashedKey
	lastHash int
}

type hashedKey struct {
	tenant, key string
	hash        keyspace.KeyHash
}

// ExpectProposal implements replica.Prefetcher.
func (s *Worker) ExpectProposal(proposal []byte) {
	s.Work.ahead.expected = append(s.Work.ahead.expected, proposal)
}

// PrefetchProposal implements replica.Prefetcher. A commit reads each record that it names.
func (s *Worker) PrefetchProposal(p *storage.Prefetch, proposal []byte) {
	commit := codec.BytesField(proposal, commandCommit)
	if commit == nil {
		return
	}
	tenant := lentString(codec.BytesField(commit, commitFields.tenant))
	bank := keyspace.Keys{Prefix: s.Prefix, Bank: s.Behind.Load().Keys.Bank}
	w := windows.Get().(*window)
	defer windows.Put(w)
	for number, op := range codec.BytesFields(commit) {
		if number == commitFields.ops && !p.Full() {
			s.Group.Store().PrefetchKey(p, bank.AppendRecord(w.keyRoom[:0], tenant, lentString(codec.BytesField(op, opKey))))
		}
	}
}

// forget lets go of the proposals, whose memory may be used again.
func (a *lookahead) forget() {
	const longestKept = 256
	clear(a.expected)
	clear(a.hashes)
	*a = lookahead{expected: a.expected[:0], hashes: a.hashes[:0]}
	if cap(a.expected) > longestKept {
		a.expected = nil
	}
}

// hashKey is keyspace.HashKey.
func (c *Change) hashKey(tenant, key string) keyspace.KeyHash {
	a := &c.ahead
	for i := a.lastHash; i < len(a.hashes); i++ {
		if known := &a.hashes[i]; known.key == key && known.tenant == tenant {
			a.lastHash = i
			return known.hash
		}
	}
	return keyspace.HashKey(tenant, key)
}

// lookAheadFrom comes before each proposal, and begins a window unless the last one had it.
func (c *Change) lookAheadFrom(proposal []byte) {
	a := &c.ahead
	for a.next < len(a.expected) && unsafe.SliceData(a.expected[a.next]) != unsafe.SliceData(proposal) {
		a.next++
	}
	if a.next < a.skimmed {
		return
	}
	w := c.beginWindow()
	w.skimCommand(proposal)
	for a.skimmed = a.next + 1; a.skimmed < len(a.expected) && len(w.tenants) < windowWrites; a.skimmed++ {
		w.skimCommand(a.expected[a.skimmed])
	}
	a.skimmed = min(a.skimmed, len(a.expected))
	w.fetch()
}

// lookAheadInBatch comes before each entry of a batch. The window that had the batch had its first entries.
func (c *Change) lookAheadInBatch(entries [][]byte, next int) {
	if next == 0 || next%windowWrites != 0 {
		return
	}
	w := c.beginWindow()
	for _, entry := range entries[next:min(next+windowWrites, len(entries))] {
		w.skimWrite(entry, entryFields)
	}
	w.fetch()
}

// window is the lookups of some writes.
type window struct {
	change  *Change
	tenants []cache.TenantHint
	keys    storage.Lookahead
	keyRoom [256]byte
}

var windows = sync.Pool{New: func() any { return new(window) }}

func (c *Change) beginWindow() *window {
	w := windows.Get().(*window)
	w.change = c
	w.keys.Begin(c.Batch)
	clear(c.ahead.hashes)
	c.ahead.hashes, c.ahead.lastHash = c.ahead.hashes[:0], 0
	return w
}

// The numbers of the fields that are skimmed.
const (
	commandCommit, commandBatch = 3, 4
	batchEntries                = 6
	opKey                       = 1
)

// writeFields describes a message that has a write. Its tenant comes first.
type writeFields struct {
	tenant, ops, idempotencyKey int
	// readsRecords says that it is yet to be judged.
	readsRecords bool
}

var (
	commitFields = writeFields{tenant: 1, ops: 2, idempotencyKey: 3, readsRecords: true}
	entryFields  = writeFields{tenant: 3, ops: 6, idempotencyKey: 7}
)

func (w *window) skimCommand(command []byte) {
	for number, body := range codec.BytesFields(command) {
		switch number {
		case commandCommit:
			w.skimWrite(body, commitFields)
		case commandBatch:
			w.skimBatch(body)
		}
	}
}

func (w *window) skimBatch(batch []byte) {
	entries := 0
	for number, entry := range codec.BytesFields(batch) {
		if number != batchEntries {
			continue
		}
		w.skimWrite(entry, entryFields)
		entries++
		if entries == windowWrites {
			return
		}
	}
}

func (w *window) skimWrite(write []byte, fields writeFields) {
	// It is stored in its log and again as records, beside a row and an idempotency record.
	const overheadBytes = 64
	w.keys.WillAdd(2*len(write) + overheadBytes)

	var tenant string
	for number, field := range codec.BytesFields(write) {
		switch number {
		case fields.tenant:
			tenant = lentString(field)
			w.wantTenant(tenant)
		case fields.ops:
			w.wantRecord(tenant, field, fields.readsRecords)
		case fields.idempotencyKey:
			w.wantIdempotencyRecord(tenant, lentString(field), fields.readsRecords)
		}
	}
}

func lentString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func (w *window) wantTenant(name string) {
	w.tenants = append(w.tenants, w.change.Tenants.WantSlot(name))
	if !skipsRows {
		w.keys.WillSet(append(w.change.AppendStart(w.keyRoom[:0], schema.Tenants), name...))
	}
}

func (w *window) wantRecord(tenant string, op []byte, read bool) {
	key := w.change.AppendRecord(w.keyRoom[:0], tenant, lentString(codec.BytesField(op, opKey)))
	if read {
		w.keys.WillReplace(key)
	} else {
		w.keys.WillSet(key)
	}
}

func (w *window) wantIdempotencyRecord(tenant, key string, read bool) {
	c, h := w.change, keyspace.HashKey(tenant, key)
	c.ahead.hashes = append(c.ahead.hashes, hashedKey{tenant, key, h})
	c.BloomFilter.Want(h, read)
	if appendsKeys {
		return
	}
	table := c.AppendStart(w.keyRoom[:0], schema.IdempotencyRecords)
	w.keys.WillSet(keyspace.AppendKeyHash(table, c.State.IdempotencyGeneration, h))
}

// fetch takes every lookup to its end, and frees the window.
func (w *window) fetch() {
	for step := 0; step < storage.LookaheadSteps && len(w.tenants) > 0; step++ {
		w.keys.Step(step)
		switch step {
		case 1:
			for i := range w.tenants {
				w.tenants[i].WantEntry()
			}
		case 2:
			for i := range w.tenants {
				w.tenants[i].WantRow()
			}
		}
	}
	w.keys.End()
	clear(w.tenants)
	w.change, w.tenants = nil, w.tenants[:0]
	windows.Put(w)
}
