package core_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories damage stops a shard on all three replicas in East, and no operator comes.

// putEach writes some new records in East, and returns their tokens by key.
func (c *cluster) putEach(keys ...string) map[string]string {
	c.Helper()
	tokens := map[string]string{}
	for _, key := range keys {
		tokens[key] = c.must(east, put("acme", key, scrambled("new "+key), "")).GetCommit().Token
	}
	return tokens
}

// filed returns the tokens of the ledger's writes by key, and demands that each is one of putEach and is there once.
func (c *cluster) filed() map[string]string {
	c.Helper()
	tokens := map[string]string{}
	for _, item := range c.ledger(west) {
		if op := item.Ops[0]; string(op.Value) != scrambled("new "+op.Key) || tokens[op.Key] != "" {
			c.Fatalf("the ledger has %v", item)
		}
		tokens[item.Ops[0].Key] = item.Token
	}
	return tokens
}

// healsItself waits for West to re-seed the shard, and demands that a loss is listed and that all works again.
func (c *cluster) healsItself() {
	c.Helper()
	c.heal()
	c.awaitOwner("acme", west)
	c.converge()
	if !slices.ContainsFunc(c.losses(east), func(l *pb.Loss) bool { return l.Cause == "reseed" }) {
		c.Fatal("no loss is listed")
	}
	c.readsEverywhere(east, "e", scrambled("e"))
	c.insist(east, put("acme", "after", "1", ""), "")
	c.restartInTurn(east)
	c.converge()
	c.eventually("no damage is left", c.undamaged)
}

func ofShardZero(name string) bool {
	return strings.HasPrefix(name, "0-") || name == "MANIFEST-0" || name == "MANIFEST-0.mirror"
}

func (c *cluster) spoilShardZero(n *node, damage func(name string, data []byte)) {
	c.Helper()
	names, _ := n.disk.List(storeFolder)
	for _, name := range names {
		if ofShardZero(name) {
			if err := n.disk.Spoil(storeFolder+name, func(data []byte) { damage(name, data) }); err != nil {
				c.Fatal(err)
			}
		}
	}
}

// spoilText flips a bit wherever shard 0's files on a node have a text, mirrors included.
func (c *cluster) spoilText(n *node, text string) {
	c.Helper()
	found := false
	c.spoilShardZero(n, func(_ string, data []byte) {
		for i := range data {
			if bytes.HasPrefix(data[i:], []byte(text)) {
				data[i+len(text)/2], found = data[i+len(text)/2]^1, true
			}
		}
	})
	if !found {
		c.Fatalf("%s does not have %q", n.name, text)
	}
}

// The write over "a" was acknowledged, so it cannot be made void, and after the restart no replica can apply it again.
func TestWritesBehindALostValueReachTheLedgerWithTheirTokens(t *testing.T) {
	c := stocked(t)
	c.putEach("a", "sent")
	c.converge()
	c.cut()
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "a", `"refused"`, ""), "other"))
	unsent := c.putEach("a", "x", "y")
	c.kill(east)
	c.spoilEverywhere("a", east, west)
	c.start(east)
	c.healsItself()
	equal(c, "the ledger", fmt.Sprint(c.filed()), fmt.Sprint(unsent))
	c.readsEverywhere(east, "sent", scrambled("new sent"))
}

// Nothing says whether the condition was met, so no later write is sure of its offset, nor of the ETag that the next one names.
func TestWritesBehindAConditionOnALostValueReachTheLedger(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "a", `"refused"`, ""), "other"))
	made := c.must(east, put("acme", "x", "0", "")).GetCommit()
	for i := range 3 {
		made = c.must(east, conditionally(put("acme", "x", fmt.Sprint(i+1), ""), made.Etag)).GetCommit()
	}
	c.kill(east)
	c.spoilEverywhere("a", east, west)
	c.start(east)
	c.heal()
	c.expect(pb.Code_CODE_UNAVAILABLE, west, get("acme", "a", ""))
	c.awaitOwner("acme", west)
	c.eventually("the re-seed", func() bool { return c.atRest(east) && c.atRest(west) && c.status(west).StrandedOpen > 0 })
	var filed []string
	for _, item := range c.ledger(west) {
		filed = append(filed, fmt.Sprintf("%s %v", item.Ops[0].Value, item.OutcomeUnknown))
	}
	equal(c, "the ledger", strings.Join(filed, ", "), `"refused" true, 0 true, 1 true, 2 true, 3 true`)
	c.expect(pb.Code_CODE_LOST, west, get("acme", "x", made.Token))
}

