package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// One replica in West falls behind before a write is stranded and filed. The shard's leader then dies.
// The third replica has the item, and answers the survey.
func TestOnlyALeaderCanCallTheLedgerComplete(t *testing.T) {
	t.Parallel()
	for name, behind := range map[string]bool{"control": false, "a replica is behind": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.create("acme", east)
			_, followers := c.leaderOf(west, "acme")
			status := func() *pb.StatusResponse {
				return c.doAt(followers[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
			}
			c.cut()
			c.must(east, put("acme", "a", "1", ""))
			c.kill(east)
			if c.heal(); behind {
				c.starve(followers[0], machine.TopicRaft, machine.TopicSnapshot)
			}
			c.Run(15 * time.Second)
			c.start(east)
			c.Run(30 * time.Second)
			equal(c, "the open writes", status().StrandedOpen, 1)

			leader, _ := c.leaderOf(west, "acme")
			leader.crash()
			c.heal()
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
	page := func(tenant string) func(*cluster) (bool, uint64) {
		return func(c *cluster) (bool, uint64) {
			request := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: tenant}}}
			page := c.doAt(c.next(west), request).GetListStranded()
			return page.GetComplete(), uint64(len(page.GetItems()))
		}
	}
	for name, ask := range map[string]func(*cluster) (complete bool, items uint64){
		"a page": page(""), "a tenant's page": page("acme"),
		"the status": func(c *cluster) (bool, uint64) { s := c.status(west); return s.GetStrandedComplete(), s.ItemsOpen() },
	} {
		t.Run(name, func(t *testing.T) {
			c := givenUpByAnOperator(t)
			c.heal()
			c.eventually("East's shard has a leader", func() bool { return c.status(east).ShardsSilent == 0 }) // West cannot know of disks that have yet to speak
			complete, first := ask(c)
			for tries := 0; !complete; tries++ {
				if c.Run(time.Millisecond); tries == 100_000 {
					c.Fatal("the ledger is never complete")
				}
				complete, first = ask(c)
			}
			c.healsItself()
			_, last := ask(c)
			equal(c, "the items when the ledger was called complete", first, last)
		})
	}
}

// As above, but the link fails once West has heard of those writes, so they are on their way for longer than that word is believed.
func TestTheLedgerIsNotCalledCompleteWhileFiledWritesHaveYetToCross(t *testing.T) {
	c := givenUpByAnOperator(t)
	c.heal()
	c.eventually("East's shard has a leader", func() bool { return c.status(east).ShardsSilent == 0 })
	c.eventually("West has heard", func() bool { return !c.status(west).StrandedComplete })
	c.cut()
	c.Run(10 * time.Second)
	apart := c.status(west)
	c.heal()
	c.healsItself()
	equal(c, "that items were on their way", apart.ItemsOpen() < c.status(west).ItemsOpen(), true)
	equal(c, "that the ledger was called complete meanwhile", apart.StrandedComplete, false)
	c.eventually("it is complete", func() bool { return c.status(west).StrandedComplete })
}
