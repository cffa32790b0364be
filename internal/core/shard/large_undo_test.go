package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The ledger would never show what this commit deleted. Every replica of both regions once held that in memory several times over.
func TestAStrandedCommitCrossesTheLinkWithoutMoreDocumentsThanTheLedgerShows(t *testing.T) {
	for _, how := range []string{"a rejoin", "a salvage"} {
		t.Run(how, func(t *testing.T) {
			east, west := peerShardsWithMemory(t, 256<<20)
			random, remove := rand.NewChaCha8([32]byte{}), &pb.CommitRequest{Tenant: "acme"}
			document := make([]byte, limits.RecordBytes)
			for i := range limits.StrandedContextBytes/limits.RecordBytes + 1 {
				_, _ = random.Read(document) // it never fails
				east.put(fmt.Sprint(i), string(document))
				remove.Ops = append(remove.Ops, &pb.Op{Key: fmt.Sprint(i)})
			}
			east.deliver(west, east.ShardState().Outbox.End)
			east.do(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: remove}})
			offset := east.ShardState().Outbox.End
			west.takeOver()

			var sent int
			if how == "a rejoin" {
				east.rejoin(west)
				if sent = east.ReadBatch(offset, 1).SizeVT(); east.get(remove.Ops[len(remove.Ops)-1].Key) != string(document) {
					t.Fatal("the undo has not brought the last record back")
				}
			} else {
				east.beginSalvage(west)
				salvage, _ := east.ReadSalvage(east.Region, offset, nil, nil)
				sent = salvage.SizeVT()
				east.salvageTo(west)
			}
			if item := west.ledger()[0]; sent > 4<<10 || item.Conflict != rules.NoConflict || !item.BeforeOmitted || item.BeforeUnknown {
				t.Fatalf("%d bytes were sent. The conflict is %v, and what it overwrote is omitted: %v, unknown: %v", sent, item.Conflict, item.BeforeOmitted, item.BeforeUnknown)
			}
			west.put("0", "1")
			bothSay(t, west, west, rules.ConflictWritten)
		})
	}
}