// Each replica has lost both copies of another page of its index. Small documents lie in those pages, as do the runs that have them.
// A page of older records is lost on all three, so no merge can make the shard whole.
func TestThreeIndexesThatAreDamagedInDifferentPagesLoseNoWrite(t *testing.T) {
	const writes = 1500
	document := func(i int) string { return scrambled(fmt.Sprint(i))[:8] + `"` }
	for turn := range 3 {
		t.Run(fmt.Sprint(turn), func(t *testing.T) {
			c := stocked(t)
			for i := range writes {
				c.must(east, put("acme", fmt.Sprint("f", i), document(writes+i), ""))
			}
			c.checkpoint()
			c.cut()
			for i := range writes {
				c.must(east, put("acme", fmt.Sprint("k", i), document(i), ""))
			}
			c.checkpoint()
			c.putEach("x")
			c.kill(east)
			for i, n := range c.nodes[east] {
				c.spoilText(n, document((i+turn)%3*(writes-1)/2))
				c.spoilText(n, document(writes+500))
			}
			c.start(east)
			c.Run(time.Minute)
			c.healsItself()
			crossed := c.tenant(west, "acme").Records - uint64(len(stock)) - 1 - writes
			equal(c, "the number of writes that crossed or are stranded", crossed+c.status(west).StrandedOpen, writes+1)
		})
	}
}

// spoilState kills some nodes, and damages the state of shard 0 on each.
func (c *cluster) spoilState(nodes []*node) {
	for _, n := range nodes {
		var tokenKey []byte
		for s := range n.core.Replicas {
			tokenKey = s.State().TokenKey
		}
		n.kill()
		c.spoilText(n, "\xb2\x04\x10"+string(tokenKey)) // as a field of the state, and not of a span
	}
}

func TestAShardWhoseStateIsLostOnEveryReplicaHandsOverItsOutbox(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.putEach("x", "y")
	c.checkpoint()
	c.putEach("z")
	c.spoilState(c.nodes[east])
	c.start(east)
	c.healsItself()
	equal(c, "the number of stranded writes", len(c.filed()), 3)
}

func TestAShardOfWhichNothingCanBeReadIsReseeded(t *testing.T) {
	for name, prefix := range map[string]string{"both manifests and the footers": "MANIFEST", "every file": ""} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(c *core.Config) { c.Shards = 1 })
			c.create("acme", east)
			c.must(east, put("acme", "e", scrambled("e"), ""))
			c.pushOutOfTheRaftLog()
			c.cut()
			c.putEach("x", "y")
			c.kill(east)
			for _, n := range c.nodes[east] {
				c.spoilShardZero(n, func(name string, data []byte) {
					if strings.HasPrefix(name, prefix) {
						clear(data)
					}
				})
				c.spoilFooters(n, 0)
			}
			c.start(east)
			c.healsItself()
			equal(c, "the number of writes that the Raft logs have given the ledger", len(c.filed()), 2)
			if !slices.ContainsFunc(c.nodes[east], func(n *node) bool { kept, _ := n.disk.List("data/copies/unindexed"); return len(kept) > 0 }) {
				t.Fatal("the segments are deleted")
			}
		})
	}
}

