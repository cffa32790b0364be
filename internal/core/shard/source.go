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
}

func sourceOf(from keyspace.Source) source { return source{Reader: ledger.Reader{Source: from}} }
