package damage

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/storage/durable"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func wantLedgerComplete(c *Cluster, want bool) {
	c.Helper()
	c.Run(10 * time.Second)
	Equal(c, "that an alarm names kept files", c.HasAlarm(East, "files_kept"), !want)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "that the status calls the ledger complete", c.Status(region).StrandedComplete, want)
		for _, tenant := range []string{"", "acme"} {
			list := &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: pb.NilIfEmpty(tenant)}}
			Equal(c, "that a page is complete", c.Must(region, &pb.Request{Body: list}).GetListStranded().Complete, want)
		}
	}
}

func giveUpKeptFiles(c *Cluster) {
	for _, n := range c.Nodes[East] {
		Equal(c, "the error", n.Disk.RemoveAll(UnfiledFolder), nil)
		Equal(c, "the error", n.Disk.RemoveAll("data/copies/unindexed"), nil)
		logs, _ := n.Disk.List(preservedFolder)
		for _, name := range logs {
			Equal(c, "the error", durable.WriteFile(n.Disk, preservedFolder+name, nil), nil)
		}
	}
}

func TestTheLedgerIsNotCompleteWhileKeptFilesMayHaveWrites(t *testing.T) {
	t.Parallel()
	for name, loseAWrite := range map[string]func(*Cluster){
		"segments": func(c *Cluster) {
			unsentAndOutOfTheRaftLog(c)
			c.SpoilManifestsAndFooters()
			for _, n := range c.Nodes[East] {
				c.SpoilText(n, Scrambled("x"))
			}
		},
		"commands": func(c *Cluster) {
			c.LoseADelete()
			c.Kill(East)
			c.AwaitOwner("acme", West)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := Stocked(t)
			loseAWrite(c)
			c.StartRegion(East)
			c.HealsItself()
			wantLedgerComplete(c, false)
			c.RestartInTurn(East)
			wantLedgerComplete(c, false)
			giveUpKeptFiles(c)
			wantLedgerComplete(c, true)
		})
	}
}
