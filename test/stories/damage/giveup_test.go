package damage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories a shard is damaged on all of East's replicas, and West lacks some of its writes.

func vouchForDamage() *pb.Request {
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "damage", AcceptRisk: true}}}
}

// givesUpOnAWord demands that the shard waits and names the word, whatever else is vouched for, and that one word ends the wait.
func givesUpOnAWord(c *Cluster, tenant string) {
	c.Helper()
	c.Must(East, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "disks", AcceptRisk: true}}})
	c.Must(West, vouchForDamage())
	c.Run(time.Minute)
	Equal(c, "that the status names the word", c.WaitsFor(East, pb.WaitDamaged), true)
	c.Must(East, vouchForDamage())
	c.Run(2 * time.Minute)
	c.Converge()
	Equal(c, "that the status still names the word", c.WaitsFor(East, pb.WaitDamaged), false)
	Equal(c, "that some writes are yet to be filed", c.HasAlarm(East, "may have the only copy of writes to shard"), false)
	Equal(c, "that a possible loss is listed", len(c.Losses(East)) > 0, true)
	if tenant != "" {
		c.Insist(East, Put(tenant, "after", "1", ""), "")
	}
}

// wantKept demands that both regions have each record as given, or else an open item that makes it so. No document stands for a delete.
func wantKept(c *Cluster, tenant string, records map[string]string) {
	c.Helper()
	for _, region := range []pb.Region{East, West} {
		filed := map[[2]string]bool{}
		for _, item := range WholeLedger(c, region) {
			for _, op := range item.Ops {
				filed[[2]string{op.Key, string(op.Value)}] = filed[[2]string{op.Key, string(op.Value)}] || item.Tenant == tenant
			}
		}
		for key, document := range records {
			if filed[[2]string{key, document}] {
				continue
			}
			r := c.Do(region, Get(tenant, key, ""))
			code := r.GetError().GetCode()
			answered := r.GetError() == nil || code == pb.Code_CODE_NOT_FOUND || code == pb.Code_CODE_TENANT_NOT_FOUND
			if !answered || string(r.GetGet().GetValue()) != document {
				c.Errorf("%s has record %s of %s neither in force nor in its ledger", region.Name(), key, tenant)
			}
		}
	}
}

// East's files have the record whole, and West's right disks never return.
func TestAShardThatHasGivenWayGoesOnAtAWordIfTheOtherRegionForgetsForGood(t *testing.T) {
	for name, spoil := range Unloadable {
		for _, emptied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", West's disks are empty: ", emptied), func(t *testing.T) {
				c := StockedWithBadIndexes(t)
				c.ForgetsAfterTheSurrender(spoil, c.AwaitSurrender)
				tenant := "acme"
				if emptied {
					c.RestartWith(West, nil)
					tenant = ""
				}
				c.Run(time.Minute)
				for _, region := range []pb.Region{East, West} {
					if code := c.Do(region, Get("acme", "f", "")).GetError().GetCode(); code != pb.Code_CODE_FENCED && code != pb.Code_CODE_UNAVAILABLE {
						c.Fatalf("%s answered a read with %v", region.Name(), code)
					}
				}
				givesUpOnAWord(c, tenant)
				wantKept(c, "acme", map[string]string{"f": Scrambled("new f"), "e": Scrambled("e"), "a": ""})
				Equal(c, "that the files are kept", c.HasAlarm(East, "has kept the files of a replica"), true)
			})
		}
	}
}

// unmergeable has every page sound on some replica of East, but the older one needs its lost page to reach the other's checkpoint.
// West is too far behind to re-seed it.
func unmergeable(t *testing.T) (c *Cluster, sound []*memfs.FS) {
	c = survivorOfALongAbsence(t)
	older, newer := c.Nodes[East][0], c.Nodes[East][1]
	older.Kill()
	c.Run(3 * time.Second)
	c.Must(East, Put("acme", "k0", "1", ""))
	c.Checkpoint()
	c.StartNode(East, older, older.Disk) // Its log catches up, and it makes no checkpoint.
	c.Run(3 * time.Second)
	sound = c.Disks(East)
	c.Kill(East)
	c.SpoilText(older, smallDocument(0))
	c.SpoilText(newer, smallDocument(749))
	c.SpoilShardZero(c.Nodes[East][2], func(_ string, data []byte) { clear(data) })
	c.StartRegion(East)
	c.StartRegion(West)
	c.Run(time.Minute)
	return c, sound
}

