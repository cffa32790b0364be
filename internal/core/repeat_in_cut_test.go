package core_test

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTheRepeatOfAWriteForBothRegionsGetsItsFirstAnswerInACut(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	forBoth := func(key string) *pb.Request {
		request := put("acme", key, "1", key)
		request.GetCommit().Both = true
		return request
	}
	first := c.must(east, forBoth("delivered")).GetCommit().GetToken()
	c.converge()
	c.cut()
	for _, region := range []pb.Region{east, west} {
		equal(c, "the repeat's token", c.must(region, forBoth("delivered")).GetCommit().GetToken(), first)
	}

	c.must(east, put("acme", "undelivered", "1", "undelivered"))
	equal(c, "whether the repeat of a write that only East has is in doubt", c.do(east, forBoth("undelivered")).GetError().GetOutcomeUnknown(), true)
	equal(c, "whether a new write is in doubt", c.expect(pb.Code_CODE_OWNER_UNREACHABLE, east, forBoth("new")).GetError().GetOutcomeUnknown(), false)
	equal(c, "the writes", c.tenant(east, "acme").Seq, 2)
}
