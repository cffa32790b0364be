package feed

import (
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// The consumer takes items five times as fast as they are written, and needs 40 pages for the records.
func TestAResetEndsThoughItTakesLongerThanTheRetention(t *testing.T) {
	knownissue.Expect(t, 779, "the tenant's reset began again")
	c := NewCluster(t, WithOneLog, shortLogs)
	c.Create("acme", East)
	for _, prefix := range "abcdefghijklmnopqrst" {
		records := fill("acme", 100, "1")
		for _, op := range records.GetCommit().Ops {
			op.Key = string(prefix) + op.Key
		}
		c.Must(East, records)
	}
	k, resets := follow(c, &pb.ChangesRequest{Limit: 5}), 0
	for range 60 {
		c.Must(East, Put("acme", "busy", "1", ""))
		c.Run(time.Second)
		for _, item := range k.page(East).Items {
			if item.Kind == pb.ChangeReset {
				resets++
			}
		}
		if resets > 1 {
			t.Fatal("the tenant's reset began again")
		}
	}
	k.equalsStore(East)
}
