package core_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// twoSitesWithATenantEach has no witness. East is the home of acme, and West of bolt.
func twoSitesWithATenantEach(t *testing.T) *cluster {
	c := newCluster(t, twoSites)
	c.attend()
	c.create("acme", east)
	c.create("bolt", west)
	return c
}

// epochOfAWrite waits until a region takes a write to the tenant.
func (c *cluster) epochOfAWrite(region pb.Region, tenant string) (epoch uint64) {
	c.Helper()
	c.eventually(region.Name()+" writes "+tenant, func() bool {
		epoch = c.do(region, put(tenant, "a", "1", "")).GetCommit().GetEpoch()
		return epoch != 0
	})
	return epoch
}

// demandHigherEpochs writes each tenant through a region, and returns the epochs.
func (c *cluster) demandHigherEpochs(region pb.Region, than map[string]uint64) map[string]uint64 {
	c.Helper()
	epochs := map[string]uint64{}
	for _, tenant := range []string{"acme", "bolt"} {
		if epochs[tenant] = c.epochOfAWrite(region, tenant); epochs[tenant] <= than[tenant] {
			c.Fatalf("%s was written under epoch %d, and then under %d", tenant, than[tenant], epochs[tenant])
		}
	}
	return epochs
}

// stall freezes a region for long enough that it loses its lease.
func (c *cluster) stall(region pb.Region) {
	c.freeze(region)
	c.Run(6 * time.Second)
	c.thaw(region)
}

// takeOverAfterAStall has a region take over in a way that makes it raise its own tenants too.
func (c *cluster) takeOverAfterAStall(survivor pb.Region) (epochs map[string]uint64) {
	c.stall(survivor)
	c.Run(3 * time.Second)
	c.must(survivor, confirmDown(survivor.Other()))
	c.Run(10 * time.Second)
	return c.demandHigherEpochs(survivor, nil)
}

// takeOverUnseen has West take over from a dead East.
func (c *cluster) takeOverUnseen() (epochs map[string]uint64) {
	c.kill(east)
	return c.takeOverAfterAStall(west)
}

func TestNoEpochFallsThoughATakeoverIsForgotten(t *testing.T) {
	t.Parallel()
	for name, disksOfWest := range map[string]func(*cluster) []*memfs.FS{
		"empty disks": func(*cluster) []*memfs.FS { return nil },
		"old disks":   func(c *cluster) []*memfs.FS { return c.disks(west) },
		"old disks with a move that is yet to arrive": func(c *cluster) []*memfs.FS {
			c.cutAsTenantsAreGivenUp(west, "bolt")
			equal(c, "bolt's owner, as West has it", c.tenant(west, "bolt").GetOwner(), east)
			equal(c, "bolt's owner, as East has it", c.tenant(east, "bolt").GetOwner(), west)
			return c.disks(west)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := twoSitesWithATenantEach(t)
			old := disksOfWest(c)
			forgotten := c.takeOverUnseen()
			c.restartWith(west, old)
			c.heal()
			c.start(east)
			if old == nil {
				c.confirmLostFounding(west)
			}
			c.demandHigherEpochs(east, forgotten)
			c.converge()
		})
	}
}

func TestATenantThatArrivesAfterTheRaiseIsRaisedToo(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.cutAsTenantsAreGivenUp(west, "bolt")
	old := c.disks(west)
	forgotten := c.takeOverUnseen()
	c.restartWith(west, old)
	c.holdBacklog()
	c.start(east)
	c.epochOfAWrite(east, "acme")
	c.heal()
	c.demandHigherEpochs(east, forgotten)
}

func TestAForgottenTakeoverThatComesBackGivesWay(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	before := c.disks(west)
	forgotten := c.takeOverUnseen()
	after := c.disks(west)
	c.restartWith(west, before)
	c.start(east)
	meanwhile := c.demandHigherEpochs(east, forgotten)
	token := c.must(east, put("acme", "b", "1", "")).GetCommit().Token
	c.restartWith(west, after)
	c.converge()
	c.must(west, get("acme", "b", token))
	equal(c, "that acme's epoch has not fallen", c.epochOfAWrite(west, "acme") >= meanwhile["acme"], true)
	filed := slices.ContainsFunc(c.ledger(east), func(item *pb.StrandedWrite) bool { return item.Epoch == forgotten["acme"] })
	equal(c, "that the forgotten write is in the ledger", filed, true)
}

// West forgets its takeover, and makes another under the same term. East rejoins that one, and then the first comes back.
func TestAForgottenTakeoverGivesWayThoughItsTermWasUsedAgain(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	before := c.disks(west)
	forgotten := c.takeOverUnseen()
	after := c.disks(west)
	c.restartWith(west, before)
	c.dropFrom(west, carriesEntries) // so that East's inbox does not tell the two takeovers apart
	c.start(east)
	c.demandHigherEpochs(east, forgotten)
	token := c.must(east, put("acme", "b", "1", "")).GetCommit().Token
	c.must(west, get("acme", "b", token))
	c.freeze(east)
	meanwhile := c.takeOverAfterAStall(west)
	c.thaw(east)
	c.Run(5 * time.Second)
	c.restartWith(west, after)
	c.heal()
	c.converge()
	c.must(west, get("acme", "b", token))
	c.demandHigherEpochs(west, meanwhile)
}

