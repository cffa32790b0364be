package homeportv1

import (
	"math/bits"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// eachKind calls f with an empty request of each kind.
func eachKind(f func(name string, request *Request, body protoreflect.Message)) {
	kinds := new(Request).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range kinds.Len() {
		request := new(Request)
		body := request.ProtoReflect().Mutable(kinds.Get(i)).Message()
		f(string(kinds.Get(i).Name()), request, body)
	}
}

func TestEveryRequestHasOneRoleAndOneRoute(t *testing.T) {
	const (
		roles  = ForAnyone | ForTenant | ForApplications | ForReaders | ForAdmins | ForNodes
		routes = ToShard | ToOwner | ToRegion | ToDirectory | ToDriver
	)
	eachKind(func(name string, request *Request, _ protoreflect.Message) {
		traits := request.Traits()
		if bits.OnesCount32(uint32(traits&roles)) != 1 || bits.OnesCount32(uint32(traits&routes)) != 1 {
			t.Errorf("%s needs a row in traits.go, with one role and one route", name)
		}
		if traits.Has(Writing) && traits.Has(ForAnyone|ForReaders|OfRecords) {
			t.Errorf("%s writes, and so is not for readers", name)
		}
		if traits.Has(ToOwner|AppliedOnce) && !traits.Has(Writing) {
			t.Errorf("%s has the traits of a write, but is not one", name)
		}
	})
}

// A request that is routed, or authorized, by a tenant that it fails to name would reach the wrong shard.
func TestARequestOfOneTenantNamesIt(t *testing.T) {
	eachKind(func(name string, request *Request, body protoreflect.Message) {
		field := body.Descriptor().Fields().ByName("tenant")
		if field == nil || !request.Traits().Has(ForTenant|ToShard|ToOwner) || request.Traits().Has(ForNodes) {
			return
		}
		body.Set(field, protoreflect.ValueOfString("acme"))
		if got := request.Tenant(); got != "acme" {
			t.Errorf("%s names the tenant %q", name, got)
		}
	})
}

func BenchmarkTraits(b *testing.B) {
	request := &Request{Body: &Request_Get{Get: &GetRequest{Tenant: "acme"}}}
	for b.Loop() {
		request.Writes()
	}
}
