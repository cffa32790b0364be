package core_test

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
)

// In these stories a shard is damaged on all of East's replicas, and West lacks some of its writes.

func vouchForDamage() *pb.Request {
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "damage", AcceptRisk: true}}}
}

// givesUpOnAWord demands that the shard waits and names the word, whatever else is vouched for, and that one word ends the wait.
func (c *cluster) givesUpOnAWord(tenant string) {
	c.Helper()
	c.must(east, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "disks", AcceptRisk: true}}})
	c.must(west, vouchForDamage())
	c.Run(time.Minute)
	equal(c, "that the status names the word", c.waitsFor(east, pb.WaitDamaged), true)
	c.must(east, vouchForDamage())
	c.Run(2 * time.Minute)
	c.converge()
	equal(c, "that the status still names the word", c.waitsFor(east, pb.WaitDamaged), false)
	equal(c, "that some writes are yet to be filed", c.hasAlarm(east, "may have the only copy of writes to shard"), false)
	equal(c, "that a possible loss is listed", len(c.losses(east)) > 0, true)
	if tenant != "" {
		c.insist(east, put(tenant, "after", "1", ""), "")
	}
}

// wantKept demands that both regions have each record as given, or else an open item that makes it so. No document stands for a delete.
func (c *cluster) wantKept(tenant string, records map[string]string) {
	c.Helper()
	for _, region := range []pb.Region{east, west} {
		filed := map[[2]string]bool{}
		for _, item := range wholeLedger(c, region) {
			for _, op := range item.Ops {
				filed[[2]string{op.Key, string(op.Value)}] = filed[[2]string{op.Key, string(op.Value)}] || item.Tenant == tenant
			}
		}
		for key, document := range records {
			if filed[[2]string{key, document}] {
				continue
			}
			r := c.do(region, get(tenant, key, ""))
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
	for name, spoil := range unloadable {
		for _, emptied := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", West's disks are empty: ", emptied), func(t *testing.T) {
				c := stockedWithBadIndexes(t)
				c.forgetsAfterTheSurrender(spoil, c.awaitSurrender)
				tenant := "acme"
				if emptied {
					c.restartWith(west, nil)
					tenant = ""
				}
				c.Run(time.Minute)
				for _, region := range []pb.Region{east, west} {
					if code := c.do(region, get("acme", "f", "")).GetError().GetCode(); code != pb.Code_CODE_FENCED && code != pb.Code_CODE_UNAVAILABLE {
						c.Fatalf("%s answered a read with %v", region.Name(), code)
					}
				}
				c.givesUpOnAWord(tenant)
				c.wantKept("acme", map[string]string{"f": scrambled("new f"), "e": scrambled("e"), "a": ""})
				equal(c, "that the files are kept", c.hasAlarm(east, "has kept the files of a replica"), true)
			})
		}
	}
}

// unmergeable has every page sound on some replica of East, but the older one needs its lost page to reach the other's checkpoint.
// West is too far behind to re-seed it.
func unmergeable(t *testing.T) (c *cluster, sound []*memfs.FS) {
	c = survivorOfALongAbsence(t)
	older, newer := c.nodes[east][0], c.nodes[east][1]
	older.kill()
	c.Run(3 * time.Second)
	c.must(east, put("acme", "k0", "1", ""))
	c.checkpoint()
	c.startNode(east, older, older.disk) // Its log catches up, and it makes no checkpoint.
	c.Run(3 * time.Second)
	sound = c.disks(east)
	c.kill(east)
	c.spoilText(older, smallDocument(0))
	c.spoilText(newer, smallDocument(749))
	c.spoilShardZero(c.nodes[east][2], func(_ string, data []byte) { clear(data) })
	c.start(east)
	c.start(west)
	c.Run(time.Minute)
	return c, sound
}