// restartWestInDoubt restarts West on disks that it cannot prove, while East has no lease.
func (c *cluster) restartWestInDoubt() {
	c.kill(west)
	c.stall(east)
	c.start(west)
}

func carriesEntries(topic machine.Topic, body []byte) bool {
	return topic == machine.TopicMirror && !greeting(topic, body)
}

// bumpOnceInWest has West restart, and go on by a recovery that has no date and so adds just one epoch bump.
func (c *cluster) bumpOnceInWest() {
	c.restartWestInDoubt()
	end := c.Now() + lease.Longest.WaitOut() + 5*time.Second
	c.eventually("the word is taken", func() bool { return c.do(west, vouch("recovery")).GetError() == nil })
	c.Run(end - c.Now())
}

// The benchmark's checker relies on this to tell a replica that is behind a raise from one that ignores a token.
func TestARaiseChangesNeitherTheTokenNorTheRecordThatAReadShows(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	written := c.must(west, put("bolt", "a", "1", "")).GetCommit()
	c.converge()
	c.dropFrom(west, carriesEntries)
	c.bumpOnceInWest()
	raised := c.must(west, get("bolt", "a", written.Token)).GetGet()
	behind := c.must(east, get("bolt", "a", raised.Token)).GetGet()
	equal(c, "the epoch in West", raised.Epoch, written.Epoch+epochsPerBump)
	equal(c, "the epoch in East", behind.Epoch, written.Epoch)
	for _, shown := range []*pb.GetResponse{raised, behind} {
		equal(c, "the token", shown.Token, written.Token)
		equal(c, "the seq", shown.Seq, written.Seq)
		equal(c, "the record", string(shown.Value), "1")
	}
}

func TestTheLaterOfTwoRivalsHasHigherEpochsThoughARaiseIsOnItsWay(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.dropFrom(west, carriesEntries)
	c.bumpOnceInWest()
	c.freeze(west)
	earlier := c.takeOverAfterAStall(east)
	equal(c, "the epoch bumps in acme's epoch", earlier["acme"]/epochsPerBump, 1)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.thaw(west)
	c.Run(2 * time.Second) // West learns of the failover term, but not of its epochs
	c.takeOverUnseen()
	c.demandHigherEpochs(west, earlier)
}

func TestNoEpochFallsThoughAnEpochBumpIsForgottenWithItsTakeover(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.restartWestInDoubt()
	hasEpochBump := func(n *node) bool { return n.core.Vitals().Standing.EpochBumps > 0 }
	equal(c, "that West counts an epoch bump", c.RunUntil(20*time.Second, func() bool { return slices.ContainsFunc(c.nodes[west], hasEpochBump) }), true)
	for _, n := range c.nodes[east] {
		n.crash() // before it has heard of the new failover term
	}
	c.Run(time.Second)
	c.must(west, confirmDown(east))
	c.Run(10 * time.Second)
	c.must(west, vouch("disks")) // East died before it could confirm West's shards.
	forgotten := c.demandHigherEpochs(west, nil)
	c.restartWith(west, nil)
	c.start(east)
	c.demandHigherEpochs(east, forgotten)
}

func TestATakeoverIncludesAnEpochBumpThatItsRegionHadOnlyReserved(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.dropFrom(west, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		tellsOfEpochBump := topic == machine.TopicGrant && e.UnmarshalVT(body) == nil &&
			e.GetAsk().GetLeaseRecord().GetFailoverTerm().GetEpochBumps()+e.GetRegionAnswer().GetFailoverTerm().GetEpochBumps() > 0
		return tellsOfEpochBump || carriesEntries(topic, body)
	})
	c.restartWestInDoubt()
	raised := map[string]uint64{"bolt": c.epochOfAWrite(west, "bolt")}
	c.kill(west)
	c.takeOverAfterAStall(east)
	c.demandHigherEpochs(east, raised)
}

func TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAFalseVouch(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	forgotten := c.takeOverUnseen()
	c.kill(west)
	c.start(east)
	c.Run(5 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, "acme")
	c.restartWith(west, nil)
	c.converge()
	c.demandHigherEpochs(east, forgotten)
}

// East never waits, so it owes no epoch bump. West must not take East's lease to show that there was no takeover.
func TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAVouchAfterAFreeze(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.sever()
	forgotten := c.takeOverFromFrozen(west, nil)
	c.kill(west)
	c.thaw(east)
	c.Run(5 * time.Second)
	c.must(east, vouch("region"))
	c.epochOfAWrite(east, "acme")
	c.restartWith(west, nil)
	c.reunite()
	c.demandHigherEpochs(east, forgotten)
}

