package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// returnBesideAWitness cuts West's machines off, and leaves them running. Both regions go on from old disks with the witness, share
// writes, and lose power. East then starts where it reaches the former machines.
func returnBesideAWitness(c *Cluster, theyReachTheWitness bool) {
	c.Create("acme", East)
	c.Create("zenith", West)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "lost", "1", ""))
	c.Must(West, Put("zenith", "lost", "1", ""))
	c.Converge()

	former := slices.Clone(c.Nodes[West])
	isFormer := func(p machine.Peer) bool {
		return slices.ContainsFunc(former, func(n *Node) bool { return n.Peer == p })
	}
	c.Blocked = func(from, to machine.Peer) bool { return isFormer(from) != isFormer(to) }
	c.Kill(East)
	for i, n := range former {
		later := &Node{Name: n.Name, Peer: n.Peer}
		later.Peer.Address = "later-" + n.Peer.Address
		c.Nodes[West][i] = later
	}
	for i, n := range c.Nodes[West] {
		c.StartNode(West, n, oldWest[i])
	}
	c.RestartWith(East, oldEast)
	c.BootWitnessAgain() // or it would hold out for West's former addresses
	c.AnswerFalsely()
	c.Converge()
	c.Insist(West, Put("zenith", "x", "1", ""), "")
	c.ShareAWriteOfEast()
	c.Kill(East)
	c.Kill(West)

	c.Nodes[West] = former
	c.Blocked = func(from, to machine.Peer) bool {
		return !theyReachTheWitness && (isFormer(from) && to.Site == machine.Witness || isFormer(to) && from.Site == machine.Witness)
	}
	c.Run(2 * time.Second)
	c.StartRegion(East)
	c.Run(30 * time.Second)
	takeOverWithoutTheWitness(c)
	c.ChooseFork(East)
	c.WantTheLaterWriteInForce()
	c.WantTheWriteOfEastInForce()
	Equal(c, "the lost writes in the ledger", len(c.ItemsFor("lost")), 2)
}

func takeOverWithoutTheWitness(c *Cluster) {
	c.Witness.Kill()
	c.Heal()
	c.Must(East, Vouch("disks"))
	c.Must(East, ConfirmWitnessStoppedToo(West))
	c.Run(10 * time.Second)
	c.BootWitnessAgain()
}

func TestFormerMachinesThatTheWitnessHasDisownedUndoNoLaterWrite(t *testing.T) {
	returnBesideAWitness(NewCluster(t), true)
}

func TestFormerMachinesThatCannotHearTheWitnessUndoNoLaterWrite(t *testing.T) {
	returnBesideAWitness(NewCluster(t), false)
}

// East is put on a rehearsal's disks, and vouched for. The witness then disowns West on East's word, but has heard no other West.
func TestAWitnessThatHeardNoSuccessorDoesNotLetTheDisksOfARehearsalWin(t *testing.T) {
	c := NewCluster(t)
	rehearsed := c.Rehearse(func(c *Cluster) {
		ShareAWriteOfWest(c)
		c.ShareAWriteOfEast()
	})
	c.Sever()
	c.RestartWith(East, rehearsed)
	c.Run(2 * time.Second)
	c.Do(East, Vouch("region"))
	c.Run(30 * time.Second)
	Equal(c, "that West is disowned", c.HasAlarm(West, "knows another directory"), true)
	takeOverWithoutTheWitness(c)
	c.ChooseFork(West)
	c.WantTheLaterWriteInForce()
	c.WantTheWriteOfEastInForce()
}
