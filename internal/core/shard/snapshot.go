package shard

import (
	"bytes"
	"cmp"
	"sync"

	"tidewell.dev/homeport/internal/core/engine"
	"tidewell.dev/homeport/internal/core/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Snapshot is a shard at one moment, read in pieces for the other region.
type Snapshot struct {
	ID         uint64
	shard      *Shard
	keys       keys
	pieceBytes int

	mu    sync.Mutex
	store *keyspace.Snapshot // nil once closed
	state *shardpb.State
	piece uint64
	next  []byte
}

// Snapshot takes one, in pieces of about so many bytes, or of the usual size for zero. It must be
// closed before the shard is.
func (s *Shard) Snapshot(bytesAPiece int) *Snapshot {
	first, _ := s.keys.span()
	return &Snapshot{
		ID: s.m.Random() | 1, shard: s, keys: s.keys, pieceBytes: cmp.Or(bytesAPiece, pieceBytes),
		store: s.group.Store().Snapshot(), state: s.state.CloneVT(), next: first,
	}
}

// Next returns the next piece, or false if it cannot be read. It blocks, and is safe from any goroutine.
func (n *Snapshot) Next() (*shardpb.Seed, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.store == nil {
		return nil, false
	}
	seed := &shardpb.Seed{Term: n.state.Account.Term, Snapshot: n.ID, Piece: n.piece, State: n.state}
	n.piece++
	return seed, n.shard.look(func(r *reading) {
		size := 0
		_, end := n.keys.span()
		r.check(keyspace.ScanPastDamage(n.store, n.next, end, func(key, value []byte, damage *engine.Damage) bool {
			if size >= n.pieceBytes {
				n.next, seed.State = bytes.Clone(key), nil
				return false
			}
			if portable := n.keys.portable(key); table(portable[0]) != tableUndo {
				if damage != nil {
					r.check(damage)
					return false
				}
				seed.Keys, seed.Values = append(seed.Keys, portable), append(seed.Values, bytes.Clone(value))
				size += len(key) + len(value)
			}
			return true
		}))
	})
}

// Close releases the snapshot.
func (n *Snapshot) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.store.Close()
	n.store = nil
}
