package shard

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
)

const (
	// A shard's first dictionary is made from a few documents, so that hardly any stay plain.
	firstSampleBytes = 4 << 10
	sampleBytes      = 128 << 10
	// retrainAfterBytes of documents, the leader checks whether a new dictionary would do better.
	retrainAfterBytes = 128 << 20
)

// trainer gathers some of the documents that a leader compresses.
type trainer struct {
	samples [][]byte
	sampled int // bytes
	skip    int // bytes to let by before the next sample begins
	busy    bool
	tried   bool
}

// sample notes a document, and once it has enough, proposes a better dictionary if there is one.
func (s *Shard) sample(document []byte, current *compression.Dictionary) {
	t := &s.trainer
	if t.skip -= len(document); t.skip > 0 || t.busy || len(document) == 0 || len(document) >= compression.LargeBytes {
		return
	}
	t.samples, t.sampled = append(t.samples, bytes.Clone(document)), t.sampled+len(document)
	first := current == nil && !t.tried
	if t.sampled < firstSampleBytes || !first && t.sampled < sampleBytes {
		return
	}
	samples := t.samples
	*t = trainer{busy: true, tried: true}
	if !first {
		t.skip = retrainAfterBytes
	}
	var better *compression.Dictionary
	s.m.Go(func() { better = s.dictionaries.library.Improve(current, samples) }, func() {
		if t.busy = false; better != nil && s.status.Leading {
			// Every later write needs it, so it goes in two entries of the Raft log, in case one is lost (rescue.go).
			adopt := &shardpb.Command{Body: &shardpb.Command_Dictionary{Dictionary: better.Bytes()}}
			s.Propose(adopt, func(r Result) {
				if r.Response == nil {
					s.Propose(adopt, func(Result) {})
				}
			})
		}
	})
}
