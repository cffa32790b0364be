package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East has moved, and its founders found it again beside West's old disks. An operator rotates a secret at the second founding,
// which has no lease. The first still serves, and reaches only the witness.
func TestASecondFoundingAcknowledgesNoRotationThatTheFirstIgnores(t *testing.T) {
	c := withCredentials(t, 6)
	old := c.disks(west)
	founders, later := c.foundAgain()
	c.kill(west)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	c.Run(20 * time.Second)

	rotation := c.doAt(founders[0], putCredential("stolen", "fresh"))
	c.Run(10 * time.Second)
	if rotation.GetError() == nil && later[0].verdict("stolen") == "honoured" {
		t.Fatalf("East acknowledged the rotation, and still honours the old secret: %v", rotation)
	}
}

func isFinal(r *pb.Response) bool { return r.GetDone() != nil && !r.GetDone().GetProvisional() }

// The second founding records whatever West sends it, but the first never hears of that.
func TestAStrangersAgreementMakesNoRevocationFinal(t *testing.T) {
	c := withCredentials(t, 6)
	founders, later := c.drainFounders()
	c.foundBeside(founders, later)
	for end := c.Now() + 8*time.Second; c.Now() < end; c.Run(200 * time.Millisecond) {
		if isFinal(c.do(west, revokeCredential("stolen"))) {
			c.Run(10 * time.Second)
			t.Fatalf("West called the revocation final, and at the first East the secret is %s", later[0].verdict("stolen"))
		}
	}
}

// Both regions had the revocation. Only the first East still has it, so the others must not take each other's word that there was none.
func TestOldDisksAndASecondFoundingDoNotCatchUpFromEachOther(t *testing.T) {
	c := withCredentials(t, 6)
	old := c.disks(west)
	c.poll(east, revokeCredential("stolen"), isFinal)
	founders, later := c.drainFounders()
	c.kill(west)
	c.foundBeside(founders, later)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	c.watchCredentials(slices.Concat(founders, later, c.nodes[west]), 30*time.Second)
}

// West ousts the first East, and then loses its disks. The first East still runs, and no operator has said otherwise.
func TestAnOustedFoundingIsRememberedThoughItsOusterLosesItsDisks(t *testing.T) {
	c := withCredentials(t, 6)
	founders, later := c.drainFounders()
	apart := func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.Blocked = apart
	c.Run(15 * time.Second)
	c.foundBeside(founders, later)
	c.Blocked = apart
	c.Run(40 * time.Second)
	alarmedAtFirst := c.waitsFor(west, pb.WaitCredentialsFrozen)

	c.kill(west)
	for _, n := range c.nodes[west] {
		n.disk = memfs.NewCrashable()
	}
	c.startWestBeside(later)
	c.Run(40 * time.Second)
	for _, region := range []pb.Region{east, west} {
		if answer := c.do(region, revokeCredential("stolen")); !strings.Contains(answer.String(), "vouch replaced --region east") {
			t.Fatalf("%s answers %v, and at the first East the secret is %s", region.Name(), answer, later[0].verdict("stolen"))
		}
	}
	equal(c, "that each status named the wait", alarmedAtFirst && c.waitsFor(east, pb.WaitCredentialsFrozen), true)

	for _, n := range later {
		n.kill()
	}
	c.must(east, vouch("replaced"))
	c.Run(2 * time.Second)
	c.restartWith(east, c.disks(east)) // West has heard the word too, so it has nothing to take over.
	c.poll(west, revokeCredential("stolen"), isFinal)
	equal(c, "that an alarm is left", c.hasAlarm(east, pb.WaitCredentialsFrozen) || c.hasAlarm(west, pb.WaitCredentialsFrozen), false)
}

