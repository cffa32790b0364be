package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Another replica's run has items 8 to 10. Its run before that, which is lost, may have had items that the first replica's had not.
func TestARunAdjoinsAnotherReplicasOnlyIfNoItemLiesBetween(t *testing.T) {
	const id = replica.GroupID(0)
	k := keys{prefix: id.Prefix()}
	log, value := k.log(pb.West), []byte{1, 'a', 1, 'b', 1, 'c'}
	for _, c := range []struct {
		previous, from []byte
		want           bool
	}{
		{log.key(7), log.key(9), true},
		{log.key(8), log.key(10), true},
		{log.key(6), log.key(9), false},
		{k.log(pb.East).key(7), log.key(9), false},
		{k.log(pb.East).key(7), log, true},
	} {
		if got := Adjoins(id, c.previous, c.from, log.key(10), value); got != c.want {
			t.Errorf("after %q, and from %q: %v", c.previous, c.from, got)
		}
	}
}
