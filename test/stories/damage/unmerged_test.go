package damage

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

func TestAShardWhoseEveryPageIsSoundSomewhereNeedsNoWord(t *testing.T) {
	knownissue.Expect(t, 779, "the shard waits for a word")
	c, _ := unmergeable(t)
	if c.WaitsFor(East, pb.WaitDamaged) {
		t.Fatal("the shard waits for a word")
	}
	c.Must(East, Put("acme", "k0", "2", ""))
}
