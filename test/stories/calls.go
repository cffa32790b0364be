package stories

import (
	"crypto/sha256"
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func PutCredential(name, secret string) *pb.Request {
	hash := sha256.Sum256([]byte(secret))
	credential := &pb.Credential{Name: name, Role: "application", SecretHash: hash[:]}
	return &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{Credential: credential}}}
}

func RevokeCredential(name string) *pb.Request {
	return &pb.Request{Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: name}}}
}

func Conditionally(request *pb.Request, etag string) *pb.Request {
	request.GetCommit().Ops[0].IfMatch = pb.NilIfEmpty(etag)
	return request
}

func Creation(tenant string, home pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: tenant, Home: home}}}
}

func Force(id string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Force: true}}}
}

func ReadLog(after uint64, mark string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: East, Shard: pb.ShardOf("acme", 2), After: &after, Mark: mark}}}
}

func SetQuota(tenant string, maxBytes *uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_SetQuota{SetQuota: &pb.SetQuotaRequest{Tenant: tenant, MaxBytes: maxBytes}}}
}

func KeyedQuota(key string, maxBytes uint64) *pb.Request {
	request := SetQuota("acme", &maxBytes)
	request.GetSetQuota().IdempotencyKey = pb.NilIfEmpty(key)
	return request
}

func LargePut(tenant string, i int, idempotencyKey string) *pb.Request {
	return Put(tenant, fmt.Sprint(i), Noise(i, 500<<10), idempotencyKey)
}

// Vouch returns a word. One for a region or its disks also says that no former machine runs, or they would not be current.
func Vouch(what string) *pb.Request {
	word := &pb.VouchRequest{For: what, AcceptRisk: true, FormerMachinesOff: what == "region" || what == "disks"}
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: word}}
}

func Put(tenant, key, value, idempotencyKey string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{
		Tenant: tenant, Ops: []*pb.Op{{Key: key, Value: []byte(value)}}, IdempotencyKey: pb.NilIfEmpty(idempotencyKey),
	}}}
}

func Get(tenant, key, after string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: tenant, Key: key, After: pb.NilIfEmpty(after),
	}}}
}

func ConfirmDown(from pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: from, ConfirmDown: true}}}
}

func ConfirmWitnessStoppedToo(from pb.Region) *pb.Request {
	request := ConfirmDown(from)
	request.GetFailover().WitnessStopped = true
	return request
}

func Resolve(id string, discard bool) *pb.Request {
	return &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: id, Discard: discard}}}
}

func Move(to pb.Region, tenants ...string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: to, Tenants: tenants}}}
}

func Failover(from pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: from}}}
}

func Failback(to pb.Region) *pb.Request {
	return &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: to}}}
}

func GetOperation(id string) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: id}}}
}

func ListOperations() *pb.Request {
	return &pb.Request{Body: &pb.Request_ListOperations{ListOperations: &pb.ListOperationsRequest{}}}
}

func TenantCredential(holder, tenant string) *pb.Request {
	hash := sha256.Sum256([]byte(holder))
	return &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{
		Credential: &pb.Credential{Name: holder, Role: "tenant", Tenant: tenant, SecretHash: hash[:]},
	}}}
}

func CreationUnder(key, tenant string, home pb.Region) *pb.Request {
	request := Creation(tenant, home)
	request.GetCreateTenant().IdempotencyKey = pb.NilIfEmpty(key)
	return request
}

func LedgerOfShop() *pb.Request {
	return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
		Tenant: new("shop"), Kind: pb.KindAny,
	}}}
}

func ReplayClean(tenant string) *pb.Request {
	return &pb.Request{Body: &pb.Request_ReplayStranded{ReplayStranded: &pb.ReplayStrandedRequest{
		Tenant: pb.NilIfEmpty(tenant),
	}}}
}

// CreationByName creates shop as the Go client does if it is given no key.
func CreationByName(attempts string, home pb.Region) *pb.Request {
	request := CreationUnder(attempts, "shop", home)
	request.GetCreateTenant().ByName = true
	return request
}

// Safely gives a commit the durability `safe`.
func Safely(request *pb.Request) *pb.Request {
	request.GetCommit().Safe = true
	return request
}
