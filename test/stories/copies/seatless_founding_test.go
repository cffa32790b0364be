package copies

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// A new leader of East's directory answers before it has looked up its seats, and East loses power again. Had West recorded
// that founding, no later one could have had its seats, and after West's own power loss each region would wait for the other.
func TestAFoundingIsNotRecordedWithoutItsSeats(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)

	heard := false
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		answer := GrantEnvelope(topic, body).GetRegionAnswer()
		seatless := answer != nil && len(answer.GetFounding().GetSeats()) == 0
		heard = heard || seatless
		return topic == machine.TopicGrant && !seatless
	})
	for try := 0; !heard; try++ {
		Equal(c, "that a leader has answered so early within 50 restarts", try < 50, true)
		c.StartRegion(East)
		c.Run(c.Between(2*time.Second, 3*time.Second))
		c.Kill(East)
	}
	c.Run(time.Second)
	c.Kill(West)
	c.Heal()
	c.StartRegion(East)
	c.StartRegion(West)
	c.Converge()
	c.Must(West, Put("acme", "x", "1", ""))
}
