package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Shaped returns an order. Those of one shape share the names of their fields, which no other shape has.
func Shaped(shape string, n int) string {
	var fields []string
	for i, name := range strings.Fields("buyer warehouse quantity carrier discount article invoice pallets") {
		fields = append(fields, fmt.Sprintf(`"%s%s%[1]s":%[3]d`, shape, name, 1_000_000+n*(i+7919)))
	}
	return "{" + strings.Join(fields, ",") + "}"
}

// PutManyShaped is a commit with enough orders to bring a dictionary of its own. Their keys are the shape and a number.
func PutManyShaped(tenant, shape string) *pb.Request {
	commit := &pb.CommitRequest{Tenant: tenant}
	for n := range 40 {
		commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint(shape, n), Value: []byte(Shaped(shape, n))})
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: commit}}
}

// OnAnyDisk reports whether a store or a Raft log of either region has a text.
func (c *Cluster) OnAnyDisk(text string) bool {
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		for _, folder := range []string{StoreFolder, LogFolder} {
			names, _ := n.Disk.List(folder)
			for _, name := range names {
				data, _ := n.Disk.UnsafeGetFileDataBuffer(folder + name)
				if bytes.Contains(data, []byte(text)) {
					return true
				}
			}
		}
	}
	return false
}

// PutWithDictionary saves a record of acme's, and demands that it is compressed.
func (c *Cluster) PutWithDictionary(region pb.Region, key, document string) {
	c.Helper()
	c.Must(region, Put("acme", key, document, ""))
	Equal(c, "that record "+key+" is plain", c.OnAnyDisk(document), false)
}

// ShareDictionary gives acme a dictionary for a shape, and waits until East's replicas know that West has it.
func (c *Cluster) ShareDictionary(shape string) {
	c.Helper()
	c.Must(East, PutManyShaped("acme", shape))
	c.Converge()
	c.Must(East, Put("acme", "shared", "1", ""))
	c.Converge()
}
