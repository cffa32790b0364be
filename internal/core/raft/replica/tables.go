package replica

import (
	"bytes"
	"errors"

	"github.com/klauspost/compress/snappy"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/limits"
)

var errBadChunk = errors.New("a malformed chunk")

// eachPair visits a chunk's keys and values, and fails at one that the replica must not take. It blocks.
func (in *incoming) eachPair(g *Group, chunk *replicapb.Chunk, visit func(key, value []byte)) error {
	if size, err := snappy.DecodedLen(chunk.Pairs); err != nil || size > limits.MessageBytes {
		return errBadChunk
	}
	pairs, err := snappy.Decode(nil, chunk.Pairs)
	if err != nil {
		return err
	}
	prefix, carried := g.id.Prefix(), map[string]bool{}
	for _, key := range chunk.Carried {
		carried[string(key)] = true
	}
	for d := (codec.Decoder{Rest: pairs}); len(d.Rest) > 0; {
		key, value := d.Bytes(), d.Bytes()
		if d.Bad || !bytes.HasPrefix(key, prefix) {
			return errBadChunk
		}
		if !carried[string(key)] && in.wouldLoseValueOf(&g.repairer, key, value) {
			return errMayHold
		}
		visit(key, value)
	}
	return nil
}

// write adds a chunk to the snapshot's tables. It blocks, and runs off the loop.
func (in *incoming) write(g *Group, chunk *replicapb.Chunk) error {
	id := g.id
	if chunk.Sequence == 1 {
		in.builder.Set(id.appliedKey(), codec.Encode(in.offer.Applied))
	}
	if err := in.eachPair(g, chunk, in.builder.Set); err != nil {
		return err
	}
	if w := chunk.Damaged; w != nil {
		if !bytes.HasPrefix(w.Key, id.Prefix()) || w.Size == 0 || w.Size > limits.MessageBytes {
			return errBadChunk
		}
		switch value, err := in.fillIn(g, chunk); {
		case err != nil:
			return err
		case in.wouldLoseValueOf(&g.repairer, w.Key, value):
			// It has made the stand-in from the very record that it would give up.
			return errMayHold
		case value != nil:
			in.builder.Set(w.Key, value)
		default:
			damage := repair.DamageOf(w)
			damage.Remains = g.repairer.store.Remains(w.Key, damage.Checksum)
			in.builder.SetDamaged(damage)
		}
	}
	if chunk.Last {
		if err := in.lastCopies.write(&g.repairer, in.builder); err != nil {
			return err
		}
		in.builder.Set(id.spareAppliedKey(), codec.Encode(in.offer.Applied))
		return in.builder.Finish()
	}
	return in.builder.Pause()
}
