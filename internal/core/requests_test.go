package core_test

import pb "tidewell.dev/homeport/proto/homeportv1"

func put(tenant, key, value, idempotencyKey string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{
		Tenant: tenant, Ops: []*pb.Op{{Key: key, Value: []byte(value)}}, IdempotencyKey: idempotencyKey,
	}}}
}

func get(tenant, key, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: tenant, Key: key, After: after}}}
}

func confirmDown(from pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: from, ConfirmDown: true}}}
}

func confirmWitnessStoppedToo(from pb.Region) *pb.Request {
	request := confirmDown(from)
	request.GetFailover().WitnessStopped = true
	return request
}

func resolve(id string, discard bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Discard: discard}}}
}

func move(to pb.Region, tenants ...string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: to, Tenants: tenants}}}
}

func failover(from pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: from}}}
}

func failback(to pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}}
}

func getOperation(id string) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: id}}}
}

func listOperations() *pb.Request {
	return &pb.Request{Body: &pb.Request_ListOperations{ListOperations: &pb.ListOperationsRequest{}}}
}
