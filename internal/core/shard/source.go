package shard

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
)

// source is what the shard's own reads hang on. It reads keys as a keyspace.Source does, and items as a ledger.Reader.
type source struct {
	ledger.Reader
	memo    *memo
	charged int // the part of the fetched bytes that stands for working commits out (asked.go)
	// recordBytes is the full size of the records that writes were judged by, or have replaced.
	recordBytes int
	// beforeThirdRelease says that the reads are for a command of release 0.1.0 or 0.2.0, whose rules then hold.
	beforeThirdRelease bool
	// rehearsing says that the reads are for no command (rehearsal.go).
	rehearsing bool
}

func sourceOf(from keyspace.Source) source { return source{Reader: ledger.Reader{Source: from}} }

// Keyspace returns the part that reads keys.
func (s *source) Keyspace() *keyspace.Source { return &s.Reader.Source }
