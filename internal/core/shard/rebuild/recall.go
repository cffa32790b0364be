package rebuild

import (
	"iter"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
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
	first := keyspace.Keys{Prefix: id.Prefix()}
	return func(yield func([]byte) bool) {
		if len(key) <= len(first.Prefix) {
			return
		}
		portable := first.Portable(key)
		for _, bank := range []keyspace.Keys{first, first.OtherBank()} {
			src := &keyspace.Source{Keys: bank, From: store}
			if keyspace.IsRun(portable) &&
				!yield(src.RebuildRun(bank.Start(keyspace.TableOf(portable), 0), keyspace.OffsetOf(key), size)) ||
				!keyspace.IsRun(portable) && !yield(src.Get(bank.Local(portable))) {
				return
			}
			// The owner may have closed an item since, and a replica that has lost it cannot follow until it has the
			// item as it was.
			if _, forRemains := store.(*storage.Remains); !forRemains && keyspace.TableOf(portable) == schema.Ledger {
				if stored := src.Get(bank.Local(portable)); stored != nil && !yield(ledger.Reopened(stored)) {
					return
				}
			}
			// A stand-in must be repaired before it can give way to its record, and the record is enough to make it
			// again.
			if _, forRemains := store.(*storage.Remains); !forRemains && keyspace.TableOf(portable) == schema.Records {
				if stored := src.Get(bank.Local(portable)); stored != nil &&
					!yield(keyspace.StandInOfSize(size, engine.ChecksumOf(stored))) {
					return
				}
			}
		}
	}
}
