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

// Authorize refuses a request that the credential does not allow.
func Authorize(credential *pb.Credential, request *pb.Request) *pb.Error {
	roles := request.Roles()
	switch role := credential.Role; {
	case role == Admin, role == Application && roles.Has(forApplications):
		return nil
	case role == Reader && roles.Has(forApplications|pb.ForReaders) && !request.Writes():
		return nil
	case role == Reader:
		return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this token is a reader's, and may change nothing")
	case role != Tenant:
		return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this needs an admin's token")
	case roles.Has(pb.ForAnyone), roles.Has(pb.ForTenant) && isAbout(credential.Tenant, request):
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

const forApplications = pb.ForAnyone | pb.ForTenant | pb.ForApplications

// isAbout reports whether a request is about one tenant's data, and no other's.
func isAbout(tenant string, request *pb.Request) bool {
	if resolve := request.GetResolve(); resolve != nil {
		owner, ok := shard.TenantOfStranded(resolve.Id)
		return ok && owner == tenant
	}
	return tenant != "" && request.Tenant() == tenant
}
