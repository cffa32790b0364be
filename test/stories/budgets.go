package stories

import (
	"encoding/base64"
	"errors"
	"path"
	"slices"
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
func BytesUnder(n *Node, dir string) int64 { return n.Disk.BytesUnder(dir) }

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

// UseSmallDisks is FollowFiles, and fails the story if a node's files ever take more. A real node would have stopped.
func (c *Cluster) UseSmallDisks(total int64) {
	c.FollowFiles(total)
	var watch func()
	watch = func() {
		for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
			if used := BytesUnder(n, c.Config.Dir); used > total {
				c.Fatalf("at %v, %s has written %d bytes to a disk of %d", c.Now(), n.Name, used, total)
			}
		}
		c.After(100*time.Millisecond, watch)
	}
	watch()
}

// FillDisks puts another program's file on each of a region's disks, which leaves so many bytes of their total free.
func (c *Cluster) FillDisks(region pb.Region, total, free int64) {
	for _, n := range c.Nodes[region] {
		file, err := n.Disk.Create(path.Join(c.Config.Dir, otherFiles))
		if err == nil {
			_, err = file.Write(make([]byte, total-free-BytesUnder(n, c.Config.Dir)))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			c.Fatal(err)
		}
	}
	c.Run(100 * time.Millisecond) // until the disks report it
}

// ClearDisks removes what FillDisks has put there.
func (c *Cluster) ClearDisks(region pb.Region) {
	for _, n := range c.Nodes[region] {
		if err := n.Disk.Remove(path.Join(c.Config.Dir, otherFiles)); err != nil {
			c.Fatal(err)
		}
	}
}

const otherFiles = "other-files"
