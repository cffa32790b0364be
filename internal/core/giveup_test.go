package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories a shard is damaged on all of East's replicas, and West lacks some of its writes.

const asksForAWordOnDamage = "`homeport vouch damage --region east`"

func vouchForDamage() *pb.Request {
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "damage", AcceptRisk: true}}}
}

// givesUpOnAWord demands that the shard waits and names the word, whatever else is vouched for, and that one word ends the wait.
func (c *cluster) givesUpOnAWord(tenant string) {
	c.Helper()
	c.must(east, &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "disks", AcceptRisk: true}}})
	c.must(west, vouchForDamage())
	c.Run(time.Minute)
	equal(c, "that the status names the word", c.hasAlarm(east, asksForAWordOnDamage), true)
	c.must(east, vouchForDamage())
	c.Run(2 * time.Minute)
	c.converge()
	equal(c, "that the status still names the word", c.hasAlarm(east, asksForAWordOnDamage), false)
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
			if !filed[[2]string{key, document}] && string(c.do(region, get(tenant, key, "")).GetGet().GetValue()) != document {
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
				c.wantKept("acme", map[string]string{"f": scrambled("new f"), "e": scrambled("e")})
				equal(c, "that the files, which alone show the delete, are kept", c.hasAlarm(east, "has kept the files of a replica"), true)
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
