package replica

import (
	"bytes"
	"errors"

	"github.com/klauspost/compress/snappy"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/limits"
)

var errBadChunk = errors.New("a malformed chunk")

// write adds a chunk to the snapshot's tables. It blocks, and runs off the loop.
func (in *incoming) write(g *Group, chunk *replicapb.Chunk) error {
	id := g.id
	if size, err := snappy.DecodedLen(chunk.Pairs); err != nil || size > limits.MessageBytes {
		return errBadChunk
	}
	pairs, err := snappy.Decode(nil, chunk.Pairs)
	if err != nil {
		return err
	}
	if chunk.Sequence == 1 {
		in.builder.Set(id.appliedKey(), codec.Encode(in.offer.Applied))
	}
	prefix := id.Prefix()
	for d := (decoder{rest: pairs}); len(d.rest) > 0; {
		key, value := d.bytes(), d.bytes()
		if d.bad || !bytes.HasPrefix(key, prefix) {
			return errBadChunk
		}
		in.builder.Set(key, value)
	}
	if w := chunk.Damaged; w != nil {
		if !bytes.HasPrefix(w.Key, prefix) || w.Size == 0 || w.Size > limits.MessageBytes {
			return errBadChunk
		}
		switch value, err := in.fillIn(g, chunk); {
		case err != nil:
			return err
		case value != nil:
			in.builder.Set(w.Key, value)
		default:
			in.builder.SetDamaged(w.Key, checksumOf(w), g.repairer.remains(w.Key, checksumOf(w)))
		}
	}
	if chunk.Last {
		in.builder.Set(id.spareAppliedKey(), codec.Encode(in.offer.Applied))
		return in.builder.Finish()
	}
	return in.builder.Pause()
}
