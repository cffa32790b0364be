package deletions

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// createSuccessor makes the next acme, with one record.
func createSuccessor(c *Cluster) {
	c.Helper()
	c.Must(East, Creation("acme", East))
	c.Must(East, Put("acme", "new", "1", ""))
	c.Converge()
}

func TestRepeatsOfSeveralDeletionsEachFindTheirOwnTenant(t *testing.T) {
	c := withAcme(t)
	deleted := map[string]uint64{}
	for _, key := range []string{"first", "second"} {
		o := c.Begin(West, deletion("acme", key))
		Equal(c, "the operation that is joined", c.Begin(West, deletion("acme", key+" again")).Id, o.Id)
		deleted[key], deleted[key+" again"] = o.Creation, o.Creation
		c.Ended(West, o, "done")
		createSuccessor(c)
	}
	for _, key := range []string{"first", "first again", "second", "second again"} {
		o := c.Ended(East, c.Begin(East, deletion("acme", key)), "done")
		Equal(c, "the tenant of "+key, o.Creation, deleted[key])
	}
	c.ReadsTenant("acme", "new", "1")
}

func TestADeletionThatIsRepeatedAtTheSurvivorSparesTheNextTenant(t *testing.T) {
	c := withAcme(t)
	c.Ended(East, c.Begin(East, deletion("acme", "once")), "done")
	createSuccessor(c)
	c.Strand("acme")
	repeat := c.Begin(West, deletion("acme", "once"))
	c.BringBack(East)
	c.Ended(West, repeat, "done")
	c.ReadsTenant("acme", "new", "1")
}

func TestARepeatOfAStrandedDeletionSparesTheSurvivorsOwnTenant(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByOldDisks}, func(t *testing.T) {
		c := withAcme(t)
		c.Strand("acme", CreationUnder("first", "shop", East), deletion("shop", "once"))
		c.Must(West, CreationUnder("second", "shop", West))
		c.Must(West, Put("shop", "new", "1", ""))
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, deletion("shop", "once"))
		older := c.Begin(West, deletion("acme", "of a tenant from before the takeover"))
		c.BringBack(East)
		c.Ended(West, older, "done")
		c.Ended(West, c.Begin(West, deletion("shop", "once")), "done")
		c.ReadsTenant("shop", "new", "1")
		c.Ended(West, c.Begin(West, deletion("shop", "another")), "done")
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, West, Get("shop", "new", ""))
	})
}

// East creates its tenant in the cut, before its own takeover. West has deleted another of the name.
func TestARepeatSparesATenantThatARivalCreatedBeforeItsTakeover(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByAFailingLink}, func(t *testing.T) {
		c := withAcme(t, TwoSites)
		c.CutOff(East, CreationUnder("first", "shop", East))
		writesInACut := WayOf(t) == ByACutBeforeTheUpgrade // A later level waits until the creation is safe.
		if writesInACut {
			c.Must(East, Put("shop", "kept", "1", ""))
		}
		for _, n := range c.Nodes[East] {
			n.Machine.Pause()
		}
		c.Run(5 * time.Second)
		c.Must(West, ConfirmDown(East))
		c.AwaitOwner("acme", West)
		c.Must(West, CreationUnder("second", "shop", West))
		c.Begin(West, deletion("shop", ""))
		c.Begin(West, deletion("shop", "once"))
		c.Kill(West)
		for _, n := range c.Nodes[East] {
			n.Machine.Resume()
		}
		c.Ended(East, c.Begin(East, ConfirmDown(West)), "done")
		if !writesInACut {
			c.Must(East, Put("shop", "kept", "1", ""))
		}
		c.Expect(pb.Code_CODE_UNAVAILABLE, East, deletion("shop", "once"))
		c.Must(East, Get("shop", "kept", ""))
	})
}

func TestADiskThatAloneHasADeletionHandsItsRequestOver(t *testing.T) {
	c := withAcme(t)
	disks := c.LoseInACut(func() { c.Must(East, deletion("acme", "once")) })
	c.HandOver(0, disks[0])
	createSuccessor(c)
	c.Ended(West, c.Begin(West, deletion("acme", "once")), "done")
	c.ReadsTenant("acme", "new", "1")
}

func TestACreationThatFollowsAnAcceptedDeletionDoesNotGetThatTenant(t *testing.T) {
	for _, deleter := range regions {
		for _, creator := range regions {
			t.Run(deleter.Name()+" then "+creator.Name(), func(t *testing.T) {
				c := withAcme(t)
				o := c.Must(deleter, deletion("acme", "")).GetOperation()
				answer := c.Do(creator, Creation("acme", East))
				if answer.GetCreateTenant().GetTenant().GetCreation() == o.Creation {
					t.Fatalf("the creation got %v", answer)
				}
			})
		}
	}
}

// In a cut the owner accepts a deletion alone, so the other region cannot say that the tenant is there.
func TestACreationInACutDoesNotGetATenantThatItsOwnerHasCondemned(t *testing.T) {
	c := withAcme(t)
	c.Cut()
	c.Must(East, Creation("acme", East))
	o := c.Must(East, deletion("acme", "")).GetOperation()
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, Creation("acme", East))
	c.Heal()
	c.Ended(East, o, "done")
	createSuccessor(c)
	Equal(c, "a repeat creates", c.Must(West, Creation("acme", East)).GetCreateTenant().Created, false)
}

func TestOldDisksDoNotGiveAnOperationsIDToAnother(t *testing.T) {
	c := withAcme(t)
	old := c.Disks(West)
	forgotten := deleteAcme(c, West)
	c.RestartWith(West, old)
	c.Converge()
	next := c.Begin(West, deletion("acme2", ""))
	c.Ended(West, next, "done")
	c.Expect(pb.Code_CODE_NOT_FOUND, West, GetOperation(forgotten.Id))
}