func TestReplicasThatCannotBeMergedGiveEveryRecordToTheLedgerAtAWord(t *testing.T) {
	c, _ := unmergeable(t)
	givesUpOnAWord(c, "acme")
	records := map[string]string{"gone": "", "k0": "1"}
	for i := 1; i < smallWrites; i++ {
		records[fmt.Sprint("k", i)] = smallDocument(i)
	}
	for i := range 200 {
		records[fmt.Sprint("c", i)] = Noise(i, 1000)
	}
	wantKept(c, "acme", records)
	wantKept(c, "newco", map[string]string{"k": "1"})
	Equal(c, "that the files are kept", c.HasAlarm(East, "has kept the files of a replica"), true)
}

func TestReplicasThatCannotBeMergedLoseNothingIfSounderDisksCome(t *testing.T) {
	c, sound := unmergeable(t)
	keepsAll(c, sound)
	c.ReadsEverywhere(West, "k749", smallDocument(749))
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), 0)
}

// West could re-seed East once the link heals, and East's shard serves meanwhile.
func TestAWordOnDamageGivesUpNoShardThatDoesNotWaitForIt(t *testing.T) {
	c := StockedWithBadIndexes(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Kill(East)
	c.SpoilEverywhere("e", East)
	c.StartRegion(East)
	c.Run(time.Minute)
	c.Must(East, vouchForDamage())
	c.Heal()
	c.Run(time.Minute)
	c.Converge()
	c.WantInForceOrFiled(West, "acme", "x")
}

// The replica that missed the word has all the shard's state, so the others take it from there, and the shard waits as before.
func TestAWordOnDamageThatOneNodeMissedCanBeGivenAgain(t *testing.T) {
	c := StockedWithBadIndexes(t)
	c.ForgetsAfterTheSurrender(Unloadable["without its state"], c.AwaitSurrender)
	away := c.Nodes[East][0]
	away.Crash()
	c.DoAt(c.Nodes[East][1], vouchForDamage())
	c.Run(5 * time.Second)
	c.StartNode(East, away, away.Disk)
	c.Run(time.Minute)
	givesUpOnAWord(c, "acme")
	wantKept(c, "acme", map[string]string{"f": Scrambled("new f")})
}

// givenUpLongAfterADelete gives the word for a shard that has given way. No log has the delete of "a" any more, and West has forgotten it.
func givenUpLongAfterADelete(t *testing.T, spoil func(*Cluster)) *Cluster {
	c := StockedWithBadIndexes(t)
	c.ForgetsAfterTheSurrender(func(c *Cluster) {
		c.PushOutOfTheRaftLog()
		c.Checkpoint()
		spoil(c)
	}, c.AwaitSurrender)
	givesUpOnAWord(c, "acme")
	return c
}

func losesAPageOfRecords(c *Cluster, region pb.Region, text string) {
	for _, n := range c.Nodes[region] {
		n.Kill()
		c.SpoilText(n, text)
	}
}

func TestAShardThatHasGivenWayGivesTheLedgerADeleteThatNoLogHas(t *testing.T) {
	c := givenUpLongAfterADelete(t, Unloadable["without its state"])
	Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[a]")
}

func TestARecordThatLayInAHoleIsNotTakenForDeleted(t *testing.T) {
	c := givenUpLongAfterADelete(t, func(c *Cluster) { losesAPageOfRecords(c, East, "small 150.") })
	Equal(c, "the number of false deletes", len(slices.DeleteFunc(c.FiledDeletes(), func(key string) bool { return key == "a" })), 0)
	c.ReadsEverywhere(West, "k150", `"small 150."`)
}

// The hole is among the tenant's other records.
func TestAShardThatHasGivenWayGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	c := givenUpLongAfterADelete(t, func(c *Cluster) { losesAPageOfRecords(c, East, "small 150.") })
	wantKept(c, "acme", map[string]string{"a": ""})
}

