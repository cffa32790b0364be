package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The link is up, and East has been told of the revocation. But two disks of its directory hang, so it cannot commit it.
// A quorum read needs no disk, and still succeeds.
func TestARevocationTakesEffectInARegionWhoseDirectoryCannotCommit(t *testing.T) {
	c := withCredentials(t, 6)
	hung := nodesHolding(c, east, replica.DirectoryGroup)[:2]
	tenant := tenantApartFrom(c, east, hung)
	c.create(tenant, east)
	for _, n := range hung {
		n.machine.Slowness = 24 * time.Hour
	}
	c.must(west, revokeCredential("stolen"))
	c.Run(5 * time.Minute)
	for _, n := range c.nodes[east] {
		if n.verdict("stolen") == "honoured" {
			t.Fatalf("five minutes after the revocation %s honours the secret, and answers a write with %v\nA revocation in East is answered %v",
				n.name, c.doAt(n, put(tenant, "a", "1", "")), c.do(east, revokeCredential("stolen")))
		}
	}
}

// East is down and has been taken over, so the secret can be revoked only in West. East returns before the link does.
// The witness tells it that it is deposed, so it knows that West has gone on without it.
func TestADeposedRegionHonoursNoSecretThatWasRevokedWhileItWasDown(t *testing.T) {
	c := withCredentials(t, 3)
	c.create("acme", east)
	c.crash(east)
	c.awaitOwner("acme", west)
	c.must(west, revokeCredential("stolen"))
	c.Run(time.Minute)
	c.sever()
	c.start(east)
	c.Run(10 * time.Second)
	equal(c, "the deposed region, as East has it", c.status(east).Deposed, east)

	if c.nodes[east][0].verdict("stolen") == "honoured" {
		c.do(east, putCredential("another", "another")) // as its bearer can, if it is an admin's
		c.heal()
		c.converge()
		t.Fatalf("East honoured the revoked secret; one that was made there meanwhile is now %s in West", c.nodes[west][0].verdict("another"))
	}
}

// A revocation that is made in a cut can be lost with its region's disks. Its answer and the alarm must both say so.
func TestARevocationIsNotUndoneInSilenceByLostDisks(t *testing.T) {
	c := withCredentials(t, 3)
	c.cut()
	equal(c, "that the revocation is provisional", c.must(east, revokeCredential("stolen")).GetDone().GetProvisional(), true)
	c.Run(time.Minute)
	c.restartWith(east, nil)
	c.heal()
	c.converge()
	c.Run(10 * time.Second)
	if c.nodes[east][0].verdict("stolen") == "honoured" && !c.hasAlarm(east, "revocation of a credential") {
		t.Fatalf("East honours a secret whose revocation it acknowledged, and its alarms are %q", c.status(east).Alarms)
	}
}

// A node that was removed from the region still runs, and still judges callers. It loses touch just as the directory changes leader.
// docs/security.md: "none of its nodes honours the old secret, not even one that is frozen or cut off".
func TestANodeThatIsNoMemberHonoursNoSecretOnceItsRevocationIsAcknowledged(t *testing.T) {
	c := withCredentials(t, 5)
	removed := c.nodes[east][4]
	change := func(what string) *pb.Request {
		return &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: removed.name, Change: what}}}
	}
	c.must(east, change("drain"))
	c.poll(east, change("remove"), func(r *pb.Response) bool { return r.GetDone() != nil })
	c.Run(10 * time.Second)

	c.Blocked = func(from, to machine.Peer) bool { return from == removed.peer || to == removed.peer }
	leader := c.leader(east, replica.DirectoryGroup)
	leader.crash()
	c.startNode(east, leader, leader.disk)
	c.poll(east, revokeCredential("stolen"), func(r *pb.Response) bool { return r.GetDone() != nil })
	c.watchCredentials(c.nodes[east], 10*time.Second)
}

// The link comes back for long enough to confirm the lease record, and not the list of credentials.
func TestAMomentOfLinkRevivesNoRevokedSecret(t *testing.T) {
	t.Parallel()
	for healed := time.Duration(0); healed <= 400*time.Millisecond; healed += 40 * time.Millisecond {
		t.Run(healed.String(), func(t *testing.T) {
			c := withCredentials(t, 3)
			old := c.disks(east)
			c.must(east, revokeCredential("stolen"))
			c.Run(3 * time.Second)
			c.cut()
			c.restartWith(east, old)
			c.watchCredentials(c.nodes[east], 6*time.Second)
			c.heal()
			c.watchCredentials(c.nodes[east], healed)
			c.sever()
			c.watchCredentials(c.nodes[east], 20*time.Second)
		})
	}
}

