package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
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

// DictionaryFor returns one that suits a document. All such have the same ID.
func DictionaryFor(document string) *compression.Dictionary {
	return compression.New(1, slices.Repeat([][]byte{[]byte(document)}, 16))
}

// propose has the leader of a region's only shard propose a command.
func (c *Cluster) propose(region pb.Region, command *shardpb.Command) {
	c.Helper()
	var result *shard.Result
	for s := range c.Leader(region, 0).Core.Replicas {
		s.Propose(command, func(r shard.Result) { result = &r })
	}
	if !c.RunUntil(time.Minute, func() bool { return result != nil }) {
		c.Fatal("the command was not applied")
	}
	if e := result.Response.GetError(); e != nil {
		c.Fatal(e)
	}
}

// PutCompressed saves a document in a commit that brings its dictionary, as a large one would.
func (c *Cluster) PutCompressed(region pb.Region, dictionary *compression.Dictionary, tenant, key, document string) {
	c.Helper()
	command := c.compressedPut(dictionary, tenant, key, document)
	command.Offered = &shardpb.TenantDictionary{Stored: dictionary.Bytes()}
	c.propose(region, command)
}

// PutRelyingOn does not bring the dictionary, as if both regions had that.
func (c *Cluster) PutRelyingOn(region pb.Region, dictionary *compression.Dictionary, tenant, key, document string) {
	c.Helper()
	c.propose(region, c.compressedPut(dictionary, tenant, key, document))
}

func (c *Cluster) compressedPut(dictionary *compression.Dictionary, tenant, key, document string) *shardpb.Command {
	c.Helper()
	op := &pb.Op{Key: key, Value: compression.Compress(dictionary, []byte(document))}
	Equal(c, "the dictionary that the document needs", compression.Needs(op.Value), dictionary.ID())
	return &shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{op}}}}
}

// RenameOnTheLink changes a dictionary's ID whenever it crosses, so that the shard which gets it halts.
// It must follow a DropFrom.
func (c *Cluster) RenameOnTheLink(dictionary *compression.Dictionary) (stop func()) {
	watch := c.Sent
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, message []byte) {
		watch(from, to, topic, message)
		if at := bytes.Index(message, dictionary.Bytes()); at >= 0 && topic == machine.TopicMirror {
			message[at+2]++
		}
	}
	return func() { c.Sent = watch }
}

// AdoptDictionary makes one a tenant's. Only its next write would carry that across the link.
func (c *Cluster) AdoptDictionary(region pb.Region, tenant string, dictionary *compression.Dictionary) {
	c.Helper()
	adopted := &shardpb.TenantDictionary{Tenant: tenant, Stored: dictionary.Bytes()}
	c.propose(region, &shardpb.Command{Body: &shardpb.Command_TenantDictionary{TenantDictionary: adopted}})
}
