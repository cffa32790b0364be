package reads

import (
	"errors"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Answer says how much weight a replica's response to a read has.
type Answer int

const (
	// Final is for the client.
	Final Answer = iota
	// Early is for the client only if it will wait no longer: the replica lacks the entry that was asked for.
	Early
	// Doubtful is for the client only if the leader cannot be asked: the replica may just be behind.
	Doubtful
	// Provisional is for the client only under a lease: it rests on a takeover that the other region has
	// not accepted, and may have overridden. From a follower it is Doubtful too.
	Provisional
	// Keyless is like Early, but the token was made with no key that the leader has, so the read may not wait.
	Keyless
	// Outdated is for the client only if the other region cannot be asked: that has taken the tenant over,
	// and the replica has yet to apply the takeover, or what was written since.
	Outdated
	// Damaged is a refusal: the replica cannot read what was asked for, and another may be able to.
	Damaged
	// Unfit is a refusal; another replica, or this one later, may do better.
	Unfit
	// Deferred has no response: the read was to be prompt, and needs the disk.
	Deferred
)

// AwaitsDisk stands in for the response to a read that is Deferred. It must not be changed.
var AwaitsDisk = &pb.Response{}

// Replica is the part of a replica that answers reads. Its methods are safe from any goroutine, unless they say otherwise.
type Replica struct {
	*cache.Shared
	// Moments are shared by the node's shards. It never changes.
	Moments *Moments
}

// Reader makes one read after another, of any shards, in the same memory. Fresh memory is never in the
// processor's cache.
type Reader struct {
	r    Reading
	run  []upcoming
	keys []byte // of those
}

// NewReader returns one that is worth keeping.
func NewReader() *Reader {
	reader := &Reader{}
	reader.r.tokens = new([keptTokens]madeToken)
	return reader
}

func (s *Replica) readWith(r *Reading, request *pb.Request) (response *pb.Response, answer Answer) {
	s.Served.Add(1)
	if !r.begin(s) {
		return s.NotCaughtUp().Response(), Unfit
	}
	if r.View.FitToRead() {
		response = r.serveInScope(request)
	}
	answer = r.answer
	purged := r.purged() && !request.Scans() // A scan is of one moment.
	if response == nil || r.interrupted() || purged {
		response, answer = unreadable(s.Ahead.Load().ShardState).Response(), Unfit
	}
	switch {
	case r.end():
		return response, answer
	case errors.Is(r.Err, storage.ErrWouldWait):
		return nil, Deferred
	case apply.IsDamage(r.Err):
		return r.errDamaged().Response(), Damaged
	}
	return s.NotCaughtUp().Response(), Unfit
}

// interrupted reports whether the records have been unfit to show at some time since the read began.
func (r *Reading) interrupted() bool {
	return r.shard.Ahead.Load().Interruptions != r.View.Interruptions
}

// purged reports whether some tenant's records have been dropped since then.
func (r *Reading) purged() bool { return r.shard.Ahead.Load().Purges != r.View.Purges }

// Refusal returns why a read would be Unfit, if that is plain without a look at the store. It runs on the loop.
func (s *Replica) Refusal(request *pb.Request) *pb.Error {
	owner, _, cached := s.Owner(request.Tenant())
	switch v := s.Behind.Load(); {
	case !v.Ready:
		return s.NotCaughtUp()
	case !v.Readable():
		return unreadable(v.ShardState)
	case cached && request.Token() == "" && request.ReadsRecords():
		return v.Withheld(v.TrueOwner(owner))
	default:
		return nil
	}
}

// NotCaughtUp is the refusal of a replica that is not ready, or not current.
func (s *Replica) NotCaughtUp() *pb.Error {
	return pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "this node's copy of shard %d is catching up; try again, or another node", s.ID)
}

// Read answers a request that changes nothing. It blocks, and is safe from any goroutine.
func (s *Replica) Read(request *pb.Request) (*pb.Response, Answer) {
	return s.readWith(new(Reading), request)
}

// ReadCounting is Read, and adds to steps for each key that it reads.
func (s *Replica) ReadCounting(request *pb.Request, steps *atomic.Uint64) (*pb.Response, Answer) {
	return s.readWith(&Reading{steps: steps}, request)
}

