package shard

import "tidewell.dev/homeport/internal/codec"

// stateToAlignWith returns what the next command is to carry, which is nearly always nothing.
func (s *Shard) stateToAlignWith() []byte {
	if s.state.EntriesUnaligned == 0 || len(s.pending) > 0 {
		return nil
	}
	return codec.Encode(s.state)
}
