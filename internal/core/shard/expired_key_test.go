package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// outlastAMisusedKey strands a write to a, at the oldest level, and has West write a record under its key. That key
// then expires. West drops its record of the key, and East has yet to.
func outlastAMisusedKey(t *testing.T, record string) (east, west *lone) {
	east, west = peerShardsAt(t, release.Identities)
	east.ask("misused", putOp("a", "1"))
	west.takeOver()
	west.ask("misused", putOp(record, "2"))
	east.rejoin(west)
	exchange(east, west)
	bothSay(t, east, west, rules.ConflictKey)
	west.forgetKeys(east)
	exchange(east, west)
	return east, west
}

func TestAnExpiredKeyHidesNoOtherConflictAtTheOldestLevel(t *testing.T) {
	east, west := outlastAMisusedKey(t, "a")
	bothSay(t, east, west, rules.ConflictWritten)
}

func TestAnExpiredKeyIsNoConflictInEitherRegionAtTheOldestLevel(t *testing.T) {
	east, west := outlastAMisusedKey(t, "b")
	bothSay(t, east, west, rules.NoConflict)
}

func TestACleanReplayWaitsForAnExpiredKeyAtTheOldestLevel(t *testing.T) {
	east, west := outlastAMisusedKey(t, "b")
	west.moveAcme(pb.East)
	exchange(east, west)
	replay := &pb.ResolveRequest{Id: east.ledger()[0].Id}
	step := &pb.Request{Body: &pb.Request_ReplayStep{ReplayStep: &pb.ReplayStep{Order: 1}}}
	for _, answer := range []*pb.Response{east.replayAsLeader(replay), east.askAsLeader(step, &shardpb.Command{})} {
		if answer.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
			t.Errorf("it was answered %v", answer)
		}
	}
	east.moveAcme(pb.West) // That has dropped the record.
	exchange(east, west)
	west.replayInBulkAsLeader()
	west.wantDocument("a", "1")
}
