package credentials

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The link is up, and East has been told of the revocation. But two disks of its directory hang, so it cannot commit it.
// A quorum read needs no disk, and still succeeds.
func TestARevocationTakesEffectInARegionWhoseDirectoryCannotCommit(t *testing.T) {
	c := WithCredentials(t, 6)
	hung := NodesHolding(c, East, replica.DirectoryGroup)[:2]
	tenant := TenantApartFrom(c, East, hung)
	c.Create(tenant, East)
	for _, n := range hung {
		n.Machine.Slowness = 24 * time.Hour
	}
	c.Must(West, RevokeCredential("stolen"))
	c.Run(5 * time.Minute)
	for _, n := range c.Nodes[East] {
		if n.Verdict("stolen") == "honoured" {
			t.Fatalf("five minutes after the revocation %s honours the secret, and answers a write with %v\nA revocation in East is answered %v",
				n.Name, c.DoAt(n, Put(tenant, "a", "1", "")), c.Do(East, RevokeCredential("stolen")))
		}
	}
}

// East is down and has been taken over, so the secret can be revoked only in West. East returns before the link does.
// The witness tells it that it is deposed, so it knows that West has gone on without it.
func TestADeposedRegionHonoursNoSecretThatWasRevokedWhileItWasDown(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Create("acme", East)
	c.Crash(East)
	c.AwaitOwner("acme", West)
	c.Must(West, RevokeCredential("stolen"))
	c.Run(time.Minute)
	c.Sever()
	c.StartRegion(East)
	c.Run(10 * time.Second)
	Equal(c, "the deposed region, as East has it", c.Status(East).Deposed, East)

	if c.Nodes[East][0].Verdict("stolen") == "honoured" {
		c.Do(East, PutCredential("another", "another")) // as its bearer can, if it is an admin's
		c.Heal()
		c.Converge()
		t.Fatalf("East honoured the revoked secret; one that was made there meanwhile is now %s in West", c.Nodes[West][0].Verdict("another"))
	}
}

// A revocation that is made in a cut can be lost with its region's disks. Its answer and the alarm must both say so.
func TestARevocationIsNotUndoneInSilenceByLostDisks(t *testing.T) {
	c := WithCredentials(t, 3)
	c.Cut()
	Equal(c, "that the revocation is provisional", c.Must(East, RevokeCredential("stolen")).GetDone().GetProvisional(), true)
	c.Run(time.Minute)
	c.RestartWith(East, nil)
	c.Heal()
	c.Converge()
	c.Run(10 * time.Second)
	if c.Nodes[East][0].Verdict("stolen") == "honoured" && !c.HasAlarm(East, "revocation of a credential") {
		t.Fatalf("East honours a secret whose revocation it acknowledged, and its alarms are %q", c.Status(East).Alarms)
	}
}

// A node that was removed from the region still runs, and still judges callers. It loses touch just as the directory changes leader.
// docs/operations/security.md: "none of its nodes honours the old secret, not even one that is frozen or cut off".
func TestANodeThatIsNoMemberHonoursNoSecretOnceItsRevocationIsAcknowledged(t *testing.T) {
	c := WithCredentials(t, 5)
	removed := c.Nodes[East][4]
	change := func(what string) *pb.Request {
		return &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: removed.Name, Change: what}}}
	}
	c.Must(East, change("drain"))
	c.Poll(East, change("remove"), func(r *pb.Response) bool { return r.GetDone() != nil })
	c.Run(10 * time.Second)

	c.Blocked = func(from, to machine.Peer) bool { return from == removed.Peer || to == removed.Peer }
	leader := c.Leader(East, replica.DirectoryGroup)
	leader.Crash()
	c.StartNode(East, leader, leader.Disk)
	c.Poll(East, RevokeCredential("stolen"), func(r *pb.Response) bool { return r.GetDone() != nil })
	c.WatchCredentials(c.Nodes[East], 10*time.Second)
}

// The link comes back for long enough to confirm the lease record, and not the list of credentials.
func TestAMomentOfLinkRevivesNoRevokedSecret(t *testing.T) {
	t.Parallel()
	for healed := time.Duration(0); healed <= 400*time.Millisecond; healed += 40 * time.Millisecond {
		t.Run(healed.String(), func(t *testing.T) {
			c := WithCredentials(t, 3)
			old := c.Disks(East)
			c.Must(East, RevokeCredential("stolen"))
			c.Run(3 * time.Second)
			c.Cut()
			c.RestartWith(East, old)
			c.WatchCredentials(c.Nodes[East], 6*time.Second)
			c.Heal()
			c.WatchCredentials(c.Nodes[East], healed)
			c.Sever()
			c.WatchCredentials(c.Nodes[East], 20*time.Second)
		})
	}
}

