package shard

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Recall yields what another replica, of either region, may have stored under a key and in so many bytes. It is
// replica.Config.Recall, and blocks. It may yield anything, since the caller goes by the checksum.
//
// Most values are the same in all six replicas, but the regions may keep them in different banks. And each replica
// cuts a series into runs of its own, so a run has to be put together again from its items.
func Recall(id replica.GroupID, store storage.Reader, key []byte, size int) iter.Seq[[]byte] {
	first := keys{prefix: id.Prefix()}
	return func(yield func([]byte) bool) {
		if len(key) <= len(first.prefix) {
			return
		}
		portable := first.portable(key)
		for _, bank := range []keys{first, first.otherBank()} {
			src := &source{keys: bank, from: store}
			if isRun(portable) && !yield(src.rebuildRun(bank.start(tableOf(portable), 0), offsetOf(key), size)) ||
				!isRun(portable) && !yield(src.get(bank.local(portable))) {
				return
			}
			// The owner may have closed an item since, and a replica that has lost it cannot follow until it has the item as it was.
			if _, forRemains := store.(*storage.Remains); !forRemains && tableOf(portable) == schema.Ledger {
				if stored := src.get(bank.local(portable)); stored != nil && !yield(reopened(stored)) {
					return
				}
			}
			// A stand-in must be repaired before it can give way to its record, and the record is enough to make it again.
			if _, forRemains := store.(*storage.Remains); !forRemains && tableOf(portable) == schema.Records {
				if stored := src.get(bank.local(portable)); stored != nil && !yield(standInOfSize(size, engine.ChecksumOf(stored))) {
					return
				}
			}
		}
	}
}

func isRun(portable []byte) bool {
	return len(portable) == 1+8 && slices.Contains([]schema.Table{schema.EastLog, schema.WestLog, schema.Undo}, tableOf(portable))
}

// rebuildRun returns a run of a series' items that ends at an offset and has at least so many bytes, or nil.
func (s *source) rebuildRun(in series, last uint64, size int) []byte {
	var pieces [][]byte
	for c, offset := (cursor{series: in}), last; size > 0; offset-- {
		item := s.itemAt(&c, offset)
		if item == nil {
			return nil
		}
		length := binary.AppendUvarint(nil, uint64(len(item)))
		pieces, size = append(pieces, item, length), size-len(length)-len(item)
	}
	slices.Reverse(pieces)
	return bytes.Join(pieces, nil)
}