func TestADirectoryOfWhichNothingCanBeReadFormsAfresh(t *testing.T) {
	c := stocked(t)
	c.pushOutOfTheRaftLog()
	c.cut()
	unsent := c.putEach("x")
	c.kill(east)
	for _, n := range c.nodes[east] {
		c.spoilFooters(n, 65534)
		for _, name := range []string{"MANIFEST-65534", "MANIFEST-65534.mirror"} {
			if err := n.disk.Spoil(storeFolder+name, func(data []byte) { clear(data) }); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.start(east)
	c.heal()
	c.converge()
	if c.do(west, get("acme", "x", unsent["x"])).GetError() != nil && len(c.filed()) == 0 {
		t.Fatal("the write that had not crossed the link is lost")
	}
	c.insist(east, put("acme", "after", "1", ""), "")
	c.eventually("no damage is left", c.undamaged)
}

const fillers = 1500

// pushOutOfTheRaftLog writes so much that the log no longer reaches back to what came before.
func (c *cluster) pushOutOfTheRaftLog() {
	for i := range fillers {
		c.must(east, put("acme", "filler", "["+scrambled(fmt.Sprint("a", i))+","+scrambled(fmt.Sprint("b", i))+"]", ""))
	}
	c.checkpoint()
}

// Two replicas come back on disks from before a restart, and are erased. The third has the only log, and no store.
func TestTheKeysOfErasedReplicasAreHandedOverIfNoOthersCanBeRead(t *testing.T) {
	c := stocked(t)
	c.pushOutOfTheRaftLog()
	c.cut()
	c.putEach("x")
	c.checkpoint()
	old := c.disks(east)
	c.restartWith(east, c.disks(east))
	c.Run(5 * time.Second)
	c.checkpoint()
	disks := append(old[:2], c.disks(east)[2])
	c.kill(east)
	c.nodes[east][2].disk = disks[2]
	c.spoilShardZero(c.nodes[east][2], func(_ string, data []byte) { clear(data) })
	c.restartWith(east, disks)
	c.healsItself()
	equal(c, "the number of stranded writes", len(c.filed()), 1)
}

// Only the third replica has the writes, of which most are no longer in its Raft log. It has lost the first page of its index,
// with its applied index, its state and the start of its outbox.
func TestTheNewestKeysAreHandedOverEvenIfTheirCheckpointCannotBeTold(t *testing.T) {
	c := stocked(t)
	c.pushOutOfTheRaftLog() // so that the dictionary is older than the cut
	c.cut()
	old := c.disks(east)
	c.pushOutOfTheRaftLog()
	c.kill(east)
	c.spoilText(c.nodes[east][2], "\x12\x06east-0\x12\x06east-1") // the voters, which are kept with the applied index
	c.restartWith(east, append(old[:2], c.nodes[east][2].disk))
	c.healsItself()
	const mostInAPage = 50
	if filed := c.status(west).StrandedOpen; filed < fillers-mostInAPage || filed > fillers {
		t.Fatalf("the ledger has %d of %d writes", filed, fillers)
	}
}

// spoilManifests kills East's nodes, and damages both manifests of shard 0 on each.
func (c *cluster) spoilManifests() {
	c.kill(east)
	for _, n := range c.nodes[east] {
		c.spoilShardZero(n, func(name string, data []byte) {
			if strings.HasPrefix(name, "MANIFEST") {
				data[5] ^= 1
			}
		})
	}
}

// spoilFooters damages the end of each of a group's mirrored segments, in both files, so that they cannot stand in for its manifests.
func (c *cluster) spoilFooters(n *node, group int) {
	c.Helper()
	names, _ := n.disk.List(storeFolder)
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprint(group, "-")) && slices.Contains(names, strings.TrimSuffix(name, ".mirror")+".mirror") {
			if err := n.disk.Spoil(storeFolder+name, func(data []byte) { data[len(data)-1] ^= 1 }); err != nil {
				c.Fatal(err)
			}
		}
	}
}

// spoilManifestsAndFooters leaves nothing in East that says what the segments of shard 0 hold.
func (c *cluster) spoilManifestsAndFooters() {
	c.spoilManifests()
	for _, n := range c.nodes[east] {
		c.spoilFooters(n, 0)
	}
}

// unloadable has ways to kill East's nodes and keep all of them from loading shard 0.
var unloadable = map[string]func(*cluster){
	"without its state": func(c *cluster) { c.spoilState(c.nodes[east]) },
	"without its tenants": func(c *cluster) {
		for _, n := range c.nodes[east] {
			n.kill()
			c.spoilText(n, "tacme")
		}
	},
}

// keepsAll demands that East's shard 0 stays stopped with an alarm, and that the regions lose nothing once its disks are sound again.
func (c *cluster) keepsAll(sound []*memfs.FS) {
	c.Helper()
	c.checkpoint()
	if !c.hasAlarm(east, "keeps its replica of shard 0 from applying writes") {
		c.Fatal("the shard has given way")
	}
	c.restartWith(east, sound)
	c.converge()
}

// West is away for longer than the log's budget, so only East's records tell of a delete and of a new tenant.
func TestAShardThatCannotBeLoadedDoesNotGiveWayToARegionThatWasLongAway(t *testing.T) {
	for name, spoil := range unloadable {
		t.Run(name, func(t *testing.T) {
			c := survivorOfALongAbsence(t)
			sound := c.disks(east)
			spoil(c)
			c.start(east)
			c.start(west)
			c.keepsAll(sound)
			c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "gone", ""))
			c.readsEverywhere(west, "k150", smallDocument(150))
			c.must(west, get("newco", "k", ""))
		})
	}
}