// The same, however long a confirmation takes: everything crosses the link but the list of credentials.
func TestAConfirmedLeaseRecordRevivesNoRevokedSecret(t *testing.T) {
	c := WithCredentials(t, 3)
	old := c.Disks(East)
	c.Must(East, RevokeCredential("stolen"))
	c.Run(3 * time.Second)
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicTopology })
	c.RestartWith(East, old)
	c.WatchCredentials(c.Nodes[East], 15*time.Second)
	Equal(c, "that East has its lease", c.Nodes[East][0].Core.Vitals().HoldsLease, true)
	c.Sever()
	c.WatchCredentials(c.Nodes[East], 20*time.Second)
}

func TestARevocationIsProvisionalUntilTheOtherRegionHasIt(t *testing.T) {
	c := WithCredentials(t, 3)
	provisional := func(request *pb.Request) bool { return c.Must(East, request).GetDone().GetProvisional() }
	Equal(c, "that a revocation over the link is provisional", provisional(RevokeCredential("stolen")), false)
	c.Sever()
	Equal(c, "that a rotation in a cut is provisional", provisional(PutCredential("good", "better")), true)
	Equal(c, "that its repeat is", provisional(PutCredential("good", "better")), true)
	c.Heal()
	c.Run(3 * time.Second)
	Equal(c, "that its repeat after the heal is", provisional(PutCredential("good", "better")), false)
}

// With no witness, nobody tells East that it was taken over.
func TestARegionThatWasDownAndHasNoLeaseJudgesNoSecret(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	for _, secret := range []string{"good", "stolen"} {
		c.Must(East, PutCredential(secret, secret))
	}
	c.Run(3 * time.Second)
	c.Crash(East)
	c.Must(West, RevokeCredential("stolen"))
	c.Run(10 * time.Second)
	c.Sever()
	c.StartRegion(East)
	c.WatchCredentials(c.Nodes[East], 20*time.Second)
	Equal(c, "that East says why", c.HasAlarm(East, "refuses every token but the bootstrap one"), true)
	c.Must(East, Vouch("region"))
	c.Run(2 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
}

// A vouch says that East had not been taken over by then. East goes down again, and this time it is.
func TestAnEarlierVouchDoesNotCoverALaterAbsence(t *testing.T) {
	c := TwoSitesWithATenantEach(t)
	for _, secret := range []string{"good", "stolen"} {
		c.Must(East, PutCredential(secret, secret))
	}
	c.Run(3 * time.Second)
	c.Cut()
	c.Stall(East)
	c.Run(3 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(3 * time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")

	c.Crash(East)
	c.Must(West, ConfirmDown(East))
	c.Must(West, RevokeCredential("stolen"))
	c.Run(10 * time.Second)
	c.StartRegion(East)
	c.WatchCredentials(c.Nodes[East], 20*time.Second)
}

// West's directory has replaced its leader, which was frozen, and has recorded a revocation. That leader wakes
// as East is catching up, and is the only node of West that East hears on the subject.
func TestAReplacedLeaderDoesNotTellTheOtherRegionThatItHasCaughtUp(t *testing.T) {
	c := WithCredentials(t, 3)
	old, replaced := c.Disks(East), c.Leader(West, replica.DirectoryGroup)
	replaced.Machine.Pause()
	c.Run(10 * time.Second)
	c.Poll(East, RevokeCredential("stolen"), func(r *pb.Response) bool { return r.GetDone() != nil && !r.GetDone().Provisional })

	var aboutCredentials bool
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		aboutCredentials = topic == machine.TopicTopology
	}
	c.Blocked = func(from, to machine.Peer) bool {
		if from.Site == to.Site {
			return from != to && (from == replaced.Peer || to == replaced.Peer)
		}
		return aboutCredentials && from.Site == replaced.Peer.Site && from != replaced.Peer
	}
	c.RestartWith(East, old)
	c.WatchCredentials(c.Nodes[East], 5*time.Second)
	replaced.Machine.Resume()
	c.WatchCredentials(c.Nodes[East], 10*time.Second)
	c.Heal()
	c.WatchCredentials(c.Nodes[East], 10*time.Second)
	c.ExpectVerdict(c.Nodes[East], "good", "honoured")
}
