package stories

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Scrambled returns a document that does not compress, so that its bytes can be found on a disk.
func Scrambled(key string) string {
	var seed [32]byte
	copy(seed[:], key)
	r, text := rand.New(rand.NewChaCha8(seed)), make([]byte, 120)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"[r.IntN(62)]
	}
	return fmt.Sprintf("%q", text)
}

const StoreFolder, LogFolder = "data/copies/store/", "data/copies/log/"

// Spoil flips a bit of a key's document wherever a node's store has it.
func (c *Cluster) Spoil(n *Node, key string) {
	c.Helper()
	if c.SpoilIn(n, StoreFolder, key, func(_ []byte) bool { return true }) == 0 {
		c.Fatalf("the store of %s does not have record %s", n.Name, key)
	}
}

// SpoilIn flips a bit of a key's document in the files of a folder, wherever it accepts what comes before the document.
func (c *Cluster) SpoilIn(n *Node, folder, key string, accept func(before []byte) bool) (found int) {
	c.Helper()
	names, _ := n.Disk.List(folder)
	text := []byte(Scrambled(key))[:60]
	for _, name := range names {
		err := n.Disk.Spoil(folder+name, func(data []byte) {
			for i := range data {
				if bytes.HasPrefix(data[i:], text) && accept(data[:i]) {
					data[i+20] ^= 1
					found++
				}
			}
		})
		if err != nil {
			c.Fatal(err)
		}
	}
	return found
}

// SpoilStores leaves the document in the Raft logs.
func (c *Cluster) SpoilStores(key string, regions ...pb.Region) {
	c.Helper()
	for _, region := range regions {
		for _, n := range c.Nodes[region] {
			c.Spoil(n, key)
		}
	}
}

func (c *Cluster) SpoilLogs(key string, regions ...pb.Region) {
	for _, region := range regions {
		for _, n := range c.Nodes[region] {
			c.SpoilIn(n, LogFolder, key, func([]byte) bool { return true })
		}
	}
}

func (c *Cluster) SpoilEverywhere(key string, regions ...pb.Region) {
	c.Helper()
	c.SpoilStores(key, regions...)
	c.SpoilLogs(key, regions...)
}

// BlankLogs destroys the runs of both logs that are left in the files of a disk, trimmed or not.
func (c *Cluster) BlankLogs(disk *memfs.FS) {
	c.SpoilShardZero(&Node{Disk: disk}, func(_ string, data []byte) {
		for _, label := range []string{"\x0asl\x00\x00\x00\x00", "\x0asm\x00\x00\x00\x00"} {
			copy(data, bytes.ReplaceAll(data, []byte(label), make([]byte, len(label))))
		}
	})
}

// SpoilPagesOfEastsLog finds them by how their keys begin. It spares the manifests, which have their bounds.
func (c *Cluster) SpoilPagesOfEastsLog(n *Node) {
	key := []byte("\x00\x00sl\x00\x00\x00\x00\x00\x00")
	c.SpoilShardZero(n, func(name string, data []byte) {
		if !strings.HasPrefix(name, "MANIFEST") {
			copy(data, bytes.ReplaceAll(data, key, make([]byte, len(key))))
		}
	})
}

func (c *Cluster) SpoilShardZero(n *Node, damage func(name string, data []byte)) {
	c.Helper()
	names, _ := n.Disk.List(StoreFolder)
	for _, name := range names {
		if OfShardZero(name) {
			if err := n.Disk.Spoil(StoreFolder+name, func(data []byte) { damage(name, data) }); err != nil {
				c.Fatal(err)
			}
		}
	}
}

// SpoilText flips a bit wherever shard 0's files on a node have a text, mirrors included.
func (c *Cluster) SpoilText(n *Node, text string) {
	c.Helper()
	found := false
	c.SpoilShardZero(n, func(_ string, data []byte) {
		for i := range data {
			if bytes.HasPrefix(data[i:], []byte(text)) {
				data[i+len(text)/2], found = data[i+len(text)/2]^1, true
			}
		}
	})
	if !found {
		c.Fatalf("%s does not have %q", n.Name, text)
	}
}

// SpoilState kills some nodes, and damages the state of shard 0 on each.
func (c *Cluster) SpoilState(nodes []*Node) {
	for _, n := range nodes {
		var tokenKey []byte
		for s := range n.Core.Replicas {
			tokenKey = s.State().TokenKey
		}
		n.Kill()
		c.SpoilText(n, "\xb2\x04\x10"+string(tokenKey)) // as a field of the state, and not of a span
	}
}

// SpoilManifests kills East's nodes, and damages both manifests of shard 0 on each.
func (c *Cluster) SpoilManifests() {
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		c.SpoilShardZero(n, func(name string, data []byte) {
			if strings.HasPrefix(name, "MANIFEST") {
				data[5] ^= 1
			}
		})
	}
}

// SpoilFooters damages the end of each of a group's mirrored segments, in both files, so that they cannot stand in for its manifests.
func (c *Cluster) SpoilFooters(n *Node, group int) {
	c.Helper()
	names, _ := n.Disk.List(StoreFolder)
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprint(group, "-")) && slices.Contains(names, strings.TrimSuffix(name, ".mirror")+".mirror") {
			if err := n.Disk.Spoil(StoreFolder+name, func(data []byte) { data[len(data)-1] ^= 1 }); err != nil {
				c.Fatal(err)
			}
		}
	}
}

// SpoilManifestsAndFooters leaves nothing in East that says what the segments of shard 0 hold.
func (c *Cluster) SpoilManifestsAndFooters() {
	c.SpoilManifests()
	for _, n := range c.Nodes[East] {
		c.SpoilFooters(n, 0)
	}
}
