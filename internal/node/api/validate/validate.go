// Package validate judges the form of a client's request, the same for HTTP and gRPC.
//
// It looks at nothing but the request. What it refuses is `invalid` or `too_large`, and was never applied.
package validate

import (
	"cmp"
	"crypto/sha256"
	"math"
	"net"
	"strings"
	"unicode/utf8"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/rawjson"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const longestDigest = 64

// Request refuses a request whose form is wrong, and cuts its wait to the longest allowed. What only
// the core can read, such as a token or a cursor, is checked for size alone.
func Request(request *pb.Request) *pb.Error {
	if request.Far && !request.MayAskFar() {
		return Invalid("the other region can be asked only for its status, its nodes, or a tenant without a token")
	}
	switch body := request.Body.(type) {
	case *pb.Request_Get:
		r := body.Get
		return cmp.Or(validName("tenant", r.Tenant), validKey("a key", r.Key), validWait(r.GetAfter(), &r.WaitMs))
	case *pb.Request_Commit:
		return validCommit(body.Commit)
	case *pb.Request_List:
		return validList(body.List)
	case *pb.Request_GetMany:
		return validGetMany(body.GetMany)
	case *pb.Request_Snapshot:
		return validSnapshot(body.Snapshot)
	case *pb.Request_CreateTenant:
		return cmp.Or(validName("tenant", body.CreateTenant.Tenant), Region("home", body.CreateTenant.Home),
			validText("the idempotency key", body.CreateTenant.GetIdempotencyKey(), limits.IdempotencyKeyBytes),
			validAfterEpoch(body.CreateTenant), validIndexes(body.CreateTenant.Indexes))
	case *pb.Request_PutIndex:
		r := body.PutIndex
		return cmp.Or(validName("tenant", r.GetTenant()), validIndex(r.GetName(), r.GetDefinition()),
			validText("the idempotency key", r.GetIdempotencyKey(), limits.IdempotencyKeyBytes))
	case *pb.Request_DeleteIndex:
		r := body.DeleteIndex
		return cmp.Or(validName("tenant", r.GetTenant()), IndexName(r.GetName()),
			validText("the idempotency key", r.GetIdempotencyKey(), limits.IdempotencyKeyBytes))
	case *pb.Request_GetTenant:
		r := body.GetTenant
		return cmp.Or(validName("tenant", r.Tenant), validWait(r.GetAfter(), &r.WaitMs),
			That(r.DeletedBy == 0, "only nodes set deleted_by"))
	case *pb.Request_Resolve:
		r := body.Resolve
		return cmp.Or(validID(r.Id), That(len(r.GetIfCurrent()) <= longestDigest, "if_current must be an item's current_digest"),
			That(r.GetIfCurrent() == "" || !r.Discard, "a discard overwrites nothing, and takes no if_current"))
	case *pb.Request_ReadLog:
		r := body.ReadLog
		return cmp.Or(Region("origin", r.Origin), validPage(r.Mark, r.Limit), validWait("", &r.WaitMs))
	case *pb.Request_ListTenants:
		r := body.ListTenants
		return cmp.Or(Region("owner", cmp.Or(r.Owner, pb.East)), validPage(r.Cursor, r.Limit),
			That(!r.Deleted || r.Owner == 0, "a deleted tenant has no owner; give only one of owner and deleted"))
	case *pb.Request_ListLosses:
		return validPage(body.ListLosses.Cursor, body.ListLosses.Limit)
	case *pb.Request_ListStranded:
		r := body.ListStranded
		return cmp.Or(validName("tenant", cmp.Or(r.GetTenant(), "any")), validPage(r.Cursor, r.Limit),
			That(pb.StrandedState_name[int32(r.State)] != "", "state must be open, replayed, discarded or superseded"),
			That(r.Kind == "" || r.Kind == pb.KindWrite || r.Kind == pb.KindCreation || r.Kind == pb.KindAny, "kind must be write, creation or any"))
	case *pb.Request_SummarizeStranded:
		r := body.SummarizeStranded
		return cmp.Or(validName("tenant", cmp.Or(r.GetTenant(), "any")), validPage("", r.Limit),
			validText("a cursor", r.Cursor, limits.SummaryCursorBytes))
	case *pb.Request_Changes:
		return validChanges(body.Changes)
	case *pb.Request_ShardChanges:
		return onlyForNodes()
	case *pb.Request_ReplayStep:
		return Invalid("only nodes send the steps of a replay; begin one with replay_stranded")
	case *pb.Request_DeletionStep, *pb.Request_DeletionQuery:
		return Invalid("only nodes send the steps of a deletion; begin one with delete_tenant")
	case nil:
		return Invalid("the request is empty, or of a kind that this node does not know")
	}
	return validOrder(request)
}

// validOrder checks an operator's request.
func validOrder(request *pb.Request) *pb.Error {
	switch body := request.Body.(type) {
	case *pb.Request_SetQuota:
		return cmp.Or(validName("tenant", body.SetQuota.GetTenant()),
			validText("the idempotency key", body.SetQuota.GetIdempotencyKey(), limits.IdempotencyKeyBytes),
			That(body.SetQuota.GetMaxBytes() <= math.MaxInt64, "max_bytes must be a number of bytes, or null to lift the quota"))
	case *pb.Request_DeleteTenant:
		return cmp.Or(validName("tenant", body.DeleteTenant.GetTenant()),
			validText("the idempotency key", body.DeleteTenant.GetIdempotencyKey(), limits.IdempotencyKeyBytes))
	case *pb.Request_Move:
		return validMove(body.Move)
	case *pb.Request_Failover:
		return cmp.Or(Region("from", body.Failover.From), generation.CheckDate(body.Failover.UnixMs))
	case *pb.Request_Failback:
		return Region("to", body.Failback.To)
	case *pb.Request_ReplayStranded:
		return validName("tenant", cmp.Or(body.ReplayStranded.GetTenant(), "any"))
	case *pb.Request_Vouch:
		return validWord(body.Vouch)
	case *pb.Request_ClearLosses:
		return validLossIDs(body.ClearLosses.GetIds())
	case *pb.Request_GetOperation:
		return validID(body.GetOperation.Id)
	case *pb.Request_ChangeNode:
		return validChange(body.ChangeNode)
	case *pb.Request_PutCredential:
		return validCredential(body.PutCredential.Credential)
	case *pb.Request_RevokeCredential:
		return validCredentialName(body.RevokeCredential.Name)
	case *pb.Request_ListCredentials:
		return validListCredentials(body.ListCredentials)
	case *pb.Request_ListAudit:
		return validPage(body.ListAudit.Cursor, body.ListAudit.Limit)
	}
	return nil
}

func validListCredentials(q *pb.ListCredentialsRequest) *pb.Error {
	sound := That(q.HasSoundCursor(), "the cursor is damaged or of another list; send the last page's next exactly as it was given")
	return cmp.Or(validPage(q.Cursor, q.Limit), sound, validText("a name", q.Name, limits.NameLength))
}

func validLossIDs(ids []string) *pb.Error {
	if len(ids) > limits.PageItems {
		return TooManyLosses()
	}
	return cmp.Or(That(len(ids) > 0, "name at least one loss to clear"), validIDs(ids))
}

func validIDs(ids []string) *pb.Error {
	for _, id := range ids {
		if refusal := validID(id); refusal != nil {
			return refusal
		}
	}
	return nil
}

func validCommit(r *pb.CommitRequest) *pb.Error {
	if len(r.Ops) > limits.CommitOps {
		return TooManyOps()
	}
	refusal := cmp.Or(validName("tenant", r.Tenant), validText("the idempotency key", r.GetIdempotencyKey(), limits.IdempotencyKeyBytes),
		That(len(r.Ops) > 0, "a commit needs at least one operation"), validResolves(r.Resolves))
	bytes := 0
	for _, op := range r.Ops {
		if refusal != nil {
			return refusal
		}
		bytes += len(op.Value) + len(op.If)
		if bytes > limits.CommitBytes {
			return TooLarge("a commit's documents may take %d bytes in all; split it", limits.CommitBytes)
		}
		refusal = cmp.Or(validTarget(op), validText("an ETag", op.GetIfMatch(), limits.OpaqueBytes),
			validDocument(op), StrongETag(op.GetIfMatch()))
	}
	if refusal == nil && r.WorkedOut() {
		_, refusal = edit.Parse(r.Ops)
	}
	return refusal
}

func validResolves(ids []string) *pb.Error {
	if len(ids) > limits.CommitResolves {
		return TooManyResolves()
	}
	return validIDs(ids)
}

// StrongETag refuses a weak ETag, which by RFC 9110 never matches. To read again and retry would not help.
func StrongETag(etag string) *pb.Error {
	if !strings.HasPrefix(etag, `W/"`) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "a weak ETag matches nothing. Homeport gives only strong ones, "+
		"so a proxy that compresses has added the W/: send the ETag without it")
}

