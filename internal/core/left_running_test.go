package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// returnBesideAWitness cuts West's machines off, and leaves them running. Both regions go on from old disks with the witness, share
// writes, and lose power. East then starts where it reaches the former machines.
func (c *cluster) returnBesideAWitness(theyReachTheWitness bool) {
	c.create("acme", east)
	c.create("zenith", west)
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "lost", "1", ""))
	c.must(west, put("zenith", "lost", "1", ""))
	c.converge()

	former := slices.Clone(c.nodes[west])
	isFormer := func(p machine.Peer) bool {
		return slices.ContainsFunc(former, func(n *node) bool { return n.peer == p })
	}
	c.Blocked = func(from, to machine.Peer) bool { return isFormer(from) != isFormer(to) }
	c.kill(east)
	for i, n := range former {
		later := &node{name: n.name, peer: n.peer}
		later.peer.Address = "later-" + n.peer.Address
		c.nodes[west][i] = later
	}
	for i, n := range c.nodes[west] {
		c.startNode(west, n, oldWest[i])
	}
	c.restartWith(east, oldEast)
	c.bootWitnessAgain() // or it would hold out for West's former addresses
	c.answerFalsely()
	c.converge()
	c.insist(west, put("zenith", "x", "1", ""), "")
	c.shareAWriteOfEast()
	c.kill(east)
	c.kill(west)

	c.nodes[west] = former
	c.Blocked = func(from, to machine.Peer) bool {
		return !theyReachTheWitness && (isFormer(from) && to.Site == machine.Witness || isFormer(to) && from.Site == machine.Witness)
	}
	c.Run(2 * time.Second)
	c.start(east)
	c.Run(30 * time.Second)
	c.takeOverWithoutTheWitness()
	c.chooseFork(east)
	c.wantTheLaterWriteInForce()
	c.wantTheWriteOfEastInForce()
	equal(c, "the lost writes in the ledger", len(c.itemsFor("lost")), 2)
}

func (c *cluster) takeOverWithoutTheWitness() {
	c.witness.Kill()
	c.heal()
	c.must(east, vouch("disks"))
	c.must(east, confirmWitnessStoppedToo(west))
	c.Run(10 * time.Second)
	c.bootWitnessAgain()
}

func TestFormerMachinesThatTheWitnessHasDisownedUndoNoLaterWrite(t *testing.T) {
	newCluster(t).returnBesideAWitness(true)
}

func TestFormerMachinesThatCannotHearTheWitnessUndoNoLaterWrite(t *testing.T) {
	newCluster(t).returnBesideAWitness(false)
}

// East is put on a rehearsal's disks, and vouched for. The witness then disowns West on East's word, but has heard no other West.
func TestAWitnessThatHeardNoSuccessorDoesNotLetTheDisksOfARehearsalWin(t *testing.T) {
	c := newCluster(t)
	rehearsed := c.rehearse(func(c *cluster) {
		shareAWriteOfWest(c)
		c.shareAWriteOfEast()
	})
	c.sever()
	c.restartWith(east, rehearsed)
	c.Run(2 * time.Second)
	c.do(east, vouch("region"))
	c.Run(30 * time.Second)
	equal(c, "that West is disowned", c.hasAlarm(west, "knows another directory"), true)
	c.takeOverWithoutTheWitness()
	c.chooseFork(west)
	c.wantTheLaterWriteInForce()
	c.wantTheWriteOfEastInForce()
}
