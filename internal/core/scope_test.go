package core_test

import (
	"crypto/sha256"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// tokenOf makes a tenant's own credential, and returns what gives requests its scope, as a node does on admitting them.
func (c *cluster) tokenOf(region pb.Region, holder, tenant string) func(*pb.Request) *pb.Request {
	hash := sha256.Sum256([]byte(holder))
	c.must(region, &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{
		Credential: &pb.Credential{Name: holder, Role: "tenant", Tenant: tenant, SecretHash: hash[:]},
	}}})
	scope := &pb.TenantScope{}
	for _, made := range c.must(region, &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: &pb.ListCredentialsRequest{}}}).GetListCredentials().Items {
		if made.Name == holder {
			scope.FirstHome = made.TenantFirstHome
		}
	}
	return func(request *pb.Request) *pb.Request {
		request.Scope = scope
		return request
	}
}

// Alice's tenant is created in East and undone. Its name is then created in West.
func TestANameThatIsCreatedAgainMixesNoTwoClients(t *testing.T) {
	const name = "shop"
	listing := func() *pb.Request {
		return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: name, Kind: pb.KindAny}}}
	}
	story := func(t *testing.T, home pb.Region) (c *cluster, alice, bob func(*pb.Request) *pb.Request) {
		c = newCluster(t, withOneLog)
		c.create("acme", east)
		c.cut()
		c.must(east, creation(name, east))
		alice = c.tokenOf(east, "alice", name)
		c.must(east, alice(put(name, "bank", `"alice"`, "")))
		c.kill(east)
		c.awaitOwner("acme", west)
		c.must(west, creation(name, home))
		bob = c.tokenOf(west, "bob", name)
		c.must(west, bob(put(name, "bank", `"bob"`, "")))
		c.bringBack(east)
		return c, alice, bob
	}
	t.Run("with the same home, which is a retry", func(t *testing.T) {
		c, alice, _ := story(t, east)
		c.must(east, alice(put(name, "a", "1", "")))
		equal(c, "the items that Alice sees", len(c.must(west, alice(listing())).GetListStranded().Items), 2)
	})
	t.Run("with another home", func(t *testing.T) {
		c, alice, bob := story(t, west)
		items := c.ledger(west)
		for _, region := range []pb.Region{east, west} {
			for _, request := range []*pb.Request{get(name, "bank", ""), put(name, "bank", "0", ""), listing(), force(items[0].Id)} {
				c.expect(pb.Code_CODE_FORBIDDEN, region, alice(request))
			}
			c.must(region, bob(get(name, "bank", "")))
			c.expect(pb.Code_CODE_NOT_FOUND, region, bob(force(items[0].Id)))
			c.expect(pb.Code_CODE_NOT_FOUND, region, bob(resolve(items[1].Id, true)))
			equal(c, "the items that Bob sees", len(c.must(region, bob(listing())).GetListStranded().Items), 0)
		}
		for _, item := range items {
			c.must(west, resolve(item.Id, true))
		}
		c.Run(time.Minute) // The tenant's watch ends.
		equal(c, "the closed items that Bob sees", len(c.must(west, bob(listing())).GetListStranded().Items), 0)
	})
	t.Run("and an operator says that the two are one", func(t *testing.T) {
		c, _, bob := story(t, west)
		c.must(west, force(c.ledger(west)[0].Id))
		equal(c, "the items that Bob sees", len(c.must(west, bob(listing())).GetListStranded().Items), 2)
	})
}

// readsANamesake has Alice sign up in East and Bob, after a takeover, under the same name in West. Both are told that they created the tenant.
func readsANamesake(t *testing.T, bobsHome pb.Region, tokenFirst bool) {
	const name = "shop"
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	var alice func(*pb.Request) *pb.Request
	if tokenFirst {
		alice = c.tokenOf(east, "alice", name)
	}
	if c.must(east, creation(name, east)); !tokenFirst {
		alice = c.tokenOf(east, "alice", name)
	}
	c.kill(east)
	c.awaitOwner("acme", west)
	equal(c, "that Bob is told that the name was free", c.must(west, creation(name, bobsHome)).GetCreateTenant().Created, true)
	c.must(west, c.tokenOf(west, "bob", name)(put(name, "bank", `"bob"`, "")))
	c.bringBack(east)
	if got := c.do(east, alice(get(name, "bank", ""))).GetGet().GetValue(); got != nil {
		t.Fatalf("Alice's token reads %s", got)
	}
}

func TestTwoClientsWhoCreateOneNameWithOneHomeAreNotMixed(t *testing.T) {
	knownissue.Expect(t, 64, `Alice's token reads "bob"`)
	readsANamesake(t, east, false)
}

func TestATokenThatIsOlderThanItsTenantIsNoGoodForAnotherOfThatName(t *testing.T) {
	knownissue.Expect(t, 64, `Alice's token reads "bob"`)
	readsANamesake(t, west, true)
}