func validDocument(op *pb.Op) *pb.Error {
	switch {
	case len(op.Value) > limits.RecordBytes:
		return TooLarge("the document of %.256q has %d bytes, and a record may have %d", op.Key, len(op.Value), limits.RecordBytes)
	case len(op.Value) > 0 && !(rawjson.Valid(op.Value) && utf8.Valid(op.Value)):
		return Invalid("the document of %.256q is not JSON in UTF-8", op.Key)
	}
	return nil
}

func validMove(r *pb.MoveRequest) *pb.Error {
	if len(r.Tenants) > limits.MoveTenants {
		return TooManyTenants()
	}
	for _, tenant := range r.Tenants {
		if refusal := validName("tenant", tenant); refusal != nil {
			return refusal
		}
	}
	return cmp.Or(Region("to", r.To), That(len(r.Tenants) > 0, "name at least one tenant to move"))
}

func validChange(r *pb.ChangeNodeRequest) *pb.Error {
	_, _, err := net.SplitHostPort(r.Peer)
	return cmp.Or(validName("node", r.Name), validText("the peer address", r.Peer, limits.NameLength),
		That(r.Change == "add" || r.Change == "drain" || r.Change == "remove", "the change must be add, drain or remove"),
		That(r.Peer == "" || r.Change == "add", "only a node that is added takes a peer address"),
		That(r.Peer == "" || err == nil, "the peer address must be host:port"))
}

