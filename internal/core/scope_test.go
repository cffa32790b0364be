package core_test

import (
	"crypto/sha256"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func tenantCredential(holder, tenant string) *pb.Request {
	hash := sha256.Sum256([]byte(holder))
	return &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{
		Credential: &pb.Credential{Name: holder, Role: "tenant", Tenant: tenant, SecretHash: hash[:]},
	}}}
}

func creationUnder(key, tenant string, home pb.Region) *pb.Request {
	request := creation(tenant, home)
	request.GetCreateTenant().IdempotencyKey = key
	return request
}

// tokenOf makes a tenant's own credential, and returns what gives requests its scope, as a node does on admitting them.
func (c *cluster) tokenOf(region pb.Region, holder, tenant string) func(*pb.Request) *pb.Request {
	c.must(region, tenantCredential(holder, tenant))
	scope := &pb.TenantScope{}
	for _, made := range c.must(region, &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: &pb.ListCredentialsRequest{}}}).GetListCredentials().Items {
		if made.Name == holder {
			scope.FirstHome, scope.Creation = made.TenantFirstHome, made.TenantCreation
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
	story := func(t *testing.T, again *pb.Request) (c *cluster, alice, bob func(*pb.Request) *pb.Request) {
		c = newCluster(t, withOneLog)
		c.create("acme", east)
		c.cut()
		c.must(east, creationUnder("alice", name, east))
		alice = c.tokenOf(east, "alice", name)
		c.must(east, alice(put(name, "bank", `"alice"`, "")))
		c.kill(east)
		c.awaitOwner("acme", west)
		c.must(west, again)
		bob = c.tokenOf(west, "bob", name)
		c.must(west, bob(put(name, "bank", `"bob"`, "")))
		c.bringBack(east)
		return c, alice, bob
	}
	t.Run("with the same home and key, which is a retry", func(t *testing.T) {
		c, alice, _ := story(t, creationUnder("alice", name, east))
		c.must(east, alice(put(name, "a", "1", "")))
		equal(c, "the items that Alice sees", len(c.must(west, alice(listing())).GetListStranded().Items), 2)
	})
	keptApart := func(t *testing.T, again *pb.Request) {
		c, alice, bob := story(t, again)
		items := c.ledger(west)
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, force(items[1].Id))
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
	}
	t.Run("with another home", func(t *testing.T) { keptApart(t, creationUnder("alice", name, west)) })
	t.Run("with another key", func(t *testing.T) { keptApart(t, creationUnder("bob", name, east)) })
	t.Run("with no key", func(t *testing.T) { keptApart(t, creation(name, east)) })
	t.Run("and an operator says that the two are one", func(t *testing.T) {
		c, _, bob := story(t, creation(name, west))
		c.must(west, force(c.ledger(west)[0].Id))
		equal(c, "the items that Bob sees", len(c.must(west, bob(listing())).GetListStranded().Items), 2)
	})
}

// Alice signs up in East and Bob, after a takeover, under the same name in West. Both are told that they created the tenant.
func TestTwoClientsWhoCreateOneNameWithOneHomeAreNotMixed(t *testing.T) {
	const name = "shop"
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creation(name, east))
	alice := c.tokenOf(east, "alice", name)
	c.kill(east)
	c.awaitOwner("acme", west)
	equal(c, "that Bob is told that the name was free", c.must(west, creation(name, east)).GetCreateTenant().Created, true)
	c.must(west, c.tokenOf(west, "bob", name)(put(name, "bank", `"bob"`, "")))
	c.bringBack(east)
	if got := c.do(east, alice(get(name, "bank", ""))).GetGet().GetValue(); got != nil {
		t.Fatalf("Alice's token reads %s", got)
	}
}

func TestATokenThatIsOlderThanItsTenantIsNoGoodForAnotherOfThatName(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.expect(pb.Code_CODE_TENANT_NOT_FOUND, east, tenantCredential("alice", "shop"))
	c.create("shop", east)
	c.must(east, put("shop", "bank", `"bob"`, ""))
	for _, request := range []*pb.Request{get("shop", "bank", ""), put("shop", "bank", "0", "")} {
		request.Scope = &pb.TenantScope{} // An earlier release made such tokens.
		c.expect(pb.Code_CODE_FORBIDDEN, east, request)
	}
}

func TestATokenOutlivesTheReplayOfItsTenantsCreation(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creation("shop", east))
	alice := c.tokenOf(east, "alice", "shop")
	c.must(east, alice(put("shop", "bank", `"alice"`, "")))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.bringBack(east)
	equal(c, "what was refused", c.replayAll(west), "")
	c.converge()
	equal(c, "the record", string(c.must(west, alice(get("shop", "bank", ""))).GetGet().Value), `"alice"`)
}

