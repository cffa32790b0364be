package core_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// blankRows destroys every version of a tenant's row in a disk's files.
func (c *cluster) blankRows(disk *memfs.FS, of *pb.Tenant) {
	identity := binary.AppendUvarint(nil, of.Creation)
	c.spoilShardZero(&node{disk: disk}, func(_ string, data []byte) {
		copy(data, bytes.ReplaceAll(data, identity, make([]byte, len(identity))))
	})
}

// writesToShop returns the open items that have Alice's document.
func (c *cluster) writesToShop() []*pb.StrandedWrite {
	c.Helper()
	items := slices.DeleteFunc(c.itemsFor("bank"), func(item *pb.StrandedWrite) bool { return string(item.Ops[0].Value) != `"alice"` })
	if len(items) == 0 {
		c.Fatal("the ledger lacks the write")
	}
	return items
}

// Bob's tenant is undone, and leaves its row in the files. Alice's import takes the name, and her row is destroyed.
func TestAWriteOfAnImportIsNotGivenToTheOnlyTenantThatTheFilesKnow(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, creationUnder("bob", "shop", east))
	c.checkpoint()
	c.kill(east)
	c.awaitOwner("acme", west)
	c.bringBack(east)
	var alices *pb.Tenant
	disks := c.loseInBothRegions(func() {
		imported := creationUnder("alice", "shop", east)
		imported.GetCreateTenant().AfterEpoch = 50 * epochsPerBump
		alices = c.must(east, imported).GetCreateTenant().Tenant
		c.must(east, put("shop", "bank", `"alice"`, ""))
	})
	c.must(west, creationUnder("bob", "shop", east))
	bob := c.tokenOf(west, "bob", "shop")
	c.blankRows(disks[0], alices)
	c.returnWithNoIndex(0, disks[0])
	for _, item := range c.writesToShop() {
		c.expect(pb.Code_CODE_NOT_FOUND, west, bob(force(item.Id)))
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, force(item.Id))
	}
}

// loseShopAndItsRow has both regions lose a write to the shop. It returns a disk that has the record, and cannot say whose it is.
func (c *cluster) loseShopAndItsRow() *memfs.FS {
	var alices *pb.Tenant
	disks := c.loseInBothRegions(func() {
		alices = c.must(east, creationUnder("alice", "shop", east)).GetCreateTenant().Tenant
		c.must(east, put("shop", "bank", `"alice"`, ""))
	})
	c.blankRows(disks[0], alices)
	c.blankLogs(disks[0])
	return disks[0]
}

func TestAWriteOfAnUnknownTenantIsNotForcedIntoALaterOneOfItsName(t *testing.T) {
	c := stocked(t)
	disk := c.loseShopAndItsRow()
	c.must(west, creationUnder("bob", "shop", east))
	c.returnWithNoIndex(0, disk)
	for _, item := range c.writesToShop() {
		equal(c, "the conflict", item.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_TENANT)
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, west, force(item.Id))
		c.must(west, resolve(item.Id, true))
	}
}

func TestAWriteOfAnUnknownTenantCanBeForcedIntoTheOneThatHadTheNameThen(t *testing.T) {
	c := stocked(t)
	c.must(east, creationUnder("alice", "shop", east))
	c.Run(time.Second)
	c.returnWithNoIndex(0, c.loseShopAndItsRow())
	c.must(west, force(c.writesToShop()[0].Id))
}

// East undoes Alice's tenant a moment before Bob's arrives, and meanwhile knows none of that name.
func TestARegionThatRejoinsDoesNotDenyANewerTenantThatItHasShown(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	c.must(east, creationUnder("alice", "shop", east))
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.must(west, creationUnder("bob", "shop", west))
	bob := c.tokenOf(west, "bob", "shop")
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool {
		return topic == machine.TopicMirror || topic == machine.TopicMirrorBeat
	})
	c.Run(3 * time.Second)
	c.heal()
	shown := false
	for range 600 {
		request, shownBefore := bob(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "shop"}}}), shown
		c.next(east).core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
			if shown = shown || r.GetTenant() != nil; shownBefore && r.GetTenant() == nil {
				t.Errorf("East had shown the tenant, and answered %v", r)
			}
		})
		c.Run(5 * time.Millisecond)
	}
	equal(c, "that East has shown the tenant", shown, true)
}