// Neither region is waiting when they meet, so only the vouches can call for the epoch bump.
func TestEpochsAreRaisedWhenAForgottenTakeoverMeetsTwoVouches(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	old := c.disks(west)
	forgotten := c.takeOverUnseen()
	c.sever()
	c.restartWith(west, old)
	c.start(east)
	c.Run(5 * time.Second)
	c.must(east, vouch("region"))
	c.must(west, vouch("region"))
	c.Run(5 * time.Second)
	c.reunite()
	c.Run(2 * time.Second)
	c.demandHigherEpochs(east, forgotten)
}

// East has only slept, so it would take West's grant at once, and write below the takeover until the epoch bump was agreed.
func TestARegionThatOwesAnEpochBumpGrantsNothing(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	old := c.disks(west)
	c.sever()
	forgotten := c.takeOverFromFrozen(west, nil)
	c.restartWith(west, old)
	c.Run(5 * time.Second)
	c.must(west, vouch("region"))
	c.thaw(east)
	c.Run(3 * time.Second)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		return topic == machine.TopicGrant && e.UnmarshalVT(body) == nil &&
			e.GetAsk().GetLeaseRecord().GetReservation().GetAgreed()+e.GetRegionAnswer().GetReservation().GetAgreed() > 0
	})
	c.Run(3 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, put("acme", "a", "1", ""))
	c.heal()
	c.demandHigherEpochs(east, forgotten)
}

func TestATenantThatBeganAtAHighEpochIsRaisedToo(t *testing.T) {
	c := newCluster(t, twoSites)
	for tenant, home := range map[string]pb.Region{"acme": east, "bolt": west} {
		create := &pb.CreateTenantRequest{Tenant: tenant, Home: home, AfterEpoch: 5 * epochsPerBump}
		c.must(home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
	}
	c.converge()
	forgotten := c.takeOverUnseen()
	c.restartWith(west, nil)
	c.start(east)
	c.confirmLostFounding(west)
	c.demandHigherEpochs(east, forgotten)
}

// Only East's processes die, so it needs no word to deal with West's empty disks. No takeover then raises an epoch, and the epoch bump alone must.
func TestAnEpochBumpAlonePassesATakeoverThatEmptyDisksForgot(t *testing.T) {
	for name, after := range map[string]uint64{"new tenants": 0, "tenants that began at a high epoch": 5 * epochsPerBump} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, twoSites)
			c.attend()
			for tenant, home := range map[string]pb.Region{"acme": east, "bolt": west} {
				create := &pb.CreateTenantRequest{Tenant: tenant, Home: home, AfterEpoch: after}
				c.must(home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
			}
			c.converge()
			c.Run(time.Second)
			c.crash(east)
			forgotten := c.takeOverAfterAStall(west)
			forgottenTenant := c.createAndWrite(west, "cogs")
			c.restartWith(west, nil)
			c.start(east)
			c.demandHigherEpochs(east, forgotten)
			c.converge()
			equal(c, "that a tenant which is created again has a higher epoch", c.createAndWrite(east, "cogs") > forgottenTenant, true)
		})
	}
}

func TestOneRegionsPowerLossRaisesTheEpochsOnce(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.restartWith(east, c.disks(east))
	equal(c, "the epoch", c.epochOfAWrite(east, "acme"), epochsPerBump+1)
}

func TestARestartOfEveryProcessRaisesNoEpoch(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.Run(time.Second) // every node has caught up, so its next start can prove that its disk is current
	for _, n := range slices.Concat(c.nodes[east], c.nodes[west]) {
		n.crash()
	}
	c.start(east)
	c.start(west)
	equal(c, "the epoch", c.epochOfAWrite(east, "acme"), 1)
}

func TestACreationThatIsRefusedInACutSaysWhatToDo(t *testing.T) {
	c := newCluster(t)
	c.cut()
	create := func(region pb.Region, name string) *pb.Error {
		return c.do(region, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: name, Home: region}}}).GetError()
	}
	for _, name := range []string{"acme", "bolt", "cogs", "dyes"} {
		inEast, inWest := create(east, name), create(west, name)
		equal(c, "that just one region creates "+name, (inEast == nil) != (inWest == nil), true)
		equal(c, "that the other names a way out", strings.Contains(cmp.Or(inEast, inWest).Detail, "choose another name"), true)
	}
}

func TestATenantIsCreatedAboveOneOfItsNameThatWasForgottenWithATakeover(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	c.takeOverUnseen()
	forgotten := c.createAndWrite(west, "cogs")
	c.restartWith(west, nil)
	c.start(east)
	c.confirmLostFounding(west)
	c.converge()
	equal(c, "that the epoch has risen", c.createAndWrite(east, "cogs") > forgotten, true)
}
