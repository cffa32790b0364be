package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestASummaryLeavesUnjudgedWhatItHasNoMemoryToTry(t *testing.T) {
	const writes = apply.ItemsScannedPerStep + 10
	east, west := peerShards(t)
	east.putAll(writes, func(i int) (string, string) { return "a", fmt.Sprint(i) })
	west.takeOver()
	east.rejoin(west)
	for bytes, unjudged := range map[int]uint64{1 << 10: 10, 16 << 20: 0} {
		west.TrialBytes = bytes
		ask := &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{}}
		response, _ := west.Read(&pb.Request{Body: ask})
		want := &pb.StrandedSummary{Tenant: "acme", Open: writes, Clean: writes - unjudged, Unjudged: unjudged}
		if got := response.GetSummarizeStranded().GetItems(); len(got) != 1 || got[0].String() != want.String() {
			t.Errorf("in %d bytes, got %v, want %v", bytes, response, want)
		}
	}
}

func TestATrialReadsAsAMapWithItsChangesWould(t *testing.T) {
	east, _ := peerShards(t)
	random := rand.New(rand.NewPCG(1, 1))
	key := func() []byte { return east.keys.Record("tried", fmt.Sprint(random.IntN(40))) }
	model, tried := map[string]string{}, &cache.Trial{Beneath: east.Group.Store()}
	for step := range 2000 {
		start, end := key(), key()
		within := func(key string) bool { return string(start) <= key && key < string(end) }
		switch n := random.IntN(40); {
		case n == 0:
			tried = &cache.Trial{Beneath: tried}
		case n == 1:
			tried.DeleteRange(start, end)
			maps.DeleteFunc(model, func(key, _ string) bool { return within(key) })
		case n < 12:
			tried.Delete(start)
			delete(model, string(start))
		default:
			tried.Set(start, fmt.Append(nil, step))
			model[string(start)] = fmt.Sprint(step)
		}
		if got, _ := tried.Get(end); string(got) != model[string(end)] {
			t.Fatalf("step %d got %q, want %q", step, got, model[string(end)])
		}
		var got, want []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			if within(key) {
				want = append(want, key+"="+model[key])
			}
		}
		scan, most := tried.Scan, 1+random.IntN(20)
		if step%2 == 0 {
			scan = tried.ScanBackward
			slices.Reverse(want)
		}
		err := scan(start, end, func(key, value []byte) bool {
			got = append(got, string(key)+"="+string(value))
			return len(got) < most
		})
		if want = want[:min(most, len(want))]; err != nil || !slices.Equal(got, want) {
			t.Fatalf("step %d scanned %q, want %q: %v", step, got, want, err)
		}
	}
}