func validCredential(c *pb.Credential) *pb.Error {
	if c == nil {
		return Invalid("the credential is missing")
	}
	return cmp.Or(validCredentialName(c.Name),
		That(c.Role == auth.Admin || c.Role == auth.Application || c.Role == auth.Reader || c.Role == auth.Tenant,
			"the role must be admin, application, reader or tenant"),
		That((c.Role == auth.Tenant) == (c.Tenant != ""), `the role "tenant" needs a tenant, and no other role takes one`),
		validName("tenant", cmp.Or(c.Tenant, "none")),
		That(len(c.SecretHash) == sha256.Size, "secret_hash must be the SHA-256 of the token"),
		That(!c.Revoked, "a new credential cannot be revoked"))
}

func validCredentialName(name string) *pb.Error {
	return cmp.Or(validName("credential", name),
		That(name != auth.Bootstrap, "the bootstrap token is set in each node's configuration; change it there"))
}

// Tenant refuses a name that no tenant can have.
func Tenant(name string) *pb.Error { return validName("tenant", name) }

func validName(what, name string) *pb.Error {
	if name == "" || name == "." || name == ".." || len(name) > limits.NameLength || !pb.PlainName(name) {
		return Invalid(`the %s's name must be 1 to %d characters of A-Za-z0-9._:- other than "." and ".."`, what, limits.NameLength)
	}
	return nil
}

// Region refuses anything but East or West. What names the field.
func Region(what string, region pb.Region) *pb.Error {
	if !region.Valid() {
		return Invalid("%q must be east or west", what)
	}
	return nil
}

func validPage(cursor string, limit uint32) *pb.Error {
	if limit > limits.PageItems {
		return BadLimit()
	}
	return validText("a cursor", cursor, limits.OpaqueBytes)
}

func validWait(token string, waitMs *uint32) *pb.Error {
	*waitMs = min(*waitMs, uint32(limits.LongestWait.Milliseconds()))
	return validText("a token", token, limits.OpaqueBytes)
}

func validID(id string) *pb.Error {
	return cmp.Or(That(id != "", "the id is missing"), validText("an id", id, limits.OpaqueBytes))
}

func validText(what, text string, most int) *pb.Error {
	if len(text) > most || !utf8.ValidString(text) {
		return Invalid("%s must be UTF-8 of at most %d bytes", what, most)
	}
	return nil
}

func validAfterEpoch(r *pb.CreateTenantRequest) *pb.Error {
	return That(r.AfterEpoch <= limits.AfterEpoch || r.Restores && r.AfterEpoch <= limits.RestoredEpoch,
		"after_epoch must be at most 2^62, so that the epoch has room to rise")
}
