package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/storage/durable"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const keptFilesAlarm = " has kept the files of a replica with a damaged index"

// unsentAndOutOfTheRaftLog has East put one record and delete another in a cut.
func (c *cluster) unsentAndOutOfTheRaftLog() {
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.must(east, put("acme", "a", "", ""))
	c.pushOutOfTheRaftLog()
}

func (c *cluster) wantUnsentFiledOnce(others int) {
	c.Helper()
	c.wantInForceOrFiled(west, "acme", "x")
	items := wholeLedger(c, west)
	equal(c, "that the delete is filed", slices.ContainsFunc(items, func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "a" }), true)
	equal(c, "the items", len(items), 2+others)
}

// East returns on old disks. Only one is new enough to have the writes, and nothing is left of its index.
func TestUnsentWritesReachTheLedgerFromTheOnlyDiskThatHasThemThoughItsIndexIsLost(t *testing.T) {
	t.Parallel()
	for newest := range 3 {
		t.Run(fmt.Sprint("east-", newest), func(t *testing.T) {
			c := stocked(t)
			disks := c.disks(east)
			c.unsentAndOutOfTheRaftLog()
			c.spoilManifestsAndFooters()
			holder := c.nodes[east][newest]
			disks[newest] = holder.disk
			c.restartWith(east, disks)
			c.healsItself()
			c.Run(30 * time.Second)
			c.wantUnsentFiledOnce(fillers)
			equal(c, "that an alarm names its files", c.hasAlarm(east, holder.name+keptFilesAlarm), true)
		})
	}
}

// No index is left, and the entry of one write is whole on one disk only, which may be a follower's.
func TestEveryReplicaOfAShardThatGivesWaySearchesItsOwnFiles(t *testing.T) {
	t.Parallel()
	for holder := range 3 {
		t.Run(fmt.Sprint("east-", holder), func(t *testing.T) {
			c := stocked(t)
			c.unsentAndOutOfTheRaftLog()
			c.spoilManifestsAndFooters()
			for i, n := range c.nodes[east] {
				if i != holder {
					c.spoilText(n, scrambled("x"))
				}
			}
			c.start(east)
			c.healsItself()
			c.Run(30 * time.Second)
			c.wantUnsentFiledOnce(fillers)
		})
	}
}

// The write's entry and its record are destroyed on all three, as is the index. No design could hand it over.
func TestAShardThatCannotFindAnUnsentWriteListsALossAndKeepsItsFiles(t *testing.T) {
	c := stocked(t)
	c.unsentAndOutOfTheRaftLog()
	c.spoilManifestsAndFooters()
	for _, n := range c.nodes[east] {
		c.spoilText(n, scrambled("x"))
	}
	before := c.disks(east)
	c.start(east)
	c.healsItself()
	for i, n := range c.nodes[east] {
		equal(c, "that an alarm names the files of "+n.name, c.hasAlarm(east, n.name+keptFilesAlarm), true)
		folders, _ := n.disk.List(unfiledFolder)
		kept := folders[slices.IndexFunc(folders, func(name string) bool { return strings.Contains(name, "unindexed") })]
		names, _ := before[i].List(storeFolder)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !ofShardZero(name) }) {
			was, _ := durable.ReadFile(before[i], storeFolder+name)
			is, _ := durable.ReadFile(n.disk, unfiledFolder+"/"+kept+"/"+name)
			equal(c, "that "+name+" is kept", bytes.Equal(was, is), true)
		}
	}
}

func TestTheOutboxOfAReturningDiskWithNoIndexReachesTheLedger(t *testing.T) {
	c, disks := reseededWithoutItsDisks(t)
	n := c.nodes[east][0]
	n.kill()
	n.disk = disks[0]
	c.spoilFooters(n, 0)
	c.spoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.putBack(n, disks[0])
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}

// Both regions had the write, and trimmed its entry. They return on older disks, and then one newer disk does, with no index.
func TestATrimmedWriteThatBothRegionsHaveLostIsFiledFromADiskWithNoIndex(t *testing.T) {
	c := stocked(t)
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	c.spoilManifestsAndFooters()
	n := c.nodes[east][0]
	current := n.disk
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.putBack(n, current)
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}

// The first write that needs a dictionary carries it. That entry never crossed the link, and no index locates it or the stored dictionary.
func TestUnsentWritesAreFoundWithTheDictionaryThatTheyCarry(t *testing.T) {
	c := stocked(t)
	c.cut()
	dictionary := c.adoptDictionary(east, "orders")
	documents := map[string]string{"x": alike("x", 1), "y": alike("y", 2), "z": alike("z", 3)}
	c.putCompressed(east, dictionary, "acme", "x", documents["x"])
	c.pushOutOfTheRaftLog()
	c.putCompressed(east, dictionary, "acme", "y", documents["y"])
	c.pushOutOfTheRaftLog()
	c.putCompressed(east, dictionary, "acme", "z", documents["z"]) // It is in no checkpoint.
	c.spoilManifestsAndFooters()
	c.start(east)
	c.healsItself()
	c.Run(30 * time.Second)
	for key, document := range documents {
		isOther := func(item *pb.StrandedWrite) bool { return string(item.Ops[0].Value) != document }
		equal(c, "the items of "+key, len(slices.DeleteFunc(wholeLedger(c, west), isOther)), 1)
	}
}

func TestAnUnsentQuotaThatNoIndexLocatesIsSetAgain(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, setQuota("acme", new(uint64(1<<30))))
	c.pushOutOfTheRaftLog()
	c.spoilManifestsAndFooters()
	c.start(east)
	c.healsItself()
	c.Run(30 * time.Second)
	c.wantQuota("acme", 1<<30)
}
