package client

import (
	"errors"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Refusals, to compare with errors.Is. For their details, use errors.As with a *[pb.Error].
var (
	ErrInvalid             error = pb.Errorf(pb.Code_CODE_INVALID, "the request is malformed")
	ErrUnauthenticated     error = pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the bearer token is unknown or revoked")
	ErrForbidden           error = pb.Errorf(pb.Code_CODE_FORBIDDEN, "the credential does not allow it")
	ErrTenantNotFound      error = pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND, "there is no such tenant")
	ErrNotFound            error = pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no such item")
	ErrStaleEpoch          error = pb.Errorf(pb.Code_CODE_STALE_EPOCH, "the tenant has another epoch")
	ErrIdempotencyMismatch error = pb.Errorf(pb.Code_CODE_IDEMPOTENCY_MISMATCH, "the key was used for another write")
	ErrConflict            error = pb.Errorf(pb.Code_CODE_CONFLICT, "the present state does not allow it")
	ErrStranded            error = pb.Errorf(pb.Code_CODE_STRANDED, "a takeover cut the write off")
	ErrLost                error = pb.Errorf(pb.Code_CODE_LOST, "the write is in a loss window")
	ErrSplit               error = pb.Errorf(pb.Code_CODE_SPLIT, "the shard has split")
	ErrTrimmed             error = pb.Errorf(pb.Code_CODE_TRIMMED, "the offset has left the log")
	ErrPreconditionFailed  error = pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "a condition does not hold")
	ErrTooLarge            error = pb.Errorf(pb.Code_CODE_TOO_LARGE, "the request is over a limit")
	ErrOverloaded          error = pb.Errorf(pb.Code_CODE_OVERLOADED, "the request was shed")
	ErrOwnerUnreachable    error = pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "the owner region cannot be reached")
	ErrFenced              error = pb.Errorf(pb.Code_CODE_FENCED, "the region may not write")
	ErrNotCaughtUp         error = pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "the token's write has not arrived")
	ErrUnavailable         error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no node could answer")
	ErrQuotaExceeded       error = pb.Errorf(pb.Code_CODE_QUOTA_EXCEEDED, "the write would take its tenant past its quota")
	ErrDiskFull            error = pb.Errorf(pb.Code_CODE_DISK_FULL, "a disk is nearly full")
)

// Code returns the code of a refusal, or CODE_UNSPECIFIED for nil and any other error.
func Code(err error) pb.Code {
	refusal, _ := errors.AsType[*pb.Error](err)
	return refusal.GetCode()
}

// OutcomeUnknown reports whether the write that failed with err may have been applied, or may yet be.
func OutcomeUnknown(err error) bool {
	refusal, _ := errors.AsType[*pb.Error](err)
	return refusal.GetOutcomeUnknown()
}