func survivorOfALongAbsence(t *testing.T) *cluster {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes, c.LogRetention = 1, 64<<20, time.Second }, tinyBudget)
	c.attend()
	c.create("acme", east)
	c.create("zeta", west)
	c.must(east, put("acme", "gone", "1", ""))
	c.converge()
	c.kill(west)
	c.awaitOwner("zeta", east)
	c.must(east, put("acme", "gone", "", ""))
	c.must(east, creation("newco", east))
	c.must(east, put("newco", "k", "1", ""))
	c.putSmall(0, smallWrites)
	for i := range 200 {
		c.must(east, put("acme", fmt.Sprint("c", i), noise(i, 1000), ""))
		c.Run(20 * time.Millisecond)
	}
	c.checkpoint()
	c.checkpoint()
	return c
}

// West has forgotten a delete that it had confirmed, and whose entry East has trimmed. No record names that entry.
func TestAShardThatCannotBeLoadedDoesNotGiveWayToARegionOnOldDisks(t *testing.T) {
	ways := maps.Clone(unloadable)
	ways["without its manifests"] = (*cluster).spoilManifestsAndFooters
	for name, spoil := range ways {
		t.Run(name, func(t *testing.T) {
			c := stockedWithBadIndexes(t)
			old := c.disks(west)
			c.must(east, put("acme", "a", "", ""))
			c.checkpoint()
			c.checkpoint()
			sound := c.disks(east)
			spoil(c)
			c.restartWith(west, old)
			c.start(east)
			c.keepsAll(sound)
			c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "a", ""))
		})
	}
}

// forgetsAfterTheSurrender has West return on old disks just after East has given way, and returns West's current disks.
// West then lacks a put, a delete and a new tenant, whose entries East has trimmed.
func (c *cluster) forgetsAfterTheSurrender(spoil func(*cluster), wait func()) (current []*memfs.FS) {
	c.Helper()
	old := c.disks(west)
	c.putEach("f")
	c.must(east, put("acme", "a", "", ""))
	c.must(east, creation("newco", east))
	c.checkpoint()
	c.checkpoint()
	spoil(c)
	c.start(east)
	wait()
	current = c.disks(west)
	c.restartWith(west, old)
	c.checkpoint()
	if response := c.do(east, get("acme", "a", "")); response.GetError() == nil {
		c.Fatalf("East has given up its keys, and the deleted record is back: %v", response)
	}
	if !c.hasAlarm(east, "1 shards are being re-seeded from west") {
		c.Fatal("no alarm says that the shard waits")
	}
	return current
}

func TestAShardThatHasGivenWayKeepsAllIfTheOtherRegionThenForgets(t *testing.T) {
	for name, spoil := range unloadable {
		t.Run(name, func(t *testing.T) {
			c := stockedWithBadIndexes(t)
			current := c.forgetsAfterTheSurrender(spoil, c.awaitSurrender)
			if response := c.do(west, get("acme", "a", "")); response.GetError() == nil {
				t.Fatalf("West has taken over, and the deleted record is back: %v", response)
			}
			c.losesNothingOn(current)
		})
	}
}

// losesNothingOn gives West back its current disks, and demands all three writes of forgetsAfterTheSurrender in both regions.
func (c *cluster) losesNothingOn(current []*memfs.FS) {
	c.Helper()
	c.restartWith(west, current)
	c.healsItself()
	for _, region := range []pb.Region{east, west} {
		c.readsEverywhere(region, "f", scrambled("new f"))
		c.expect(pb.Code_CODE_NOT_FOUND, region, get("acme", "a", ""))
		equal(c, "the home of the new tenant", c.tenant(region, "newco").Home, east)
	}
}

func TestAShardThatIsBeingReseededKeepsAllIfTheOtherRegionThenForgets(t *testing.T) {
	c := stockedWithBadIndexes(t)
	current := c.forgetsAfterTheSurrender(unloadable["without its state"], func() {
		c.awaitEast(func(a *ownership.ShardState) bool { return a.Phase == ownership.Phase_PHASE_SALVAGING })
	})
	c.losesNothingOn(current)
}

// The operator follows docs/runbooks/damaged-data.md.
func TestAnOperatorCanGiveUpAShardWhoseWritesTheOtherRegionHasForgotten(t *testing.T) {
	givenUpByAnOperator(t).healsItself()
}