func TestReplicasThatCannotBeMergedGiveEveryRecordToTheLedgerAtAWord(t *testing.T) {
	c, _ := unmergeable(t)
	c.givesUpOnAWord("acme")
	records := map[string]string{"gone": "", "k0": "1"}
	for i := 1; i < smallWrites; i++ {
		records[fmt.Sprint("k", i)] = smallDocument(i)
	}
	for i := range 200 {
		records[fmt.Sprint("c", i)] = noise(i, 1000)
	}
	c.wantKept("acme", records)
	c.wantKept("newco", map[string]string{"k": "1"})
	equal(c, "that the files are kept", c.hasAlarm(east, "has kept the files of a replica"), true)
}

func TestReplicasThatCannotBeMergedLoseNothingIfSounderDisksCome(t *testing.T) {
	c, sound := unmergeable(t)
	c.keepsAll(sound)
	c.readsEverywhere(west, "k749", smallDocument(749))
	equal(c, "the number of stranded writes", len(c.ledger(west)), 0)
}

// West could re-seed East once the link heals, and East's shard serves meanwhile.
func TestAWordOnDamageGivesUpNoShardThatDoesNotWaitForIt(t *testing.T) {
	c := stockedWithBadIndexes(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.kill(east)
	c.spoilEverywhere("e", east)
	c.start(east)
	c.Run(time.Minute)
	c.must(east, vouchForDamage())
	c.heal()
	c.Run(time.Minute)
	c.converge()
	c.wantInForceOrFiled(west, "acme", "x")
}

// The replica that missed the word has all the shard's state, so the others take it from there, and the shard waits as before.
func TestAWordOnDamageThatOneNodeMissedCanBeGivenAgain(t *testing.T) {
	c := stockedWithBadIndexes(t)
	c.forgetsAfterTheSurrender(unloadable["without its state"], c.awaitSurrender)
	away := c.nodes[east][0]
	away.crash()
	c.doAt(c.nodes[east][1], vouchForDamage())
	c.Run(5 * time.Second)
	c.startNode(east, away, away.disk)
	c.Run(time.Minute)
	c.givesUpOnAWord("acme")
	c.wantKept("acme", map[string]string{"f": scrambled("new f")})
}

// givenUpLongAfterADelete gives the word for a shard that has given way. No log has the delete of "a" any more, and West has forgotten it.
func givenUpLongAfterADelete(t *testing.T, spoil func(*cluster)) *cluster {
	c := stockedWithBadIndexes(t)
	c.forgetsAfterTheSurrender(func(c *cluster) {
		c.pushOutOfTheRaftLog()
		c.checkpoint()
		spoil(c)
	}, c.awaitSurrender)
	c.givesUpOnAWord("acme")
	return c
}

func (c *cluster) losesAPageOfRecords(region pb.Region, text string) {
	for _, n := range c.nodes[region] {
		n.kill()
		c.spoilText(n, text)
	}
}

func (c *cluster) filedDeletes() (keys []string) {
	for _, item := range wholeLedger(c, west) {
		for _, op := range item.Ops {
			if len(op.Value) == 0 {
				keys = append(keys, op.Key)
			}
		}
	}
	return keys
}

func TestAShardThatHasGivenWayGivesTheLedgerADeleteThatNoLogHas(t *testing.T) {
	c := givenUpLongAfterADelete(t, unloadable["without its state"])
	equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[a]")
}

func TestARecordThatLayInAHoleIsNotTakenForDeleted(t *testing.T) {
	c := givenUpLongAfterADelete(t, func(c *cluster) { c.losesAPageOfRecords(east, "small 150.") })
	equal(c, "the number of false deletes", len(slices.DeleteFunc(c.filedDeletes(), func(key string) bool { return key == "a" })), 0)
	c.readsEverywhere(west, "k150", `"small 150."`)
}

// The hole is among the tenant's other records.
func TestAShardThatHasGivenWayGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	c := givenUpLongAfterADelete(t, func(c *cluster) { c.losesAPageOfRecords(east, "small 150.") })
	c.wantKept("acme", map[string]string{"a": ""})
}

// damagedInBothRegions has all six replicas lose a page without which the shard cannot be loaded.
func damagedInBothRegions(t *testing.T) *cluster {
	c := stockedWithBadIndexes(t)
	c.losesAPageOfRecords(east, "small 100.")
	c.losesAPageOfRecords(west, "small 100.")
	c.start(east)
	c.start(west)
	c.Run(time.Minute)
	return c
}

