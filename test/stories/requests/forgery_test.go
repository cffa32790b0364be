package requests

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// forge alters a token as any client could who has read the source, and lacks only the key.
func forge(tenant, token string, alter func(*ownership.Position)) string {
	p, _ := ownership.ParseToken(tenant, token)
	alter(&p)
	return p.Token(tenant)
}

func TestAForgedTokenNeverWaits(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	token := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	c.Converge()
	ahead := forge("acme", token, func(p *ownership.Position) { p.Offset += 1 << 30 })
	ofNoKey := forge("acme", token, func(p *ownership.Position) { p.Offset, p.Incarnation = 1<<30, 7 })
	for _, try := range []struct {
		region pb.Region
		token  string
		want   pb.Code
	}{
		{East, ahead, pb.Code_CODE_INVALID}, {West, ahead, pb.Code_CODE_INVALID},
		{East, ofNoKey, pb.Code_CODE_LOST}, {West, ofNoKey, pb.Code_CODE_LOST},
	} {
		for range c.Nodes[try.region] {
			read, sent := Get("acme", "a", try.token), c.Now()
			read.GetGet().WaitMs = uint32(limits.LongestWait.Milliseconds())
			c.Expect(try.want, try.region, read)
			Equal(c, "that it took more than a round trip", c.Now()-sent > 100*time.Millisecond, false)
		}
	}

	log := pb.LogName(East, pb.ShardOf("acme", 2))
	mark := forge(log, c.Must(East, ReadLog(0, "")).GetReadLog().Mark, func(p *ownership.Position) { p.Offset++ })
	c.Expect(pb.Code_CODE_INVALID, East, ReadLog(0, mark))
}

func TestTokensOutliveTheLossOfEachRegionsDisksInTurn(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	var tokens []string
	for _, wiped := range []pb.Region{East, West, East} {
		saved := c.Must(East, Put("acme", "a", "1", "")).GetCommit()
		tokens = append(tokens, saved.Token)
		c.Converge()
		c.RestartWith(wiped, nil)
		c.Converge()
		for _, region := range []pb.Region{East, West} {
			for _, token := range tokens {
				c.Must(region, Get("acme", "a", token))
			}
		}
	}
}

func TestATokenWhoseKeyWasLostIsLostAndNotInvalid(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	var token string
	for range 10 {
		token = c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	}
	c.Kill(West)
	c.RestartWith(East, nil)
	c.RestartWith(West, nil)
	c.Initialize()
	c.Converge()
	c.Create("acme", East)
	c.Expect(pb.Code_CODE_LOST, East, Get("acme", "a", token))
	c.Expect(pb.Code_CODE_LOST, West, Get("acme", "a", token))
}

func TestATokenWhoseKeyWasLostIsReplacedByOneOfWhatTheTenantIsNow(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	now := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	c.Converge()
	lost := forge("acme", now, func(p *ownership.Position) { p.Offset, p.Incarnation = 1<<30, 7 })
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the token to go on with", c.Expect(pb.Code_CODE_LOST, region, Get("acme", "a", lost)).GetError().Token, now)

		ofAnotherTenant := Get("acme", "a", lost)
		ofAnotherTenant.Scope = &pb.TenantScope{FirstHome: East, Creation: 1}
		Equal(c, "what the secret of an earlier tenant is shown", c.Do(region, ofAnotherTenant).GetError().Token, "")
	}
}

func TestALaterPageOfASnapshotIsNeverLost(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	token := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
	c.Converge()
	leader, _ := c.LeaderOf(East, "acme")
	lost := forge("acme", token, func(p *ownership.Position) { p.Offset, p.Incarnation = 1<<30, 7 })
	cursor := pb.ListCursor{Key: "a", Moment: pb.Moment{Token: lost, Holder: leader.Name, Region: East}.String()}
	list := &pb.ListRequest{Tenant: "acme", Snapshot: true, Cursor: cursor.String()}
	c.Expect(pb.Code_CODE_TRIMMED, East, &pb.Request{Body: &pb.Request_List{List: list}})
}
