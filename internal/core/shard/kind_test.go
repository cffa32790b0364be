package shard

import (
	"errors"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestEveryKindIsDeclared(t *testing.T) {
	for number, name := range shardpb.Kind_name {
		if _, err := findKind(shardpb.Kind(number)); err != nil {
			t.Errorf("kind.go does not list %s", name)
		}
	}
}

func TestAnUnknownKindIsNeverSkipped(t *testing.T) {
	unknown := &shardpb.Entry{Kind: shardpb.Kind(len(kinds)), Tenant: "acme"}
	for name, e := range map[string]*shardpb.Entry{
		"an entry":   unknown,
		"a setting":  {Kind: shardpb.Kind_KIND_MOVE, Settings: []*shardpb.Setting{{Kind: unknown.Kind}}},
		"an item":    {Kind: shardpb.Kind_KIND_RESCUE, Rescued: []*shardpb.Item{{Write: unknown}}},
		"a decision": {Kind: shardpb.Kind_KIND_RESCUE, Decisions: []*shardpb.Item{{Write: unknown}}},
	} {
		for _, strandedBy := range []uint64{0, 1} {
			east, west := peerShards(t)
			b := east.nextBatch()
			b.Entries, b.StrandedBy = [][]byte{codec.Encode(e)}, strandedBy
			if west.receive(b) == nil || !west.ShardState().Halted || west.ShardState().Inbox.End >= b.First {
				t.Errorf("the inbox took %s, stranded by %d", name, strandedBy)
			}
		}
		east, west := awaitingSeed(t)
		salvage, _ := east.ReadSalvage(pb.East, east.ShardState().Outbox.End, nil, nil)
		salvage.Entries = append(salvage.Entries, e)
		answer := west.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: salvage}})
		if answer.GetError() == nil || len(west.ledger()) > 0 {
			t.Errorf("a salvage with %s was taken", name)
		}
	}
}

func TestAReplicaThatAloneHasAnUnknownKindIsNotGivenUp(t *testing.T) {
	east, _ := peerShards(t)
	group, own := east.ShardState().CloneVT(), east.ShardState().CloneVT()
	own.Outbox.End++
	batch := east.group.Store().Batch()
	batch.Set(east.keys.log(pb.East).key(own.Outbox.End), runOf(&shardpb.Entry{Kind: shardpb.Kind(len(kinds))}))
	a := newAudit(*east.source(batch), replica.OldKeys{}, group, func(uint64, []byte) {})
	a.own = own
	a.auditLog(pb.East)
	if !errors.Is(a.failure, errUnknownKind) {
		t.Fatalf("the audit ended with %v", a.failure)
	}
}
