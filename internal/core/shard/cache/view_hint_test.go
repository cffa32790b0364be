package cache

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAViewNamesThePositionsThatItsLogsDo(t *testing.T) {
	var spans []*ownership.Span
	for i := range uint64(9) {
		state := &ownership.ShardState{
			Region: pb.West, Outbox: &ownership.Log{Spans: spans}, Inbox: &ownership.Log{Spans: spans[:i/2]},
		}
		v := &View{ShardState: state, Spans: SpansOf(state)}
		for _, origin := range []pb.Region{0, pb.East, pb.West} {
			for offset := range uint64(45) {
				if got, want := v.Position(origin, offset), state.Position(origin, offset); got != want {
					t.Fatalf("with %d spans the view gives %v, and the logs %v", i, got, want)
				}
			}
		}
		spans = append(spans, &ownership.Span{First: 1 + 5*i, Incarnation: 10 + i, Term: 20 + i, TokenKey: []byte{byte(30 + i)}})
	}
}
