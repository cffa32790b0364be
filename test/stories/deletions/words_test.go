package deletions

import (
	"fmt"
	"testing"

	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// The neighbour's deletion has every file rewritten, as a day would.
func TestTheWordsOfDeletedRecordsLeaveTheDisks(t *testing.T) {
	knownissue.Expect(t, 794, "whether a file has the word is true")
	const word = "zebulon"
	c := withAcme(t)
	orders := PutManyShaped("acme2", word)
	c.Must(East, orders.CloneVT())
	for n := range orders.GetCommit().Ops {
		c.Must(East, Put("acme2", fmt.Sprint(word, n), "", ""))
	}
	awaitPurge(c, deleteAcme(c, East))
	Equal(c, "whether a file has the word", c.OnAnyDisk(word+"buyer"), false)
}
