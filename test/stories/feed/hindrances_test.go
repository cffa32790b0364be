package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The snapshot is in East, and the tenant has been written since. West could only begin it again.
func TestAResetGoesOnOverANarrowLink(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	for i := range 25 {
		c.Must(East, Put("acme", fmt.Sprint(i), Noise(i, 50<<10), ""))
	}
	c.Converge()
	k := follow(c, &pb.ChangesRequest{Limit: 1})
	items := slices.Concat(k.page(East).Items, k.page(East).Items)
	c.Must(East, Put("acme", "0", "1", ""))
	c.Converge()
	c.NarrowLink(300 << 10)
	items = append(items, k.drain(West)...)
	Equal(c, "the feed", outline(items), "reset acme 25, 10 records, 10 records, 5 records, acme 26")
}

func TestANodeThatHasJustStartedResetsNoTenantThatIsUnchanged(t *testing.T) {
	c := NewCluster(t, WithOneLog, shortLogs)
	for _, name := range []string{"acme", "bolt", "quiet"} {
		c.Create(name, East)
	}
	k := followAll(c)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Must(East, Put("bolt", "a", "1", ""))
	c.Run(30 * time.Second)
	n := c.Nodes[West][0]
	n.Kill()
	c.StartNode(West, n, memfs.NewCrashable()) // With an empty disk it has yet to learn the feature level.
	k.q.Limit = 1
	page := c.DoAt(n, changes(k.q)).GetChanges()
	Equal(c, "the first page", outline(page.GetItems()), "reset acme 1")
	k.q.Cursor = page.Next
	var resets []string
	for range 10 {
		page = c.Must(West, changes(k.q)).GetChanges()
		k.q.Cursor = page.Next
		for _, item := range page.Items {
			if item.Kind == pb.ChangeReset {
				resets = append(resets, item.Tenant)
			}
		}
	}
	Equal(c, "the later resets", fmt.Sprint(resets), "[bolt]")
}
