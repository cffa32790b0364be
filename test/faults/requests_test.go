package faults

import (
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func put(key, document string) *pb.Op { return &pb.Op{Key: key, Value: []byte(document)} }

func remove(key string) *pb.Op { return &pb.Op{Key: key} }

func read(tenant, key, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: tenant, Key: key, After: pb.NilIfEmpty(after),
	}}}
}

func creation(tenant string, home pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: home}}}
}

func statusRequest() *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}
}

func move(to pb.Region, tenants ...string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: to, Tenants: tenants}}}
}

func failover(from pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: from}}}
}

func confirmDown(from pb.Region) *pb.Request {
	request := failover(from)
	request.GetFailover().ConfirmDown = true
	request.GetFailover().UnixMs = time.Now().UnixMilli()
	return request
}

func failback(to pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}}
}

func confirmWitnessStoppedToo(from pb.Region) *pb.Request {
	request := confirmDown(from)
	request.GetFailover().WitnessStopped = true
	return request
}

// vouch also says that former machines are off, which is true of a region that has left none.
func vouch(what string) *pb.Request {
	word := &pb.VouchRequest{For: what, AcceptRisk: true, FormerMachinesOff: true}
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: word}}
}

func operationRequest(id string) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: id}}}
}

func resolve(request *pb.ResolveRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Resolve{Resolve: request}}
}