// The shard serves again before its replicas have handed over the writes that are only in their Raft logs.
func TestTheLedgerIsNotCalledCompleteWhileAReplicaHasWritesToFile(t *testing.T) {
	c := givenUpByAnOperator(t)
	c.heal()
	var first *pb.StatusResponse
	for tries := 0; !first.GetStrandedComplete() || first.State != "serving"; tries++ {
		if first = c.status(east); tries == 100_000 {
			c.Fatal("the ledger is never complete")
		}
		c.Run(time.Millisecond)
	}
	c.healsItself()
	equal(c, "open items when the ledger was called complete", first.ItemsOpen(), c.status(east).ItemsOpen())
}

func TestNoPageOfTheLedgerIsCalledCompleteWhileAReplicaHasWritesToFile(t *testing.T) {
	for name, tenant := range map[string]string{"of every tenant": "", "of one tenant": "acme"} {
		t.Run(name, func(t *testing.T) {
			c := givenUpByAnOperator(t)
			c.heal()
			page := func() *pb.ListStrandedResponse {
				request := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: tenant}}}
				return c.doAt(c.next(east), request).GetListStranded()
			}
			first := page()
			for tries := 0; !first.GetComplete(); tries++ {
				if c.Run(time.Millisecond); tries == 100_000 {
					c.Fatal("the ledger is never complete")
				}
				first = page()
			}
			c.healsItself()
			equal(c, "the items on the page that was called complete", len(first.Items), len(page().GetItems()))
		})
	}
}

func givenUpByAnOperator(t *testing.T) *cluster {
	c := stockedWithBadIndexes(t)
	c.pushOutOfTheRaftLog()
	c.forgetsAfterTheSurrender(unloadable["without its state"], c.awaitSurrender)
	c.restartWithoutShardZero()
	return c
}

func (c *cluster) restartWithoutShardZero() {
	c.Helper()
	c.kill(east)
	for _, n := range c.nodes[east] {
		names, _ := n.disk.List(storeFolder)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !ofShardZero(name) }) {
			if err := n.disk.Remove(storeFolder + name); err != nil {
				c.Fatal(err)
			}
		}
	}
	c.start(east)
}

// The operator follows docs/runbooks/damaged-data.md. The Raft log has never been trimmed, so it brings the stopped shard back.
func TestAnOperatorCanGiveUpAYoungShardByStartingOnEmptyFolders(t *testing.T) {
	c := stockedWithBadIndexes(t)
	c.forgetsAfterTheSurrender(unloadable["without its state"], c.awaitSurrender)
	c.restartWithoutShardZero()
	c.checkpoint()
	if c.do(east, get("acme", "e", "")).GetError() == nil {
		t.Fatal("moving the files aside was enough, so the runbook asks for too much")
	}
	c.restartWith(east, nil)
	c.healsItself()
	c.readsEverywhere(east, "a", scrambled("a"))
}

// The dictionary is in no log, and no write that needs it has crossed the link or is in a checkpoint.
func TestAShardDoesNotGiveWayWhileTheDictionaryOfAnUnsentWriteIsOutOfReach(t *testing.T) {
	c := oneShard(t)
	dictionary, document := c.adoptDictionary(east, "orders"), alike("a", 1)
	for range fillers {
		c.must(east, put("acme", strings.Repeat("k", 200), "", ""))
	}
	c.checkpoint()
	c.cut()
	c.putCompressed(east, dictionary, "acme", "a", document)
	sound := c.disks(east)
	c.spoilManifestsAndFooters()
	c.start(east)
	c.heal()
	c.keepsAll(sound)
	c.readsEverywhere(west, "a", document)
}

// awaitSurrender returns as soon as a replica of East has applied the marker of a reassembly.
func (c *cluster) awaitSurrender() {
	c.Helper()
	c.awaitEast(func(a *ownership.ShardState) bool { return a.Damaged })
}

func (c *cluster) awaitEast(reached func(*ownership.ShardState) bool) {
	c.Helper()
	gaveWay := func(n *node) bool {
		for s := range n.core.Replicas {
			return reached(s.ShardState())
		}
		return false
	}
	if !c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.nodes[east], gaveWay) }) {
		c.Fatal("the shard does not give way")
	}
}

