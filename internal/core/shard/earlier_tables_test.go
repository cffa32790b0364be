package shard

import (
	"bytes"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ProposeAsSecondRelease replicates a command with the marks that release 0.2.0 gave it.
func (s *Shard) ProposeAsSecondRelease(c *shardpb.Command) error {
	c.AfterFirstRelease = true
	c.StepTenants = apply.StepTenants
	return s.replicate(c, nil, s.needOfCommand(c))
}

func extension(theirs *shardpb.Histories) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_ExtendHistories{ExtendHistories: theirs}}
}

func TestAShortHistoryTakesNoEpochsOfANamesake(t *testing.T) {
	east, west := peerShards(t)
	withALongHistory(east, west)
	east.inOneBatch(func(c *apply.Change) { east.ProbeKeepLastEpochs(c, "acme", 20) })
	east.reload()
	shownAfter := func(theirs *pb.Tenant) int {
		east.do(extension(&shardpb.Histories{Tenants: []*pb.Tenant{theirs}}))
		return len(east.source(east.Group.Store()).EpochChanges("acme"))
	}
	whole := &pb.Tenant{Name: "acme", History: west.source(west.Group.Store()).KeptEpochChanges("acme")}
	namesake := whole.CloneVT()
	for _, change := range namesake.History {
		change.UnixMs++
	}
	if shown := shownAfter(namesake); shown != 20 {
		t.Errorf("after a namesake's history, East shows %d epochs", shown)
	}
	if shown := shownAfter(whole); shown != rules.EpochsShown {
		t.Errorf("after its own, East shows %d epochs", shown)
	}
}

// Release 0.1.0 kept whichever use of a key was filed last, which in the deposed region is the first.
func TestTheNoteOfAStrandedQuotasKeyThatAnEarlierReleaseLeftIsMended(t *testing.T) {
	east, west := peerShards(t)
	east.setQuota("key", 1000)
	east.inOneBatch(func(c *apply.Change) {
		c.DeleteRange(c.Table(schema.IdempotencyRecords)) // as after some hours
		c.Batch.Commit()
	})
	east.setQuota("key", 1000)
	west.takeOver()
	east.rejoin(west)
	east.inOneBatch(func(c *apply.Change) {
		start, end := c.Table(schema.StrandedQuotaKeys)
		var noted []byte
		var term, serial uint64
		c.Scan(start, end, func(key, value []byte) bool {
			noted = bytes.Clone(key)
			keyspace.Uvarints(value, &term, &serial)
			return false
		})
		c.Set(noted, codec.AppendNumbers(nil, term, serial-1))
	})
	exchange(east, west)
	right := west.sharedTables()
	wanted, _, _ := east.ShortHistories(nil)
	ofEast, _ := east.Histories(wanted)
	ofWest, _ := west.Histories(wanted)
	east.do(extension(ofWest))
	west.do(extension(ofEast))
	right.require(t, "in East", east.sharedTables())
	right.require(t, "in West", west.sharedTables())

	east.inOneBatch(func(c *apply.Change) {
		c.DeleteRange(c.Table(schema.StrandedQuotaKeys))
		c.Batch.Commit()
	})
	purged := east.sharedTables()
	east.do(extension(ofWest))
	purged.require(t, "after a late answer", east.sharedTables())
}

// The index has no length for a record that an earlier release stored.
func TestReplacingTheLastLostRecordCountsATenantsBytesAfresh(t *testing.T) {
	east, _ := peerShards(t)
	east.createNewco(&shardpb.Create{Creation: 1})
	east.askNewco("", putOp("kept", "12"), putOp("lost", "123456"))
	sum := engine.ChecksumOf(east.source(east.Group.Store()).Get(east.keys.Record("newco", "lost")))
	command := commitOf(&pb.CommitRequest{Tenant: "newco", Ops: []*pb.Op{putOp("lost", "")}})
	command.Lost, command.MayRecount = []*shardpb.LostRecord{{Size: sum.Size, Crc: sum.CRC}}, true
	east.do(command)
	if bytes := east.rowOf("newco").Size.Bytes; bytes != int64(len("kept12")) {
		t.Errorf("the tenant holds %d bytes", bytes)
	}
}

// Release 0.2.0 filed a rescued write again after its erasure, but only in the region whose rescue was stranded.
func TestAnItemThatAnEarlierReleaseListedTwiceLeavesTheDigestsEqual(t *testing.T) {
	east, west := peerShards(t)
	east.rescueCommand(false, putOp("a", "1"))
	east.deliverAll(west)
	east.inOneBatch(func(c *apply.Change) {
		start, end := c.Table(schema.SameKeyItems)
		var under keyspace.KeyHash
		c.Scan(start, end, func(key, _ []byte) bool {
			under = keyspace.KeyHash(c.Rest(key))
			return false
		})
		east.ProbeListTwice(c, under)
		c.Batch.Commit()
	})
	digestOf := func(l *lone) (digest string) {
		l.Look(func(r *reads.Reading) { digest = r.Digest(false).GetDigest().Digest })
		return digest
	}
	if a, b := digestOf(east), digestOf(west); a == "" || a != b {
		t.Errorf("the digests are %q and %q", a, b)
	}
}