// damagedInBothRegions has all six replicas lose a page without which the shard cannot be loaded.
func damagedInBothRegions(t *testing.T) *Cluster {
	c := StockedWithBadIndexes(t)
	losesAPageOfRecords(c, East, "small 100.")
	losesAPageOfRecords(c, West, "small 100.")
	c.StartRegion(East)
	c.StartRegion(West)
	c.Run(time.Minute)
	return c
}

func TestAShardThatIsStoppedInBothRegionsGoesOnAtAWord(t *testing.T) {
	c := damagedInBothRegions(t)
	c.Must(East, vouchForDamage())
	c.Must(West, vouchForDamage())
	c.Run(2 * time.Minute)
	Equal(c, "that the shard is still stopped", c.HasAlarm(East, "keeps its replica of shard 0 from applying writes"), false)
}

// Each region has lost a record that the other can read. The operator gives only the words that the status names.
func TestAShardThatIsStoppedInBothRegionsGivesTheLedgerWhatEitherCanRead(t *testing.T) {
	for name, spoil := range map[string]func(*Cluster){
		"it can be loaded": func(*Cluster) {},
		"it cannot":        func(c *Cluster) { losesAPageOfRecords(c, East, "tacme"); losesAPageOfRecords(c, West, "tacme") },
	} {
		t.Run(name, func(t *testing.T) {
			c := StockedWithBadIndexes(t)
			losesAPageOfRecords(c, East, "small 100.")
			losesAPageOfRecords(c, West, "small 250.")
			spoil(c)
			c.StartRegion(East)
			c.StartRegion(West)
			c.Run(time.Minute)
			for _, region := range []pb.Region{East, West} {
				Equal(c, "that the status names the word", c.WaitsFor(region, pb.WaitDamaged), true)
				c.Must(region, vouchForDamage())
				c.Run(time.Minute)
			}
			c.Converge()
			Equal(c, "that a possible loss is listed", len(c.Losses(East)) > 0, true)
			records := map[string]string{}
			for i := range 300 {
				records[fmt.Sprint("k", i)] = fmt.Sprintf(`"small %d."`, i)
			}
			wantKept(c, "acme", records)
			c.Insist(East, Creation("newco", East), "")
		})
	}
}

// West may be sound for all that East can tell.
func TestAWordOnDamageGivesUpNoShardWhosePeerShardIsCutOff(t *testing.T) {
	c := damagedInBothRegions(t)
	c.Cut()
	c.Run(time.Minute)
	Equal(c, "that the status names the word", c.WaitsFor(East, pb.WaitDamaged), false)
}

// The operator empties West's disks first. West never hears of East's logs, so no re-seed lists the loss.
func TestAnOperatorCanGiveUpAShardThatIsStoppedInBothRegions(t *testing.T) {
	c := damagedInBothRegions(t)
	c.RestartWith(West, nil)
	givesUpOnAWord(c, "")
	wantKept(c, "acme", map[string]string{"k299": `"small 299."`, "k5": `"small 5."`})
}

// West never hears of East's logs, and East's files are all zeros.
func TestALossIsListedThoughNeitherRegionHasAnythingOfAShardThatIsGivenUp(t *testing.T) {
	c := OneShard(t)
	c.Must(East, Put("acme", "e", Scrambled("e"), ""))
	c.PushOutOfTheRaftLog()
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		c.SpoilShardZero(n, func(_ string, data []byte) { clear(data) })
	}
	c.RestartWith(West, nil)
	c.StartRegion(East)
	givesUpOnAWord(c, "")
}

