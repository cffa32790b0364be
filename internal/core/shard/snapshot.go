package shard

import (
	"bytes"
	"cmp"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
)

// repairTimeout is how long a snapshot waits for a damaged value. Its pieces are empty meanwhile.
const repairTimeout = 3 * time.Second

// Snapshot is a shard at one moment, read in pieces for the other region.
type Snapshot struct {
	ID         uint64
	shard      *Shard
	keys       keyspace.Keys
	pieceBytes int
	lost       reads.LostValues

	mu    sync.Mutex
	store *storage.Snapshot // nil once closed
	state *shardpb.State
	piece uint64
	next  []byte
	// waitingSince is when it stopped at a damaged value, or zero.
	waitingSince machine.Instant
}

// Snapshot takes one, in pieces of about so many bytes, or of the usual size for zero. It must be
// closed before the shard is.
func (s *Shard) Snapshot(bytesAPiece int) *Snapshot {
	first, _ := s.keys.Span()
	return &Snapshot{
		ID: s.M.Random() | 1, shard: s, keys: s.keys, pieceBytes: cmp.Or(bytesAPiece, reads.PieceBytes),
		store: s.Group.Store().Snapshot(), state: s.state.CloneVT(), next: first, lost: s.WrittenOff(),
	}
}

// Next returns the next piece, or false if it cannot be read. It blocks, and is safe from any goroutine.
func (n *Snapshot) Next() (*shardpb.Seed, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.store == nil {
		return nil, false
	}
	seed := &shardpb.Seed{Term: n.state.ShardState.Term, Snapshot: n.ID, Piece: n.piece, State: n.state}
	n.piece++
	return seed, n.shard.Look(func(r *reads.Reading) {
		size := 0
		_, end := n.keys.Span()
		r.Check(storage.ScanPastDamage(n.store, n.next, end, func(key, value []byte, damage *engine.Damage) bool {
			if size >= n.pieceBytes {
				n.next, seed.State = bytes.Clone(key), nil
				return false
			}
			if portable := n.keys.Portable(key); keyspace.TableOf(portable).Scope() != schema.Regional {
				if damage != nil {
					if n.lost.Has(damage) && n.keys.Dispensable(key) {
						portable, value = n.doWithout(portable, damage)
					} else if value = n.repaired(r, damage); value == nil {
						n.next, seed.State = bytes.Clone(key), nil
						return false
					}
				}
				if l := apply.LostBehind(portable, value); l != nil {
					seed.Lost, size = append(seed.Lost, l), size+int(l.Size) // The receiver may add the value to this piece.
				}
				seed.Keys, seed.Values = append(seed.Keys, portable), append(seed.Values, bytes.Clone(value))
				size += len(key) + len(value)
			}
			return true
		}))
	})
}

// doWithout returns the portable key and the value that go in a lost value's place.
func (n *Snapshot) doWithout(portable []byte, d *engine.Damage) (key, value []byte) {
	if keyspace.TableOf(portable) == schema.Records {
		return portable, keyspace.StandIn(n.lost[string(d.Key)], d.Checksum)
	}
	return keyspace.LackingKey(portable), apply.LackingNote(d.Checksum)
}

// repaired returns a damaged value once the replica has fetched it, and nil until then. The snapshot still shows the
// damaged file, so the value is read from the store as it is now. If it is lost or overwritten, the read fails in the end.
func (n *Snapshot) repaired(r *reads.Reading, d *engine.Damage) []byte {
	now := n.shard.M.Now()
	switch value, err := r.From.Get(d.Key); {
	case err == nil && engine.ChecksumOf(value) == d.Checksum:
		n.waitingSince = 0
		return value
	case n.waitingSince == 0:
		n.waitingSince = now
	case now.Sub(n.waitingSince) > repairTimeout:
		r.Check(d)
	}
	return nil
}

// Close releases the snapshot.
func (n *Snapshot) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.store.Close()
	n.store = nil
}
