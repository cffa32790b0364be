package requests

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Alice's tenant is created in East and undone. Its name is then created in West.
func TestANameThatIsCreatedAgainMixesNoTwoClients(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		const name = "shop"
		listing := func() *pb.Request {
			return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
				Tenant: new(name), Kind: pb.KindAny,
			}}}
		}
		story := func(t *testing.T, again *pb.Request) (c *Cluster, alice, bob func(*pb.Request) *pb.Request) {
			c = NewCluster(t, WithOneLog)
			c.Create("acme", East)
			c.Part()
			c.Must(East, CreationUnder("alice", name, East))
			alice = c.TokenOf(East, "alice", name)
			c.Must(East, alice(Put(name, "bank", `"alice"`, "")))
			c.Kill(East)
			c.TakeOverInWest("acme")
			c.Must(West, again)
			bob = c.TokenOf(West, "bob", name)
			c.Must(West, bob(Put(name, "bank", `"bob"`, "")))
			c.BringBack(East)
			return c, alice, bob
		}
		t.Run("with the same home and key, which is a retry", func(t *testing.T) {
			c, alice, _ := story(t, CreationUnder("alice", name, East))
			c.Must(East, alice(Put(name, "a", "1", "")))
			Equal(c, "the items that Alice sees", len(c.Must(West, alice(listing())).GetListStranded().Items), 2)
		})
		keptApart := func(t *testing.T, again *pb.Request) {
			c, alice, bob := story(t, again)
			items := c.Ledger(West)
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(items[1].Id))
			for _, region := range []pb.Region{East, West} {
				for _, request := range []*pb.Request{Get(name, "bank", ""), Put(name, "bank", "0", ""), listing(), Force(items[0].Id)} {
					c.Expect(pb.Code_CODE_FORBIDDEN, region, alice(request))
				}
				c.Must(region, bob(Get(name, "bank", "")))
				c.Expect(pb.Code_CODE_NOT_FOUND, region, bob(Force(items[0].Id)))
				c.Expect(pb.Code_CODE_NOT_FOUND, region, bob(Resolve(items[1].Id, true)))
				Equal(c, "the items that Bob sees", len(c.Must(region, bob(listing())).GetListStranded().Items), 0)
			}
			for _, item := range items {
				c.Must(West, Resolve(item.Id, true))
			}
			c.Run(time.Minute) // The tenant's watch ends.
			Equal(c, "the closed items that Bob sees", len(c.Must(West, bob(listing())).GetListStranded().Items), 0)
		}
		t.Run("with another home", func(t *testing.T) { keptApart(t, CreationUnder("alice", name, West)) })
		t.Run("with another key", func(t *testing.T) { keptApart(t, CreationUnder("bob", name, East)) })
		t.Run("with no key", func(t *testing.T) { keptApart(t, Creation(name, East)) })
		t.Run("and an operator says that the two are one", func(t *testing.T) {
			c, _, bob := story(t, Creation(name, West))
			c.Must(West, Force(c.Ledger(West)[0].Id))
			Equal(c, "the items that Bob sees", len(c.Must(West, bob(listing())).GetListStranded().Items), 2)
		})
	})
}

// Alice signs up in East and Bob, after a takeover, under the same name in West. Both are told that they created the tenant.
func TestTwoClientsWhoCreateOneNameWithOneHomeAreNotMixed(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		const name = "shop"
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, Creation(name, East))
		alice := c.TokenOf(East, "alice", name)
		c.Kill(East)
		c.TakeOverInWest("acme")
		Equal(c, "that Bob is told that the name was free", c.Must(West, Creation(name, East)).GetCreateTenant().Created, true)
		c.Must(West, c.TokenOf(West, "bob", name)(Put(name, "bank", `"bob"`, "")))
		c.BringBack(East)
		if got := c.Do(East, alice(Get(name, "bank", ""))).GetGet().GetValue(); got != nil {
			t.Fatalf("Alice's token reads %s", got)
		}
	})
}

func TestATokenThatIsOlderThanItsTenantIsNoGoodForAnotherOfThatName(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, TenantCredential("alice", "shop"))
	c.Create("shop", East)
	c.Must(East, Put("shop", "bank", `"bob"`, ""))
	for _, request := range []*pb.Request{Get("shop", "bank", ""), Put("shop", "bank", "0", "")} {
		request.Scope = &pb.TenantScope{} // An earlier release made such tokens.
		c.Expect(pb.Code_CODE_FORBIDDEN, East, request)
	}
}