// East has the only copy of the records, so it keeps what it has and waits.
func TestAStoppedShardDoesNotGiveWayToOneThatHasNothing(t *testing.T) {
	c := stocked(t)
	c.putEach("a")
	c.kill(east)
	c.spoilEverywhere("a", east)
	c.restartWith(west, nil)
	c.start(east)
	c.checkpoint()
	if !c.hasAlarm(east, "keeps its replica of shard 0 from applying writes") {
		t.Fatal("the shard has given way")
	}
	c.kill(east)
	for _, n := range c.nodes[east] {
		flipped := []byte(scrambled("a"))
		flipped[20] ^= 1
		c.spoilShardZero(n, func(_ string, data []byte) { copy(data, bytes.ReplaceAll(data, flipped, []byte(scrambled("a")))) })
	}
	c.start(east)
	c.converge()
	c.readsEverywhere(west, "b", scrambled("b"))
}

// East could hand over every entry, but an empty shard cannot take over, and a reassembled one cannot serve.
func TestAShardDoesNotGiveWayToOneThatHasNothingEvenIfItHasTrimmedNothing(t *testing.T) {
	c := oneShard(t)
	c.must(east, put("acme", "a", scrambled("a"), ""))
	c.checkpoint()
	c.putEach("a")
	sound := c.disks(east)
	c.kill(east)
	c.spoilEverywhere("a", east)
	c.restartWith(west, nil)
	c.start(east)
	c.keepsAll(sound)
}

// stockedWithBadIndexes returns a cluster whose replicas in some regions have lost a page of the index that no write needs.
func stockedWithBadIndexes(t *testing.T, regions ...pb.Region) *cluster {
	c := stocked(t)
	for i := range 300 {
		c.must(east, put("acme", fmt.Sprint("k", i), fmt.Sprintf(`"small %d."`, i), ""))
	}
	c.checkpoint()
	c.checkpoint()
	for _, region := range regions {
		for _, n := range c.nodes[region] {
			n.kill()
			c.spoilText(n, "small 150.")
		}
		c.start(region)
	}
	return c
}

func TestAShardThatStillServesIsReseededIfEveryIndexIsDamaged(t *testing.T) {
	c := stockedWithBadIndexes(t, east)
	c.healsItself()
	c.readsEverywhere(east, "k150", `"small 150."`)
}

// Neither region could send the other a snapshot, so neither may give way.
func TestShardsThatAreDamagedInBothRegionsServeWhatTheyCan(t *testing.T) {
	c := stockedWithBadIndexes(t, east, west)
	c.Run(50 * time.Second)
	for _, n := range c.everyNode() { // Reads would not show it, since the other region answers for one that has.
		for s := range n.core.Replicas {
			equal(c, "that "+n.name+" has given way", s.ShardState().Damaged, false)
		}
	}
	c.readsEverywhere(east, "a", scrambled("a"))
	c.readsEverywhere(west, "a", scrambled("a"))
}

// A re-seed would give up bytes that the disks still have.
func TestAShardWhoseDisksRefuseReadsWaitsForThem(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.putEach("x")
	c.outlastsRefusedReads()
	c.readsEverywhere(west, "x", scrambled("new x"))
}

func TestAShardWhoseDisksRefuseReadsWaitsEvenIfAllHasCrossedTheLink(t *testing.T) {
	c := stocked(t)
	c.outlastsRefusedReads()
	equal(c, "the owner", c.tenant(west, "acme").Owner, east)
}

func (c *cluster) outlastsRefusedReads() {
	failing := true
	c.checkpoint()
	c.kill(east)
	for _, n := range c.nodes[east] {
		n.fault = func(op errorfs.Op) error {
			if failing && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, storeFolder+"0-") {
				return syscall.EIO
			}
			return nil
		}
	}
	c.start(east)
	c.heal()
	c.checkpoint()
	failing = false
	c.converge()
}

// The entry of the write to "y" is gone from all three outboxes, and its record is not. Of another write nothing is left.
func TestARejoinThatMeetsALostEntryFilesWhatItsRecordsTell(t *testing.T) {
	c := stocked(t)
	c.cut()
	unsent := c.putEach("x", "gone", "y", "z")
	gone := unsent["gone"]
	delete(unsent, "gone")
	c.checkpoint()
	c.kill(east)
	c.spoilEverywhere("new gone", east)
	c.awaitOwner("acme", west)
	for _, n := range c.nodes[east] {
		c.spoilShardZero(n, func(_ string, data []byte) {
			if at := bytes.Index(data, []byte("y\x12z"+scrambled("new y"))); at >= 0 {
				clear(data[at-8 : at+60])
			}
		})
	}
	c.start(east)
	c.healsItself()
	equal(c, "the ledger", fmt.Sprint(c.filed()), fmt.Sprint(unsent))
	c.expect(pb.Code_CODE_LOST, west, get("acme", "gone", gone))
	for _, region := range []pb.Region{east, west} {
		if !slices.ContainsFunc(c.ledger(region), func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "y" && item.Incomplete }) {
			t.Fatal("a write that was made up from its records passes for the whole of it")
		}
	}
}

