package requests

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/index"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// Peers are trusted to tell the truth, so all that is asked of a node that is sent nonsense is that it
// does not stop. The consensus library does stop on a lie, by design, and so Raft's topics are fuzzed
// only as far as their decoder, in package replica.
var topics = []machine.Topic{
	machine.TopicHeartbeat, machine.TopicSnapshot, machine.TopicDirectory, machine.TopicTopology, machine.TopicLease,
	machine.TopicGrant, machine.TopicCall, machine.TopicMirror, machine.TopicMirrorBeat, machine.TopicRemoteWrite,
	machine.TopicSeed, machine.TopicRemoteView, machine.TopicLagProbes, machine.TopicRollCall, machine.TopicRemoteBody,
	machine.TopicRemoteRead, machine.TopicRemotePage, machine.TopicRepair, machine.TopicGap, machine.TopicParcel,
	machine.TopicStopping, machine.TopicKnock, machine.TopicKnockAnswer, machine.TopicPieces, machine.TopicProbe,
	machine.TopicDetour, machine.TopicDetourPing,
}

// FuzzMessage has every node send any bytes to every other, on every topic.
func FuzzMessage(f *testing.F) {
	f.Add([]byte{0x0a, 0x00, 0x12, 0x00, 0x22, 0x00, 0x2a, 0x00})
	f.Fuzz(func(t *testing.T, body []byte) {
		c := NewCluster(t)
		for _, topic := range topics {
			for _, from := range c.EveryNode() {
				for _, to := range c.EveryNode() {
					if topic.Allowed(from.Peer.Site, to.Peer.Site) {
						from.Machine.Send(to.Peer, topic, body)
					}
				}
			}
		}
		survive(c, time.Second)
	})
}

// FuzzMangledMessages reaches what arbitrary bytes rarely do. During writes, a takeover, a rejoin and a
// re-seed, some of one topic's real messages are preceded by a replica with one field changed.
func FuzzMangledMessages(f *testing.F) {
	for _, topic := range topics {
		f.Add(uint8(topic), uint64(1), uint8(4))
	}
	f.Fuzz(func(t *testing.T, topic uint8, seed uint64, rarity uint8) {
		if !slices.Contains(topics, machine.Topic(topic)) {
			return
		}
		c := NewCluster(t)
		c.Create("acme", East)
		mangle(c, machine.Topic(topic), rand.New(rand.NewPCG(seed, 0)), 1+int(rarity%32))
		bustle(c, time.Second)
		c.Cut()
		bustle(c, time.Second)
		c.Submit(West, Failover(East))
		survive(c, 6*time.Second)
		old := c.Disks(East)
		c.Heal()
		bustle(c, 2*time.Second)
		if seed%2 == 0 {
			old = nil
		}
		c.RestartWith(East, old)
		bustle(c, 4*time.Second)
	})
}

func survive(c *Cluster, d time.Duration) {
	c.Run(d)
	for _, n := range c.EveryNode() {
		if n.Machine.Failure != nil {
			c.Fatalf("%s stopped: %v", n.Name, n.Machine.Failure)
		}
	}
}

// bustle sends requests of many kinds to both regions, whatever becomes of them.
func bustle(c *Cluster, d time.Duration) {
	for end := c.Now() + d; c.Now() < end; survive(c, 250*time.Millisecond) {
		for _, region := range []pb.Region{East, West} {
			for _, request := range append(naming(""),
				Put("acme", "a", "1", ""),
				&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}},
				&pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}},
				&pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}},
			) {
				c.Submit(region, request)
			}
		}
	}
}

func mangle(c *Cluster, only machine.Topic, r *rand.Rand, oneIn int) {
	mangling := false
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		nodes := c.EveryNode()
		i := slices.IndexFunc(nodes, func(n *Node) bool { return n.Name == from.Name })
		if topic == only && i >= 0 && !mangling && r.IntN(oneIn) == 0 {
			mangling = true
			nodes[i].Machine.Send(to, topic, mangled(r, body))
			mangling = false
		}
	}
}

