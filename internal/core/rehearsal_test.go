package core_test

import (
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestARehearsalRunsOnRenamedCopiesAndProductionRefusesThem(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.converge()
	copies := map[pb.Region][]*memfs.FS{east: c.disks(east), west: c.disks(west)}
	for _, disk := range append(copies[east], copies[west]...) {
		equal(c, "the error of the renaming", replica.RenameCopy(disk, c.config.Dir, "drill"), nil)
	}
	production := c.config
	c.config.Cluster = "drill"
	rehearsal := c.elsewhere(copies)
	c.config = production
	equal(c, "the record in the rehearsal", rehearsal.document("acme", "a"), "1")
	rehearsal.insist(east, put("acme", "a", "2", ""), "")
	rehearsal.kill(east)
	rehearsal.kill(west)

	n := c.nodes[east][0]
	n.kill()
	production.FS = rehearsal.disks(east)[0]
	process := c.Start(n.name, n.peer, 0)
	_, err := core.Start(process, production)
	if err == nil || !strings.Contains(err.Error(), `of cluster "drill"`) {
		t.Fatalf("a node that was started on a rehearsal's disk said %v", err)
	}
	process.Kill()
	c.startNode(east, n, n.disk)
	c.insist(east, put("acme", "b", "1", ""), "")
	equal(c, "the record in production", c.document("acme", "a"), "1")
}
