package deletions

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// lostDocuments can be damaged by the key "lost". The ledger keeps the large one apart from its item.
var lostDocuments = map[string]string{
	"small": Scrambled("lost"),
	"large": "[" + Scrambled("lost") + "," + Noise(1, 8000) + "]",
}

// loseTheDocument damages every copy of it, and has every node notice.
func loseTheDocument(c *Cluster) {
	c.Checkpoint()
	c.Checkpoint()
	c.SpoilEverywhere("lost", East, West)
	c.RestartInTurn(East)
	c.RestartInTurn(West)
	c.Run(10 * time.Second)
}

func TestADeletionBesideANamesakesLostWriteStopsNobody(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		t.Parallel()
		for size, document := range lostDocuments {
			t.Run(size, func(t *testing.T) {
				c := withAnnStranded(t, Put("shop", "order", document, ""))
				c.BringBack(East)
				loseTheDocument(c)
				o := c.Begin(West, deletion("shop", ""))
				for range 90 {
					c.Must(West, Put("acme", "a", "1", ""))
					c.Run(time.Second)
				}
				c.Ended(West, o, "done")
				Equal(c, "Ann's open writes", c.Status(West).StrandedOpen, 1)
			})
		}
	})
}

func TestATenantsLostStrandedWriteGoesWithIt(t *testing.T) {
	t.Parallel()
	for size, document := range lostDocuments {
		t.Run(size, func(t *testing.T) {
			c := withAcme(t)
			c.Strand("acme", Put("acme", secret, document, ""), secretPut("acme", "sound"))
			c.BringBack(East)
			loseTheDocument(c)
			o := c.Begin(West, deletion("acme", ""))
			c.Run(3 * time.Minute)
			c.Ended(West, o, "done")
			wantEmptyLedger(c)
			awaitPurge(c, o)
			c.Eventually("no damage is left", c.Undamaged)
		})
	}
}

func TestANeighboursLostRecordHoldsUpNoPurge(t *testing.T) {
	c := withAcme(t)
	c.Must(East, Put("acme2", "lost", Scrambled("lost"), ""))
	loseTheDocument(c)
	o := deleteAcme(c, East)
	c.Run(time.Minute)
	awaitPurge(c, o)
	c.RestartInTurn(East)
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme2", "lost", ""))
}

func TestADeletionKeepsTheDictionaryOfANamesakesLostWrite(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := withAcme(t)
		document := Shaped("order", 1)
		c.Part()
		c.Must(East, CreationUnder("ann", "shop", East))
		c.PutCompressed(East, DictionaryFor(document), "shop", Scrambled("lost"), document)
		c.Kill(East)
		c.TakeOverInWest("acme")
		c.Must(West, CreationUnder("bob", "shop", West))
		c.BringBack(East)
		c.Checkpoint()
		sound := c.Disks(West)[2]
		loseTheDocument(c)
		c.Run(2 * time.Minute)
		o := c.Ended(West, c.Begin(West, deletion("shop", "")), "done")
		c.Run(2 * time.Minute)
		Equal(c, "that it is purged while its dictionaries are kept", purged(c, o), false)
		c.PutBack(c.Nodes[West][2], sound)
		c.Run(3 * time.Minute)
		Equal(c, "Ann's document", string(c.ItemsOfShop()[1].Ops[0].Value), document)
		c.Eventually("the operation says purged", func() bool { return purged(c, o) })
	})
}

func TestANeighboursLostStrandedWriteHoldsUpNoPurge(t *testing.T) {
	c := withAcme(t)
	c.Strand("acme2", Put("acme2", "order", Scrambled("lost"), ""))
	c.BringBack(East)
	loseTheDocument(c)
	c.Run(2 * time.Minute)
	o := deleteAcme(c, West)
	c.Run(time.Minute)
	awaitPurge(c, o)
}