func TestATokenOutlivesTheReplayOfItsTenantsCreation(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, Creation("shop", East))
		alice := c.TokenOf(East, "alice", "shop")
		c.Must(East, alice(Put("shop", "bank", `"alice"`, "")))
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.BringBack(East)
		Equal(c, "what was refused", c.ReplayAll(West), "")
		c.Converge()
		Equal(c, "the record", string(c.Must(West, alice(Get("shop", "bank", ""))).GetGet().Value), `"alice"`)
	})
}

// A rotation is routine, and whoever makes it hands the new secret to the holder of the old.
func TestARotationGivesNoSecretForAnotherTenantOfTheName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, Creation("shop", East))
		c.TokenOf(East, "alice", "shop")
		rotation := func(secret string) *pb.Request {
			request := TenantCredential(secret, "shop")
			request.GetPutCredential().Credential.Name = "alice"
			return request
		}
		c.Must(East, rotation("her second"))
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.Must(West, Creation("shop", East))
		c.BringBack(East)
		for _, region := range []pb.Region{East, West} {
			// A directory that is still counting its nodes may put the rotation off, but at no moment may it succeed.
			first := c.Poll(region, rotation("her third"), func(r *pb.Response) bool {
				return r.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE || r.GetError().GetOutcomeUnknown()
			})
			Equal(c, "the first answer", first.GetError().GetCode(), pb.Code_CODE_CONFLICT)
			c.Expect(pb.Code_CODE_CONFLICT, region, rotation("her second"))
		}
	})
}

// A disk returns with Alice's write after Bob has been given the name. The disk has no entry of her creation to file with it.
func TestARescuedWriteIsKeptFromAnotherTenantOfItsName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Run("a takeover had filed its creation", func(t *testing.T) {
			c := Stocked(t)
			c.Part()
			c.Must(East, Creation("shop", East))
			c.Run(time.Second)
			old := c.Disks(East)
			c.Must(East, Put("shop", "bank", `"alice"`, ""))
			c.Run(time.Second)
			current := c.Disks(East)
			c.Kill(East)
			c.TakeOverInWest("acme")
			c.Must(West, Creation("shop", East))
			bob := c.TokenOf(West, "bob", "shop")
			c.Heal()
			c.RestartWith(East, old)
			c.Converge()
			c.HandOver(0, current[0])

			item := c.KeptFromBob(bob)
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(item.Id))
			c.Must(West, Force(c.Ledger(West)[0].Id)) // The two tenants are one.
			c.Must(West, bob(Force(item.Id)))
		})
		t.Run("its creation has left the log", func(t *testing.T) {
			c := Stocked(t)
			disks := c.LoseInBothRegions(func() {
				c.Must(East, Creation("shop", East))
				c.Must(East, Put("shop", "bank", `"alice"`, ""))
			})
			c.Create("shop", East)
			bob := c.TokenOf(West, "bob", "shop")
			c.HandOver(0, disks[0])
			item := c.KeptFromBob(bob)
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(item.Id))
			c.Must(West, Resolve(c.ItemsOfShop()[0].Id, true))
			Equal(c, "the conflict", c.KeptFromBob(bob).Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
		})
	})
}

// Alice's creation is rescued and discarded in the term in which Bob's write is made, and then stranded.
func TestARescuedCreationHoldsUpNoWriteOfAnotherTenantOfItsName(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := c.LoseInACut(func() { c.Must(East, Creation("shop", East)) })
		c.Must(West, Creation("shop", West))
		bob := c.TokenOf(West, "bob", "shop")
		c.HandOver(0, disks[0])
		c.Must(West, Resolve(c.Ledger(West)[0].Id, true))
		c.Cut()
		c.Must(West, bob(Put("shop", "bank", `"bob"`, "")))
		c.Kill(West)
		c.AwaitOwner("shop", East)
		c.BringBack(West)
		items := c.Must(East, bob(LedgerOfShop())).GetListStranded().Items
		Equal(c, "the items that Bob sees", len(items), 1)
		c.Must(East, bob(Resolve(items[0].Id, false)))
	})
}

// East has been taken over unheard, and still shows Alice's tenant. Bob, who has the name in West, asks East for his secret.
func TestARegionThatMayHaveBeenTakenOverGivesNoNewSecretForTheTenantThatItShows(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByOldDisks}, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, CreationUnder("alice", "shop", East))
		c.TokenOf(East, "alice", "shop")
		c.Isolate(East)
		c.TakeOverInWest("acme")
		c.Must(West, CreationUnder("bob", "shop", West))
		c.Expect(pb.Code_CODE_FENCED, East, TenantCredential("bob", "shop"))

		sameName := TenantCredential("bob", "shop")
		sameName.GetPutCredential().Credential.Name = "alice" // as when credentials are named after their tenants
		c.Expect(pb.Code_CODE_FENCED, East, sameName)
		c.Must(East, &pb.Request{Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: "alice"}}})
	})
}
