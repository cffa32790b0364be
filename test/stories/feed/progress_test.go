package feed

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	. "tidewell.dev/homeport/test/stories"
)

func TestAConsumerGoesOnIfOneLogFillsItsPageAndTheOtherIsTrimmed(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(config *core.Config) { config.LogRetention = 20 * time.Second })
	c.Create("acme", East)
	c.Create("bolt", West)
	var consumers []*consumer
	for range 4 { // Which log is read first depends on the offsets.
		c.Must(West, InBoth("bolt", "b"))
		consumers = append(consumers, followAll(c))
	}
	c.Must(West, InBoth("bolt", "b"))
	c.Run(45 * time.Second)
	for i := range 10 {
		c.Must(East, LargePut("acme", i, ""))
	}
	c.Must(East, InBoth("acme", "a"))
	for _, k := range consumers {
		k.equalsStore(East)
	}
}
