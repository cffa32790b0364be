package olddisks

import (
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestARehearsalRunsOnRenamedCopiesAndProductionRefusesThem(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	copies := map[pb.Region][]*memfs.FS{East: c.Disks(East), West: c.Disks(West)}
	for _, disk := range append(copies[East], copies[West]...) {
		Equal(c, "the error of the renaming", folder.RenameCopy(disk, c.Config.Dir, "drill"), nil)
	}
	production := c.Config
	c.Config.Cluster = "drill"
	rehearsal := c.Elsewhere(copies)
	c.Config = production
	Equal(c, "the record in the rehearsal", rehearsal.Document("acme", "a"), "1")
	rehearsal.Insist(East, Put("acme", "a", "2", ""), "")
	rehearsal.Kill(East)
	rehearsal.Kill(West)

	n := c.Nodes[East][0]
	n.Kill()
	production.FS = rehearsal.Disks(East)[0]
	process := c.Start(n.Name, n.Peer, 0)
	_, err := core.Start(process, production)
	if err == nil || !strings.Contains(err.Error(), `of cluster "drill"`) {
		t.Fatalf("a node that was started on a rehearsal's disk said %v", err)
	}
	process.Kill()
	c.StartNode(East, n, n.Disk)
	c.Insist(East, Put("acme", "b", "1", ""), "")
	Equal(c, "the record in production", c.Document("acme", "a"), "1")
}
