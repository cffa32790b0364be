package storage

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// What one shard holds and stores at the peak. Sizes are in bytes, and times in writes.
const (
	tenantsInShard   = 833
	recordsInTenant  = 1500
	recordsInShard   = tenantsInShard * recordsInTenant
	documentBytes    = 510 // on average, before it is compressed
	recordBytes      = 180 // on average
	entryHeaderBytes = 80
	rowBytes         = 40
	answerBytes      = 23 // of an idempotency record
	writesPerBatch   = 4
	writesPerSave    = 31_000 // a minute
	writesInLog      = 5 * writesPerSave
	writesPerAge     = 15 * writesPerSave // a generation of idempotency records
	keptAges         = 4
	listedRecords    = 20
)

// skew draws one of so many.
type skew func(random *rand.Rand, of int) int

func even(random *rand.Rand, of int) int { return random.IntN(of) }

// zipf has an exponent of about one, and scatters the popular ones.
func zipf(random *rand.Rand, of int) int {
	rank := int(math.Exp(math.Log(2*float64(of)+1)*random.Float64())-1) / 2
	return rank * 7919 % of
}

// shardTraffic makes up what a shard asks of its space. Every value begins with the number of its record.
type shardTraffic struct {
	testing.TB
	*Space
	id     engine.SpaceID
	random *rand.Rand
	noise  []byte
	writes int
	// around is given each checkpoint of overwrites to run.
	around func(checkpoint func())

	key, value, run []byte
}

func (s *shardTraffic) draw(from skew) (record int) {
	return from(s.random, tenantsInShard)*recordsInTenant + from(s.random, recordsInTenant)
}

func (s *shardTraffic) table(to []byte, table byte) []byte {
	return append(to[:0], byte(s.id>>8), byte(s.id), 's', table)
}

func (s *shardTraffic) tenantKey(to []byte, table byte, record int) []byte {
	return strconv.AppendInt(append(s.table(to, table), "shop-"...), int64(10_000_000+record/recordsInTenant), 10)
}

func (s *shardTraffic) recordKey(to []byte, record int) []byte {
	to = append(s.tenantKey(to, 'r', record), "\x00order-"...)
	return strconv.AppendInt(to, int64(100_000_000+record%recordsInTenant), 10)
}

func (s *shardTraffic) numbered(to []byte, table byte, n int) []byte {
	return binary.BigEndian.AppendUint32(s.table(to, table), uint32(max(n, 0)))
}

func (s *shardTraffic) put(b Batch, record int) {
	size := recordBytes/2 + s.random.IntN(recordBytes)
	s.value = binary.LittleEndian.AppendUint32(s.value[:0], uint32(record))
	s.value = append(s.value, s.noise[:size-len(s.value)]...)
	s.key = s.recordKey(s.key, record)
	b.Set(s.key, s.value)
}

func (s *shardTraffic) check(record int, value []byte, err error) {
	if err != nil || len(value) < 4 || int(binary.LittleEndian.Uint32(value)) != record {
		s.Fatalf("record %d was read as %.8x (%v)", record, value, err)
	}
}

func (s *shardTraffic) get(from Reader, record int) {
	s.key = s.recordKey(s.key, record)
	value, err := from.Get(s.key)
	s.check(record, value, err)
}

func (s *shardTraffic) list(first int, way direction) {
	first = min(first, recordsInShard-listedRecords-1)
	scan, next, listed := s.Scan, first, 0
	if way == backward {
		scan, next = s.ScanBackward, first+listedRecords-1
	}
	err := scan(s.recordKey(nil, first), s.recordKey(nil, first+listedRecords), func(_, value []byte) bool {
		s.check(next, value, nil)
		next += int(way)
		listed++
		return true
	})
	if err != nil || listed != listedRecords {
		s.Fatalf("a list had %d records (%v)", listed, err)
	}
}

// overwrite applies a batch of writes. Each reads the old record, and has a row, an idempotency record and an entry.
func (s *shardTraffic) overwrite(from skew) {
	b := s.Batch()
	s.run = s.run[:0]
	for range writesPerBatch {
		record := s.draw(from)
		s.get(b, record)
		s.put(b, record)
		s.run = append(append(s.run, s.noise[:entryHeaderBytes]...), s.value...)
		b.Set(s.tenantKey(s.key, 't', record), s.noise[:rowBytes])
		s.key = binary.BigEndian.AppendUint64(s.numbered(s.key, 'k', s.writes/writesPerAge), s.random.Uint64())
		b.Set(binary.BigEndian.AppendUint32(s.key, s.random.Uint32()), s.noise[:answerBytes])
		s.writes++
	}
	b.Set(s.numbered(s.key, 'l', s.writes), s.run)
	b.Commit()
	if s.writes%writesPerSave == 0 {
		b.DeleteRange(s.numbered(nil, 'l', 0), s.numbered(nil, 'l', s.writes-writesInLog))
		b.DeleteRange(s.numbered(nil, 'k', 0), s.numbered(nil, 'k', s.writes/writesPerAge-keptAges))
		b.Commit()
		s.around(s.checkpoint)
	}
}

// checkpoint also compacts, until nothing more is due.
func (s *shardTraffic) checkpoint() {
	s.Seal()
	must(s, s.Save())
	for more := s.store.engine.Stats().CompactionDue; more; {
		var err error
		more, err = s.store.engine.Compact()
		must(s, err)
	}
}

// load imports the tenants in no particular order.
func (s *shardTraffic) load() {
	const tenantsPerSave = 30
	for i, tenant := range s.random.Perm(tenantsInShard) {
		b := s.Batch()
		for record := range recordsInTenant {
			s.put(b, tenant*recordsInTenant+record)
		}
		b.Commit()
		if (tenantsInShard-1-i)%tenantsPerSave == 0 {
			s.checkpoint()
		}
	}
}
