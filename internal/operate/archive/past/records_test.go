package past

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/operate/archive/event"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestRecordsThatDoNotFitInMemoryComeBackAsTheyWereLastSet(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 2)), newRecords()
	r.room = 4000
	defer r.close()
	for range 3 {
		r.clear()
		want := map[string]string{}
		for i := range 2000 {
			op := &pb.Op{Key: fmt.Sprint("k", random.IntN(300))}
			if random.IntN(4) > 0 {
				op.Value = fmt.Append(nil, i)
			}
			line := event.Append(nil, &pb.Change{Kind: pb.ChangeRecords, Tenant: "a", Ops: []*pb.Op{op}}, event.Arrival{})
			_, record, _ := event.Parse("a", line)
			if err := r.set(record); err != nil || r.bytes >= r.room {
				t.Fatalf("it holds %d bytes: %v", r.bytes, err)
			}
			if want[op.Key] = string(line); op.Value == nil {
				delete(want, op.Key)
			}
		}
		keys := slices.Sorted(maps.Keys(want))
		err := r.each("a", func(line []byte) error {
			if len(keys) == 0 || string(line) != want[keys[0]] {
				return fmt.Errorf("it gave %s with %d left", line, len(keys))
			}
			keys = keys[1:]
			return nil
		})
		if err != nil || len(keys) > 0 {
			t.Fatalf("%d are left: %v", len(keys), err)
		}
	}
}
