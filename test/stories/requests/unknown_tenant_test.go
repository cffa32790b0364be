package requests

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// blankRows destroys every version of a tenant's row in a disk's files.
func blankRows(c *Cluster, disk *memfs.FS, of *pb.Tenant) {
	identity := binary.AppendUvarint(nil, of.Creation)
	c.SpoilShardZero(&Node{Disk: disk}, func(_ string, data []byte) {
		copy(data, bytes.ReplaceAll(data, identity, make([]byte, len(identity))))
	})
}

// writesToShop returns the open items that have Alice's document.
func writesToShop(c *Cluster) []*pb.StrandedWrite {
	c.Helper()
	items := slices.DeleteFunc(c.ItemsFor("bank"), func(item *pb.StrandedWrite) bool { return string(item.Ops[0].Value) != `"alice"` })
	if len(items) == 0 {
		c.Fatal("the ledger lacks the write")
	}
	return items
}

// Bob's tenant is undone, and leaves its row in the files. Alice's import takes the name, and her row is destroyed.
func TestAWriteOfAnImportIsNotGivenToTheOnlyTenantThatTheFilesKnow(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByARival}, func(t *testing.T) {
		c := Stocked(t)
		c.Part()
		c.Must(East, CreationUnder("bob", "shop", East))
		c.Checkpoint()
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.BringBack(East)
		var alices *pb.Tenant
		disks := c.LoseInBothRegions(func() {
			imported := CreationUnder("alice", "shop", East)
			imported.GetCreateTenant().AfterEpoch = 50 * EpochsPerBump
			alices = c.Must(East, imported).GetCreateTenant().Tenant
			c.Must(East, Put("shop", "bank", `"alice"`, ""))
		})
		c.Must(West, CreationUnder("bob", "shop", East))
		bob := c.TokenOf(West, "bob", "shop")
		blankRows(c, disks[0], alices)
		c.ReturnWithNoIndex(0, disks[0])
		for _, item := range writesToShop(c) {
			c.Expect(pb.Code_CODE_NOT_FOUND, West, bob(Force(item.Id)))
			c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(item.Id))
		}
	})
}

// loseShopAndItsRow has both regions lose a write to the shop. It returns a disk that has the record, and cannot say whose it is.
func loseShopAndItsRow(c *Cluster) *memfs.FS {
	var alices *pb.Tenant
	disks := c.LoseInBothRegions(func() {
		alices = c.Must(East, CreationUnder("alice", "shop", East)).GetCreateTenant().Tenant
		c.Must(East, Put("shop", "bank", `"alice"`, ""))
	})
	blankRows(c, disks[0], alices)
	c.BlankLogs(disks[0])
	return disks[0]
}

func TestAWriteOfAnUnknownTenantIsNotForcedIntoALaterOneOfItsName(t *testing.T) {
	c := Stocked(t)
	disk := loseShopAndItsRow(c)
	c.Must(West, CreationUnder("bob", "shop", East))
	c.ReturnWithNoIndex(0, disk)
	for _, item := range writesToShop(c) {
		Equal(c, "the conflict", item.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, West, Force(item.Id))
		c.Must(West, Resolve(item.Id, true))
	}
}

func TestAWriteOfAnUnknownTenantCanBeForcedIntoTheOneThatHadTheNameThen(t *testing.T) {
	c := Stocked(t)
	c.Must(East, CreationUnder("alice", "shop", East))
	c.Run(time.Second)
	c.ReturnWithNoIndex(0, loseShopAndItsRow(c))
	c.Must(West, Force(writesToShop(c)[0].Id))
}

// East undoes Alice's tenant a moment before Bob's arrives, and meanwhile knows none of that name.
func TestARegionThatRejoinsDoesNotDenyANewerTenantThatItHasShown(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("acme", East)
		c.Part()
		c.Must(East, CreationUnder("alice", "shop", East))
		c.Isolate(East)
		c.TakeOverInWest("acme")
		c.Must(West, CreationUnder("bob", "shop", West))
		bob := c.TokenOf(West, "bob", "shop")
		c.DropFrom(West, func(topic machine.Topic, _ []byte) bool {
			return topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
		})
		c.Run(3 * time.Second)
		c.Heal()
		shown := false
		for range 600 {
			request, shownBefore := bob(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "shop"}}}), shown
			c.Next(East).Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
				if shown = shown || r.GetTenant() != nil; shownBefore && r.GetTenant() == nil {
					t.Errorf("East had shown the tenant, and answered %v", r)
				}
			})
			c.Run(5 * time.Millisecond)
		}
		Equal(c, "that East has shown the tenant", shown, true)
	})
}
