package homeportv1

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// Writes reports whether a request may change anything, so that its refusal has an outcome.
func (r *Request) Writes() bool { return r.Traits().Has(Writing) }

// ReadsRecords reports whether a request is a get, a get of many or a list that any current replica can answer at once.
func (r *Request) ReadsRecords() bool { return r.Traits()&(OfRecords|AtOwner|AtMoment) == OfRecords }

// RecordsAsked returns a list's limit, or how many keys a get of many has. It is zero for any other request.
func (r *Request) RecordsAsked() int {
	return int(r.GetList().GetLimit()) + len(r.GetGetMany().GetKeys())
}

// MayAskEveryShard reports whether a request may be a question about the whole region, so that one becomes many.
// A kind of request that is added later is taken for one unless it names a tenant, or is listed here.
func (r *Request) MayAskEveryShard() bool {
	return r.Tenant() == "" && !r.Writes() && r.GetRoutes() == nil && r.GetReadLog() == nil && r.GetWhoAmI() == nil
}

// MayAskFar reports whether a request may be put to the other region: it changes nothing, waits for
// nothing, and has a small answer.
func (r *Request) MayAskFar() bool {
	return r.GetStatus() != nil || r.GetListNodes() != nil || r.GetGetTenant() != nil && r.Token() == ""
}

// Token returns the token that a read is to be served at or after, if any.
func (r *Request) Token() string {
	if q := r.GetSnapshot(); q != nil {
		return cmp.Or(r.Moment().Token, q.GetAfter())
	}
	if r.GetList().GetSnapshot() {
		return cmp.Or(r.Moment().Token, r.GetList().GetAfter())
	}
	return cmp.Or(r.GetGet().GetAfter(), r.GetList().GetAfter(), r.GetGetMany().GetAfter(), r.GetGetTenant().GetAfter())
}

// Latest reports whether a read must follow a quorum read.
func (r *Request) Latest() bool { return r.Traits().Has(AfterQuorumRead) }

// Scans reports whether a request may read much of a shard, and so take minutes.
func (r *Request) Scans() bool { return r.Traits().Has(Scanning) }

// Wait returns how long a request asks the server to wait for a token or a log entry.
func (r *Request) Wait() time.Duration {
	ms := cmp.Or(r.GetGet().GetWaitMs(), r.GetList().GetWaitMs(), r.GetGetMany().GetWaitMs(),
		r.GetGetTenant().GetWaitMs(), r.GetReadLog().GetWaitMs(), r.GetChanges().GetWaitMs())
	return time.Duration(ms) * time.Millisecond
}

// TimeoutMs returns a request's timeout_ms for a caller who will wait for so long.
func TimeoutMs(left time.Duration) uint32 {
	return uint32(min(max(left.Milliseconds()+1, 1), math.MaxUint32))
}

// Expired reports whether the caller has given up on a request that has waited for so long.
func (r *Request) Expired(waited time.Duration) bool {
	return r.GetTimeoutMs() != 0 && waited >= time.Duration(r.TimeoutMs)*time.Millisecond
}

// Message returns the body of a response, of whatever kind it is. The response must have one.
func (r *Response) Message() proto.Message {
	envelope := r.ProtoReflect()
	return envelope.Get(envelope.WhichOneof(envelope.Descriptor().Oneofs().ByName("body"))).Message().Interface()
}

// OnlyDeletes reports whether a commit deletes records and puts or changes none, or is a step of a restore that does
// so. It is false of nil.
func (c *CommitRequest) OnlyDeletes() bool {
	if len(c.GetOps()) == 1 && c.Ops[0].GetNext().GetRestoreOnlyDeletes() {
		return true
	}
	writes := func(op *Op) bool { return len(op.Value) > 0 || op.Edits() }
	return slices.ContainsFunc(c.GetOps(), (*Op).Replaces) && !slices.ContainsFunc(c.Ops, writes)
}

// DoneResponse returns the answer to a request that succeeded, and has nothing to tell.
func DoneResponse() *Response { return &Response{Body: &Response_Done{Done: &Done{}}} }

// MayAwaitOtherRegion reports whether a commit asks for a durability that its own region cannot always give. It is
// false of nil.
func (c *CommitRequest) MayAwaitOtherRegion() bool { return c.GetBoth() || c.GetSafe() }
