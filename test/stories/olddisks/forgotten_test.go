package olddisks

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
	. "tidewell.dev/homeport/test/stories"
)

// takeOverUnseen has West take over from a dead East.
func takeOverUnseen(c *Cluster) (epochs map[string]uint64) {
	c.Kill(East)
	return c.TakeOverAfterAStall(West)
}

func TestNoEpochFallsThoughATakeoverIsForgotten(t *testing.T) {
	t.Parallel()
	for name, disksOfWest := range map[string]func(*Cluster) []*memfs.FS{
		"empty disks": func(*Cluster) []*memfs.FS { return nil },
		"old disks":   func(c *Cluster) []*memfs.FS { return c.Disks(West) },
		"old disks with a move that is yet to arrive": func(c *Cluster) []*memfs.FS {
			c.CutAsTenantsAreGivenUp(West, "bolt")
			Equal(c, "bolt's owner, as West has it", c.Tenant(West, "bolt").GetOwner(), East)
			Equal(c, "bolt's owner, as East has it", c.Tenant(East, "bolt").GetOwner(), West)
			return c.Disks(West)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := TwoSitesWithATenantEach(t)
			old := disksOfWest(c)
			forgotten := takeOverUnseen(c)
			c.RestartWith(West, old)
			c.Heal()
			c.StartRegion(East)
			if old == nil {
				c.ConfirmLostFounding(West)
			}
			c.DemandHigherEpochs(East, forgotten)
			c.Converge()
		})
	}
}

func TestATenantThatArrivesAfterTheRaiseIsRaisedToo(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.CutAsTenantsAreGivenUp(West, "bolt")
	old := c.Disks(West)
	forgotten := takeOverUnseen(c)
	c.RestartWith(West, old)
	c.HoldBacklog()
	c.StartRegion(East)
	c.EpochOfAWrite(East, "acme")
	c.Heal()
	c.DemandHigherEpochs(East, forgotten)
}

func TestAForgottenTakeoverThatComesBackGivesWay(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	before := c.Disks(West)
	forgotten := takeOverUnseen(c)
	after := c.Disks(West)
	c.RestartWith(West, before)
	c.StartRegion(East)
	meanwhile := c.DemandHigherEpochs(East, forgotten)
	token := c.Must(East, Put("acme", "b", "1", "")).GetCommit().Token
	c.RestartWith(West, after)
	c.Converge()
	c.Must(West, Get("acme", "b", token))
	Equal(c, "that acme's epoch has not fallen", c.EpochOfAWrite(West, "acme") >= meanwhile["acme"], true)
	filed := slices.ContainsFunc(c.Ledger(East), func(item *pb.StrandedWrite) bool { return item.Epoch == forgotten["acme"] })
	Equal(c, "that the forgotten write is in the ledger", filed, true)
}

// West forgets its takeover, and makes another under the same term. East rejoins that one, and then the first comes back.
func TestAForgottenTakeoverGivesWayThoughItsTermWasUsedAgain(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	before := c.Disks(West)
	forgotten := takeOverUnseen(c)
	after := c.Disks(West)
	c.RestartWith(West, before)
	c.DropFrom(West, CarriesEntries) // so that East's inbox does not tell the two takeovers apart
	c.StartRegion(East)
	c.DemandHigherEpochs(East, forgotten)
	token := c.Must(East, Put("acme", "b", "1", "")).GetCommit().Token
	c.Must(West, Get("acme", "b", token))
	c.Freeze(East)
	meanwhile := c.TakeOverAfterAStall(West)
	c.Thaw(East)
	c.Run(5 * time.Second)
	c.RestartWith(West, after)
	c.Heal()
	c.Converge()
	c.Must(West, Get("acme", "b", token))
	c.DemandHigherEpochs(West, meanwhile)
}

// restartWestInDoubt restarts West on disks that it cannot prove, while East has no lease.
func restartWestInDoubt(c *Cluster) {
	c.Kill(West)
	c.Stall(East)
	c.StartRegion(West)
}

// bumpOnceInWest has West restart, and go on by a recovery that has no date and so adds just one epoch bump.
func bumpOnceInWest(c *Cluster) {
	restartWestInDoubt(c)
	end := c.Now() + lease.Longest.WaitOut() + 5*time.Second
	c.Undated = true
	c.Eventually("the word is taken", func() bool { return c.Do(West, Vouch("recovery")).GetError() == nil })
	c.Undated = false
	c.Run(end - c.Now())
}