// West's last writes have crossed the link, and are only in East's Raft logs. So is one of East's own.
func TestAShardThatIsGivenUpGivesTheLedgerTheWritesOfItsRaftLog(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		for restarts := range 2 {
			t.Run(fmt.Sprint("West's disks are empty: ", emptied, ", restarts: ", restarts), func(t *testing.T) {
				c := StockedWithBadIndexes(t)
				c.Create("zeta", West)
				c.Converge()
				for range restarts {
					c.RestartWith(East, c.Disks(East))
					c.Converge()
				}
				old := c.Disks(West)
				c.PushOutOfTheRaftLog()
				c.Checkpoint()
				for _, key := range []string{"x", "y"} {
					c.Must(West, Put("zeta", key, Scrambled(key), ""))
					c.Must(East, Put("acme", key, Scrambled(key), ""))
					c.Converge()
				}
				c.SpoilManifestsAndFooters()
				if emptied {
					old = nil
				}
				c.RestartWith(West, old)
				c.StartRegion(East)
				givesUpOnAWord(c, "")
				for _, tenant := range []string{"acme", "zeta"} {
					wantKept(c, tenant, map[string]string{"x": Scrambled("x"), "y": Scrambled("y")})
				}
			})
		}
	}
}

// East goes back to older disks and uses the same Raft terms again. A newer disk then returns, with a write that only its Raft log can give.
func TestTheRaftLogOfARivalReachesTheLedgerThoughItsTermsWereUsedAgain(t *testing.T) {
	rivalReturns(t, func(*memfs.FS) {})
}

// It has lost its Restarts too, so nothing says of which history its entries are.
func TestTheRaftLogOfARivalReachesTheLedgerThoughItHasLostAllItsHeads(t *testing.T) {
	rivalReturns(t, spoilHeadsAndRestarts)
}

// spoilHeadsAndRestarts damages all that names the history of shard 0 in a disk's Raft log.
func spoilHeadsAndRestarts(disk *memfs.FS) {
	const header, entry, head, longestRestart = 12, 2, 3, 32
	names, _ := disk.List(LogFolder)
	for _, name := range names {
		_ = disk.Spoil(LogFolder+name, func(data []byte) {
			for len(data) > header+1 {
				size, kind, group := int(binary.LittleEndian.Uint32(data[8:])), data[header], data[header+1]
				if group == 0 && (kind == head || kind == entry && size <= longestRestart) {
					data[0] ^= 1
				}
				data = data[min(len(data), header+size):]
			}
		})
	}
}

// A write that is torn as an empty replica catches up leaves the same: entries of the group's own history, and nothing that says so.
func TestEntriesWithNoRestartIDAreNotFiledIfTheLeaderSendsThemAgain(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
	c.Create("acme", East)
	c.RestartWith(East, c.Disks(East)) // which lists a possible loss
	c.Converge()
	c.Insist(East, Put("acme", "a", "1", ""), "")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "refused", Scrambled("refused"), ""), "*"))
	c.Converge()
	n := c.Nodes[East][2]
	n.Kill()
	spoilHeadsAndRestarts(n.Disk)
	c.StartNode(East, n, n.Disk)
	c.Run(20 * time.Second)
	c.WantLedger("")
}

func rivalReturns(t *testing.T, spoil func(*memfs.FS)) {
	c := StockedWithBadIndexes(t)
	old := c.Disks(East)
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	term := func() uint64 { return c.Nodes[East][0].Core.Vitals().Replicas[0].Status.RaftTerm }
	rivalTerm := term()
	c.SpoilManifestsAndFooters()
	rival := c.Disks(East)[0]
	spoil(rival)
	// How many elections a start takes is chance, and the story needs the rival's term to be used again.
	for try := 0; try == 0 || term() != rivalTerm; try++ {
		if try == 30 {
			t.Fatalf("the shard never wrote in term %d again", rivalTerm)
		}
		var copies []*memfs.FS
		for _, disk := range old {
			copies = append(copies, disk.CrashClone(memfs.Crash{}))
		}
		c.RestartWith(East, copies)
		c.Heal()
		c.Converge()
		for i := range 20 {
			c.Insist(East, Put("acme", "later", fmt.Sprint(i), ""), "")
		}
	}
	c.PutBack(c.Nodes[East][0], rival)
	c.Run(time.Minute)
	c.Converge()
	wantKept(c, "acme", map[string]string{"x": Scrambled("x")})
}

