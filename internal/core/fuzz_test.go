package core_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Peers are trusted to tell the truth, so all that is asked of a node that is sent nonsense is that it
// does not stop. The consensus library does stop on a lie, by design, and so Raft's topic is fuzzed
// only as far as its decoder, in package replica.
const firstTopic, lastTopic = machine.TopicHeartbeat, machine.TopicSeed

// FuzzMessage has every node send any bytes to every other, on every topic.
func FuzzMessage(f *testing.F) {
	f.Add([]byte{0x0a, 0x00, 0x12, 0x00, 0x22, 0x00, 0x2a, 0x00})
	f.Fuzz(func(t *testing.T, body []byte) {
		c := newCluster(t)
		for topic := firstTopic; topic <= lastTopic; topic++ {
			for _, from := range c.everyNode() {
				for _, to := range c.everyNode() {
					if topic.Allowed(from.peer.Site, to.peer.Site) {
						from.machine.Send(to.peer, topic, body)
					}
				}
			}
		}
		c.survive(time.Second)
	})
}

// FuzzMangledMessages reaches what arbitrary bytes rarely do. During writes, a takeover, a rejoin and a
// re-seed, some of one topic's real messages are preceded by a replica with one field changed.
func FuzzMangledMessages(f *testing.F) {
	for topic := firstTopic; topic <= lastTopic; topic++ {
		f.Add(uint8(topic), uint64(1), uint8(4))
	}
	f.Fuzz(func(t *testing.T, topic uint8, seed uint64, rarity uint8) {
		if machine.Topic(topic) < firstTopic || machine.Topic(topic) > lastTopic {
			return
		}
		c := newCluster(t)
		c.create("acme", east)
		c.mangle(machine.Topic(topic), rand.New(rand.NewPCG(seed, 0)), 1+int(rarity%32))
		c.bustle(time.Second)
		c.cut()
		c.bustle(time.Second)
		c.submit(west, failover(east))
		c.survive(6 * time.Second)
		old := c.disks(east)
		c.heal()
		c.bustle(2 * time.Second)
		if seed%2 == 0 {
			old = nil
		}
		c.restartWith(east, old)
		c.bustle(4 * time.Second)
	})
}

func (c *cluster) everyNode() []*node { return slices.Concat(c.nodes[east], c.nodes[west]) }

func (c *cluster) survive(d time.Duration) {
	c.Run(d)
	for _, n := range c.everyNode() {
		if n.machine.Failure != nil {
			c.Fatalf("%s stopped: %v", n.name, n.machine.Failure)
		}
	}
}

func (c *cluster) submit(region pb.Region, request *pb.Request) {
	c.next(region).core.Submit("test", []*pb.Request{request}, func(*pb.Response) {})
}

// bustle sends requests of many kinds to both regions, whatever becomes of them.
func (c *cluster) bustle(d time.Duration) {
	for end := c.Now() + d; c.Now() < end; c.survive(250 * time.Millisecond) {
		for _, region := range []pb.Region{east, west} {
			for _, request := range append(naming(""),
				put("acme", "a", "1", ""),
				&pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}},
				&pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}},
				&pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}},
			) {
				c.submit(region, request)
			}
		}
	}
}

func (c *cluster) mangle(only machine.Topic, r *rand.Rand, oneIn int) {
	mangling := false
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		nodes := c.everyNode()
		i := slices.IndexFunc(nodes, func(n *node) bool { return n.name == from.Name })
		if topic == only && i >= 0 && !mangling && r.IntN(oneIn) == 0 {
			mangling = true
			nodes[i].machine.Send(to, topic, mangled(r, body))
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
		get("acme", "a", text),
		{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Cursor: text}}},
		{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Cursor: text}}},
		{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Cursor: text}}},
		{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Tenant: "acme", Cursor: text}}},
		{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{Cursor: text}}},
		{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: text}}},
		resolve(text, true),
	}
}

// FuzzTokensCursorsAndIDs demands an answer to each, from one cluster that has a ledger.
func FuzzTokensCursorsAndIDs(f *testing.F) {
	c := startCluster(f, 3)
	c.create("acme", east)
	c.cut()
	f.Add(c.must(east, put("acme", "a", "1", "")).GetCommit().Token)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.heal()
	c.start(east)
	c.converge()
	f.Add(c.ledger(west)[0].Id)
	f.Add("1")
	f.Fuzz(func(t *testing.T, text string) {
		c.TB = t
		for _, request := range naming(text) {
			if e := c.do(west, request).GetError(); e.GetCode() == pb.Code_CODE_UNAVAILABLE {
				t.Fatalf("%v was answered %v", request, e)
			}
		}
	})
}
