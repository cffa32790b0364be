package api

import (
	"context"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Unready says why a balancer should send this process nothing, or returns nil.
func (s *Server) Unready() *pb.Error {
	switch {
	case s.config.Keys.Expired(): // Its open connections still work, but the next that breaks cannot be made again.
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this process's certificate or its authority has expired; renew it")
	case !s.config.Backend.Ready() || s.config.Backend.Avoided() || s.withdrawn.Load() || s.draining.Err() != nil:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"this node or its region is catching up, or the node is stopping; use another")
	}
	return nil
}

// healthService is the method Check of gRPC's standard service. It answers as /readyz does, and needs no token.
func (s *Server) healthService() *grpc.ServiceDesc {
	service := health.Health_ServiceDesc
	service.Streams = nil
	service.Methods = []grpc.MethodDesc{{MethodName: "Check", Handler: s.checkHealth()}}
	return &service
}

func (s *Server) checkHealth() grpc.MethodHandler {
	return func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		call, err := beginCall(ctx)
		if err != nil {
			return nil, err
		}
		defer call.served()
		var body codec.Frame
		if err := receive(&body); err != nil {
			return nil, err
		}
		call.consumed(len(body))
		var question health.HealthCheckRequest
		switch {
		case len(body) > limits.OpaqueBytes || proto.Unmarshal(body, &question) != nil:
			return nil, statusOf(validate.Invalid("this is not a HealthCheckRequest"))
		case question.Service != "" && question.Service != pb.Homeport_ServiceDesc.ServiceName:
			return nil, statusOf(pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no such service"))
		case s.Unready() != nil:
			return &health.HealthCheckResponse{Status: health.HealthCheckResponse_NOT_SERVING}, nil
		}
		return &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}, nil
	}
}
