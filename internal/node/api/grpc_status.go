package api

import (
	"cmp"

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
	pb.Code_CODE_SPLIT:                codes.Aborted,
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
	plain := status.New(cmp.Or(statuses[refusal.Code], codes.Internal), refusal.Error())
	detailed, err := plain.WithDetails(refusal)
	if err != nil {
		return plain.Err()
	}
	return detailed.Err()
}
