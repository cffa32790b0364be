package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A new leader of East's directory answers before it has looked up its seats, and East loses power again. Had West recorded
// that founding, no later one could have had its seats, and after West's own power loss each region would wait for the other.
func TestAFoundingIsNotRecordedWithoutItsSeats(t *testing.T) {
	c := newCluster(t)
	c.attend()
	c.create("acme", east)
	c.kill(east)
	c.awaitOwner("acme", west)

	heard := false
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		answer := grantEnvelope(topic, body).GetRegionAnswer()
		seatless := answer != nil && len(answer.GetFounding().GetSeats()) == 0
		heard = heard || seatless
		return topic == machine.TopicGrant && !seatless
	})
	for try := 0; !heard; try++ {
		equal(c, "that a leader has answered so early within 50 restarts", try < 50, true)
		c.start(east)
		c.Run(c.Between(2*time.Second, 3*time.Second))
		c.kill(east)
	}
	c.Run(time.Second)
	c.kill(west)
	c.heal()
	c.start(east)
	c.start(west)
	c.converge()
	c.must(west, put("acme", "x", "1", ""))
}
