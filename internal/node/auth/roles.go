package auth

import (
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The roles.
const (
	// Admin may do everything.
	Admin = "admin"
	// Application may use every tenant's data, and see the state of replication.
	Application = "application"
	// Reader may read everything, and change nothing.
	Reader = "reader"
	// Tenant may use the data of one tenant.
	Tenant = "tenant"
)

// Authorize refuses a request that the credential does not allow. A kind of request that is not
// named here is for admins alone.
func Authorize(credential *pb.Credential, request *pb.Request) *pb.Error {
	switch role := credential.Role; {
	case role == Admin, role == Application && forApplications(request):
		return nil
	case role == Reader && forReaders(request):
		return nil
	case role == Reader:
		return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this token is a reader's, and may change nothing")
	case role != Tenant:
		return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this needs an admin's token")
	case forTenant(credential.Tenant, request):
		return nil
	}
	return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this token is only for the data of tenant %q", credential.Tenant)
}

// ScopeOf returns what a credential's requests must carry to the tenant's shard. Only that can tell whether the tenant
// which has the credential's name is the one that the credential was made for.
func ScopeOf(credential *pb.Credential) *pb.TenantScope {
	if credential.Role != Tenant {
		return nil
	}
	return &pb.TenantScope{
		FirstHome:  credential.TenantFirstHome,
		Creation:   credential.TenantCreation,
		FirstEpoch: credential.TenantFirstEpoch,
	}
}

func forApplications(request *pb.Request) bool {
	switch request.Body.(type) {
	case *pb.Request_Get, *pb.Request_Commit, *pb.Request_List, *pb.Request_CreateTenant, *pb.Request_GetTenant,
		*pb.Request_GetMany, *pb.Request_ListTenants, *pb.Request_ReadLog, *pb.Request_ListStranded, *pb.Request_Resolve,
		*pb.Request_SummarizeStranded, *pb.Request_Snapshot, *pb.Request_Changes,
		*pb.Request_ListTakeovers, *pb.Request_ListLosses, *pb.Request_Status, *pb.Request_Routes, *pb.Request_WhoAmI:
		return true
	}
	return false
}

func forReaders(request *pb.Request) bool {
	switch request.Body.(type) {
	case *pb.Request_Digest, *pb.Request_GetOperation, *pb.Request_ListOperations, *pb.Request_ListNodes,
		*pb.Request_ListCredentials, *pb.Request_ListAudit:
		return true
	case *pb.Request_Failover:
		return !request.Writes()
	}
	return forApplications(request) && !request.Writes()
}

func forTenant(tenant string, request *pb.Request) bool {
	switch request.Body.(type) {
	case *pb.Request_Get, *pb.Request_Commit, *pb.Request_List, *pb.Request_GetMany, *pb.Request_GetTenant,
		*pb.Request_ListStranded, *pb.Request_SummarizeStranded, *pb.Request_Snapshot, *pb.Request_Changes:
		return tenant != "" && request.Tenant() == tenant
	case *pb.Request_Resolve:
		owner, ok := shard.TenantOfStranded(request.GetResolve().GetId())
		return ok && owner == tenant
	case *pb.Request_Routes, *pb.Request_WhoAmI:
		return true
	}
	return false
}
