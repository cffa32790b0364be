package ledger

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// One replica in West falls behind before a write is stranded and filed. The shard's leader then dies.
// The third replica has the item, and answers the survey.
func TestOnlyALeaderCanCallTheLedgerComplete(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]bool{"control": false, "a replica is behind": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			c.Create("acme", East)
			_, followers := c.LeaderOf(West, "acme")
			status := func() *pb.StatusResponse {
				return c.DoAt(followers[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
			}
			c.Cut()
			c.Must(East, Put("acme", "a", "1", ""))
			c.Kill(East)
			if c.Heal(); behind {
				c.Starve(followers[0], machine.TopicRaft, machine.TopicSnapshot)
			}
			c.Run(15 * time.Second)
			c.StartRegion(East)
			c.Run(30 * time.Second)
			Equal(c, "the open writes", status().StrandedOpen, 1)

			leader, _ := c.LeaderOf(West, "acme")
			leader.Crash()
			c.Heal()
			for range 10 {
				if s := status(); s.StrandedOpen == 0 && s.StrandedComplete {
					t.Fatal("one write is open, and the status says that none is, and that this is complete")
				}
			}
		})
	}
}

// East's shard serves again, and West has all that it has filed, before its replicas have handed over what only their Raft logs have.
func TestTheLedgerIsNotCalledCompleteWhileTheOtherRegionHasWritesToFile(t *testing.T) {
	t.Parallel()
	page := func(tenant string) func(*Cluster) (bool, uint64) {
		return func(c *Cluster) (bool, uint64) {
			request := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
				Tenant: pb.NilIfEmpty(tenant),
			}}}
			page := c.DoAt(c.Next(West), request).GetListStranded()
			return page.GetComplete(), uint64(len(page.GetItems()))
		}
	}
	for name, ask := range map[string]func(*Cluster) (complete bool, items uint64){
		"a page": page(""), "a tenant's page": page("acme"),
		"the status": func(c *Cluster) (bool, uint64) { s := c.Status(West); return s.GetStrandedComplete(), s.ItemsOpen() },
	} {
		t.Run(name, func(t *testing.T) {
			c := GivenUpByAnOperator(t)
			c.Heal()
			c.Eventually("East's shard has a leader", func() bool { return c.Status(East).ShardsSilent == 0 }) // West cannot know of disks that have yet to speak
			complete, first := ask(c)
			for tries := 0; !complete; tries++ {
				if c.Run(time.Millisecond); tries == 100_000 {
					c.Fatal("the ledger is never complete")
				}
				complete, first = ask(c)
			}
			c.HealsItself()
			_, last := ask(c)
			Equal(c, "the items when the ledger was called complete", first, last)
		})
	}
}

// As above, but the link fails once West has heard of those writes, so they are on their way for longer than that word is believed.
func TestTheLedgerIsNotCalledCompleteWhileFiledWritesHaveYetToCross(t *testing.T) {
	c := GivenUpByAnOperator(t)
	c.Heal()
	c.Eventually("East's shard has a leader", func() bool { return c.Status(East).ShardsSilent == 0 })
	c.Eventually("West has heard", func() bool { return !c.Status(West).StrandedComplete })
	c.Cut()
	c.Run(10 * time.Second)
	apart := c.Status(West)
	c.Heal()
	c.HealsItself()
	Equal(c, "that items were on their way", apart.ItemsOpen() < c.Status(West).ItemsOpen(), true)
	Equal(c, "that the ledger was called complete meanwhile", apart.StrandedComplete, false)
	c.Eventually("it is complete", func() bool { return c.Status(West).StrandedComplete })
}
