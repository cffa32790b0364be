package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// forge alters a token as any client could who has read the source, and lacks only the key.
func forge(tenant, token string, alter func(*ownership.Position)) string {
	p, _ := ownership.ParseToken(tenant, token)
	alter(&p)
	return p.Token(tenant)
}

func TestAForgedTokenNeverWaits(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	token := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	c.converge()
	ahead := forge("acme", token, func(p *ownership.Position) { p.Offset += 1 << 30 })
	ofNoKey := forge("acme", token, func(p *ownership.Position) { p.Offset, p.Incarnation = 1<<30, 7 })
	for _, try := range []struct {
		region pb.Region
		token  string
		want   pb.Code
	}{
		{east, ahead, pb.Code_CODE_INVALID}, {west, ahead, pb.Code_CODE_INVALID},
		{east, ofNoKey, pb.Code_CODE_LOST}, {west, ofNoKey, pb.Code_CODE_LOST},
	} {
		for range c.nodes[try.region] {
			read, sent := get("acme", "a", try.token), c.Now()
			read.GetGet().WaitMs = uint32(limits.LongestWait.Milliseconds())
			c.expect(try.want, try.region, read)
			equal(c, "that it took more than a round trip", c.Now()-sent > 100*time.Millisecond, false)
		}
	}

	log := pb.LogName(east, pb.ShardOf("acme", 2))
	mark := forge(log, c.must(east, readLog(0, "")).GetReadLog().Mark, func(p *ownership.Position) { p.Offset++ })
	c.expect(pb.Code_CODE_INVALID, east, readLog(0, mark))
}

func TestTokensOutliveTheLossOfEachRegionsDisksInTurn(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	var tokens []string
	for _, wiped := range []pb.Region{east, west, east} {
		saved := c.must(east, put("acme", "a", "1", "")).GetCommit()
		tokens = append(tokens, saved.Token)
		c.converge()
		c.restartWith(wiped, nil)
		c.converge()
		for _, region := range []pb.Region{east, west} {
			for _, token := range tokens {
				c.must(region, get("acme", "a", token))
			}
		}
	}
}

func TestATokenWhoseKeyWasLostIsLostAndNotInvalid(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	var token string
	for range 10 {
		token = c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	}
	c.kill(west)
	c.restartWith(east, nil)
	c.restartWith(west, nil)
	c.initialize()
	c.converge()
	c.create("acme", east)
	c.expect(pb.Code_CODE_LOST, east, get("acme", "a", token))
	c.expect(pb.Code_CODE_LOST, west, get("acme", "a", token))
}

func TestATokenWhoseKeyWasLostIsReplacedByOneOfWhatTheTenantIsNow(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	now := c.must(east, put("acme", "a", "1", "")).GetCommit().Token
	c.converge()
	lost := forge("acme", now, func(p *ownership.Position) { p.Offset, p.Incarnation = 1<<30, 7 })
	for _, region := range []pb.Region{east, west} {
		equal(c, "the token to go on with", c.expect(pb.Code_CODE_LOST, region, get("acme", "a", lost)).GetError().Token, now)

		ofAnotherTenant := get("acme", "a", lost)
		ofAnotherTenant.Scope = &pb.TenantScope{FirstHome: east, Creation: 1}
		equal(c, "what the secret of an earlier tenant is shown", c.do(region, ofAnotherTenant).GetError().Token, "")
	}
}
