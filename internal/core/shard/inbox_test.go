package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rebuild"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lone is a shard of one replica, with no mirror to keep from it what it must refuse by itself.
type lone struct {
	disk  *memfs.FS
	cache kernelCache
	*Shard
	t     testing.TB
	world *sim.World
}

type unobserved struct{}

func (unobserved) Applied(*Shard, [][]byte) {}
func (unobserved) Changed(*Shard)           {}
func (unobserved) BeganProposing(*Shard)    {}
func (unobserved) Closed(*Shard)            {}

// loneMemoryBytes is so little that a shard makes a checkpoint after every 64 KiB.
const loneMemoryBytes = 1 << 20

func startLone(t testing.TB, region pb.Region, memoryBytes int64) *lone {
	return startLoneAt(t, region, memoryBytes, release.Newest)
}

func startLoneAt(t testing.TB, region pb.Region, memoryBytes int64, level release.Level) *lone {
	l := &lone{t: t, world: sim.NewWorld(uint64(region)), disk: memfs.New()}
	l.cache.FS = l.disk
	at := machine.Peer{Site: machine.Site(region), Address: "a"}
	m := l.world.Start("a", at, 0)
	host, err := replica.Open(m, replica.Config{
		FS: &l.cache, Rebuild: rebuild.FromProposals, Dir: "data", Cluster: "test", MemoryBytes: memoryBytes,
		Resolve: func(string) (machine.Peer, bool) { return at, true },
		NewStateMachine: func(g *replica.Group) replica.StateMachine {
			l.Shard = New(m, g, unobserved{}, &compression.Library{}, &cache.TenantMemory{})
			l.TrialBytes = 16 << 20
			l.ClusterLevel = func() release.Level { return level }
			return l.Shard
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { host.Close() })
	host.Place(0, []string{"a"})
	l.world.Run(3 * time.Second)
	l.do(&shardpb.Command{Body: &shardpb.Command_Vouch{Vouch: &shardpb.Vouch{Incarnation: l.ShardState().Incarnation}}})
	return l
}

func (l *lone) do(c *shardpb.Command) (response *pb.Response) {
	done := false
	applied := func(r Result) { response, done = r.Response, true }
	if commit := c.GetCommit(); commit != nil {
		l.ProposeCommit(l.Compress(commit), applied)
	} else {
		l.Propose(c, applied)
	}
	if !l.world.RunUntil(time.Second, func() bool { return done }) {
		l.t.Fatalf("%v was never applied", c)
	}
	return response
}

func (l *lone) write(key string) (seq uint64) {
	commit := &pb.CommitRequest{
		Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(key), Ops: []*pb.Op{{Key: "a", Value: []byte("1")}},
	}
	return l.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}}).GetCommit().GetSeq()
}

func (l *lone) receive(b *shardpb.Batch) *pb.Error {
	return l.do(&shardpb.Command{Body: &shardpb.Command_Batch{Batch: b}}).GetError()
}

func (l *lone) takeOver() { l.takeOverIn(2) }

func (l *lone) takeOverIn(term uint64) {
	l.do(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: &shardpb.Takeover{Term: uint64(ownership.TermOf(term, l.Region))}}})
}

// peerShards returns shards that both know of a tenant that East owns.
func peerShards(t *testing.T) (east, west *lone) { return peerShardsWithMemory(t, loneMemoryBytes) }

func peerShardsWithMemory(t *testing.T, bytes int64) (east, west *lone) {
	return sharingAcme(t, startLone(t, pb.East, bytes), startLone(t, pb.West, bytes))
}

func peerShardsAt(t *testing.T, level release.Level) (east, west *lone) {
	east = startLoneAt(t, pb.East, loneMemoryBytes, level)
	west = startLoneAt(t, pb.West, loneMemoryBytes, level)
	return sharingAcme(t, east, west)
}

func sharingAcme(t *testing.T, east, west *lone) (_, _ *lone) {
	east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "acme", Home: pb.East}}})
	if e := west.receive(east.ReadBatch(1, 1<<20)); e != nil {
		t.Fatal(e)
	}
	return east, west
}

func (l *lone) nextBatch() *shardpb.Batch {
	l.write("")
	return l.ReadBatch(l.ShardState().Outbox.End, 1<<20)
}

// refuses demands that a batch changes nothing, and does not halt the shard either.
func (l *lone) refuses(what string, b *shardpb.Batch) {
	l.t.Helper()
	end := l.ShardState().Inbox.End
	if e := l.receive(b); e == nil || l.ShardState().Inbox.End != end || l.ShardState().Halted {
		l.t.Fatalf("%s was answered %v, and left %v", what, e, l.ShardState())
	}
}

func TestTheInboxTakesOnlyTheNextBatch(t *testing.T) {
	east, west := peerShards(t)
	first, second := east.nextBatch(), east.nextBatch()
	east.refuses("a batch in its own name", first)
	west.refuses("a batch after a gap", second)
	forked := first.CloneVT()
	forked.Follows++
	west.refuses("a batch of another incarnation", forked)
	for _, b := range []*shardpb.Batch{first, second} {
		if e := west.receive(b); e != nil {
			t.Fatal(e)
		}
		west.refuses("a repeat", b)
	}
}

func TestATakeoverClosesTheInboxToWhatWasOnItsWay(t *testing.T) {
	east, west := peerShards(t)
	late := east.nextBatch()
	west.takeOver()
	west.refuses("a batch of the old term", late)
}

// The other region may yet bring the stranded first attempt of a write that was retried here.
func TestIdempotencyKeysAreKeptWhileARegionIsDeposed(t *testing.T) {
	_, west := peerShards(t)
	west.takeOver()
	first := west.write("key")
	for range 24 {
		west.do(west.Tick(&shardpb.Tick{Term: west.ShardState().Term, ElapsedMs: uint64(time.Hour.Milliseconds())}))
	}
	if again := west.write("key"); first != 1 || again != 1 {
		t.Fatalf("a write got seq %d, and its repeat a day later %d", first, again)
	}
}

func TestAListOfAStateThatNoItemHasReadsNoItem(t *testing.T) {
	l := startLone(t, pb.East, loneMemoryBytes)
	// Any scan of the ledger meets this, and stops the node.
	damage := l.Group.Store().Batch()
	damage.Set(l.keys.Item([]byte("acme")), []byte{0xff})
	damage.Commit()
	for _, state := range []pb.StrandedState{ledger.Open, ledger.Replayed, ledger.Discarded, ledger.Superseded} {
		response, _ := l.Read(&pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{State: state}}})
		if response.GetListStranded() == nil {
			t.Errorf("a list of %v was answered %v", state, response)
		}
	}
}

func TestAReaderPastTheForkOffsetIsToldWhereItIs(t *testing.T) {
	_, west := peerShards(t)
	west.takeOver()
	west.write("") // which publishes only the ends of the logs
	forkOffset := west.ShardState().ForkOffset
	response, _ := west.Read(&pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: pb.East, After: new(forkOffset + 1)}}})
	if e := response.GetError(); e.GetCode() != pb.Code_CODE_STRANDED || !strings.Contains(e.Detail, fmt.Sprintf("at offset %d,", forkOffset)) {
		t.Fatalf("the cut is at %d, and the answer is %v", forkOffset, response)
	}
}
