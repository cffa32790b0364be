package credentials

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East has moved, and its founders found it again beside West's old disks. An operator rotates a secret at the second founding,
// which has no lease. The first still serves, and reaches only the witness.
func TestASecondFoundingAcknowledgesNoRotationThatTheFirstIgnores(t *testing.T) {
	c := WithCredentials(t, 6)
	old := c.Disks(West)
	founders, later := c.FoundAgain()
	c.Kill(West)
	for i, n := range c.Nodes[West] {
		n.Disk = old[i]
	}
	c.StartWestBeside(later)
	c.Run(20 * time.Second)

	rotation := c.DoAt(founders[0], PutCredential("stolen", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && later[0].Verdict("stolen") == "honoured" {
		t.Fatalf("East acknowledged the rotation, and still honours the old secret: %v", rotation)
	}
}

func isFinal(r *pb.Response) bool { return r.GetDone() != nil && !r.GetDone().GetProvisional() }

// The second founding records whatever West sends it, but the first never hears of that.
func TestAStrangersAgreementMakesNoRevocationFinal(t *testing.T) {
	c := WithCredentials(t, 6)
	founders, later := c.DrainFounders()
	c.FoundBeside(founders, later)
	for end := c.Now() + 8*time.Second; c.Now() < end; c.Run(200 * time.Millisecond) {
		if isFinal(c.Do(West, RevokeCredential("stolen"))) {
			c.Run(10 * time.Second)
			t.Fatalf("West called the revocation final, and at the first East the secret is %s", later[0].Verdict("stolen"))
		}
	}
}

// Both regions had the revocation. Only the first East still has it, so the others must not take each other's word that there was none.
func TestOldDisksAndASecondFoundingDoNotCatchUpFromEachOther(t *testing.T) {
	c := WithCredentials(t, 6)
	old := c.Disks(West)
	c.Poll(East, RevokeCredential("stolen"), isFinal)
	founders, later := c.DrainFounders()
	c.Kill(West)
	c.FoundBeside(founders, later)
	for i, n := range c.Nodes[West] {
		n.Disk = old[i]
	}
	c.StartWestBeside(later)
	c.WatchCredentials(slices.Concat(founders, later, c.Nodes[West]), 30*time.Second)
}

// West ousts the first East, and then loses its disks. The first East still runs, and no operator has said otherwise.
func TestAnOustedFoundingIsRememberedThoughItsOusterLosesItsDisks(t *testing.T) {
	c := WithCredentials(t, 6)
	founders, later := c.DrainFounders()
	apart := func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.Blocked = apart
	c.Run(15 * time.Second)
	c.FoundBeside(founders, later)
	c.Blocked = apart
	c.Run(40 * time.Second)
	alarmedAtFirst := c.WaitsFor(West, pb.WaitCredentialsFrozen)

	c.Kill(West)
	for _, n := range c.Nodes[West] {
		n.Disk = memfs.NewCrashable()
	}
	c.StartWestBeside(later)
	c.Run(40 * time.Second)
	for _, region := range []pb.Region{East, West} {
		if answer := c.Do(region, RevokeCredential("stolen")); !strings.Contains(answer.String(), "vouch replaced --region east") {
			t.Fatalf("%s answers %v, and at the first East the secret is %s", region.Name(), answer, later[0].Verdict("stolen"))
		}
	}
	Equal(c, "that each status named the wait", alarmedAtFirst && c.WaitsFor(East, pb.WaitCredentialsFrozen), true)

	for _, n := range later {
		n.Kill()
	}
	c.Must(East, Vouch("replaced"))
	c.Run(2 * time.Second)
	c.RestartWith(East, c.Disks(East)) // West has heard the word too, so it has nothing to take over.
	c.Poll(West, RevokeCredential("stolen"), isFinal)
	Equal(c, "that an alarm is left", c.HasAlarm(East, pb.WaitCredentialsFrozen) || c.HasAlarm(West, pb.WaitCredentialsFrozen), false)
}

// The first East is taken over, and hears nothing of it. It serves reads, as any isolated region does.
func TestNoChangeOfCredentialsIsAcknowledgedWhileAnOustedFoundingMayRun(t *testing.T) {
	c := WithCredentials(t, 6)
	founders, later := c.DrainFounders()
	apart := func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.Blocked = apart
	c.Run(15 * time.Second) // so that the witness has no lease of the first East's to tell the second of
	c.FoundBeside(founders, later)
	c.Blocked = apart
	c.Run(40 * time.Second)
	c.ExpectVerdict(slices.Concat(founders, later, c.Nodes[West]), "good", "honoured")
	for _, region := range []pb.Region{East, West} {
		for _, request := range []*pb.Request{PutCredential("good", "better"), RevokeCredential("stolen")} {
			if answer := c.Do(region, request); !strings.Contains(answer.String(), "vouch replaced --region west") {
				t.Fatalf("%s answers %v, and at the first East the secret is %s", region.Name(), answer, later[0].Verdict("stolen"))
			}
		}
	}
	c.ExpectVerdict(slices.Concat(founders, c.Nodes[West]), "stolen", "unauthenticated")

	for _, n := range later {
		n.Kill()
	}
	c.Must(West, Vouch("replaced"))
	c.Run(2 * time.Second)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "that the revocation is final", isFinal(c.Do(region, RevokeCredential("stolen"))), true)
	}
}