// The run of the outbox that has the writes is gone from all three stores. The Raft logs still have their commands.
func TestARejoinThatMeetsALostEntryFilesTheWholeWriteFromTheRaftLog(t *testing.T) {
	c := stocked(t)
	c.cut()
	mixed := put("acme", "y", scrambled("new y"), "")
	mixed.GetCommit().Ops = append(mixed.GetCommit().Ops, &pb.Op{Key: "a"})
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "b", "", "refused"), "other"))
	c.must(east, mixed)
	key := scrambled("key")[1:121] // so long that the entry does not lie in the index
	c.must(east, put("acme", "c", "", key))
	c.checkpoint()
	c.kill(east)
	c.awaitOwner("acme", west)
	for _, n := range c.nodes[east] {
		c.spoilShardZero(n, func(_ string, data []byte) {
			for _, text := range []string{"y\x12z" + scrambled("new y"), key} {
				if at := bytes.Index(data, []byte(text)); at >= 0 {
					clear(data[at-8 : at+8])
				}
			}
		})
	}
	c.start(east)
	c.healsItself()
	var filed []string
	for _, item := range c.ledger(west) {
		for _, op := range item.Ops {
			filed = append(filed, fmt.Sprintf("%s:%d:%v:%v", op.Key, len(op.Value), item.IdempotencyKey == key, item.Incomplete))
		}
	}
	equal(c, "the ledger", strings.Join(filed, " "), "y:122:false:true a:0:false:true c:0:true:false")
}

// loseADelete has East acknowledge a delete in a cut, and destroys that write's entry in its three outboxes.
// The write has no idempotency key and leaves no record, so nothing ties its command to an offset. It returns the deleted key.
func (c *cluster) loseADelete() string {
	c.Helper()
	key := scrambled("key")[1:121] // so long that the entry does not lie in the index
	c.cut()
	c.must(east, put("acme", key, "", ""))
	c.checkpoint()
	for _, n := range c.nodes[east] {
		c.spoilShardZero(n, func(_ string, data []byte) {
			copy(data, bytes.ReplaceAll(data, []byte(key), make([]byte, len(key))))
		})
	}
	return key
}

const preservedFolder = "data/copies/unsent/"

// preservedEverywhere demands that each node of East has some text in a preserved Raft log, which would outlast a power loss.
func (c *cluster) preservedEverywhere(text string) {
	c.Helper()
	for i, disk := range c.disks(east) {
		names, _ := disk.List(preservedFolder)
		if len(names) != 1 {
			c.Fatalf("node %d has preserved %v, want one log", i, names)
		}
		if data, _ := disk.UnsafeGetFileDataBuffer(preservedFolder + names[0]); !bytes.Contains(data, []byte(text)) {
			c.Fatalf("the log that node %d has preserved lacks the write", i)
		}
	}
}

func TestEveryReplicaPreservesItsRaftLogIfAWriteCannotBeHandedOver(t *testing.T) {
	c := stocked(t)
	key := c.loseADelete()
	c.kill(east)
	c.awaitOwner("acme", west)
	c.start(east)
	c.healsItself()
	c.preservedEverywhere(key)
}

// One replica never applies the command that asks for it, since it is sent a Raft snapshot.
func TestAReplicaThatMissedTheReseedPreservesItsRaftLog(t *testing.T) {
	c := stocked(t)
	key := c.loseADelete()
	c.kill(east)
	c.awaitOwner("acme", west)
	c.start(east)
	c.heal()
	c.awaitSurrender() // A stopped shard gives way only while all three of its nodes are up.
	late := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool {
		return slices.ContainsFunc(slices.Collect(n.core.Replicas), func(s *shard.Shard) bool { return s.Status().Leader != n.name && !s.ShardState().Damaged })
	})]
	late.kill()
	if names, _ := late.disk.List(preservedFolder); len(names) > 0 {
		t.Fatal("the replica has not missed the command")
	}
	c.converge()
	c.pushOutOfTheRaftLog()
	c.startNode(east, late, late.disk)
	c.eventually("it has caught up", late.core.Ready)
	c.preservedEverywhere(key)
}