// The benchmark's checker relies on this to tell a replica that is behind a raise from one that ignores a token.
func TestARaiseChangesNeitherTheTokenNorTheRecordThatAReadShows(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	written := c.Must(West, Put("bolt", "a", "1", "")).GetCommit()
	c.Converge()
	c.DropFrom(West, CarriesEntries)
	bumpOnceInWest(c)
	raised := c.Must(West, Get("bolt", "a", written.Token)).GetGet()
	behind := c.Must(East, Get("bolt", "a", raised.Token)).GetGet()
	Equal(c, "the epoch in West", raised.Epoch, written.Epoch+EpochsPerBump)
	Equal(c, "the epoch in East", behind.Epoch, written.Epoch)
	for _, shown := range []*pb.GetResponse{raised, behind} {
		Equal(c, "the token", shown.Token, written.Token)
		Equal(c, "the seq", shown.Seq, written.Seq)
		Equal(c, "the record", string(shown.Value), "1")
	}
}

func TestTheLaterOfTwoRivalsHasHigherEpochsThoughARaiseIsOnItsWay(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.DropFrom(West, CarriesEntries)
	bumpOnceInWest(c)
	Equal(c, "the epoch bumps that West shows", c.Tenant(West, "bolt").Epoch/EpochsPerBump, 1)
	Equal(c, "the epoch bumps that East shows", c.Tenant(East, "bolt").Epoch/EpochsPerBump, 0)
	c.Freeze(West)
	earlier := c.TakeOverAfterAStall(East)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.Thaw(West)
	c.Run(2 * time.Second) // West learns of the failover term, but not of its epochs
	takeOverUnseen(c)
	c.DemandHigherEpochs(West, earlier)
}

func TestNoEpochFallsThoughAnEpochBumpIsForgottenWithItsTakeover(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	restartWestInDoubt(c)
	hasEpochBump := func(n *Node) bool { return n.Core.Vitals().Standing.EpochBumps > 0 }
	Equal(c, "that West counts an epoch bump", c.RunUntil(20*time.Second, func() bool { return slices.ContainsFunc(c.Nodes[West], hasEpochBump) }), true)
	for _, n := range c.Nodes[East] {
		n.Crash() // before it has heard of the new failover term
	}
	c.Run(time.Second)
	c.Must(West, ConfirmDown(East))
	c.Run(10 * time.Second)
	c.Must(West, Vouch("disks")) // East died before it could confirm West's shards.
	forgotten := c.DemandHigherEpochs(West, nil)
	c.RestartWith(West, nil)
	c.StartRegion(East)
	c.DemandHigherEpochs(East, forgotten)
}

func TestATakeoverIncludesAnEpochBumpThatItsRegionHadOnlyReserved(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		tellsOfEpochBump := topic == machine.TopicGrant && e.UnmarshalVT(body) == nil &&
			e.GetAsk().GetLeaseRecord().GetFailoverTerm().GetEpochBumps()+e.GetRegionAnswer().GetFailoverTerm().GetEpochBumps() > 0
		return tellsOfEpochBump || CarriesEntries(topic, body)
	})
	restartWestInDoubt(c)
	raised := map[string]uint64{"bolt": c.EpochOfAWrite(West, "bolt")}
	c.Kill(West)
	c.TakeOverAfterAStall(East)
	c.DemandHigherEpochs(East, raised)
}

func TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAFalseVouch(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	forgotten := takeOverUnseen(c)
	c.Kill(West)
	c.StartRegion(East)
	c.Run(5 * time.Second)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, "acme")
	c.RestartWith(West, nil)
	c.Converge()
	c.DemandHigherEpochs(East, forgotten)
}

// East never waits, so it owes no epoch bump. West must not take East's lease to show that there was no takeover.
func TestEpochsAreRaisedWhenAForgottenTakeoverMeetsAVouchAfterAFreeze(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	c.Sever()
	forgotten := c.TakeOverFromFrozen(West, nil)
	c.Kill(West)
	c.Thaw(East)
	c.Run(5 * time.Second)
	c.Must(East, Vouch("region"))
	c.EpochOfAWrite(East, "acme")
	c.RestartWith(West, nil)
	c.Reunite()
	c.DemandHigherEpochs(East, forgotten)
}

// Neither region is waiting when they meet, so only the vouches can call for the epoch bump.
func TestEpochsAreRaisedWhenAForgottenTakeoverMeetsTwoVouches(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	old := c.Disks(West)
	forgotten := takeOverUnseen(c)
	c.Sever()
	c.RestartWith(West, old)
	c.StartRegion(East)
	c.Run(5 * time.Second)
	c.Must(East, Vouch("region"))
	c.Must(West, Vouch("region"))
	c.Run(5 * time.Second)
	c.Reunite()
	c.Run(2 * time.Second)
	c.DemandHigherEpochs(East, forgotten)
}