// Reading is one read of a shard, off the loop.
type Reading struct {
	rules.Source
	responseMemory
	shard *Replica
	// View is no newer than anything that the store shows.
	View   *cache.View
	answer Answer
	// remote says that the other region owns the tenant.
	remote bool
	// ahead is what a Reader has prepared for this read, or nil.
	ahead *upcoming
	// live is the store. promptly says that the read must not wait for the disk.
	live     storage.Live
	promptly bool
	steps    *atomic.Uint64 // or nil

	// What the next read overwrites.
	key, documents []byte
	unpacking      storage.Unpacking
	unpacksFor     string // a tenant
	found          struct {
		document []byte
		response pb.Response
		body     pb.Response_Get
		get      pb.GetResponse
	}
}

// Look runs a read, and reports whether the store answered it without error.
func (s *Replica) Look(read func(*Reading)) bool {
	r := new(Reading)
	if !r.begin(s) {
		return false
	}
	read(r)
	return r.end()
}

// begin reports whether the replica is ready.
func (r *Reading) begin(s *Replica) bool {
	v := s.Behind.Load()
	r.shard, r.View = s, v
	r.answer, r.remote = Final, false
	r.documents = r.documents[:0]
	r.beginRead()
	r.Source = rules.Source{}
	r.Keys, r.Dictionaries = v.Keys, v.Dictionaries
	r.live.Open(s.Group.Store(), r.promptly)
	r.From, r.Level = &r.live, s.Level()
	r.Steps = r.steps
	return v.Ready
}

// end reports whether the store has answered without error.
func (r *Reading) end() bool {
	if r.Err == nil {
		return true
	}
	if !apply.IsDamage(r.Err) && !errors.Is(r.Err, storage.ErrWouldWait) { // repair reports damage, and only once
		r.shard.M.Log().Error("a read failed", "shard", r.shard.ID, "error", r.Err)
	}
	return false
}

// A response's documents share buffers, each twice as large as the last, up to sharedDocumentBytes. A buffer
// is never grown, since the documents in it would keep the old one alive, and a page of 4 MiB would hold 20.
const (
	sharedDocumentBytes = 64 << 10
	decompressionSlack  = 16 // what the decoder may write past a document's end
)

// document decompresses one for the response.
func (r *Reading) document(tenant string, compressed []byte) []byte {
	room := compression.Size(compressed) + decompressionSlack
	if room > sharedDocumentBytes/4 {
		return r.Decompress(tenant, compressed)
	}
	if room > cap(r.documents)-len(r.documents) {
		r.documents = make([]byte, 0, min(2*max(cap(r.documents), room), sharedDocumentBytes))
	}
	start := len(r.documents)
	if compression.IsPlain(compressed) {
		r.documents = append(r.documents, compressed...)
	} else {
		r.documents = r.AppendDecompressed(r.documents, tenant, compressed)
	}
	return r.documents[start:len(r.documents):len(r.documents)]
}

func (r *Reading) Logs() *ownership.ShardState { return r.View.ShardState }

func (r *Reading) DefaultQuota() uint64 { return r.shard.DefaultMaxBytes }

func (r *Reading) HasDisplaced() bool {
	return r.shard.Ahead.Load().StrandedStates&apply.DisplacedBit != 0
}

// FetchTenant brings a tenant into the cache, and reports whether the store could be read. It blocks, and is safe from any goroutine.
func (s *Replica) FetchTenant(name string) bool {
	return s.Look(func(r *Reading) { s.Tenants.Load().Fetch(r.Keyspace(), name) })
}

// Remembers reports whether a write with this idempotency key has been applied here, and a repeat is sure of its answer.
// It blocks, and is safe from any goroutine.
func (s *Replica) Remembers(tenant, key string) (found bool) {
	s.Look(func(r *Reading) {
		first, v := r.FindIdempotencyRecord(tenant, key), s.Ahead.Load()
		found = first != nil && !first.Within(v.OldKeys) && !first.InDoubt(v.Doubts, s.Region)
	})
	return found
}

func (r *Reading) FindIdempotencyRecord(tenant, key string) *keyspace.IdempotencyRecord {
	found := r.IdempotencyRecordUnder(keyspace.HashKey(tenant, key))
	if found != nil && r.View.HasDeletions && found.Outlives(r.StoredRow(tenant)) {
		return nil
	}
	return found
}

// IdempotencyRecordUnder asks the store for every generation, since a reader has no Bloom filter.
func (r *Reading) IdempotencyRecordUnder(h keyspace.KeyHash) *keyspace.IdempotencyRecord {
	v := r.shard.Ahead.Load()
	for generation := range cache.KeptGenerations(v.IdempotencyGeneration, v.HeldGenerations) {
		if found := keyspace.ParseIdempotencyRecord(r.Get(r.IdempotencyRecord(generation, h))); found != nil {
			return found
		}
	}
	return nil
}
