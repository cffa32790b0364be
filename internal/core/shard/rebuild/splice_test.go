package rebuild

import (
	"testing"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Another replica's run has items 8 to 10. Its run before that, which is lost, may have had items that the first replica's had not.
func TestARunAdjoinsAnotherReplicasOnlyIfNoItemLiesBetween(t *testing.T) {
	const id = replica.GroupID(0)
	k := keyspace.Keys{Prefix: id.Prefix()}
	log, value := k.Log(pb.West), []byte{1, 'a', 1, 'b', 1, 'c'}
	for _, c := range []struct {
		previous, from []byte
		want           bool
	}{
		{log.Key(7), log.Key(9), true},
		{log.Key(8), log.Key(10), true},
		{log.Key(6), log.Key(9), false},
		{k.Log(pb.East).Key(7), log.Key(9), false},
		{k.Log(pb.East).Key(7), log, true},
	} {
		if got := Adjoins(id, c.previous, c.from, log.Key(10), value); got != c.want {
			t.Errorf("after %q, and from %q: %v", c.previous, c.from, got)
		}
	}
}
