package shard

import (
	"flag"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var share = flag.Float64("share", 1, "of a full-size node's tenants, traffic, memory and disk, for BenchmarkCutAndDrain")

// A node of the full-size cluster.
const (
	nodeShards, nodeTenants, tenantRecords = 12, 10_000, 1500
	nodeWrites                             = 3125 // a second, from each region
	nodeReads                              = 12_500
	nodeMemory, nodeDisk                   = 4 << 30, 8 << 30
)

// BenchmarkCutAndDrain takes one node's store through the peak, a 20-minute cut and its drain, with
// no network, in simulated time, and on the real disk. For each phase it logs what an event cost,
// with reads, checkpoints and compactions, and the most disk that was used. Run it with -benchtime 1x -v.
func BenchmarkCutAndDrain(b *testing.B) {
	for b.Loop() {
		n := startNode(b)
		n.load()
		n.phase("steady", 400*time.Second, 1, func(_ int, s *Shard, _ float64) uint64 { return s.ShardState().Outbox.End })
		cut := n.outboxEnds()
		n.phase("cut", 1200*time.Second, 0, func(i int, _ *Shard, _ float64) uint64 { return cut[i] })
		n.phase("drain", 200*time.Second, 7, func(i int, s *Shard, done float64) uint64 {
			return cut[i] + uint64(done*float64(s.ShardState().Outbox.End-cut[i]))
		})
		n.phase("after", 200*time.Second, 1, func(_ int, s *Shard, _ float64) uint64 { return s.ShardState().Outbox.End })
	}
}

// node is in East. It makes up West's log.
type node struct {
	b       *testing.B
	dir     string
	world   *sim.World
	random  *rand.Rand
	noise   []byte
	store   *storage.Store
	shards  []*Shard
	batches []*shardpb.Batch // for each shard, the next
	tenants [2][]*merchant   // East's and West's
	writes  int
	used    int64 // of the disk, at the last tick
}

type merchant struct {
	name        string
	shard       int
	home        pb.Region
	seq         uint64
	oldest, end int // of its records
}

// smallDisk reports the room on a node's disk, which the replay window follows.
type smallDisk struct {
	vfs.FS
	node *node
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := uint64(nodeDisk * *share)
	return vfs.DiskUsage{AvailBytes: size - min(size, uint64(d.node.used)), TotalBytes: size}, nil
}

func startNode(b *testing.B) *node {
	n := &node{b: b, dir: b.TempDir(), world: sim.NewWorld(1), random: rand.New(rand.NewPCG(1, 1)), noise: make([]byte, 1<<20)}
	for i := range n.noise {
		n.noise[i] = byte('0' + n.random.IntN(200)) // no marker of a compressed document
	}
	at := machine.Peer{Site: machine.East, Address: "a"}
	m := n.world.Start("a", at, 0)
	host, err := replica.Open(m, replica.Config{
		FS: smallDisk{osfs.FS{}, n}, Dir: n.dir, Cluster: "test", MemoryBytes: int64(nodeMemory * *share / 4),
		Resolve: func(string) (machine.Peer, bool) { return at, true },
		NewStateMachine: func(g *replica.Group) replica.StateMachine {
			n.store = g.Store().Store()
			n.shards = append(n.shards, New(m, g, unobserved{}, &compression.Library{}, &cache.TenantMemory{}))
			return n.shards[len(n.shards)-1]
		},
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { host.Close() })
	for i := range nodeShards {
		host.Place(replica.GroupID(2*i), []string{"a"}) // East creates the tenants of even shards
	}
	n.world.Run(3 * time.Second)
	for i, s := range n.shards {
		n.propose(i, &shardpb.Command{Body: &shardpb.Command_Vouch{Vouch: &shardpb.Vouch{Incarnation: s.ShardState().Incarnation}}})
		restart := &shardpb.Entry{Kind: shardpb.Kind_KIND_RESTART, Incarnation: 1, Term: s.ShardState().Term}
		n.batches = append(n.batches, &shardpb.Batch{Origin: pb.West, Term: restart.Term, First: 1, Entries: [][]byte{codec.Encode(restart)}})
	}
	return n
}

// propose leaves documents as they are, as if they had been compressed.
func (n *node) propose(shard int, c *shardpb.Command) {
	c.UnixMs = 1_800_000_000_000 + n.world.Now().Milliseconds()
	c.Delivery, n.shards[shard].delivery = n.shards[shard].delivery, nil
	if err := n.shards[shard].Group.Propose(codec.Encode(c)); err != nil {
		n.b.Fatal(err)
	}
}

func (n *node) load() {
	for i := range int(nodeTenants * *share) {
		t := &merchant{name: fmt.Sprintf("tenant-%05d", n.random.IntN(10)*nodeTenants+i), shard: i / 2 % nodeShards, home: pb.East + pb.Region(i%2)}
		n.tenants[i%2] = append(n.tenants[i%2], t)
		n.propose(t.shard, &shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: t.name, Home: t.home}}})
		for t.end < tenantRecords {
			var ops []*pb.Op
			for ; len(ops) < 500; t.end++ {
				ops = append(ops, n.put(t.end))
			}
			n.write(t, ops)
		}
		if n.step(); i%200 == 0 {
			n.tick(func(_ int, s *Shard) uint64 { return s.ShardState().Outbox.End })
		}
	}
}

func recordName(record int) string { return "order-" + strconv.Itoa(9e8-record) }

func (n *node) put(record int) *pb.Op {
	size := min(int(140*math.Exp(0.69*n.random.NormFloat64())), 20<<10)
	return &pb.Op{Key: recordName(record), Value: n.noise[n.random.IntN(len(n.noise)/2):][:size+1]}
}