func TestAShardThatIsStoppedInBothRegionsGoesOnAtAWord(t *testing.T) {
	c := damagedInBothRegions(t)
	c.must(east, vouchForDamage())
	c.must(west, vouchForDamage())
	c.Run(2 * time.Minute)
	equal(c, "that the shard is still stopped", c.hasAlarm(east, "keeps its replica of shard 0 from applying writes"), false)
}

// Each region has lost a record that the other can read. The operator gives only the words that the status names.
func TestAShardThatIsStoppedInBothRegionsGivesTheLedgerWhatEitherCanRead(t *testing.T) {
	for name, spoil := range map[string]func(*cluster){
		"it can be loaded": func(*cluster) {},
		"it cannot":        func(c *cluster) { c.losesAPageOfRecords(east, "tacme"); c.losesAPageOfRecords(west, "tacme") },
	} {
		t.Run(name, func(t *testing.T) {
			c := stockedWithBadIndexes(t)
			c.losesAPageOfRecords(east, "small 100.")
			c.losesAPageOfRecords(west, "small 250.")
			spoil(c)
			c.start(east)
			c.start(west)
			c.Run(time.Minute)
			for _, region := range []pb.Region{east, west} {
				equal(c, "that the status names the word", c.waitsFor(region, pb.WaitDamaged), true)
				c.must(region, vouchForDamage())
				c.Run(time.Minute)
			}
			c.converge()
			equal(c, "that a possible loss is listed", len(c.losses(east)) > 0, true)
			records := map[string]string{}
			for i := range 300 {
				records[fmt.Sprint("k", i)] = fmt.Sprintf(`"small %d."`, i)
			}
			c.wantKept("acme", records)
			c.insist(east, creation("newco", east), "")
		})
	}
}

// West may be sound for all that East can tell.
func TestAWordOnDamageGivesUpNoShardWhosePeerShardIsCutOff(t *testing.T) {
	c := damagedInBothRegions(t)
	c.cut()
	c.Run(time.Minute)
	equal(c, "that the status names the word", c.waitsFor(east, pb.WaitDamaged), false)
}

// The operator empties West's disks first. West never hears of East's logs, so no re-seed lists the loss.
func TestAnOperatorCanGiveUpAShardThatIsStoppedInBothRegions(t *testing.T) {
	c := damagedInBothRegions(t)
	c.restartWith(west, nil)
	c.givesUpOnAWord("")
	c.wantKept("acme", map[string]string{"k299": `"small 299."`, "k5": `"small 5."`})
}

// West never hears of East's logs, and East's files are all zeros.
func TestALossIsListedThoughNeitherRegionHasAnythingOfAShardThatIsGivenUp(t *testing.T) {
	c := oneShard(t)
	c.must(east, put("acme", "e", scrambled("e"), ""))
	c.pushOutOfTheRaftLog()
	c.kill(east)
	for _, n := range c.nodes[east] {
		c.spoilShardZero(n, func(_ string, data []byte) { clear(data) })
	}
	c.restartWith(west, nil)
	c.start(east)
	c.givesUpOnAWord("")
}