// The same, however long a confirmation takes: everything crosses the link but the list of credentials.
func TestAConfirmedLeaseRecordRevivesNoRevokedSecret(t *testing.T) {
	c := withCredentials(t, 3)
	old := c.disks(east)
	c.must(east, revokeCredential("stolen"))
	c.Run(3 * time.Second)
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicTopology })
	c.restartWith(east, old)
	c.watchCredentials(c.nodes[east], 15*time.Second)
	equal(c, "that East has its lease", c.nodes[east][0].core.Vitals().HoldsLease, true)
	c.sever()
	c.watchCredentials(c.nodes[east], 20*time.Second)
}

func TestARevocationIsProvisionalUntilTheOtherRegionHasIt(t *testing.T) {
	c := withCredentials(t, 3)
	provisional := func(request *pb.Request) bool { return c.must(east, request).GetDone().GetProvisional() }
	equal(c, "that a revocation over the link is provisional", provisional(revokeCredential("stolen")), false)
	c.sever()
	equal(c, "that a rotation in a cut is provisional", provisional(putCredential("good", "better")), true)
	equal(c, "that its repeat is", provisional(putCredential("good", "better")), true)
	c.heal()
	c.Run(3 * time.Second)
	equal(c, "that its repeat after the heal is", provisional(putCredential("good", "better")), false)
}

// With no witness, nobody tells East that it was taken over.
func TestARegionThatWasDownAndHasNoLeaseJudgesNoSecret(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	for _, secret := range []string{"good", "stolen"} {
		c.must(east, putCredential(secret, secret))
	}
	c.Run(3 * time.Second)
	c.crash(east)
	c.must(west, revokeCredential("stolen"))
	c.Run(10 * time.Second)
	c.sever()
	c.start(east)
	c.watchCredentials(c.nodes[east], 20*time.Second)
	equal(c, "that East says why", c.hasAlarm(east, "refuses every token but the bootstrap one"), true)
	c.must(east, vouch("region"))
	c.Run(2 * time.Second)
	c.expectVerdict(c.nodes[east], "good", "honoured")
}

// nodesHolding returns the nodes of a region that have a replica of the group.
func nodesHolding(c *cluster, region pb.Region, id replica.GroupID) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes[region]), func(n *node) bool {
		return !slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == id })
	})
}

// tenantApartFrom names a tenant whose shard has no replica on those nodes.
func tenantApartFrom(c *cluster, region pb.Region, from []*node) string {
	for tenant := "a"; len(tenant) < 100; tenant += "a" {
		holders := nodesHolding(c, region, replica.GroupID(pb.ShardOf(tenant, c.config.Shards)))
		if !slices.ContainsFunc(holders, func(n *node) bool { return slices.Contains(from, n) }) {
			return tenant
		}
	}
	c.Fatal("every shard is on one of those nodes")
	return ""
}

// A vouch says that East had not been taken over by then. East goes down again, and this time it is.
func TestAnEarlierVouchDoesNotCoverALaterAbsence(t *testing.T) {
	c := twoSitesWithATenantEach(t)
	for _, secret := range []string{"good", "stolen"} {
		c.must(east, putCredential(secret, secret))
	}
	c.Run(3 * time.Second)
	c.cut()
	c.stall(east)
	c.Run(3 * time.Second)
	c.must(east, vouch("region"))
	c.Run(3 * time.Second)
	c.expectVerdict(c.nodes[east], "good", "honoured")

	c.crash(east)
	c.must(west, confirmDown(east))
	c.must(west, revokeCredential("stolen"))
	c.Run(10 * time.Second)
	c.start(east)
	c.watchCredentials(c.nodes[east], 20*time.Second)
}

// West's directory has replaced its leader, which was frozen, and has recorded a revocation. That leader wakes
// as East is catching up, and is the only node of West that East hears on the subject.
func TestAReplacedLeaderDoesNotTellTheOtherRegionThatItHasCaughtUp(t *testing.T) {
	c := withCredentials(t, 3)
	old, replaced := c.disks(east), c.leader(west, replica.DirectoryGroup)
	replaced.machine.Pause()
	c.Run(10 * time.Second)
	c.poll(east, revokeCredential("stolen"), func(r *pb.Response) bool { return r.GetDone() != nil && !r.GetDone().Provisional })

	var aboutCredentials bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		aboutCredentials = topic == machine.TopicTopology
	}
	c.Blocked = func(from, to machine.Peer) bool {
		if from.Site == to.Site {
			return from != to && (from == replaced.peer || to == replaced.peer)
		}
		return aboutCredentials && from.Site == replaced.peer.Site && from != replaced.peer
	}
	c.restartWith(east, old)
	c.watchCredentials(c.nodes[east], 5*time.Second)
	replaced.machine.Resume()
	c.watchCredentials(c.nodes[east], 10*time.Second)
	c.heal()
	c.watchCredentials(c.nodes[east], 10*time.Second)
	c.expectVerdict(c.nodes[east], "good", "honoured")
}
