package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAWriteIsReadInTheOtherRegionWithItsToken(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	for i, region := range []pb.Region{east, west} {
		value := fmt.Sprint(i)
		written := c.must(region, put("acme", "order", value, "")).GetCommit()
		read := c.must(west, get("acme", "order", written.Token)).GetGet()
		equal(c, "seq", written.Seq, uint64(i+1))
		equal(c, "value", string(read.Value), value)
		equal(c, "etag", read.Etag, written.Etag)
		equal(c, "token", read.Token, written.Token)
	}
	c.converge()
}

func TestACutRefusesRemoteWritesAndReportsLag(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	first := c.must(east, put("acme", "a", "1", "k1")).GetCommit()
	c.converge()
	c.cut()
	token := c.must(east, put("acme", "a", "2", "")).GetCommit().Token
	equal(c, "outcome unknown", c.expect(pb.Code_CODE_OWNER_UNREACHABLE, west, put("acme", "b", "3", "")).GetError().OutcomeUnknown, false)
	equal(c, "a repeat's token", c.must(west, put("acme", "a", "1", "k1")).GetCommit().Token, first.Token)
	c.expect(pb.Code_CODE_NOT_CAUGHT_UP, west, get("acme", "a", token))
	equal(c, "backlog", c.status(east).Link.BacklogEvents, 1)
	if lag := c.status(east).Link.LagSeconds; lag < 2.5 {
		t.Fatalf("lag of an idle log is %v s, though the link has been dead for longer", lag)
	}
	c.heal()
	c.converge()
	c.expect(pb.Code_CODE_NOT_FOUND, east, get("acme", "b", token))
}

func TestARemoteWriteThatIsDeliveredLateIsNotApplied(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if from.Site.Region() == west && to.Site.Region() == east {
			return 3 * time.Second
		}
		return usual(from, to)
	}
	equal(c, "outcome unknown", c.expect(pb.Code_CODE_OWNER_UNREACHABLE, west, put("acme", "late", "1", "")).GetError().OutcomeUnknown, true)
	c.Delay = usual
	c.Run(5 * time.Second)
	c.converge()
	equal(c, "seq", c.tenant(east, "acme").Seq, 0)
}

func TestLogsAreTrimmedOnlyBehindTheOtherRegion(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.LogRetention = 2 * time.Second })
	c.create("acme", east)
	readLog := func(after *uint64) *pb.Request {
		return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: east, Shard: pb.ShardOf("acme", 2), After: after}}}
	}
	c.cut()
	c.must(east, put("acme", "a", "1", ""))
	c.Run(10 * time.Second)
	kept := c.must(east, readLog(nil)).GetReadLog().Items
	equal(c, "entries kept", len(kept), 1)
	equal(c, "its seq", kept[0].Seq, 1)
	c.heal()
	c.converge()
	c.Run(10 * time.Second)
	for _, region := range []pb.Region{east, west} {
		c.expect(pb.Code_CODE_TRIMMED, region, readLog(new(kept[0].Offset-1)))
	}
}

func TestIdempotencyKeysLastAnHourAndThenGo(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.LogRetention = 3 * time.Hour })
	c.create("acme", east)
	c.Run(55 * time.Minute)
	c.must(east, put("acme", "a", "1", "key"))
	c.Run(time.Hour)
	equal(c, "seq of a repeat", c.must(east, put("acme", "a", "1", "key")).GetCommit().Seq, 1)
	c.expect(pb.Code_CODE_IDEMPOTENCY_MISMATCH, east, put("acme", "a", "2", "key"))
	c.Run(11 * time.Minute)
	equal(c, "seq of a very late repeat", c.must(east, put("acme", "a", "1", "key")).GetCommit().Seq, 2)
}

func TestARegionBackFromOldDisksShowsNoLessOfTheOthersTenants(t *testing.T) {
	c := newCluster(t)
	c.create("acme", west)
	c.must(west, put("acme", "a", "1", ""))
	c.converge()
	old := c.disks(east)
	c.must(east, get("acme", "a", c.must(west, put("acme", "a", "2", "")).GetCommit().Token))
	c.restartWith(east, old)
	c.eventually("east answers", func() bool {
		read := c.do(east, get("acme", "a", "")).GetGet()
		if read != nil {
			equal(c, "the record", string(read.Value), "2")
		}
		return read != nil
	})
}
