package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchedOrder asks of porcupine's general search what hasOrder decides without one. Each write's seq is its place.
func searchedOrder(steps []step, fails func(step, int) bool) bool {
	var operations []porcupine.Operation
	for _, s := range steps {
		operations = append(operations, porcupine.Operation{Input: s, Call: int64(s.start), Return: int64(s.end)})
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			applied, s := state.(int), input.(step)
			if s.write != nil {
				return int(s.write.seq) == applied+1, applied + 1
			}
			return fails(s, applied), applied
		},
	}, operations)
}

func TestAnOrderIsFoundExactlyWhenASearchFindsOne(t *testing.T) {
	const rounds = 10_000
	random := rand.New(rand.NewPCG(1, 1))
	lasting := func(start int) step {
		return step{start: time.Duration(start), end: time.Duration(start + random.IntN(8))}
	}
	legal := 0
	for range rounds {
		var steps []step
		for i := range random.IntN(6) {
			s := lasting(2*i + random.IntN(5))
			s.write = &write{}
			s.write.seq = uint64(i + 1)
			steps = append(steps, s)
		}
		failsAt := map[*Call]uint{} // a bit for each count of writes
		for range random.IntN(5) {
			s := lasting(random.IntN(15))
			s.call = &Call{}
			failsAt[s.call] = random.Uint()
			steps = append(steps, s)
		}
		fails := func(s step, applied int) bool { return failsAt[s.call]>>applied&1 == 1 }
		want := searchedOrder(steps, fails)
		if hasOrder(steps, fails) != want {
			t.Fatalf("the search says %t of %v, whose refusals fail at %v", want, steps, failsAt)
		}
		if want {
			legal++
		}
	}
	if legal < rounds/4 || legal > rounds*3/4 {
		t.Errorf("%d of %d histories are legal, so one verdict is hardly tried", legal, rounds)
	}
}

// A paused region answers many refusals at once. A search tries every subset of them before it takes a write back.
func TestManyRefusalsAtOnceAreJudged(t *testing.T) {
	early, late := &Call{}, &Call{}
	steps := []step{{start: 0, end: 1000, write: &write{}}, {start: 500, end: 600, call: early}}
	for range 200 {
		steps = append(steps, step{start: 1, end: 1000, call: &Call{}})
	}
	fails := func(s step, applied int) bool { return s.call != []*Call{late, early}[applied] }
	if !hasOrder(steps, fails) {
		t.Error("no order is found, though the write can come last")
	}
	if hasOrder(append(steps, step{start: 300, end: 400, call: late}), fails) {
		t.Error("an order is found, though a refusal that needs the write ends before one that excludes it starts")
	}
}
