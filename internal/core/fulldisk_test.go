package core_test

import (
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"

	"tidewell.dev/homeport/internal/vfs"
)

func TestAFullDiskTakesDeletes(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.must(east, put("acme", "b", "1", ""))
	for _, n := range c.nodes[east] {
		n.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 400 << 20, TotalBytes: 8 << 30})
	}
	c.Run(2 * time.Second)
	c.expect(pb.Code_CODE_DISK_FULL, east, put("acme", "c", "1", ""))
	mixed := put("acme", "a", "", "")
	mixed.GetCommit().Ops = append(mixed.GetCommit().Ops, &pb.Op{Key: "c", Value: []byte("1")})
	c.expect(pb.Code_CODE_DISK_FULL, east, mixed)

	c.must(east, put("acme", "a", "", ""))
	c.must(west, put("acme", "b", "", ""))
	c.must(east, setQuota("acme", new(uint64(0))))
}

// Until the other region has a delete, its undo holds the record. So deletes that came all at once could take the last of the disk.
func TestDeletesTakeAFullDisksRoomOnlySlowly(t *testing.T) {
	const records, recordBytes, room = 60, 100 << 10, 4 << 20
	c := newCluster(t)
	c.create("acme", east)
	for i := range records {
		c.must(east, put("acme", fmt.Sprint(i), c.noise(recordBytes), ""))
	}
	for _, n := range c.nodes[east] {
		n.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: room, TotalBytes: 8 << 30})
	}
	c.Run(2 * time.Second)
	deleted := 0
	var remove func(key string)
	remove = func(key string) {
		c.next(east).core.Submit("test", []*pb.Request{put("acme", key, "", "")}, func(r *pb.Response) {
			if e := r.GetError(); e == nil {
				deleted++
			} else {
				equal(c, "whether the refusal passes", e.Code.Passing(), true)
				c.After(time.Second, func() { remove(key) })
			}
		})
	}
	for i := range records {
		remove(fmt.Sprint(i))
	}
	c.Run(2 * time.Second)
	equal(c, "whether the first deletes left half of the room", deleted > 0 && deleted*recordBytes < room/2, true)
	c.eventually("all are deleted", func() bool { return deleted == records })
}

// noise returns a document that takes about so many bytes, however it is compressed.
func (c *cluster) noise(size int) string {
	noise := make([]byte, size)
	for i := range noise {
		noise[i] = byte(c.Rand.Uint32())
	}
	return `"` + base64.StdEncoding.EncodeToString(noise) + `"`
}
