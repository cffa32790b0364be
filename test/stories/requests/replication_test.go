package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAWriteIsReadInTheOtherRegionWithItsToken(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	for i, region := range []pb.Region{East, West} {
		value := fmt.Sprint(i)
		written := c.Must(region, Put("acme", "order", value, "")).GetCommit()
		read := c.Must(West, Get("acme", "order", written.Token)).GetGet()
		Equal(c, "seq", written.Seq, uint64(i+1))
		Equal(c, "value", string(read.Value), value)
		Equal(c, "etag", read.Etag, written.Etag)
		Equal(c, "token", read.Token, written.Token)
	}
	c.Converge()
}

func TestACutRefusesRemoteWritesAndReportsLag(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	first := c.Must(East, Put("acme", "a", "1", "k1")).GetCommit()
	c.Converge()
	c.Cut()
	token := c.Must(East, Put("acme", "a", "2", "")).GetCommit().Token
	Equal(c, "outcome unknown", c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, Put("acme", "b", "3", "")).GetError().OutcomeUnknown, false)
	Equal(c, "a repeat's token", c.Must(West, Put("acme", "a", "1", "k1")).GetCommit().Token, first.Token)
	c.Expect(pb.Code_CODE_NOT_CAUGHT_UP, West, Get("acme", "a", token))
	Equal(c, "backlog", c.Status(East).Link.BacklogEvents, 1)
	if lag := c.Status(East).Link.LagSeconds; lag < 2.5 {
		t.Fatalf("lag of an idle log is %v s, though the link has been dead for longer", lag)
	}
	c.Heal()
	c.Converge()
	c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "b", token))
}

func TestARemoteWriteThatIsDeliveredLateIsNotApplied(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site.Region() == West && to.Site.Region() == East {
			return 3 * time.Second
		}
		return usual(from, to)
	}
	Equal(c, "outcome unknown", c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, Put("acme", "late", "1", "")).GetError().OutcomeUnknown, true)
	c.Delay = usual
	c.Run(5 * time.Second)
	c.Converge()
	Equal(c, "seq", c.Tenant(East, "acme").Seq, 0)
}

func TestLogsAreTrimmedOnlyBehindTheOtherRegion(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention = 2 * time.Second })
	c.Create("acme", East)
	readLog := func(after *uint64) *pb.Request {
		return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: East, Shard: pb.ShardOf("acme", 2), After: after}}}
	}
	c.Cut()
	c.Must(East, Put("acme", "a", "1", ""))
	c.Run(10 * time.Second)
	kept := c.Must(East, readLog(nil)).GetReadLog().Items
	Equal(c, "entries kept", len(kept), 1)
	Equal(c, "its seq", kept[0].Seq, 1)
	c.Heal()
	c.Converge()
	c.Run(10 * time.Second)
	for _, region := range []pb.Region{East, West} {
		c.Expect(pb.Code_CODE_TRIMMED, region, readLog(new(kept[0].Offset-1)))
	}
}

func TestIdempotencyKeysLastAnHourAndThenGo(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.LogRetention = 3 * time.Hour })
	c.Create("acme", East)
	c.Run(55 * time.Minute)
	c.Must(East, Put("acme", "a", "1", "key"))
	c.Run(time.Hour)
	Equal(c, "seq of a repeat", c.Must(East, Put("acme", "a", "1", "key")).GetCommit().Seq, 1)
	c.Expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, East, Put("acme", "a", "2", "key"))
	c.Run(11 * time.Minute)
	Equal(c, "seq of a very late repeat", c.Must(East, Put("acme", "a", "1", "key")).GetCommit().Seq, 2)
}

func TestARegionBackFromOldDisksShowsNoLessOfTheOthersTenants(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", West)
	c.Must(West, Put("acme", "a", "1", ""))
	c.Converge()
	old := c.Disks(East)
	c.Must(East, Get("acme", "a", c.Must(West, Put("acme", "a", "2", "")).GetCommit().Token))
	c.RestartWith(East, old)
	c.Eventually("east answers", func() bool {
		read := c.Do(East, Get("acme", "a", "")).GetGet()
		if read != nil {
			Equal(c, "the record", string(read.Value), "2")
		}
		return read != nil
	})
}
