package damage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/storage/durable"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const keptFilesAlarm = " has kept the files of a replica with a damaged index"

// unsentAndOutOfTheRaftLog has East put one record and delete another in a cut.
func unsentAndOutOfTheRaftLog(c *Cluster) {
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Must(East, Put("acme", "a", "", ""))
	c.PushOutOfTheRaftLog()
}

func wantUnsentFiledOnce(c *Cluster, others int) {
	c.Helper()
	c.WantInForceOrFiled(West, "acme", "x")
	items := WholeLedger(c, West)
	Equal(c, "that the delete is filed", slices.ContainsFunc(items, func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "a" }), true)
	Equal(c, "the items", len(items), 2+others)
}

// East returns on old disks. Only one is new enough to have the writes, and nothing is left of its index.
func TestUnsentWritesReachTheLedgerFromTheOnlyDiskThatHasThemThoughItsIndexIsLost(t *testing.T) {
	t.Parallel()
	for newest := range 3 {
		t.Run(fmt.Sprint("east-", newest), func(t *testing.T) {
			c := Stocked(t)
			disks := c.Disks(East)
			unsentAndOutOfTheRaftLog(c)
			c.SpoilManifestsAndFooters()
			holder := c.Nodes[East][newest]
			disks[newest] = holder.Disk
			c.RestartWith(East, disks)
			c.HealsItself()
			c.Run(30 * time.Second)
			wantUnsentFiledOnce(c, Fillers)
			Equal(c, "that an alarm names its files", c.HasAlarm(East, holder.Name+keptFilesAlarm), true)
		})
	}
}

// No index is left, and the entry of one write is whole on one disk only, which may be a follower's.
func TestEveryReplicaOfAShardThatGivesWaySearchesItsOwnFiles(t *testing.T) {
	t.Parallel()
	for holder := range 3 {
		t.Run(fmt.Sprint("east-", holder), func(t *testing.T) {
			c := Stocked(t)
			unsentAndOutOfTheRaftLog(c)
			c.SpoilManifestsAndFooters()
			for i, n := range c.Nodes[East] {
				if i != holder {
					c.SpoilText(n, Scrambled("x"))
				}
			}
			c.StartRegion(East)
			c.HealsItself()
			c.Run(30 * time.Second)
			wantUnsentFiledOnce(c, Fillers)
		})
	}
}

// The write's entry and its record are destroyed on all three, as is the index. No design could hand it over.
func TestAShardThatCannotFindAnUnsentWriteListsALossAndKeepsItsFiles(t *testing.T) {
	c := Stocked(t)
	unsentAndOutOfTheRaftLog(c)
	c.SpoilManifestsAndFooters()
	for _, n := range c.Nodes[East] {
		c.SpoilText(n, Scrambled("x"))
	}
	before := c.Disks(East)
	c.StartRegion(East)
	c.HealsItself()
	for i, n := range c.Nodes[East] {
		Equal(c, "that an alarm names the files of "+n.Name, c.HasAlarm(East, n.Name+keptFilesAlarm), true)
		folders, _ := n.Disk.List(UnfiledFolder)
		kept := folders[slices.IndexFunc(folders, func(name string) bool { return strings.Contains(name, "unindexed") })]
		names, _ := before[i].List(StoreFolder)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !OfShardZero(name) }) {
			was, _ := durable.ReadFile(before[i], StoreFolder+name)
			is, _ := durable.ReadFile(n.Disk, UnfiledFolder+"/"+kept+"/"+name)
			Equal(c, "that "+name+" is kept", bytes.Equal(was, is), true)
		}
	}
}

func TestTheOutboxOfAReturningDiskWithNoIndexReachesTheLedger(t *testing.T) {
	c, disks := ReseededWithoutItsDisks(t)
	n := c.Nodes[East][0]
	n.Kill()
	n.Disk = disks[0]
	c.SpoilFooters(n, 0)
	c.SpoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.PutBack(n, disks[0])
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}

// Both regions had the write, and trimmed its entry. They return on older disks, and then one newer disk does, with no index.
func TestATrimmedWriteThatBothRegionsHaveLostIsFiledFromADiskWithNoIndex(t *testing.T) {
	c := Stocked(t)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	c.SpoilManifestsAndFooters()
	n := c.Nodes[East][0]
	current := n.Disk
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.PutBack(n, current)
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}

// The first write that needs a dictionary carries it. That entry never crossed the link, and no index locates it or the stored dictionary.
func TestUnsentWritesAreFoundWithTheDictionaryThatTheyCarry(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	dictionary := DictionaryFor(Alike("east", 0))
	documents := map[string]string{"x": Alike("x", 1), "y": Alike("y", 2), "z": Alike("z", 3)}
	c.PutCompressed(East, dictionary, "acme", "x", documents["x"])
	c.PushOutOfTheRaftLog()
	c.PutCompressed(East, dictionary, "acme", "y", documents["y"])
	c.PushOutOfTheRaftLog()
	c.PutRelyingOn(East, dictionary, "acme", "z", documents["z"]) // It is in no checkpoint.
	c.SpoilManifestsAndFooters()
	c.StartRegion(East)
	c.HealsItself()
	c.Run(30 * time.Second)
	for key, document := range documents {
		isOther := func(item *pb.StrandedWrite) bool { return string(item.Ops[0].Value) != document }
		Equal(c, "the items of "+key, len(slices.DeleteFunc(WholeLedger(c, West), isOther)), 1)
	}
}

func TestAnUnsentQuotaThatNoIndexLocatesIsSetAgain(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByARival}, func(t *testing.T) {
		c := Stocked(t)
		c.Part()
		c.Must(East, SetQuota("acme", new(uint64(1<<30))))
		c.PushOutOfTheRaftLog()
		c.SpoilManifestsAndFooters()
		c.DeposeEast()
		c.StartRegion(East)
		c.HealsItself()
		c.Run(30 * time.Second)
		c.WantQuota("acme", 1<<30)
	})
}
