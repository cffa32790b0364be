package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// largeRecords of the largest size are as much as one commit may overwrite.
const largeRecords = limits.OverwrittenBytes / limits.RecordBytes

// putLarge writes the records named 0 to n-1, with documents of the largest size that do not compress.
func (l *lone) putLarge(n int) {
	var document strings.Builder
	for i := 0; document.Len() < limits.RecordBytes-2; i++ {
		document.WriteByte("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ+/"[hashKey("", fmt.Sprint(i))[0]%64])
	}
	for i := range n {
		l.put(fmt.Sprint(i), `"`+document.String()+`"`)
	}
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
		read, written, done = r.ReadBytes, l.group.Store().Unsealed(), true
	})
	l.world.RunUntil(time.Second, func() bool { return done })
	return read, written
}

func TestResolvingALargeItemReadsItOnceAndWritesLittle(t *testing.T) {
	const little = limits.RecordBytes / 2
	for name, c := range map[string]struct {
		discard, force bool
		mostRead       int
	}{
		"a discard":       {discard: true, mostRead: little},
		"a replay":        {mostRead: 2*limits.OverwrittenBytes + little}, // its records as they were, and as they are
		"a forced replay": {force: true, mostRead: little},
	} {
		t.Run(name, func(t *testing.T) {
			east, west := twins(t)
			east.putLarge(largeRecords)
			east.deliver(west, east.Account().Outbox.End)
			east.deleteAll(largeRecords)
			west.takeOver()
			east.rejoin(west)
			read, written := west.weigh(&pb.ResolveRequest{Id: west.ledger()[0].Id, Discard: c.discard, Force: c.force, Brief: true})
			if read > c.mostRead || written > little {
				t.Errorf("it read %d KiB and wrote %d KiB", read>>10, written>>10)
			}
			east.checkpoint()
			west.deliver(east, west.Account().Outbox.End)
			if written := east.group.Store().Unsealed(); written > little {
				t.Errorf("the other region wrote %d KiB", written>>10)
			}
			if kept := east.get("0") != ""; kept != c.discard || east.ledger()[0].State == open {
				t.Errorf("the other region's item is %v; that it has the record is %v", east.ledger()[0].State, kept)
			}
		})
	}
}
