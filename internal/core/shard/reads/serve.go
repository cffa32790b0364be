package reads

import (
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// unreadable says why a shard shows nothing.
func unreadable(a *ownership.ShardState) *pb.Error {
	if a.Readable() {
		return pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "the shard changed during the read; try again")
	}
	return apply.Unwritable(a)
}

// serveInScope looks at the tenant last, since it may be created during the read. It cannot be undone without an interruption.
func (r *Reading) serveInScope(request *pb.Request) *pb.Response {
	response := r.serve(request)
	if request.Scope == nil {
		return response
	}
	if name := request.Tenant(); name != "" {
		_, tenant := r.shard.Tenants.Load().Fetch(r.Keyspace(), name)
		if e := r.JudgeScope(request.Scope, name, tenant, r); e != nil {
			return e.Response()
		}
	}
	return response
}

func (r *Reading) serve(request *pb.Request) *pb.Response {
	switch body := request.Body.(type) {
	case *pb.Request_Get:
		return r.weighRecords(r.getRecord(body.Get))
	case *pb.Request_List:
		return r.weighRecords(r.listRecords(body.List, request.Scope))
	case *pb.Request_GetMany:
		return r.weighRecords(r.getMany(body.GetMany))
	case *pb.Request_Snapshot:
		return r.weighRecords(r.readSnapshot(body.Snapshot, request.Scope))
	case *pb.Request_GetTenant:
		return r.getTenant(body.GetTenant)
	case *pb.Request_ReadLog:
		return r.readLog(body.ReadLog)
	case *pb.Request_ShardChanges:
		return r.readChanges(body.ShardChanges, request.Scope)
	case *pb.Request_ListTenants:
		return r.listTenants(body.ListTenants)
	case *pb.Request_ListStranded:
		return r.listStranded(body.ListStranded, request.Scope)
	case *pb.Request_SummarizeStranded:
		return r.summarizeStranded(body.SummarizeStranded, request.Scope)
	case *pb.Request_DeletionQuery:
		return r.deletionProgress(body.DeletionQuery)
	case *pb.Request_ListTakeovers:
		return r.listTakeovers()
	case *pb.Request_ListLosses:
		return r.listLosses()
	case *pb.Request_Digest:
		return r.Digest(body.Digest.Shard != nil)
	default:
		return pb.Errorf(pb.Code_CODE_INVALID, "that is not a read of a shard").Response()
	}
}

// weighRecords marks what a deposed shard shows after a freeze. It has lost nothing that it showed, so it
// may answer, but its records are as old as the outage is long, and stay old until it has worked off its backlog.
func (r *Reading) weighRecords(response *pb.Response) *pb.Response {
	if r.answer == Final && (r.View.CatchingUp() || r.remote && r.shard.Returning.Load()) {
		r.answer = Outdated
	}
	return response
}

// Admit returns a tenant, and a row of it that the store has reached, once the token is satisfied.
func (r *Reading) Admit(name, token string) (*cache.TenantEntry, *keyspace.Row, *pb.Error) {
	var refusal *pb.Error
	if token != "" {
		refusal = r.await(name, token)
	}
	t, reached := r.shard.Tenants.Load().Fetch(r.Keyspace(), name)
	if token != "" && r.View.HasDeletions && r.isDeletedToken(name, token, reached) {
		return nil, nil, r.ErrDeletedToken(name)
	}
	if refusal != nil {
		if refusal.Code == pb.Code_CODE_STRANDED || refusal.Code == pb.Code_CODE_LOST {
			r.replaceToken(refusal, name, reached)
		}
		return nil, nil, refusal
	}
	owner := r.View.TrueOwner(reached.Owner)
	if e := r.regaining(owner); e != nil {
		return nil, nil, e
	}
	r.remote = r.View.IsRemote(owner)
	if !reached.Live() {
		return nil, nil, apply.NoSuchTenant(name)
	}
	return t, reached, nil
}

// replaceToken adds what the tenant is now to the refusal of a token that was cut off. That token also stood for the caller's
// earlier writes. Without another, its next read could miss those that survived.
func (r *Reading) replaceToken(refusal *pb.Error, name string, reached *keyspace.Row) {
	if reached.Live() {
		refusal.Token, refusal.Epoch, refusal.Seq = r.token(name, reached), reached.Epoch, reached.Seq
	}
}