// Only that node has the reassembled keys, so the shard waits for it. It need not come back with its disk.
func TestAShardIsReassembledAgainIfTheNodeThatDidSoLosesItsDisk(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.putEach("a", "x", "y")
	c.kill(east)
	c.spoilEverywhere("a", east, west)
	c.start(east)
	c.heal()
	c.awaitSurrender()
	n := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool {
		return slices.ContainsFunc(slices.Collect(n.core.Replicas), func(s *shard.Shard) bool { return s.ShardState().Damaged })
	})]
	n.kill()
	c.Run(time.Minute)
	equal(c, "that an alarm names the node", c.hasAlarm(east, "wait for "+n.name), true)
	c.startNode(east, n, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	c.must(west, put("acme", "after", "1", ""))
	equal(c, "the number of stranded writes", len(c.filed()), 3)
}

func TestEveryReplicaPreservesItsRaftLogIfTheOutboxIsDropped(t *testing.T) {
	c := stocked(t)
	key := c.loseADelete()
	c.restartInTurn(east)
	c.heal()
	c.checkpoint()
	c.converge()
	equal(c, "the owner", c.tenant(west, "acme").Owner, east)
	c.preservedEverywhere(key)
}

func TestARecordThatIsLostAtTheSenderDoesNotHoldUpAReseed(t *testing.T) {
	c := stocked(t)
	c.kill(west)
	c.spoilEverywhere("a", east)
	c.restartWith(west, nil)
	c.eventually("West is re-seeded", func() bool { return c.atRest(east) && c.atRest(west) })
	c.readsEverywhere(west, "b", scrambled("b"))

	c.kill(east)
	c.awaitOwner("acme", west)
	if e := c.expect(pb.Code_CODE_UNAVAILABLE, west, get("acme", "a", "")).GetError(); !strings.Contains(e.Detail, `record "a" is damaged`) {
		t.Fatalf("a read of it was refused with %v", e)
	}
	c.insist(west, conditionally(put("acme", "a", `"new"`, ""), "*"), `record "a" is damaged`)
	c.insist(west, put("acme", "a", `"new"`, ""), "")
	c.start(east)
	c.converge()
	c.eventually("no damage is left", c.undamaged)
}

// The entry of the outbox is lost with the record. The others' entries and records must cross all the same.
func TestALostRecordDoesNotKeepLaterWritesFromTheOtherRegion(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.putEach("x", "y", "z")
	c.checkpoint()
	c.spoilEverywhere("new y", east)
	c.restartInTurn(east)
	c.heal()
	c.eventually("West has the last write", func() bool {
		read := c.do(west, get("acme", "z", ""))
		return read.GetGet() != nil && read.GetAnsweredBy() != east
	})
	c.expect(pb.Code_CODE_UNAVAILABLE, west, get("acme", "y", ""))
}

// Only East's third replica has the record whole, and it has lost the manifests that say where.
func TestAReplicaWithoutAnIndexSuppliesAValue(t *testing.T) {
	c := stocked(t)
	c.kill(east)
	c.spoilEverywhere("a", west)
	c.spoilLogs("a", east)
	c.spoil(c.nodes[east][0], "a")
	c.spoil(c.nodes[east][1], "a")
	c.spoilFooters(c.nodes[east][2], 0)
	c.spoilShardZero(c.nodes[east][2], func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.start(east)
	c.eventually("the record is back", func() bool { return c.do(east, get("acme", "a", "")).GetError() == nil })
	c.converge()
	c.readsEverywhere(west, "a", scrambled("a"))
}

// The three replicas are damaged in the same byte, so they do not make the record whole. Somebody else's may, one day.
func TestASnapshotLeavesAReplicaItsRemainsOfALostRecord(t *testing.T) {
	c := stocked(t)
	c.spoilEverywhere("a", east, west)
	behind := c.nodes[east][2]
	behind.kill()
	c.checkpoint()
	c.pushOutOfTheRaftLog()
	c.startNode(east, behind, behind.disk)
	c.eventually("it has caught up", behind.core.Ready)
	c.checkpoint()
	c.spoilText(behind, scrambled("a")[30:])
}