// The first East is taken over, and hears nothing of it. It serves reads, as any isolated region does.
func TestNoChangeOfCredentialsIsAcknowledgedWhileAnOustedFoundingMayRun(t *testing.T) {
	c := withCredentials(t, 6)
	founders, later := c.drainFounders()
	apart := func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.Blocked = apart
	c.Run(15 * time.Second) // so that the witness has no lease of the first East's to tell the second of
	c.foundBeside(founders, later)
	c.Blocked = apart
	c.Run(40 * time.Second)
	c.expectVerdict(slices.Concat(founders, later, c.nodes[west]), "good", "honoured")
	for _, region := range []pb.Region{east, west} {
		for _, request := range []*pb.Request{putCredential("good", "better"), revokeCredential("stolen")} {
			if answer := c.do(region, request); !strings.Contains(answer.String(), "vouch replaced --region west") {
				t.Fatalf("%s answers %v, and at the first East the secret is %s", region.Name(), answer, later[0].verdict("stolen"))
			}
		}
	}
	c.expectVerdict(slices.Concat(founders, c.nodes[west]), "stolen", "unauthenticated")

	for _, n := range later {
		n.kill()
	}
	c.must(west, vouch("replaced"))
	c.Run(2 * time.Second)
	for _, region := range []pb.Region{east, west} {
		equal(c, "that the revocation is final", isFinal(c.do(region, revokeCredential("stolen"))), true)
	}
}

// To West, the second East is one that has lost its disks or its power, so only the first can know that there may be two.
func TestAFoundingThatMovedUnseenStopsJudgingWithoutItsLease(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"empty", "copied"} {
		t.Run(disks, func(t *testing.T) {
			c := withCredentials(t, 3)
			c.cut()
			old := c.disks(east)
			if disks == "empty" {
				old = nil
			}
			founders, later := c.readdressFounders()
			c.copyBeside(founders, later, old)
			c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
			c.Run(30 * time.Second)
			c.must(west, vouch("replaced")) // false, but nothing may rest on it
			c.must(east, vouch("replaced"))
			c.poll(east, revokeCredential("stolen"), isFinal)
			c.watchCredentials(later, 10*time.Second)
			equal(c, "that the first East acknowledges a rotation", c.doAt(later[0], putCredential("good", "better")).GetError() == nil, false)
		})
	}
}

// Both regions start again as they were before East moved. Only the witness knows of the first East, which has done nothing unseen.
func TestADirectoryThatHeardOfItsNamesakeAcknowledgesNoRevocation(t *testing.T) {
	c := withCredentials(t, 3)
	oldEast, oldWest := c.disks(east), c.disks(west)
	founders, later := c.readdressFounders()
	c.kill(west)
	c.copyBeside(founders, later, oldEast)
	c.restartWith(west, oldWest)
	c.Run(5 * time.Second)
	c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.Run(30 * time.Second)
	for _, region := range []pb.Region{east, west} {
		if answer := c.do(region, revokeCredential("stolen")); isFinal(answer) && later[0].verdict("stolen") == "honoured" {
			t.Fatalf("%s called the revocation final, and the first East honours the secret", region.Name())
		}
	}
}

// A region that only lost its disks or its power has no namesake, and needs nobody's word.
func TestCredentialsChangeAgainOnceARestartedRegionIsConfirmed(t *testing.T) {
	c := withCredentials(t, 3)
	c.restartWith(east, nil)
	c.poll(east, putCredential("good", "better"), isFinal)
	c.restartWith(west, c.disks(west))
	c.poll(west, revokeCredential("stolen"), isFinal)
}

// Nobody tells the second founding of the first, so it has only its own wait to go by.
func TestAFoundingThatHearsNobodyAcknowledgesNoRotation(t *testing.T) {
	c := withCredentials(t, 6)
	founders, later := c.foundAgain()
	c.Blocked = func(from, to machine.Peer) bool { return isAt(founders, from) != isAt(founders, to) }
	c.Run(20 * time.Second)
	if rotation := c.doAt(founders[0], putCredential("stolen", "fresh")); rotation.GetError() == nil {
		t.Fatalf("East acknowledged the rotation, and at the first East the old secret is %s", later[0].verdict("stolen"))
	}
}