func (r *Reading) regaining(from pb.Region) *pb.Error {
	e := r.View.Withheld(from)
	if e != nil {
		r.answer = Unfit
	}
	return e
}

// preferLeader notes that a follower's answer should be used only if the leader cannot be asked.
func (r *Reading) preferLeader() {
	if !r.View.Leading {
		r.answer = Doubtful
	}
}

func (r *Reading) await(tenant, token string) *pb.Error {
	p, authenticity := r.View.Authenticate(tenant, token)
	if authenticity == ownership.Forged {
		return pb.Errorf(pb.Code_CODE_INVALID, "the token is damaged, or is not of tenant %q; send it exactly as it was given", tenant)
	}
	switch r.View.Fate(p) {
	case ownership.NotYet:
		r.answer = r.weighAwaited(p.Origin, authenticity)
		return pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "the token's write has not reached this copy in %s; try again, read in %s, or read without the token",
			r.View.Region.Name(), p.Origin.Name())
	case ownership.Stranded:
		return r.stranded("a takeover cut off the token's write; repeat it with its idempotency key, or find it in /v1/stranded")
	case ownership.Lost:
		return lostToken()
	default:
		if r.isDivergedToken(tenant, p) {
			return lostToken()
		}
		return nil
	}
}

// weighAwaited decides whether a read may wait for a token's write. Anyone can make up a token of an
// unknown key, so that may wait only while the log is empty and its first key is on the way. It is
// never called invalid, since a client may hold it from before a region lost its disks.
func (r *Reading) weighAwaited(origin pb.Region, authenticity ownership.Authenticity) Answer {
	switch {
	case authenticity == ownership.Genuine || len(r.View.Log(origin).Spans) == 0:
		return Early
	case r.View.Leading:
		return Keyless
	default:
		return Doubtful
	}
}

// stranded refuses what a takeover cut off. That is final once the deposed region has rejoined.
func (r *Reading) stranded(format string, args ...any) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_STRANDED, format, args...)
	if r.View.ForkOpen() {
		e.Provisional, r.answer = true, Provisional
	}
	return e
}

// LostToken refuses a read whose token's write is known to be gone. It blocks, and is safe from any goroutine.
func (s *Replica) LostToken(request *pb.Request) *pb.Error {
	name, refusal := request.Tenant(), lostToken()
	read := s.Look(func(r *Reading) {
		_, reached := s.Tenants.Load().Fetch(r.Keyspace(), name)
		if r.JudgeScope(request.Scope, name, reached, r) == nil {
			r.replaceToken(refusal, name, reached)
		}
	})
	if !read {
		return s.NotCaughtUp()
	}
	return refusal
}

func lostToken() *pb.Error {
	return pb.Errorf(pb.Code_CODE_LOST, "the token's write was lost with the disks that held it; write it again, and see /v1/losses and /v1/stranded")
}

// presented returns the position that a read names, by its token or by its mark.
func presented(request *pb.Request) (_ ownership.Position, ok bool) {
	if q := request.GetReadLog(); q != nil {
		p, ok := ownership.ParseToken(pb.LogName(q.Origin, q.Shard), q.Mark)
		return p, ok && p.Incarnation != 0
	}
	return ownership.ParseToken(request.Tenant(), request.Token())
}

// StrangeToken reports whether a read's token or mark is of an incarnation that this replica has never heard of,
// and of which region's log.
func (s *Replica) StrangeToken(request *pb.Request) (origin pb.Region, strange bool) {
	v := s.Behind.Load()
	p, ok := presented(request)
	return p.Origin, ok && v.FitToRead() && v.Fate(p) == ownership.NotYet && v.Log(p.Origin).Head().Incarnation != p.Incarnation
}

// Awaited is what an Early read waits for. During a drain hundreds wait, and each is asked after at
// every batch, so a token is parsed only once.
type Awaited struct {
	log   *pb.ReadLogRequest
	token ownership.Position
}

// AwaitedBy takes a read that was Early.
func AwaitedBy(request *pb.Request) Awaited {
	token, _ := presented(request)
	return Awaited{request.GetReadLog(), token}
}

// IsWriteOf reports whether a read waits for a write that a region has made.
func (a Awaited) IsWriteOf(region pb.Region) bool { return a.log == nil && a.token.Origin == region }

