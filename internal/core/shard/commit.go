package shard

import (
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// CompressedCommit is a client's commit as an encoded command, with its documents compressed. Making one
// depends on nothing that the loop decides.
type CompressedCommit struct {
	// Scope is that of its request.
	Scope *pb.TenantScope
	// By names its credential.
	By string
	// Withheld keeps it out of the log. It is then refused if its tenant does not exist, and otherwise routed again.
	Withheld bool

	request *pb.CommitRequest
	encoded []byte
}

// Compress leaves the request as it is, since it may yet go to another node. It does without a dictionary that cannot
// be read. It blocks, and is safe from any goroutine.
func (s *Shard) Compress(r *pb.CommitRequest) *CompressedCommit {
	if p := s.CompressAtOnce(r); p != nil {
		return p
	}
	t := cache.Absent
	var d *compression.Dictionary
	s.Look(func(read *reads.Reading) {
		_, t = s.Tenants.Load().Fetch(read.Keyspace(), r.Tenant)
		d = read.Dictionary(r.Tenant, t.Dictionary.Id)
	})
	return s.compressFor(t, d, r)
}

// CompressAtOnce is like Compress, but returns nil where that would read the store.
func (s *Shard) CompressAtOnce(r *pb.CommitRequest) *CompressedCommit {
	if r.WorkedOut() { // Its documents are compressed once they are known.
		command := &shardpb.Command{
			Body: &shardpb.Command_Commit{Commit: r}, Fingerprint: keyspace.Fingerprint(r.Ops, r.Resolves...),
		}
		return &CompressedCommit{request: r, encoded: codec.Encode(command)}
	}
	_, t := s.Tenants.Load().Cached(r.Tenant)
	if t == nil {
		return nil
	}
	if t.Dictionary.Id == 0 {
		return s.compressFor(t, nil, r)
	}
	if d := s.Behind.Load().Dictionaries.Cached(r.Tenant, t.Dictionary.Id); d != nil {
		return s.compressFor(t, d, r)
	}
	return nil
}

// compressFor takes the tenant's dictionary, or nil.
func (s *Shard) compressFor(t *keyspace.Row, current *compression.Dictionary, r *pb.CommitRequest) *CompressedCommit {
	var shared *compression.Dictionary
	if t.Dictionary.Shared(s.Region, s.Behind.Load().Delivered) {
		shared = current
	}
	room := commitRooms.Get().(*commitRoom)
	defer room.release()
	commit, command := &room.commit, &room.command
	*commit = pb.CommitRequest{Tenant: r.Tenant, IdempotencyKey: r.IdempotencyKey, Epoch: r.Epoch, Resolves: r.Resolves}
	commit.Ops = room.compressOps(shared, r.Ops)
	room.body.Commit = commit
	command.Body = &room.body
	command.Fingerprint = keyspace.Fingerprint(r.Ops, r.Resolves...)
	command.MayCondense = apply.MayCondense(r.Ops)
	if d := s.worthOffering(t, current, shared, r.Ops, commit.Ops); d != nil {
		commit.Ops = room.compressOps(d, r.Ops)
		command.Offered = &shardpb.TenantDictionary{Stored: d.Bytes()}
	}
	return &CompressedCommit{request: r, encoded: codec.Encode(command)}
}

// commitRoom has all the parts of a small commit's command, which are needed only until that is encoded.
type commitRoom struct {
	command   shardpb.Command
	body      shardpb.Command_Commit
	commit    pb.CommitRequest
	ops       []pb.Op
	listed    []*pb.Op
	firstRoom [compression.LargeBytes]byte // for the first document
}

var commitRooms = sync.Pool{New: func() any { return new(commitRoom) }}

func (room *commitRoom) release() {
	room.command, room.commit = shardpb.Command{}, pb.CommitRequest{}
	room.ops, room.listed = apply.Emptied(room.ops), apply.Emptied(room.listed)
	commitRooms.Put(room)
}

// compressOps replaces those of an earlier call.
func (room *commitRoom) compressOps(d *compression.Dictionary, plain []*pb.Op) []*pb.Op {
	room.ops, room.listed = slices.Grow(room.ops[:0], len(plain))[:len(plain)], room.listed[:0]
	spare := room.firstRoom[:]
	for i, op := range plain {
		value := compression.CompressIn(spare, d, op.Value)
		spare = nil
		room.ops[i] = pb.Op{Key: op.Key, Value: value, IfMatch: op.IfMatch, IfAbsent: op.IfAbsent}
		room.listed = append(room.listed, &room.ops[i])
	}
	return room.listed
}

// trainingGap has only one in so many of a tenant's large commits train, after its first few. Some tenants' documents
// never compress.
const trainingGap = 8

// worthOffering returns a dictionary that a commit should bring with it, or nil. The commit has been compressed with
// the shared one.
func (s *Shard) worthOffering(
	t *keyspace.Row, current, shared *compression.Dictionary, plain, compressed []*pb.Op,
) *compression.Dictionary {
	_, size := apply.SmallBytes(compressed)
	if size < compression.FewestSampleBytes || apply.Suits(shared, compressed) {
		return nil
	}
	if t.MayRenewDictionary() && (t.Seq < trainingGap || t.Seq%trainingGap == 0) {
		documents := make([][]byte, len(plain))
		for i, op := range plain {
			documents[i] = op.Value
		}
		if better := compression.Improve(current, documents, s.NameDictionary); better != nil {
			return better
		}
	}
	if current != shared && 4*current.StoredBytes() <= size {
		return current
	}
	return nil
}

// Takes reports whether this replica would propose a write to the tenant, as of a moment ago. It is only a hint
// of whether compression is worth the work. Safe from any goroutine.
func (s *Shard) Takes(tenant string) bool {
	if !s.Behind.Load().Leading {
		return false
	}
	owner, epoch, _ := s.Owner(tenant)
	return epoch != 0 && owner == s.Region
}

// ProposeCommit is Propose for a client's commit.
func (s *Shard) ProposeCommit(p *CompressedCommit, done func(Result)) {
	_, t := s.Tenants.Load().Cached(p.request.Tenant)
	if p.Withheld || s.state.HasDeletions && t != nil && !t.TakesCommits(p.Scope) {
		withheld := &shardpb.Command_WithheldCommit{WithheldCommit: p.request.Tenant}
		s.Propose(&shardpb.Command{Body: withheld, Scope: p.Scope}, done)
		return
	}
	lost, refusal := s.lostRecords(p.request)
	if refusal != nil {
		done(apply.Refused(refusal))
		return
	}
	command := &s.commitHeader
	*command = shardpb.Command{Lost: lost, MayRecount: s.mayRecount(p.request.Tenant, lost), Scope: p.Scope}
	if s.Level() >= release.Rolling {
		command.By = p.By
	}
	if p.request.WorkedOut() || t != nil && t.Indexes > 0 {
		command.LostDictionaries = s.lostDictionaries(p.request.Tenant)
	}
	if p.Scope == nil && t != nil && t.Exists() {
		s.proposedFor = pb.TenantScope{FirstHome: t.FirstHome, Creation: t.Creation}
		command.ProposedFor = &s.proposedFor
	}
	need := s.NeedOf(p.request)
	done = s.noteProposed(p.request, done)
	s.propose(command, p.encoded, need, done)
}

// A record that an earlier release stored may be lost together with its length, and a write that replaces it cannot
// then say how many bytes it frees. So the write that replaces a tenant's last lost record counts what the tenant
// holds. That reads all its records, but only once.

// mayRecount reports whether a commit may replace a lost record, and leaves its tenant none that the leader knows of.
// It runs on the loop.
func (s *Shard) mayRecount(tenant string, replaced []*shardpb.LostRecord) bool {
	if len(replaced) == 0 && !s.state.MayHaveStandIns {
		return false
	}
	for _, d := range s.Group.LostValues() {
		isIt := func(l *shardpb.LostRecord) bool { return l.Size == d.Checksum.Size && l.Crc == d.Checksum.CRC }
		if of, _, isRecord := s.keys.RecordOf(d); isRecord && of == tenant && !slices.ContainsFunc(replaced, isIt) {
			return false
		}
	}
	return true
}