// West's last writes have crossed the link, and are only in East's Raft logs. So is one of East's own.
func TestAShardThatIsGivenUpGivesTheLedgerTheWritesOfItsRaftLog(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		for restarts := range 2 {
			t.Run(fmt.Sprint("West's disks are empty: ", emptied, ", restarts: ", restarts), func(t *testing.T) {
				c := stockedWithBadIndexes(t)
				c.create("zeta", west)
				c.converge()
				for range restarts {
					c.restartWith(east, c.disks(east))
					c.converge()
				}
				old := c.disks(west)
				c.pushOutOfTheRaftLog()
				c.checkpoint()
				for _, key := range []string{"x", "y"} {
					c.must(west, put("zeta", key, scrambled(key), ""))
					c.must(east, put("acme", key, scrambled(key), ""))
					c.converge()
				}
				c.spoilManifestsAndFooters()
				if emptied {
					old = nil
				}
				c.restartWith(west, old)
				c.start(east)
				c.givesUpOnAWord("")
				for _, tenant := range []string{"acme", "zeta"} {
					c.wantKept(tenant, map[string]string{"x": scrambled("x"), "y": scrambled("y")})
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
	names, _ := disk.List(logFolder)
	for _, name := range names {
		_ = disk.Spoil(logFolder+name, func(data []byte) {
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
	c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
	c.create("acme", east)
	c.restartWith(east, c.disks(east)) // which lists a possible loss
	c.converge()
	c.insist(east, put("acme", "a", "1", ""), "")
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "refused", scrambled("refused"), ""), "*"))
	c.converge()
	n := c.nodes[east][2]
	n.kill()
	spoilHeadsAndRestarts(n.disk)
	c.startNode(east, n, n.disk)
	c.Run(20 * time.Second)
	c.wantLedger("")
}

func rivalReturns(t *testing.T, spoil func(*memfs.FS)) {
	c := stockedWithBadIndexes(t)
	old := c.disks(east)
	c.restartWith(east, c.disks(east))
	c.converge()
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	term := func() uint64 { return c.nodes[east][0].core.Vitals().Replicas[0].Status.RaftTerm }
	rivalTerm := term()
	c.spoilManifestsAndFooters()
	rival := c.disks(east)[0]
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
		c.restartWith(east, copies)
		c.heal()
		c.converge()
		for i := range 20 {
			c.insist(east, put("acme", "later", fmt.Sprint(i), ""), "")
		}
	}
	c.putBack(c.nodes[east][0], rival)
	c.Run(time.Minute)
	c.converge()
	c.wantKept("acme", map[string]string{"x": scrambled("x")})
}

func TestAShardThatHasLostItsStateOrItsTenantsTooGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	for name, spoil := range unloadable {
		t.Run(name, func(t *testing.T) {
			c := givenUpLongAfterADelete(t, func(c *cluster) { spoil(c); c.losesAPageOfRecords(east, "small 150.") })
			equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[a]")
		})
	}
}

// Two replicas have lost a page. The third has it from a checkpoint that is older than one of its records.
func TestARecordThatAnOlderCheckpointLacksIsNotTakenForDeleted(t *testing.T) {
	c := stockedWithBadIndexes(t)
	c.nodes[east][2].kill()
	c.Run(5 * time.Second)
	c.must(east, put("acme", "k150x", "1", ""))
	c.pushOutOfTheRaftLog()
	c.forgetsAfterTheSurrender(func(c *cluster) {
		c.pushOutOfTheRaftLog()
		c.checkpoint()
		for _, n := range c.nodes[east][:2] {
			n.kill()
			c.spoilText(n, "small 150.")
		}
	}, c.awaitSurrender)
	c.givesUpOnAWord("acme")
	equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[a]")
}

// damagedAgain has a shard lose its state after it has given way with a hole among its records.
func damagedAgain(t *testing.T, spoil func(*cluster)) *cluster {
	c := stockedWithBadIndexes(t)
	c.forgetsAfterTheSurrender(func(c *cluster) {
		c.pushOutOfTheRaftLog()
		c.checkpoint()
		spoil(c)
		c.losesAPageOfRecords(east, "small 150.")
	}, c.awaitSurrender)
	c.checkpoint()
	c.spoilState(c.nodes[east])
	c.start(east)
	c.givesUpOnAWord("acme")
	return c
}

func TestAShardThatIsDamagedAgainAfterGivingWayGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	c := damagedAgain(t, unloadable["without its tenants"])
	equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[a]")
}

// The shard can still be loaded, so it restarts and trims that before it gives way. West has none of its later incarnations.
//
// The page with its state is also the one where "a" is missing, so no byte of that delete is left, and the operator is only told.
func TestAShardThatHasLostItsStateGivesTheLedgerADeleteFromBeforeItsLastRestart(t *testing.T) {
	c := damagedAgain(t, func(c *cluster) {
		c.must(east, put("acme", "k250", "", ""))
		c.pushOutOfTheRaftLog()
		c.checkpoint()
	})
	c.wantKept("acme", map[string]string{"k250": ""})
	equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[k250]")
	equal(c, "that the files are kept", c.hasAlarm(east, "has kept the files of a replica"), true)
}

// losesItsPosition destroys both copies of the place that a checkpoint has in the Raft log. They name the group's members.
func (c *cluster) losesItsPosition(nodes ...*node) {
	for _, n := range nodes {
		c.spoilText(n, "\x12\x06east-1")
	}
}

func TestADiskThatHasLostItsStateAndItsPositionGivesTheLedgerADeleteBesideAHole(t *testing.T) {
	c := stockedWithBadIndexes(t)
	oldEast, oldWest, n := c.disks(east), c.disks(west), c.nodes[east][0]
	c.must(east, put("acme", "k250", "", ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	c.spoilState([]*node{n})
	c.spoilText(n, "small 150.")
	c.losesItsPosition(n)
	current := n.synced()
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.putBack(n, current)
	c.Run(time.Minute)
	c.converge()
	equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[k250]")
}

// Nothing is left that tells a hole of the reassembly from a delete.
func TestReassembledKeysThatHaveLostTheirPositionFileNoFalseDelete(t *testing.T) {
	c := stockedWithBadIndexes(t)
	c.forgetsAfterTheSurrender(func(c *cluster) {
		c.pushOutOfTheRaftLog()
		c.checkpoint()
		c.losesAPageOfRecords(east, "small 150.")
	}, c.awaitSurrender)
	c.checkpoint()
	c.spoilState(c.nodes[east])
	c.losesItsPosition(c.nodes[east]...)
	c.start(east)
	c.givesUpOnAWord("acme")
	equal(c, "the number of false deletes", len(slices.DeleteFunc(c.filedDeletes(), func(key string) bool { return key == "a" })), 0)
	equal(c, "that the files are kept", c.hasAlarm(east, "has kept the files of a replica"), true)
}

// Only the keys themselves still say that they were reassembled.
func TestReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete(t *testing.T) {
	reassembledKeysFileNoFalseDelete(t, func(_ *cluster, n *node, before *memfs.FS) { spoilHeadsSince(before, n.disk) })
}

func TestReassembledKeysThatOnlyTheLogKnowsForSuchFileNoFalseDelete(t *testing.T) {
	reassembledKeysFileNoFalseDelete(t, func(c *cluster, n *node, _ *memfs.FS) { c.spoilText(n, "reassembled") })
}

// Only the mark on each page of their index says so.
func TestReassembledKeysThatHaveLostEveryTraceOfThatFileNoFalseDelete(t *testing.T) {
	reassembledKeysFileNoFalseDelete(t, func(c *cluster, n *node, before *memfs.FS) {
		spoilHeadsSince(before, n.disk)
		c.spoilText(n, "reassembled")
	})
}

// reassembledKeysFileNoFalseDelete destroys their state and their position, and then more. It gives spoil each disk as it was before the reassembly.
func reassembledKeysFileNoFalseDelete(t *testing.T, spoil func(c *cluster, n *node, before *memfs.FS)) {
	c := stockedWithBadIndexes(t)
	var before []*memfs.FS
	c.forgetsAfterTheSurrender(func(c *cluster) {
		c.pushOutOfTheRaftLog()
		c.checkpoint()
		c.losesAPageOfRecords(east, "small 150.")
		before = c.disks(east)
	}, c.awaitSurrender)
	c.checkpoint()
	c.spoilState(c.nodes[east])
	c.losesItsPosition(c.nodes[east]...)
	for i, n := range c.nodes[east] {
		spoil(c, n, before[i])
	}
	c.start(east)
	c.givesUpOnAWord("acme")
	equal(c, "the number of false deletes", len(slices.DeleteFunc(c.filedDeletes(), func(key string) bool { return key == "a" })), 0)
}

// Their last checkpoint is the reassembly itself, from before the marker was applied.
func TestNewlyReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete(t *testing.T) {
	c := stockedWithBadIndexes(t)
	old := c.disks(west)
	c.putEach("f")
	c.must(east, put("acme", "a", "", ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	c.losesAPageOfRecords(east, "small 150.")
	before := c.disks(east)
	c.start(east)
	c.awaitSurrender()
	c.spoilState(c.nodes[east])
	c.losesItsPosition(c.nodes[east]...)
	for i, n := range c.nodes[east] {
		spoilHeadsSince(before[i], n.disk)
	}
	c.restartWith(west, old)
	c.start(east)
	c.givesUpOnAWord("acme")
	equal(c, "the number of false deletes", len(slices.DeleteFunc(c.filedDeletes(), func(key string) bool { return key == "a" })), 0)
}

// spoilHeadsSince damages those heads of shard 0 in a disk's Raft log that an earlier copy of the disk lacks.
func spoilHeadsSince(earlier, disk *memfs.FS) {
	const header, head = 12, 3
	eachHead := func(disk *memfs.FS, do func(record []byte)) {
		names, _ := disk.List(logFolder)
		for _, name := range names {
			_ = disk.Spoil(logFolder+name, func(data []byte) {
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
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.restartWith(east, c.disks(east)) // which lists a possible loss
	c.converge()
	c.insist(east, put("acme", "a", "1", ""), "")
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "refused", scrambled("refused"), ""), "*"))
	c.converge()
	n := c.nodes[east][2]
	n.kill()
	spoilHeadsAndRestarts(n.disk)
	c.Run(5 * time.Second)
	c.pushOutOfTheRaftLog()
	c.startNode(east, n, n.disk)
	c.Run(time.Minute)
	c.converge()
	equal(c, "the refused writes in the ledger", len(c.itemsFor("refused")), 0)
}

// The damage ends inside the refused write's entry, which the checkpoint has replaced. No head before it is left to name its history.
func TestDamageToTheStartOfARaftLogFilesNoRefusedWrite(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
	c.create("acme", east)
	c.restartWith(east, c.disks(east)) // which lists a possible loss
	c.converge()
	c.insist(east, put("acme", "a", "1", ""), "")
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "refused", scrambled("refused"), ""), "*"))
	c.converge()
	c.checkpoint()
	n := c.nodes[east][2]
	n.kill()
	spoilLogUpTo(n.disk, "refused")
	c.startNode(east, n, n.disk)
	c.Run(20 * time.Second)
	c.wantLedger("")
}

// spoilLogUpTo damages the checksum of each of shard 0's heads and entries in a Raft log, as far as the first that holds a text.
func spoilLogUpTo(disk *memfs.FS, text string) {
	const header, entry, head = 12, 2, 3
	names, _ := disk.List(logFolder)
	slices.Sort(names)
	reached := false
	for _, name := range names {
		_ = disk.Spoil(logFolder+name, func(data []byte) {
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
	for name, spoil := range map[string]func(*cluster, *node){
		"an entry is damaged":   func(c *cluster, n *node) { c.spoilIn(n, logFolder, "b", func([]byte) bool { return true }) },
		"every head is damaged": func(_ *cluster, n *node) { spoilHeadsAndRestarts(n.disk) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 })
			c.create("acme", east)
			c.restartWith(east, c.disks(east))
			c.converge()
			for _, key := range stock {
				c.insist(east, put("acme", key, scrambled(key), ""), "")
			}
			c.converge()
			n := c.nodes[east][2]
			n.kill()
			spoil(c, n)
			c.starve(n, machine.TopicGap)
			c.startNode(east, n, n.disk)
			c.Run(4 * time.Second)
			for range 20 {
				equal(c, "readiness", n.core.Ready(), false)
				equal(c, "that the status counts a replica as behind", c.status(east).CopiesBehind > 0, true)
				c.Run(time.Second)
			}
			c.heal()
			c.eventually("it is ready again", n.core.Ready)
		})
	}
}