// mangled returns a protobuf message with one field, at any depth, dropped or given another value.
func mangled(r *rand.Rand, message []byte) []byte {
	var fields [][]byte
	for rest := message; len(rest) > 0; {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return message[:r.IntN(len(message))]
		}
		fields, rest = append(fields, rest[:n]), rest[n:]
	}
	if len(fields) == 0 {
		return nil
	}
	i := r.IntN(len(fields))
	_, kind, n := protowire.ConsumeTag(fields[i])
	tag, value := slices.Clone(fields[i][:n]), fields[i][n:]
	switch {
	case kind == protowire.BytesType && r.IntN(5) > 0:
		inner, _ := protowire.ConsumeBytes(value)
		fields[i] = protowire.AppendBytes(tag, mangled(r, inner))
	case kind == protowire.VarintType && r.IntN(5) > 0:
		v, _ := protowire.ConsumeVarint(value)
		others := []uint64{v - 1, v + 1, v + 100, math.MaxUint32, math.MaxUint64}
		fields[i] = protowire.AppendVarint(tag, others[r.IntN(len(others))])
	default:
		fields[i] = nil
	}
	return slices.Concat(fields...)
}

// naming returns the requests that decode a text of the client's: a token, a cursor or an id.
func naming(text string) []*pb.Request {
	return []*pb.Request{
		Get("acme", "a", text),
		{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Cursor: text}}},
		{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Cursor: text}}},
		{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Cursor: text}}},
		{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: new("acme"), Cursor: text}}},
		{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{Cursor: text}}},
		{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: text}}},
		Resolve(text, true),
		{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Cursor: text, Snapshot: true, Reverse: true}}},
		{Body: &pb.Request_Snapshot{Snapshot: &pb.SnapshotRequest{Tenant: "acme", Moment: &text}}},
	}
}

// FuzzTokensCursorsAndIDs demands an answer to each, from one cluster that has a ledger.
func FuzzTokensCursorsAndIDs(f *testing.F) {
	c := StartCluster(f, 3)
	c.Create("acme", East)
	c.Cut()
	f.Add(c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	f.Add(c.Ledger(West)[0].Id)
	f.Add("1")
	f.Fuzz(func(t *testing.T, text string) {
		c.TB = t
		for _, request := range naming(text) {
			if e := c.Do(West, request).GetError(); e.GetCode() == pb.Code_CODE_UNAVAILABLE {
				t.Fatalf("%v was answered %v", request, e)
			}
		}
	})
}

// FuzzMadeUpCursors gives any bytes the form of a feed's cursor and of an index's, which anybody can do. Each must be
// answered, and stop no node.
func FuzzMadeUpCursors(f *testing.F) {
	c := StartCluster(f, 3)
	c.Create("acme", East)
	definition := &pb.IndexDefinition{Fields: []string{"/n"}}
	put := &pb.PutIndexRequest{Tenant: "acme", Name: "by-n", Definition: definition}
	c.Must(East, &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}})
	for _, key := range []string{"a", "b", "c"} {
		c.Must(East, Put("acme", key, `{"n":1}`, ""))
	}
	c.Converge()
	changes := func(cursor string) *pb.Request {
		q := &pb.ChangesRequest{Tenant: new("acme"), Cursor: cursor, Limit: 1}
		return &pb.Request{Body: &pb.Request_Changes{Changes: q}}
	}
	const checksumBytes = 4
	cursor := ""
	for range 4 {
		cursor = c.Must(East, changes(cursor)).GetChanges().Next
		body, _ := base64.RawURLEncoding.DecodeString(cursor)
		f.Add(body[:len(body)-checksumBytes], false)
	}
	f.Fuzz(func(t *testing.T, body []byte, reverse bool) {
		c.TB = t
		checked := binary.BigEndian.AppendUint32(slices.Clip(body), uint32(xxh3.HashSeed(body, xxh3.HashString("acme/0/1"))))
		row := pb.ListCursor{Key: index.Tag(definition) + string(body)}
		list := &pb.ListRequest{Tenant: "acme", Index: &put.Name, Cursor: row.String(), Reverse: reverse}
		for _, region := range []pb.Region{East, West} {
			c.Do(region, changes(base64.RawURLEncoding.EncodeToString(checked)))
			c.Do(region, &pb.Request{Body: &pb.Request_List{List: list}})
		}
		survive(c, 0)
	})
}