func TestAShardThatHasLostItsStateOrItsTenantsTooGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	for name, spoil := range Unloadable {
		t.Run(name, func(t *testing.T) {
			c := givenUpLongAfterADelete(t, func(c *Cluster) { spoil(c); losesAPageOfRecords(c, East, "small 150.") })
			Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[a]")
		})
	}
}

// Two replicas have lost a page. The third has it from a checkpoint that is older than one of its records.
func TestARecordThatAnOlderCheckpointLacksIsNotTakenForDeleted(t *testing.T) {
	c := StockedWithBadIndexes(t)
	c.Nodes[East][2].Kill()
	c.Run(5 * time.Second)
	c.Must(East, Put("acme", "k150x", "1", ""))
	c.PushOutOfTheRaftLog()
	c.ForgetsAfterTheSurrender(func(c *Cluster) {
		c.PushOutOfTheRaftLog()
		c.Checkpoint()
		for _, n := range c.Nodes[East][:2] {
			n.Kill()
			c.SpoilText(n, "small 150.")
		}
	}, c.AwaitSurrender)
	givesUpOnAWord(c, "acme")
	Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[a]")
}

// damagedAgain has a shard lose its state after it has given way with a hole among its records.
func damagedAgain(t *testing.T, spoil func(*Cluster)) *Cluster {
	c := StockedWithBadIndexes(t)
	c.ForgetsAfterTheSurrender(func(c *Cluster) {
		c.PushOutOfTheRaftLog()
		c.Checkpoint()
		spoil(c)
		losesAPageOfRecords(c, East, "small 150.")
	}, c.AwaitSurrender)
	c.Checkpoint()
	c.SpoilState(c.Nodes[East])
	c.StartRegion(East)
	givesUpOnAWord(c, "acme")
	return c
}

func TestAShardThatIsDamagedAgainAfterGivingWayGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	c := damagedAgain(t, Unloadable["without its tenants"])
	Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[a]")
}

// The shard can still be loaded, so it restarts and trims that before it gives way. West has none of its later incarnations.
//
// The page with its state is also the one where "a" is missing, so no byte of that delete is left, and the operator is only told.
func TestAShardThatHasLostItsStateGivesTheLedgerADeleteFromBeforeItsLastRestart(t *testing.T) {
	c := damagedAgain(t, func(c *Cluster) {
		c.Must(East, Put("acme", "k250", "", ""))
		c.PushOutOfTheRaftLog()
		c.Checkpoint()
	})
	wantKept(c, "acme", map[string]string{"k250": ""})
	Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[k250]")
	Equal(c, "that the files are kept", c.HasAlarm(East, "has kept the files of a replica"), true)
}

// losesItsPosition destroys both copies of the place that a checkpoint has in the Raft log. They name the group's members.
func losesItsPosition(c *Cluster, nodes ...*Node) {
	for _, n := range nodes {
		c.SpoilText(n, "\x12\x06east-1")
	}
}

