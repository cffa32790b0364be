package retries

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTheRepeatOfAWriteForBothRegionsGetsItsFirstAnswerInACut(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	forBoth := func(key string) *pb.Request {
		request := Put("acme", key, "1", key)
		request.GetCommit().Both = true
		return request
	}
	first := c.Must(East, forBoth("delivered")).GetCommit().GetToken()
	c.Converge()
	c.Cut()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the repeat's token", c.Must(region, forBoth("delivered")).GetCommit().GetToken(), first)
	}

	c.Must(East, Put("acme", "undelivered", "1", "undelivered"))
	Equal(c, "whether the repeat of a write that only East has is in doubt", c.Do(East, forBoth("undelivered")).GetError().GetOutcomeUnknown(), true)
	Equal(c, "whether a new write is in doubt", c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, East, forBoth("new")).GetError().GetOutcomeUnknown(), false)
	Equal(c, "the writes", c.Tenant(East, "acme").Seq, 2)
}
