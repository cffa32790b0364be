package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// CompressedCommit is a client's commit as an encoded command, with its documents compressed. Making one is a third
// of what a leader spends on a write, and depends on nothing that the loop decides.
type CompressedCommit struct {
	request    *pb.CommitRequest
	dictionary *compression.Dictionary
	encoded    []byte
}

// Compress leaves the request as it is, since it may yet go to another node. Safe from any goroutine.
//
// The result may be proposed at any later time. If a re-seed has taken its dictionary away by then, every
// replica finds that out as it applies the commit, and refuses it.
func (s *Shard) Compress(r *pb.CommitRequest) *CompressedCommit {
	p := &CompressedCommit{request: r, dictionary: s.currentDictionary()}
	compressed := pb.CommitRequest{Tenant: r.Tenant, IdempotencyKey: r.IdempotencyKey, Epoch: r.Epoch, Ops: make([]*pb.Op, len(r.Ops))}
	ops := make([]pb.Op, len(r.Ops))
	for i, op := range r.Ops {
		ops[i] = pb.Op{Key: op.Key, Value: compression.Compress(p.dictionary, op.Value), IfMatch: op.IfMatch, IfAbsent: op.IfAbsent}
		compressed.Ops[i] = &ops[i]
	}
	p.encoded = codec.Encode(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &compressed}, Fingerprint: fingerprint(r.Ops)})
	return p
}

// currentDictionary returns nil if the shard has none, or cannot read it. Documents then stay plain.
func (s *Shard) currentDictionary() *compression.Dictionary {
	v := s.behind.Load()
	d, inMemory := s.dictionaryInMemory(v)
	if !inMemory {
		src := source{keys: v.keys, from: s.group.Store(), dictionaries: &s.dictionaries}
		d, _ = src.dictionary(v.dictionary)
		s.dictionaries.current.Store(d)
	}
	return d
}

// Dictionary returns the one that the shard compresses with, as it is stored, or nil. It blocks, and is safe from any goroutine.
func (s *Shard) Dictionary() []byte {
	if d := s.currentDictionary(); d != nil {
		return d.Bytes()
	}
	return nil
}

func (s *Shard) dictionaryInMemory(v *view) (_ *compression.Dictionary, inMemory bool) {
	if !v.ready || v.dictionary == 0 {
		return nil, true
	}
	d := s.dictionaries.current.Load()
	return d, d != nil && d.ID() == v.dictionary
}

// CompressesFromMemory reports whether Compress would leave the disk alone.
func (s *Shard) CompressesFromMemory() bool {
	_, inMemory := s.dictionaryInMemory(s.behind.Load())
	return inMemory
}

// Takes reports whether this replica would propose a write to the tenant, as of a moment ago. It is only a hint
// of whether compression is worth the work. Safe from any goroutine.
func (s *Shard) Takes(tenant string) bool {
	if !s.behind.Load().leading {
		return false
	}
	owner, epoch, _ := s.Owner(tenant)
	return epoch != 0 && owner == s.region
}

// ProposeCommit is Propose for a client's commit.
func (s *Shard) ProposeCommit(p *CompressedCommit, done func(Result)) {
	for _, op := range p.request.Ops {
		s.sample(op.Value, p.dictionary)
	}
	lost, refusal := s.lostRecords(p.request)
	if refusal != nil {
		done(refused(refusal))
		return
	}
	s.propose(&shardpb.Command{Lost: lost}, p.encoded, done)
}