func TestADiskThatHasLostItsStateAndItsPositionGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	c := StockedWithBadIndexes(t)
	oldEast, oldWest, n := c.Disks(East), c.Disks(West), c.Nodes[East][0]
	c.Must(East, Put("acme", "k250", "", ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	c.SpoilState([]*Node{n})
	c.SpoilText(n, "small 150.")
	losesItsPosition(c, n)
	current := n.Synced()
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.PutBack(n, current)
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[k250]")
}

// Nothing is left that tells a hole of the reassembly from a delete.
func TestReassembledKeysThatHaveLostTheirPositionFileNoFalseDelete(t *testing.T) {
	c := StockedWithBadIndexes(t)
	c.ForgetsAfterTheSurrender(func(c *Cluster) {
		c.PushOutOfTheRaftLog()
		c.Checkpoint()
		losesAPageOfRecords(c, East, "small 150.")
	}, c.AwaitSurrender)
	c.Checkpoint()
	c.SpoilState(c.Nodes[East])
	losesItsPosition(c, c.Nodes[East]...)
	c.StartRegion(East)
	givesUpOnAWord(c, "acme")
	Equal(c, "the number of false deletes", len(slices.DeleteFunc(c.FiledDeletes(), func(key string) bool { return key == "a" })), 0)
	Equal(c, "that the files are kept", c.HasAlarm(East, "has kept the files of a replica"), true)
}

// Only the keys themselves still say that they were reassembled.
func TestReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete(t *testing.T) {
	reassembledKeysFileNoFalseDelete(t, func(_ *Cluster, n *Node, before *memfs.FS) { spoilHeadsSince(before, n.Disk) })
}

func TestReassembledKeysThatOnlyTheLogKnowsForSuchFileNoFalseDelete(t *testing.T) {
	reassembledKeysFileNoFalseDelete(t, func(c *Cluster, n *Node, _ *memfs.FS) { c.SpoilText(n, "reassembled") })
}

// Only the mark on each page of their index says so.
func TestReassembledKeysThatHaveLostEveryTraceOfThatFileNoFalseDelete(t *testing.T) {
	reassembledKeysFileNoFalseDelete(t, func(c *Cluster, n *Node, before *memfs.FS) {
		spoilHeadsSince(before, n.Disk)
		c.SpoilText(n, "reassembled")
	})
}

// reassembledKeysFileNoFalseDelete destroys their state and their position, and then more. It gives spoil each disk as it was before the reassembly.
func reassembledKeysFileNoFalseDelete(t *testing.T, spoil func(c *Cluster, n *Node, before *memfs.FS)) {
	c := StockedWithBadIndexes(t)
	var before []*memfs.FS
	c.ForgetsAfterTheSurrender(func(c *Cluster) {
		c.PushOutOfTheRaftLog()
		c.Checkpoint()
		losesAPageOfRecords(c, East, "small 150.")
		before = c.Disks(East)
	}, c.AwaitSurrender)
	c.Checkpoint()
	c.SpoilState(c.Nodes[East])
	losesItsPosition(c, c.Nodes[East]...)
	for i, n := range c.Nodes[East] {
		spoil(c, n, before[i])
	}
	c.StartRegion(East)
	givesUpOnAWord(c, "acme")
	Equal(c, "the number of false deletes", len(slices.DeleteFunc(c.FiledDeletes(), func(key string) bool { return key == "a" })), 0)
}

// Their last checkpoint is the reassembly itself, from before the marker was applied.
func TestNewlyReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete(t *testing.T) {
	c := StockedWithBadIndexes(t)
	old := c.Disks(West)
	c.PutEach("f")
	c.Must(East, Put("acme", "a", "", ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	losesAPageOfRecords(c, East, "small 150.")
	before := c.Disks(East)
	c.StartRegion(East)
	c.AwaitSurrender()
	c.SpoilState(c.Nodes[East])
	losesItsPosition(c, c.Nodes[East]...)
	for i, n := range c.Nodes[East] {
		spoilHeadsSince(before[i], n.Disk)
	}
	c.RestartWith(West, old)
	c.StartRegion(East)
	givesUpOnAWord(c, "acme")
	Equal(c, "the number of false deletes", len(slices.DeleteFunc(c.FiledDeletes(), func(key string) bool { return key == "a" })), 0)
}

// spoilHeadsSince damages those heads of shard 0 in a disk's Raft log that an earlier copy of the disk lacks.
func spoilHeadsSince(earlier, disk *memfs.FS) {
	const header, head = 12, 3
	eachHead := func(disk *memfs.FS, do func(record []byte)) {
		names, _ := disk.List(LogFolder)
		for _, name := range names {
			_ = disk.Spoil(LogFolder+name, func(data []byte) {
				for len(data) > header+1 {
					end := min(len(data), header+int(binary.LittleEndian.Uint32(data[8:])))
					if data[header] == head && data[header+1] == 0 {
						do(data[:end])
					}
					data = data[end:]
				}
			})
		}
	}
	had := map[string]bool{}
	eachHead(earlier, func(record []byte) { had[string(record)] = true })
	eachHead(disk, func(record []byte) {
		if !had[string(record)] {
			record[0] ^= 1
		}
	})
}

// The others have dropped those entries from their logs, so the replica has nothing to compare its own with.
func TestEntriesWithNoRestartIDAreNotFiledIfTheirReplicaCatchesUpByASnapshot(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.RestartWith(East, c.Disks(East)) // which lists a possible loss
	c.Converge()
	c.Insist(East, Put("acme", "a", "1", ""), "")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "refused", Scrambled("refused"), ""), "*"))
	c.Converge()
	n := c.Nodes[East][2]
	n.Kill()
	spoilHeadsAndRestarts(n.Disk)
	c.Run(5 * time.Second)
	c.PushOutOfTheRaftLog()
	c.StartNode(East, n, n.Disk)
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "the refused writes in the ledger", len(c.ItemsFor("refused")), 0)
}

