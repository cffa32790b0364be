package deletions

import (
	"testing"

	. "tidewell.dev/homeport/test/stories"
)

// A restore brings the same documents, and so the same dictionary, which the nodes may still have in memory.
func TestASuccessorStoresItsPredecessorsDictionaryAgain(t *testing.T) {
	c := withAcme(t)
	c.Must(East, PutManyShaped("acme", "same"))
	c.Converge()
	c.ReadsTenant("acme", "same1", Shaped("same", 1))
	deleteAcme(c, East)
	c.Must(East, Creation("acme", East))
	c.Must(East, PutManyShaped("acme", "same"))
	c.Converge()
	c.Checkpoint()
	for _, region := range regions {
		c.RestartInTurn(region)
	}
	c.Converge()
	c.ReadsTenant("acme", "same1", Shaped("same", 1))
}

func TestARepeatOfADeletionThatJoinedAnotherSparesTheSuccessor(t *testing.T) {
	c := withAcme(t)
	first := c.Begin(East, deletion("acme", "first"))
	Equal(c, "the operation", c.Begin(East, deletion("acme", "second")).Id, first.Id)
	c.Ended(East, first, "done")
	c.Must(East, Creation("acme", East))
	c.Must(East, Put("acme", "new", "1", ""))
	c.RestartInTurn(East)
	c.Converge()
	Equal(c, "the repeat's operation", c.Begin(East, deletion("acme", "second")).Id, first.Id)
	c.ReadsTenant("acme", "new", "1")
}
