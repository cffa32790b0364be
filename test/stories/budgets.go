package stories

import (
	"encoding/base64"
	"path"
	"time"

	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Noise returns a document that takes about so many bytes, however it is compressed.
func (c *Cluster) Noise(size int) string {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(c.Rand.Uint32())
	}
	return `"` + base64.StdEncoding.EncodeToString(noise) + `"`
}

// Holds demands that both regions come to show this size and quota.
func (c *Cluster) Holds(name string, records, bytes, maxBytes uint64) {
	c.Helper()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		t := c.Tenant(region, name)
		Equal(c, "records, bytes and quota in "+region.Name(), [3]uint64{t.Records, t.Bytes, t.GetMaxBytes()}, [3]uint64{records, bytes, maxBytes})
	}
}

// BytesUnder returns what the files in a folder of the node's disk take.
func BytesUnder(n *Node, dir string) (bytes int64) {
	names, _ := n.Disk.List(dir)
	for _, name := range names {
		if info, err := n.Disk.Stat(path.Join(dir, name)); err == nil && info.IsDir() {
			bytes += BytesUnder(n, path.Join(dir, name))
		} else if err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// FollowFiles has every node's disk report the room that its files leave of so many bytes.
func (c *Cluster) FollowFiles(total int64) {
	for _, region := range []pb.Region{East, West} {
		for _, n := range c.Nodes[region] {
			free := max(total-BytesUnder(n, c.Config.Dir), 0)
			n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(free), TotalBytes: uint64(total)})
		}
	}
	c.After(100*time.Millisecond, func() { c.FollowFiles(total) })
}