// The damage ends inside the refused write's entry, which the checkpoint has replaced. No head before it is left to name its history.
func TestDamageToTheStartOfARaftLogFilesNoRefusedWrite(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
	c.Create("acme", East)
	c.RestartWith(East, c.Disks(East)) // which lists a possible loss
	c.Converge()
	c.Insist(East, Put("acme", "a", "1", ""), "")
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "refused", Scrambled("refused"), ""), "*"))
	c.Converge()
	c.Checkpoint()
	n := c.Nodes[East][2]
	n.Kill()
	spoilLogUpTo(n.Disk, "refused")
	c.StartNode(East, n, n.Disk)
	c.Run(20 * time.Second)
	c.WantLedger("")
}

// spoilLogUpTo damages the checksum of each of shard 0's heads and entries in a Raft log, as far as the first that holds a text.
func spoilLogUpTo(disk *memfs.FS, text string) {
	const header, entry, head = 12, 2, 3
	names, _ := disk.List(LogFolder)
	slices.Sort(names)
	reached := false
	for _, name := range names {
		_ = disk.Spoil(LogFolder+name, func(data []byte) {
			for !reached && len(data) > header+1 {
				end := min(len(data), header+int(binary.LittleEndian.Uint32(data[8:])))
				if (data[header] == head || data[header] == entry) && data[header+1] == 0 {
					data[0] ^= 1
				}
				reached, data = bytes.Contains(data[:end], []byte(text)), data[end:]
			}
		})
	}
}

// Nobody answers the replica that asks for what its gap lacks.
func TestAReplicaWithAGapIsCountedAsBehind(t *testing.T) {
	for name, spoil := range map[string]func(*Cluster, *Node){
		"an entry is damaged":   func(c *Cluster, n *Node) { c.SpoilIn(n, LogFolder, "b", func([]byte) bool { return true }) },
		"every head is damaged": func(_ *Cluster, n *Node) { spoilHeadsAndRestarts(n.Disk) },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
			c.Create("acme", East)
			c.RestartWith(East, c.Disks(East))
			c.Converge()
			for _, key := range Stock {
				c.Insist(East, Put("acme", key, Scrambled(key), ""), "")
			}
			c.Converge()
			n := c.Nodes[East][2]
			n.Kill()
			spoil(c, n)
			c.Starve(n, machine.TopicGap)
			c.StartNode(East, n, n.Disk)
			c.Run(4 * time.Second)
			for range 20 {
				Equal(c, "readiness", n.Core.Ready(), false)
				Equal(c, "that the status counts a replica as behind", c.Status(East).CopiesBehind > 0, true)
				c.Run(time.Second)
			}
			c.Heal()
			c.Eventually("it is ready again", n.Core.Ready)
		})
	}
}
