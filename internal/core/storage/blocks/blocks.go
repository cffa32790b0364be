// Package blocks compresses records a block at a time, beneath the memtable. It is the rival of a dictionary for each
// tenant, and no node uses it.
//
// A block has only neighbouring records of one tenant, so tenants share nothing, and nothing is trained. Each
// checkpoint puts its records in new blocks, and a record's own key says where it is. A block goes with its last record.
package blocks

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// Record has a key that is its tenant, a zero and its name.
type Record struct{ Key, Value []byte }

func (r Record) tenant() []byte { return r.Key[:bytes.LastIndexByte(r.Key, 0)] }

// Space is not safe for concurrent use.
type Space struct {
	below      *segments.Space
	prefix     []byte // of the keys of blocks
	blockBytes int
	encoder    *zstd.Encoder
	decoder    *zstd.Decoder
	live       []int // the records of each block

	// The block that was last read is kept, for a list.
	open     uint64
	document []byte
	buffer   []byte
}

// New returns a space whose blocks hold about so many bytes of records.
func New(below *segments.Space, prefix []byte, blockBytes int) *Space {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(1), zstd.WithAllLitEntropyCompression(true))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return &Space{below: below, prefix: prefix, blockBytes: blockBytes, encoder: encoder, decoder: decoder, live: []int{0}}
}

func (s *Space) blockKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(s.prefix), number)
}

type place struct{ block, start, length uint64 }

func (p place) bytes() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, p.block), p.start), p.length)
}

func (s *Space) placeOf(key []byte) (p place, _ error) {
	stored, err := s.below.Get(key, s.buffer[:0])
	for _, number := range []*uint64{&p.block, &p.start, &p.length} {
		var width int
		*number, width = binary.Uvarint(stored)
		stored = stored[width:]
	}
	return p, err
}

// Save makes a checkpoint of some records, which are in order.
func (s *Space) Save(records []Record) error {
	changed := map[string][]byte{}
	var block []byte
	for i, r := range records {
		old, err := s.placeOf(r.Key)
		if err != nil {
			return err
		}
		s.live[old.block]--
		if s.live[old.block] == 0 {
			changed[string(s.blockKey(old.block))] = nil
		}
		if len(block) == 0 {
			s.live = append(s.live, 0)
		}
		number := uint64(len(s.live) - 1)
		s.live[number]++
		changed[string(r.Key)] = place{number, uint64(len(block)), uint64(len(r.Value))}.bytes()
		block = append(block, r.Value...)
		if len(block) >= s.blockBytes || i+1 == len(records) || !bytes.Equal(r.tenant(), records[i+1].tenant()) {
			changed[string(s.blockKey(number))] = s.encoder.EncodeAll(block, nil)
			block = block[:0]
		}
	}
	return SaveAll(s.below, changed)
}

// SaveAll makes a checkpoint of some keys as they are.
func SaveAll(space *segments.Space, changed map[string][]byte) error {
	keys, size := slices.Sorted(maps.Keys(changed)), 0
	for _, key := range keys {
		size += len(key) + len(changed[key])
	}
	return space.Save(engine.Changes{Bytes: size, Pairs: func(yield func(key, value []byte) bool) {
		for _, key := range keys {
			if !yield([]byte(key), changed[key]) {
				return
			}
		}
	}})
}

// Get returns a record's value, which lasts until the next call, or nil.
func (s *Space) Get(key []byte) ([]byte, error) {
	p, err := s.placeOf(key)
	if err != nil || p.block == 0 {
		return nil, err
	}
	if p.block != s.open {
		s.open = 0
		s.buffer, err = s.below.Get(s.blockKey(p.block), s.buffer[:0])
		if err != nil {
			return nil, err
		}
		s.document, err = s.decoder.DecodeAll(s.buffer, s.document[:0])
		if err != nil {
			return nil, err
		}
		s.open = p.block
	}
	return s.document[p.start:][:p.length], nil
}
