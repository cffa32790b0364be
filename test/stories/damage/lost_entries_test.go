package damage

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories a write that has not crossed the link loses its entry in all three outboxes.

// longName is so long that an entry which has it does not lie in the index.
var longName = Scrambled("key")[1:121]

// erase overwrites a text wherever a folder of some nodes has it.
func erase(c *Cluster, folder, text string, nodes ...*Node) {
	for _, n := range nodes {
		names, _ := n.Disk.List(folder)
		for _, name := range names {
			err := n.Disk.Spoil(folder+name, func(data []byte) {
				copy(data, bytes.ReplaceAll(data, []byte(text), make([]byte, len(text))))
			})
			if err != nil {
				c.Fatal(err)
			}
		}
	}
}

func TestADeleteIsFiledThoughItsEntryAndItsCommandAreDestroyed(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Attend()
	c.Cut()
	write := Put("acme", "a", "", "")
	write.GetCommit().Ops = append(write.GetCommit().Ops, &pb.Op{Key: longName})
	c.Must(East, write)
	c.Checkpoint()
	c.PutEach("later") // A start reads the last entry, and would be held by it.
	c.Checkpoint()
	c.Kill(East)
	erase(c, StoreFolder, longName, c.Nodes[East]...)
	erase(c, LogFolder, longName, c.Nodes[East]...)
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 100) // It abandons its log, so East is re-seeded without undoing anything.
	c.Run(time.Minute)
	c.StartRegion(East)
	c.HealsItself()
	c.Run(10 * time.Second)
	c.Converge()
	Equal(c, "the deletes in the ledger", strings.Join(c.FiledDeletes(), " "), "a")
	c.Must(West, Force(c.ItemsFor("a")[0].Id))
	c.Converge()
	c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "a", ""))
}

// forceARivalsOrder has both regions create one tenant on a false word, and each give the number 1. West loses, and its
// order is destroyed in some folders. It returns the answer to the force of that order's item.
func forceARivalsOrder(t *testing.T, folders ...string) (*Cluster, *pb.Response) {
	c := NewCluster(t, WithOneLog, TwoSites)
	c.Attend()
	c.Cut()
	c.Must(West, ConfirmDown(East))
	c.Must(East, ConfirmDown(West))
	c.Run(20 * time.Second)
	for _, region := range []pb.Region{East, West} {
		c.Insist(region, CreationUnder("sign-up", "acme", East), "")
		c.Checkpoint()
		order := Put("acme", region.Name(), "{}", region.Name()+longName)
		number := &pb.Op{Key: region.Name(), Next: &pb.Next{Sequence: "no", Path: "/no"}}
		order.GetCommit().Ops = append(order.GetCommit().Ops, number)
		c.Insist(region, order, "")
	}
	c.Checkpoint()
	for _, folder := range folders {
		erase(c, folder, longName, c.Nodes[West]...)
	}
	c.RestartInTurn(West)
	c.Heal()
	c.Converge()
	c.Run(10 * time.Second)
	writes := slices.DeleteFunc(c.Ledger(East), func(item *pb.StrandedWrite) bool { return item.Kind != "write" })
	Equal(c, "the number of writes in the ledger", len(writes), 1)
	return c, c.Do(East, Force(writes[0].Id))
}

func TestARivalsNumberIsNotReplayedFromItsCommand(t *testing.T) {
	c, answer := forceARivalsOrder(t, StoreFolder)
	refused := strings.Contains(answer.GetError().GetDetail(), "number may have been given")
	Equal(c, "that it is refused for its number", refused, true)
}

func TestARivalsNumberIsNotReplayedFromItsRecord(t *testing.T) {
	knownissue.Expect(t, 2612, `West's order is {"no":1}`)
	c, _ := forceARivalsOrder(t, StoreFolder, LogFolder)
	c.Converge()
	Equal(c, "East's order", string(c.Must(East, Get("acme", "east", "")).GetGet().Value), `{"no":1}`)
	Equal(c, "West's order", string(c.Do(East, Get("acme", "west", "")).GetGet().GetValue()), "")
}
