package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// Release 0.2.0 left a region such a history if a rejoin undid more than 16 handovers.
func TestAHistoryThatAnEarlierReleaseShortenedIsMended(t *testing.T) {
	knownissue.Expect(t, 744, "East shows 20 epochs")
	east, west := peerShards(t)
	withALongHistory(east, west)
	exchange(east, west)
	east.inOneBatch(func(c *change) { east.applier.effects.setHistory(c, "acme", lastOf(c.history("acme"), 20)) })
	east.reload()
	exchange(east, west)
	shown := func(l *lone) int { return len(l.source(l.group.Store()).history("acme")) }
	if shown(east) != shown(west) {
		t.Errorf("East shows %d epochs, and West %d", shown(east), shown(west))
	}
}

// The index has no length for a record that an earlier release stored.
func TestReplacingTheLastLostRecordCountsATenantsBytesAfresh(t *testing.T) {
	east, _ := peerShards(t)
	east.createNewco(&shardpb.Create{Creation: 1})
	east.askNewco("", putOp("kept", "12"), putOp("lost", "123456"))
	sum := engine.ChecksumOf(east.source(east.group.Store()).Get(east.keys.Record("newco", "lost")))
	command := commitOf(&pb.CommitRequest{Tenant: "newco", Ops: []*pb.Op{putOp("lost", "")}})
	command.Lost, command.MayRecount = []*shardpb.LostRecord{{Size: sum.Size, Crc: sum.CRC}}, true
	east.do(command)
	if bytes := east.rowOf("newco").Size.Bytes; bytes != int64(len("kept12")) {
		t.Errorf("the tenant holds %d bytes", bytes)
	}
}
