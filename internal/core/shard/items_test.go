package shard

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// putNoise writes the records named 0 to n-1, with documents of about so many bytes that hardly compress.
func (l *lone) putNoise(n, bytes int) {
	noise := make([]byte, bytes/4*3)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	l.putAll(n, func(i int) (string, string) {
		return fmt.Sprint(i), `"` + base64.StdEncoding.EncodeToString(noise) + `"`
	})
}

// checkpoint waits until all that was written is only on disk.
func (l *lone) checkpoint() { l.world.Run(2 * time.Minute) }

// weigh resolves an item, and returns how many bytes that read and wrote.
func (l *lone) weigh(request *pb.ResolveRequest) (read, written int) {
	l.checkpoint()
	done := false
	l.Propose(&shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Request: request}}}, func(r Result) {
		if e := r.Response.GetError(); e != nil {
			l.t.Fatal(e)
		}
		read, written, done = r.ReadBytes, l.Group.Store().Unsealed(), true
	})
	l.world.RunUntil(time.Second, func() bool { return done })
	return read, written
}

func TestResolvingALargeItemReadsItOnceAndWritesLittle(t *testing.T) {
	const records, recordBytes, little = 24, 32 << 10, 16 << 10
	const replaced = records * recordBytes // which every write reads, for its undo and its tenant's size
	for name, c := range map[string]struct {
		discard, force bool
		mostRead       int
	}{
		"a discard":       {discard: true, mostRead: little},
		"a replay":        {mostRead: 2*records*recordBytes + replaced + little}, // The verdict compares its records as they were and as they are.
		"a forced replay": {force: true, mostRead: replaced + little},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := peerShards(t)
			east.putNoise(records, recordBytes)
			east.deliver(west, east.ShardState().Outbox.End)
			east.deleteAll(records)
			west.takeOver()
			east.rejoin(west)
			read, written := west.weigh(&pb.ResolveRequest{Id: west.ledger()[0].Id, Discard: c.discard, Force: c.force, Brief: true})
			if read > c.mostRead || written > little {
				t.Errorf("it read %d KiB and wrote %d KiB", read>>10, written>>10)
			}
			east.checkpoint()
			west.deliver(east, west.ShardState().Outbox.End)
			if written := east.Group.Store().Unsealed(); written > little {
				t.Errorf("the other region wrote %d KiB", written>>10)
			}
			if kept := east.get("0") != ""; kept != c.discard || east.ledger()[0].State == ledger.Open {
				t.Errorf("the other region's item is %v; that it has the record is %v", east.ledger()[0].State, kept)
			}
		})
	}
}
