package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// reload forgets all that a restart would. The Bloom filters let every key through until the world next runs.
func (l *lone) reload() {
	batch := l.Group.Store().Batch()
	if err := l.Settle(batch); err != nil {
		l.t.Fatal(err)
	}
	batch.Commit()
	if err := l.Load(); err != nil {
		l.t.Fatal(err)
	}
	l.Loaded()
}

func (l *lone) askNewco(idempotencyKey string, ops ...*pb.Op) *pb.Response {
	return l.do(commitOf(&pb.CommitRequest{Tenant: "newco", IdempotencyKey: pb.NilIfEmpty(idempotencyKey), Ops: ops}))
}

func (l *lone) outboxEntry(offset uint64) *shardpb.Entry {
	e := &shardpb.Entry{}
	if err := e.UnmarshalVT(l.ReadBatch(offset, 1<<20).Entries[0]); err != nil {
		l.t.Fatal(err)
	}
	return e
}

var largestDocument = `"` + strings.Repeat("x", limits.RecordBytes-2) + `"`

const smallStrandedWrites = 40

// withAnUndoneTenant returns a shard that has undone a tenant with one large record, and may replay it.
func withAnUndoneTenant(t *testing.T) *lone {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{Creation: 1})
	for i := range smallStrandedWrites {
		east.askNewco("", putOp(fmt.Sprint(i), "1"))
	}
	east.askNewco("", putOp("large", largestDocument))
	strandIn(2, east, west)
	strandIn(3, west, east)
	return east
}

func TestARestartChangesNoStepOfABulkReplay(t *testing.T) {
	steady, restarted := withAnUndoneTenant(t), withAnUndoneTenant(t)
	restarted.reload()
	want, got := steady.replayStepOf(smallStrandedWrites), restarted.replayStepOf(smallStrandedWrites)
	if got.Replayed != want.Replayed || got.Replayed == 0 {
		t.Errorf("a step replayed %d items, and after a restart %d", want.Replayed, got.Replayed)
	}
	if want, got := *steady.rowOf("newco"), *restarted.rowOf("newco"); got != want {
		t.Errorf("the row is %+v, and after a restart %+v", want, got)
	}
}

func TestAStepOfTheSecondReleaseEndsWhereItDid(t *testing.T) {
	l := withAnUndoneTenant(t)
	step := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}, Items: smallStrandedWrites}
	command := &shardpb.Command{AfterFirstRelease: true, Body: &shardpb.Command_ReplayClean{ReplayClean: step}}
	l.apply(replica.Entry{Data: codec.Encode(command)})
	if seq := l.rowOf("newco").Seq; seq != limits.OverwrittenBytes/limits.RecordBytes {
		t.Errorf("it replayed %d writes", seq)
	}
}

// Both shards have the same disk and the same entry. In release 0.2.0 one had restarted before the step, and the other not.
func TestAStepOfTheSecondReleaseIsAppliedAgainAsItWasAcknowledged(t *testing.T) {
	knownissue.Expect(t, 701, `it had replayed \d+ writes, and after a restart \d+`)
	steady, restarted := withAnUndoneTenant(t), withAnUndoneTenant(t)
	restarted.reload()
	step := &shardpb.ReplayClean{Step: &pb.ReplayStep{Order: 1}, Items: smallStrandedWrites}
	command := &shardpb.Command{AfterFirstRelease: true, Body: &shardpb.Command_ReplayClean{ReplayClean: step}}
	for _, l := range []*lone{steady, restarted} {
		l.apply(replica.Entry{Data: codec.Encode(command)})
	}
	if want, got := steady.rowOf("newco").Seq, restarted.rowOf("newco").Seq; got != want {
		t.Errorf("it had replayed %d writes, and after a restart %d", want, got)
	}
}

func TestAStepEndsByTheRecordsThatItHasRead(t *testing.T) {
	const records = 2 * limits.OverwrittenBytes / limits.RecordBytes
	east, west := peerShards(t)
	east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), largestDocument })
	exchange(east, west)
	east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), "" })
	strandIn(2, east, west)
	if made := west.replayStepOf(records); made.Replayed == 0 || made.Replayed > records/2 {
		t.Errorf("the step says %v", made)
	}
}