// To West, the second East is one that has lost its disks or its power, so only the first can know that there may be two.
func TestAFoundingThatMovedUnseenStopsJudgingWithoutItsLease(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"empty", "copied"} {
		t.Run(disks, func(t *testing.T) {
			c := WithCredentials(t, 3)
			c.Cut()
			old := c.Disks(East)
			if disks == "empty" {
				old = nil
			}
			founders, later := c.ReaddressFounders()
			c.CopyBeside(founders, later, old)
			c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
			c.Run(30 * time.Second)
			c.Must(West, Vouch("replaced")) // false, but nothing may rest on it
			c.Must(East, Vouch("replaced"))
			c.Poll(East, RevokeCredential("stolen"), isFinal)
			c.WatchCredentials(later, 10*time.Second)
			Equal(c, "that the first East acknowledges a rotation", c.DoAt(later[0], PutCredential("good", "better")).GetError() == nil, false)
		})
	}
}

// Both regions start again as they were before East moved. Only the witness knows of the first East, which has done nothing unseen.
func TestADirectoryThatHeardOfItsNamesakeAcknowledgesNoRevocation(t *testing.T) {
	c := WithCredentials(t, 3)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	founders, later := c.ReaddressFounders()
	c.Kill(West)
	c.CopyBeside(founders, later, oldEast)
	c.RestartWith(West, oldWest)
	c.Run(5 * time.Second)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.Run(30 * time.Second)
	for _, region := range []pb.Region{East, West} {
		if answer := c.Do(region, RevokeCredential("stolen")); isFinal(answer) && later[0].Verdict("stolen") == "honoured" {
			t.Fatalf("%s called the revocation final, and the first East honours the secret", region.Name())
		}
	}
}

// A region that only lost its disks or its power has no namesake, and needs nobody's word.
func TestCredentialsChangeAgainOnceARestartedRegionIsConfirmed(t *testing.T) {
	c := WithCredentials(t, 3)
	c.RestartWith(East, nil)
	c.Poll(East, PutCredential("good", "better"), isFinal)
	c.RestartWith(West, c.Disks(West))
	c.Poll(West, RevokeCredential("stolen"), isFinal)
}

// Nobody tells the second founding of the first, so it has only its own wait to go by.
func TestAFoundingThatHearsNobodyAcknowledgesNoRotation(t *testing.T) {
	c := WithCredentials(t, 6)
	founders, later := c.FoundAgain()
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(founders, from) != IsAt(founders, to) }
	c.Run(20 * time.Second)
	if rotation := c.DoAt(founders[0], PutCredential("stolen", "fresh")); rotation.GetError() == nil {
		t.Fatalf("East acknowledged the rotation, and at the first East the old secret is %s", later[0].Verdict("stolen"))
	}
}
