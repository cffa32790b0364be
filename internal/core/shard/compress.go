package shard

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// CompressedCommit is a client's commit as an encoded command, with its documents compressed. Making one
// depends on nothing that the loop decides.
type CompressedCommit struct {
	// Scope is that of its request.
	Scope *pb.TenantScope

	request *pb.CommitRequest
	encoded []byte
}

// Compress leaves the request as it is, since it may yet go to another node. Safe from any goroutine.
func (*Shard) Compress(r *pb.CommitRequest) *CompressedCommit {
	p := &CompressedCommit{request: r}
	if r.WorkedOut() { // Its documents are compressed once they are known.
		p.encoded = codec.Encode(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: r}, Fingerprint: fingerprint(r.Ops, r.Resolves...)})
		return p
	}
	compressed := pb.CommitRequest{Tenant: r.Tenant, IdempotencyKey: r.IdempotencyKey, Epoch: r.Epoch, Ops: make([]*pb.Op, len(r.Ops))}
	compressed.Resolves = r.Resolves
	ops := make([]pb.Op, len(r.Ops))
	for i, op := range r.Ops {
		ops[i] = pb.Op{Key: op.Key, Value: compression.Compress(nil, op.Value), IfMatch: op.IfMatch, IfAbsent: op.IfAbsent}
		compressed.Ops[i] = &ops[i]
	}
	p.encoded = codec.Encode(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: &compressed}, Fingerprint: fingerprint(r.Ops, r.Resolves...), MayCondense: mayCondense(r.Ops)})
	return p
}

// Dictionary returns the last that the shard compressed with, as it is stored, or nil if it has none or cannot read it.
// It blocks, and is safe from any goroutine.
func (s *Shard) Dictionary() []byte {
	v := s.behind.Load()
	if !v.ready {
		return nil
	}
	src := source{keys: v.keys, from: s.group.Store(), dictionaries: v.dictionaries}
	if d, _ := src.dictionary(v.dictionary); d != nil {
		return d.Bytes()
	}
	return nil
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
	lost, refusal := s.lostRecords(p.request)
	if refusal != nil {
		done(refused(refusal))
		return
	}
	command := &shardpb.Command{Lost: lost, MayRecount: s.mayRecount(p.request.Tenant, lost), Scope: p.Scope}
	if _, t := s.tenants.Load().cached(p.request.Tenant); p.Scope == nil && t != nil && t.exists() {
		command.ProposedFor = &pb.TenantScope{FirstHome: t.firstHome, Creation: t.creation}
	}
	s.propose(command, p.encoded, done)
}
