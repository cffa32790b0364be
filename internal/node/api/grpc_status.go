package api

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

var statuses = map[pb.Code]codes.Code{
	pb.Code_CODE_INVALID:              codes.InvalidArgument,
	pb.Code_CODE_UNAUTHENTICATED:      codes.Unauthenticated,
	pb.Code_CODE_FORBIDDEN:            codes.PermissionDenied,
	pb.Code_CODE_TENANT_NOT_FOUND:     codes.NotFound,
	pb.Code_CODE_NOT_FOUND:            codes.NotFound,
	pb.Code_CODE_STALE_EPOCH:          codes.Aborted,
	pb.Code_CODE_IDEMPOTENCY_MISMATCH: codes.AlreadyExists,
	pb.Code_CODE_CONFLICT:             codes.Aborted,
	pb.Code_CODE_STRANDED:             codes.DataLoss,
	pb.Code_CODE_LOST:                 codes.DataLoss,
	pb.Code_CODE_TRIMMED:              codes.OutOfRange,
	pb.Code_CODE_PRECONDITION_FAILED:  codes.FailedPrecondition,
	pb.Code_CODE_TOO_LARGE:            codes.InvalidArgument,
	pb.Code_CODE_OVERLOADED:           codes.ResourceExhausted,
	pb.Code_CODE_OWNER_UNREACHABLE:    codes.Unavailable,
	pb.Code_CODE_FENCED:               codes.Unavailable,
	pb.Code_CODE_NOT_CAUGHT_UP:        codes.Unavailable,
	pb.Code_CODE_UNAVAILABLE:          codes.Unavailable,
	pb.Code_CODE_QUOTA_EXCEEDED:       codes.ResourceExhausted,
	pb.Code_CODE_DISK_FULL:            codes.ResourceExhausted,
}

// statusOf returns a refusal as a gRPC status, which has the refusal itself among its details.
func statusOf(refusal *pb.Error) error {
	if refusal.RequestId == "" { // It was turned away before it had one.
		refusal = refusal.CloneVT()
		refusal.RequestId = pb.NewRequestID().String()
	}
	refusal = abridged(refusal)
	plain := status.New(cmp.Or(statuses[refusal.Code], codes.Internal), refusal.Error())
	detailed, err := plain.WithDetails(refusal)
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}

// A status travels in the trailers, of which stock clients take only 8 KiB. They would report a larger one as another
// error, which callers retry.
const (
	// trailerBytes leaves room for the trailers' names, and for the other headers.
	trailerBytes = 7600
	// statusOverhead is the code, the name of the detail's type, and the count of omitted ETags.
	statusOverhead = 64
	// shortDetail leaves room for the numbers of 1,000 operations.
	shortDetail = 128
)

// abridged returns a refusal that fits. It gives up the end of the detail, then the keys of the operations that
// failed, which the caller has, then their reasons, and then the last ETags.
// It still has the number of each operation.
func abridged(refusal *pb.Error) *pb.Error {
	if excess(refusal) <= 0 {
		return refusal
	}
	refusal = refusal.CloneVT()
	if len(refusal.Detail) > shortDetail {
		refusal.Detail = strings.ToValidUTF8(refusal.Detail[:shortDetail], "") + "..."
	}
	omit(refusal, func(failed *pb.FailedOp) { failed.Key = "" })
	omit(refusal, func(failed *pb.FailedOp) { failed.Reason = "" })
	refusal.EtagsOmitted = omit(refusal, func(failed *pb.FailedOp) { failed.Etag = "" })
	return refusal
}

// omit strips the last operations of a refusal until it fits, and counts them.
func omit(refusal *pb.Error, strip func(*pb.FailedOp)) (stripped uint32) {
	over := excess(refusal)
	for _, failed := range slices.Backward(refusal.Failed) {
		if over <= 0 {
			break
		}
		whole := failed.SizeVT()
		strip(failed)
		over -= whole - failed.SizeVT()
		stripped++
	}
	return stripped
}

// excess returns by how many bytes a refusal is too long. Its words go twice: in the status, and percent-encoded.
func excess(refusal *pb.Error) int {
	words := len(refusal.Error())
	return statusOverhead + words + refusal.SizeVT() - base64.RawStdEncoding.DecodedLen(trailerBytes-3*words)
}