// East has only slept, so it would take West's grant at once, and write below the takeover until the epoch bump was agreed.
func TestARegionThatOwesAnEpochBumpGrantsNothing(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	old := c.Disks(West)
	c.Sever()
	forgotten := c.TakeOverFromFrozen(West, nil)
	c.RestartWith(West, old)
	c.Run(5 * time.Second)
	c.Must(West, Vouch("region"))
	c.Thaw(East)
	c.Run(3 * time.Second)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		var e leasepb.Envelope
		return topic == machine.TopicGrant && e.UnmarshalVT(body) == nil &&
			e.GetAsk().GetLeaseRecord().GetReservation().GetAgreed()+e.GetRegionAnswer().GetReservation().GetAgreed() > 0
	})
	c.Run(3 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, East, Put("acme", "a", "1", ""))
	c.Heal()
	c.DemandHigherEpochs(East, forgotten)
}

func TestATenantThatBeganAtAHighEpochIsRaisedToo(t *testing.T) {
	c := NewCluster(t, TwoSites)
	for tenant, home := range map[string]pb.Region{"acme": East, "bolt": West} {
		create := &pb.CreateTenantRequest{Tenant: tenant, Home: home, AfterEpoch: 5 * EpochsPerBump}
		c.Must(home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
	}
	c.Converge()
	forgotten := takeOverUnseen(c)
	c.RestartWith(West, nil)
	c.StartRegion(East)
	c.ConfirmLostFounding(West)
	c.DemandHigherEpochs(East, forgotten)
}

// Only East's processes die, so it needs no word to deal with West's empty disks. No takeover then raises an epoch, and the epoch bump alone must.
func TestAnEpochBumpAlonePassesATakeoverThatEmptyDisksForgot(t *testing.T) {
	for name, after := range map[string]uint64{"new tenants": 0, "tenants that began at a high epoch": 5 * EpochsPerBump} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Attend()
			for tenant, home := range map[string]pb.Region{"acme": East, "bolt": West} {
				create := &pb.CreateTenantRequest{Tenant: tenant, Home: home, AfterEpoch: after}
				c.Must(home, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: create}})
			}
			c.Converge()
			c.Run(time.Second)
			c.Crash(East)
			forgotten := c.TakeOverAfterAStall(West)
			forgottenTenant := c.CreateAndWrite(West, "cogs")
			c.RestartWith(West, nil)
			c.StartRegion(East)
			c.DemandHigherEpochs(East, forgotten)
			c.Converge()
			Equal(c, "that a tenant which is created again has a higher epoch", c.CreateAndWrite(East, "cogs") > forgottenTenant, true)
		})
	}
}

func TestOneRegionsPowerLossRaisesTheEpochsOnce(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.RestartWith(East, c.Disks(East))
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), EpochsPerBump+1)
}

func TestARestartOfEveryProcessRaisesNoEpoch(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Run(time.Second) // every node has caught up, so its next start can prove that its disk is current
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		n.Crash()
	}
	c.StartRegion(East)
	c.StartRegion(West)
	Equal(c, "the epoch", c.EpochOfAWrite(East, "acme"), 1)
}

func TestACreationThatIsRefusedInACutSaysWhatToDo(t *testing.T) {
	StartBeforeUpgrade(t)
	c := NewCluster(t)
	c.Cut()
	create := func(region pb.Region, name string) *pb.Error {
		return c.Do(region, &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{Tenant: name, Home: region}}}).GetError()
	}
	for _, name := range []string{"acme", "bolt", "cogs", "dyes"} {
		inEast, inWest := create(East, name), create(West, name)
		Equal(c, "that just one region creates "+name, (inEast == nil) != (inWest == nil), true)
		Equal(c, "that the other names a way out", strings.Contains(cmp.Or(inEast, inWest).Detail, "once the link is up"), true)
	}
}

func TestATenantIsCreatedAboveOneOfItsNameThatWasForgottenWithATakeover(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	takeOverUnseen(c)
	forgotten := c.CreateAndWrite(West, "cogs")
	c.RestartWith(West, nil)
	c.StartRegion(East)
	c.ConfirmLostFounding(West)
	c.Converge()
	Equal(c, "that the epoch has risen", c.CreateAndWrite(East, "cogs") > forgotten, true)
}
