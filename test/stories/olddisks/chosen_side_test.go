package olddisks

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// keepWestAgainst starts East on its former disks while West loses power, and has an operator keep West's side.
func keepWestAgainst(c *Cluster, former []*memfs.FS) {
	c.Kill(West)
	c.RestartWith(East, former)
	c.StartRegion(West)
	c.Eventually("the regions have forked", func() bool { return c.WaitsFor(West, pb.WaitForked) })
	c.RecoverKeeping(West)
	c.WantTheLaterWriteInForce()
}

// keepAgainstAnAbandonedLog has East, in a history that is then lost, take over, delete a, put b twice, and write so
// much more that it abandons its log. Its disks return, and the operator keeps the other side.
func keepAgainstAnAbandonedLog(t *testing.T) *Cluster {
	c := NewCluster(t, smallBudget, WithOneLog)
	c.Attend()
	c.Create("zenith", West)
	c.Must(West, Put("zenith", "a", "0", ""))
	keepWestAgainst(c, goOnFromOldDisks(c, East, func(*Cluster) {
		c.Kill(West)
		c.AwaitOwner("zenith", East)
		c.Must(East, Put("zenith", "a", "", ""))
		c.Must(East, Put("zenith", "b", "1", ""))
		c.Must(East, Put("zenith", "b", "2", ""))
		c.Overspend(East, "zenith")
	}))
	return c
}

func TestTheDeletesOfASideThatAbandonedItsLogAreFiled(t *testing.T) {
	c := keepAgainstAnAbandonedLog(t)
	Equal(c, "that the ledger has the delete", slices.Equal(c.FiledDeletes(), []string{"a"}), true)
	c.ForceOpen("a")
	c.ForceOpen("b")
	c.Converge()
	c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("zenith", "a", ""))
	c.ReadsTenant("zenith", "b", "2")
}

func TestTheOverwrittenPutsOfASideThatAbandonedItsLogAreFiled(t *testing.T) {
	knownissue.Expect(t, 2615, "the number of puts of b in the ledger is 1")
	c := keepAgainstAnAbandonedLog(t)
	Equal(c, "the number of puts of b in the ledger", len(c.ItemsFor("b")), 2)
}

// In each of two histories, both regions have a put of one record if it is absent.
func TestAWriteThatBothRegionsHadStaysInForceWhicheverSideIsKept(t *testing.T) {
	knownissue.Expect(t, 2614, "the number of those puts that are in the ledger is 1")
	c := NewCluster(t, TwoSites, WithOneLog)
	c.Attend()
	claim := func(value string) {
		write := Put("zenith", "seat", value, "")
		write.GetCommit().Both, write.GetCommit().Ops[0].IfAbsent = true, true
		c.Insist(West, write, "")
	}
	former := goOnFromOldDisks(c, East, func(*Cluster) { claim("1") })
	claim("2")
	keepWestAgainst(c, former)
	Equal(c, "the number of those puts that are in the ledger", len(c.ItemsFor("seat")), 0)
}

func TestTheIndexesOfASideThatIsGivenUpAreDefinedAgain(t *testing.T) {
	knownissue.Expect(t, 2450, "the number of indexes is 0")
	c := NewCluster(t, smallBudget, WithOneLog)
	c.Attend()
	c.Create("zenith", West)
	put := &pb.PutIndexRequest{Tenant: "zenith", Name: "seats", Definition: &pb.IndexDefinition{Fields: []string{"/seat"}}}
	keepWestAgainst(c, goOnFromOldDisks(c, East, func(*Cluster) {
		c.Kill(West)
		c.AwaitOwner("zenith", East)
		c.Must(East, &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}})
		c.Overspend(East, "zenith")
	}))
	Equal(c, "the number of indexes", len(c.Tenant(West, "zenith").Indexes), 1)
}