// zipf draws from n, with an exponent of about one.
func (n *node) zipf(of int) int { return int(math.Pow(2*float64(of)+1, n.random.Float64())-1) / 2 }

func (n *node) popular(t *merchant) (record int) {
	return t.oldest + (n.zipf(tenantRecords)*7919+tenantRecords-t.oldest%tenantRecords)%tenantRecords
}

func (n *node) read() {
	from := n.tenants[n.random.IntN(2)]
	t := from[n.zipf(len(from))]
	request := &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: t.name, Key: recordName(n.popular(t))}}}
	if n.random.IntN(50) == 0 {
		request.Body = &pb.Request_List{List: &pb.ListRequest{Tenant: t.name, Limit: 20}}
	}
	if response, answer := n.shards[t.shard].Read(request); answer == reads.Unfit {
		n.b.Fatal(response)
	}
}

// draw makes a write of the peak's mix.
func (n *node) draw(from []*merchant) {
	t := from[n.zipf(len(from))]
	update := func() *pb.Op { return n.put(n.popular(t)) }
	switch kind := n.random.IntN(20); {
	case kind < 2:
		t.end++
		n.write(t, []*pb.Op{n.put(t.end - 1)})
	case kind < 4:
		t.oldest++
		n.write(t, []*pb.Op{{Key: recordName(t.oldest - 1)}})
	case kind < 5:
		n.write(t, []*pb.Op{update(), update(), update(), update(), update()})
	default:
		n.write(t, []*pb.Op{update()})
	}
}

func (n *node) write(t *merchant, ops []*pb.Op) {
	n.writes, t.seq = n.writes+1, t.seq+1
	key := "0123456789abcdef-" + strconv.Itoa(n.writes)
	if t.home == pb.East {
		n.propose(t.shard, &shardpb.Command{Body: &shardpb.Command_Commit{Commit: &pb.CommitRequest{
			Tenant: t.name, IdempotencyKey: pb.NilIfEmpty(key), Ops: ops,
		}}, Fingerprint: 1})
		return
	}
	e := &shardpb.Entry{UnixMs: 1_800_000_000_000, Tenant: t.name, Epoch: 2, Seq: t.seq, Ops: ops, IdempotencyKey: key, Fingerprint: 1}
	n.batches[t.shard].Entries = append(n.batches[t.shard].Entries, codec.Encode(e))
}

const stepTime, roundTrip = 10 * time.Millisecond, 80 * time.Millisecond

// step proposes West's batches, and lets everything apply.
func (n *node) step() {
	for i, b := range n.batches {
		if len(b.Entries) > 0 {
			n.propose(i, &shardpb.Command{Body: &shardpb.Command_Batch{Batch: b}})
			b.First, b.Follows, b.Entries = b.First+uint64(len(b.Entries)), 1, b.Entries[:0]
		}
	}
	n.world.Run(stepTime)
}

func (n *node) tick(delivered func(int, *Shard) uint64) {
	for i, s := range n.shards {
		if s.ShardState().Halted {
			n.b.Fatal(s.State().Alarm)
		}
		n.propose(i, s.Tick(&shardpb.Tick{Term: s.ShardState().Term, ElapsedMs: 10_000, RetentionMs: 300_000, Delivered: delivered(i, s)}))
	}
	n.step()
	for more := true; more; { // in real time, compaction would have had ten seconds
		var err error
		if more, err = n.store.Engine().Compact(); err != nil {
			n.b.Fatal(err)
		}
	}
}

func (n *node) outboxEnds() (ends []uint64) {
	for _, s := range n.shards {
		ends = append(ends, s.ShardState().Outbox.End)
	}
	return ends
}

// phase has East write at the peak, and West's entries come at a multiple of that.
func (n *node) phase(name string, length time.Duration, multiple int, delivered func(i int, s *Shard, done float64) uint64) {
	cpu, written := n.costs()
	writes, due, most, making := n.writes, 0.0, int64(0), time.Duration(0)
	var sent [nodeShards]uint64
	for elapsed := stepTime; elapsed <= length; elapsed += stepTime {
		began, before := time.Now(), due
		due += nodeWrites * *share * stepTime.Seconds()
		rounds := int(due) - int(before)
		for range rounds {
			n.draw(n.tenants[0])
			for range multiple {
				n.draw(n.tenants[1])
			}
		}
		making += time.Since(began)
		for range rounds * nodeReads / nodeWrites {
			n.read()
		}
		if elapsed%roundTrip == 0 {
			for i, s := range n.shards {
				s.Delivered(sent[i])
				sent[i] = delivered(i, s, float64(elapsed)/float64(length))
			}
		}
		if n.step(); elapsed%(10*time.Second) == 0 {
			n.used = n.diskUsed()
			most = max(most, n.used)
			n.tick(func(i int, _ *Shard) uint64 { return sent[i] })
		}
	}
	cpuAfter, writtenAfter := n.costs()
	events := float64(n.writes - writes)
	n.b.Logf("%-6s %5.2f us and %4.0f B written an event; disk %4d MB at most, %4d at the end", name,
		(cpuAfter-cpu-making).Seconds()*1e6/events, float64(writtenAfter-written)/events, most/1e6, n.diskUsed()/1e6)
}

// costs returns the process's CPU time, and what checkpoints and compactions have written.
func (n *node) costs() (cpu time.Duration, written uint64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		n.b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), n.store.Engine().Stats().WrittenBytes
}

func (n *node) diskUsed() (size int64) {
	_ = filepath.WalkDir(n.dir, func(_ string, d fs.DirEntry, _ error) error { // files come and go meanwhile
		if info, err := d.Info(); err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}