// Awaits reports whether a read would still be Early. It does not touch the store.
func (s *Replica) Awaits(a Awaited) bool {
	switch v := s.Behind.Load(); {
	case !v.FitToRead():
		return false
	case a.log != nil:
		fate := v.FateOfLogMark(a.token)
		return logCursor(v.Log(a.log.Origin), a.log) >= v.Log(a.log.Origin).End && (fate == ownership.Served || fate == ownership.NotYet)
	default:
		return v.Fate(a.token) == ownership.NotYet
	}
}

// position names an entry that the store has shown, which only the view ahead is sure to know.
func (r *Reading) position(origin pb.Region, offset uint64) ownership.Position {
	return r.shard.Ahead.Load().Position(origin, offset)
}

func (r *Reading) getRecord(q *pb.GetRequest) *pb.Response {
	t, shown, e := r.Admit(q.Tenant, q.GetAfter())
	if e != nil {
		return e.Response()
	}
	key, stored := r.borrowAsked(q)
	if stored == nil && t.Ahead.Load() != shown {
		// It may have been deleted since that row. Read both again, at one moment.
		r.atOneMoment(func() { stored, shown = r.Get(key), r.StoredRow(q.Tenant) })
	}
	// A record that is older than the row has not changed since, so it is right for the row's
	// prefix. One that is newer is right for its own.
	rec := r.shown(key, stored)
	if rec.Seq > shown.Seq {
		shown = &keyspace.Row{Epoch: rec.Epoch, Seq: rec.Seq, LastOrigin: rec.Origin, LastOffset: rec.Offset}
	}
	token := r.token(q.Tenant, shown)
	if stored == nil {
		return (&pb.Error{Code: pb.Code_CODE_NOT_FOUND, Detail: "there is no record with that key", Token: token, Epoch: shown.Epoch, Seq: shown.Seq}).Response()
	}
	f := &r.found
	document := rec.Compressed
	if !compression.IsPlain(document) {
		f.document = r.AppendDecompressed(f.document[:0], q.Tenant, document)
		document = f.document
	}
	f.get, f.response = pb.GetResponse{}, pb.Response{}
	f.get.Value, f.get.Etag = document, r.etagOf(r.position(rec.Origin, rec.Offset))
	f.get.Token, f.get.Epoch, f.get.Seq = token, shown.Epoch, shown.Seq
	f.response.Body, f.body.Get = &f.body, &f.get
	return &f.response
}

func (r *Reading) token(tenant string, shown *keyspace.Row) string {
	return r.tokenOf(r.position(shown.LastOrigin, shown.LastOffset), tenant)
}

// atOneMoment has a read see the store stand still.
func (r *Reading) atOneMoment(read func()) {
	snapshot := r.live.Snapshot()
	defer snapshot.Close()
	r.From = snapshot
	read()
	r.From = &r.live
}

func (r *Reading) StoredRow(tenant string) *keyspace.Row {
	return keyspace.ParseRow(r.Get(r.Named(schema.Tenants, tenant)))
}

func (r *Reading) getTenant(q *pb.GetTenantRequest) *pb.Response {
	present := r.presentTenant(q)
	missing := present.GetError().GetCode() == pb.Code_CODE_TENANT_NOT_FOUND
	if q.Latest && q.GetAfter() == "" && missing {
		r.describeMissing(q.Tenant, present.GetError())
	}
	if q.DeletedBy == 0 {
		return present
	}
	return r.tenantToDelete(q.Tenant, q.DeletedBy, present)
}

func (r *Reading) presentTenant(q *pb.GetTenantRequest) *pb.Response {
	_, reached, e := r.Admit(q.Tenant, q.GetAfter())
	if e != nil {
		return e.Response()
	}
	r.preferLeader() // so that whoever has just moved or written the tenant sees it
	t := r.shard.DescribeTenant(q.Tenant, reached)
	t.History, t.Indexes = r.EpochChanges(q.Tenant), r.describeIndexes(q.Tenant, reached)
	t.Created = r.Created(q.Tenant)
	if q.Latest {
		t.Token, t.Numbers = r.token(q.Tenant, reached), r.HighestNumber(q.Tenant, reached, r.View.ShardState)
	}
	return &pb.Response{Body: &pb.Response_Tenant{Tenant: t}}
}