// A rotation is routine, and whoever makes it hands the new secret to the holder of the old.
func TestARotationGivesNoSecretForAnotherTenantOfTheName(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creation("shop", east))
	c.tokenOf(east, "alice", "shop")
	rotation := func(secret string) *pb.Request {
		request := tenantCredential(secret, "shop")
		request.GetPutCredential().Credential.Name = "alice"
		return request
	}
	c.must(east, rotation("her second"))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.must(west, creation("shop", east))
	c.bringBack(east)
	for _, region := range []pb.Region{east, west} {
		// A directory that is still counting its nodes may put the rotation off, but at no moment may it succeed.
		first := c.poll(region, rotation("her third"), func(r *pb.Response) bool {
			return r.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE || r.GetError().GetOutcomeUnknown()
		})
		equal(c, "the first answer", first.GetError().GetCode(), pb.Code_CODE_CONFLICT)
		c.expect(pb.Code_CODE_CONFLICT, region, rotation("her second"))
	}
}

func ledgerOfShop() *pb.Request {
	return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: "shop", Kind: pb.KindAny}}}
}

// keptFromBob demands that the ledger has Alice's document, and that Bob's token can neither see it nor decide on it.
func (c *cluster) keptFromBob(bob func(*pb.Request) *pb.Request) (item *pb.StrandedWrite) {
	c.Helper()
	items := c.must(west, ledgerOfShop()).GetListStranded().Items
	item = items[len(items)-1]
	equal(c, "the rescued document", string(item.Ops[0].Value), `"alice"`)
	if seen := c.must(west, bob(ledgerOfShop())).GetListStranded().Items; len(seen) > 0 {
		c.Fatalf("Bob's token lists %v", seen)
	}
	c.expect(pb.Code_CODE_NOT_FOUND, west, bob(force(item.Id)))
	c.expect(pb.Code_CODE_NOT_FOUND, west, bob(resolve(item.Id, true)))
	return item
}

// A disk returns with Alice's write after Bob has been given the name. The disk has no entry of her creation to file with it.
func TestARescuedWriteIsKeptFromAnotherTenantOfItsName(t *testing.T) {
	t.Run("a takeover had filed its creation", func(t *testing.T) {
		c := stocked(t)
		c.cut()
		c.must(east, creation("shop", east))
		c.Run(time.Second)
		old := c.disks(east)
		c.must(east, put("shop", "bank", `"alice"`, ""))
		c.Run(time.Second)
		current := c.disks(east)
		c.kill(east)
		c.awaitOwner("acme", west)
		c.must(west, creation("shop", east))
		bob := c.tokenOf(west, "bob", "shop")
		c.heal()
		c.restartWith(east, old)
		c.converge()
		c.handOver(0, current[0])

		item := c.keptFromBob(bob)
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, force(item.Id))
		c.must(west, force(c.ledger(west)[0].Id)) // The two tenants are one.
		c.must(west, bob(force(item.Id)))
	})
	t.Run("its creation has left the log", func(t *testing.T) {
		c := stocked(t)
		disks := c.loseInBothRegions(func() {
			c.must(east, creation("shop", east))
			c.must(east, put("shop", "bank", `"alice"`, ""))
		})
		c.create("shop", east)
		bob := c.tokenOf(west, "bob", "shop")
		c.handOver(0, disks[0])
		item := c.keptFromBob(bob)
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, force(item.Id))
		c.must(west, resolve(c.itemsOfShop()[0].Id, true))
		equal(c, "the conflict", c.keptFromBob(bob).Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
	})
}

// Alice's creation is rescued and discarded in the term in which Bob's write is made, and then stranded.
func TestARescuedCreationHoldsUpNoWriteOfAnotherTenantOfItsName(t *testing.T) {
	c := stocked(t)
	disks := c.loseInACut(func() { c.must(east, creation("shop", east)) })
	c.must(west, creation("shop", west))
	bob := c.tokenOf(west, "bob", "shop")
	c.handOver(0, disks[0])
	c.must(west, resolve(c.ledger(west)[0].Id, true))
	c.cut()
	c.must(west, bob(put("shop", "bank", `"bob"`, "")))
	c.kill(west)
	c.awaitOwner("shop", east)
	c.bringBack(west)
	items := c.must(east, bob(ledgerOfShop())).GetListStranded().Items
	equal(c, "the items that Bob sees", len(items), 1)
	c.must(east, bob(resolve(items[0].Id, false)))
}

// East has been taken over unheard, and still shows Alice's tenant. Bob, who has the name in West, asks East for his secret.
func TestARegionThatMayHaveBeenTakenOverGivesNoNewSecretForTheTenantThatItShows(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creationUnder("alice", "shop", east))
	c.tokenOf(east, "alice", "shop")
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.must(west, creationUnder("bob", "shop", west))
	c.expect(pb.Code_CODE_FENCED, east, tenantCredential("bob", "shop"))

	sameName := tenantCredential("bob", "shop")
	sameName.GetPutCredential().Credential.Name = "alice" // as when credentials are named after their tenants
	c.expect(pb.Code_CODE_FENCED, east, sameName)
	c.must(east, &pb.Request{Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: "alice"}}})
}
