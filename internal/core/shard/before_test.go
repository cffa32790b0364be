package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// deleteAll deletes the records named 0 to n-1 in one commit.
func (l *lone) deleteAll(n int) (result Result) {
	commit, done := &pb.CommitRequest{Tenant: "acme"}, false
	for i := range n {
		commit.Ops = append(commit.Ops, &pb.Op{Key: fmt.Sprint(i)})
	}
	l.ProposeCommit(l.Pack(commit), func(r Result) { result, done = r, true })
	l.world.RunUntil(time.Second, func() bool { return done })
	return result
}

func TestABulkCommitOverSmallRecordsReadsNone(t *testing.T) {
	east, _ := twins(t)
	east.putAll(limits.CommitOps, func(i int) (string, string) { return fmt.Sprint(i), `"small"` })
	east.checkpoint()
	if r := east.deleteAll(limits.CommitOps); r.Response.GetCommit() == nil || r.ReadBytes > 0 {
		t.Errorf("it read %d bytes, and was answered %v", r.ReadBytes, r.Response)
	}
}

func TestTheLimitOnWhatIsOverwrittenHoldsForRecordsOnDiskInEitherRegion(t *testing.T) {
	const records = limits.OverwrittenBytes/limits.RecordBytes + 1
	east, west := twins(t)
	large := `"` + strings.Repeat("x", limits.RecordBytes-2) + `"`
	east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), large })
	east.put("later", `"small"`)
	east.deliver(west, east.Account().Outbox.End)
	west.takeOver()
	for _, l := range []*lone{east, west} {
		l.checkpoint()
		if err := l.Load(); err != nil {
			t.Fatal(err)
		}
		if r := l.deleteAll(records); r.Response.GetError().GetCode() != pb.Code_CODE_TOO_LARGE {
			t.Errorf("%v answered %v", l.region, r.Response)
		}
	}
}

func TestACheckpointReadsLittleForWritesThatWereNotDelivered(t *testing.T) {
	const mostRecords = 2 * limits.OverwrittenBytes / limits.RecordBytes
	const records = mostRecords + 2
	east, west := twins(t)
	east.putAll(records, func(i int) (string, string) { return fmt.Sprint(i), `"small"` })
	east.put("large", `"`+strings.Repeat("x", limits.RecordBytes-2)+`"`) // Any of the unread could be such a one.
	east.deliver(west, east.Account().Outbox.End)
	east.age(east.Account().Outbox.End)
	east.checkpoint()
	for i := range records {
		east.put(fmt.Sprint(i), "1")
		if unread := east.waiting.records; unread > mostRecords {
			t.Fatalf("the next checkpoint could read %d records of the largest size", unread)
		}
	}
	west.takeOver()
	east.rejoin(west)
	for i := range records {
		if got := east.get(fmt.Sprint(i)); got != `"small"` {
			t.Fatalf("the undo left %s in record %d", got, i)
		}
	}
}