func TestARestartsEntryIsTheSameInAnyBatch(t *testing.T) {
	_, apart := peerShards(t)
	_, together := peerShards(t)
	body := &shardpb.Command_NoteDelivery{NoteDelivery: &shardpb.Step{}}
	command := &shardpb.Command{AfterFirstRelease: true, UnixMs: 5, Body: body}
	entries := []replica.Entry{{Data: codec.Encode(command)}, {Branch: 7}}
	for _, e := range entries {
		apart.apply(e)
	}
	batch := together.Group.Store().Batch()
	if err := together.Apply(batch, slices.Values(entries)); err != nil {
		t.Fatal(err)
	}
	together.Applied(batch)
	end := apart.ShardState().Outbox.End
	want, got := apart.outboxEntry(end), together.outboxEntry(end)
	if got.Kind != shardpb.Kind_KIND_RESTART || !slices.Equal(codec.Encode(got), codec.Encode(want)) {
		t.Errorf("alone it made %v, and after a command %v", want, got)
	}
}

func TestAClaimThatACommitMakesFollowsTheInbox(t *testing.T) {
	_, west := manyTenantShards(t)
	west.takeOver()
	end := west.ShardState().Outbox.End
	west.writeTo("acme")
	if e := west.outboxEntry(end + 1); e.Kind != shardpb.Kind_KIND_CLAIM || e.Follows != west.ShardState().Inbox.End {
		t.Errorf("the commit first made %v", e)
	}
}

// A retry is also kept if it closed only pieces, which have other keys, or items that have since been erased.
func TestUndoingARetryDoesNotGoByTheBloomFilter(t *testing.T) {
	east, _ := peerShards(t)
	east.world.Run(time.Second)
	east.inOneBatch(func(c *apply.Change) {
		c.SetKeptRetry("acme", "key", &keyspace.IdempotencyRecord{Fingerprint: 5, Seq: 1, Origin: pb.East})
		east.ProbeDropRetry(c, &shardpb.Entry{Tenant: "acme", IdempotencyKey: "key", Fingerprint: 5, Seq: 1})
		if c.Get(c.KeptRetry("acme", "key", 5)) != nil {
			t.Error("it is still kept, as it would not be on a replica that has just restarted")
		}
	})
}

// effectsOf returns what some work adds to the running checksum.
func (l *lone) effectsOf(work func(*apply.Change)) (effects replica.Effects) {
	l.inOneBatch(func(c *apply.Change) {
		c.Effects.Reset()
		work(c)
		effects = l.TakeEffects()
	})
	return effects
}

func TestTheChecksumOfAnUndoDoesNotGoByTheBloomFilter(t *testing.T) {
	checksum := func(restarted bool) uint64 {
		east, _ := peerShards(t)
		east.world.Run(time.Second)
		east.write("early")
		age := uint64(cache.GenerationAge.Milliseconds())
		east.do(east.Tick(&shardpb.Tick{Term: east.ShardState().Term, ElapsedMs: age, RetentionMs: 1 << 40}))
		east.write("late")
		if restarted {
			east.reload()
		}
		return east.effectsOf(func(c *apply.Change) { c.DropIdempotencyRecord("acme", "late") }).Checksum
	}
	if steady, restarted := checksum(false), checksum(true); steady != restarted || steady == 0 {
		t.Errorf("it added %x to the checksum, and after a restart %x", steady, restarted)
	}
}

func TestTheRunningChecksumHasTheRowsThatAnEntryChanged(t *testing.T) {
	checksum := func(bytes int64) uint64 {
		east, _ := peerShards(t)
		return east.effectsOf(func(c *apply.Change) {
			c.RaiseLevel(release.Rolling)
			c.Edit("acme").Size.Bytes = bytes
		}).Checksum
	}
	if checksum(1) == checksum(2) {
		t.Error("two rows gave one checksum")
	}
}
