package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// fieldChange is an operation, and the record and path that it sets.
type fieldChange struct {
	op   *pb.Op
	sets string
}

type modelOrder []fieldChange

// drawOrder draws no operation that can fail, so only conflicts decide a replay.
func drawOrder(r *rand.Rand) (o modelOrder) {
	for range 1 + r.IntN(2) {
		key := fmt.Sprint("k", r.IntN(3))
		adds := []fieldChange{{addOp(key, "/n", 1), key + "/n/"}, {addOp(key, "/o/p", 1), key + "/o/p/"}}
		choices := append(slices.Repeat(adds, 4),
			fieldChange{mergeOp(key, `{"n":0}`), key + "/n/"}, fieldChange{mergeOp(key, `{"s":null}`), key + "/s/"},
			fieldChange{mergeOp(key, `{"s":{"t":1}}`), key + "/s/t/"},
			fieldChange{mergeOp(key, `{"o":{"p":0}}`), key + "/o/p/"},
			fieldChange{mergeOp(key, `{"o":{"q":0}}`), key + "/o/q/"},
			fieldChange{putOp(key, stockDocument), key + "/"})
		o = append(o, choices[r.IntN(len(choices))])
	}
	return o
}

func (o modelOrder) madeAt(l *lone) modelOrder {
	var ops []*pb.Op
	for _, c := range o {
		ops = append(ops, c.op)
	}
	l.make(ops...)
	return o
}

func (o modelOrder) clashes(other modelOrder) bool {
	return slices.ContainsFunc(o, func(a fieldChange) bool {
		return slices.ContainsFunc(other, func(b fieldChange) bool {
			overlap := strings.HasPrefix(a.sets, b.sets) || strings.HasPrefix(b.sets, a.sets)
			return overlap && (a.op.Add == nil || b.op.Add == nil)
		})
	})
}

// Items are tried in any order, between the survivor's own writes. None may be made over a later write that it clashes
// with, and each must be made if it has no such write and all the earlier ones that it clashes with have been.
func TestRandomEditsConflictJustAsTheirFieldsSay(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		east, west := peerShards(t)
		east.make(putOp("k0", stockDocument), putOp("k1", stockDocument), putOp("k2", stockDocument))
		east.deliverAll(west)
		var stranded, live []modelOrder
		for range 10 {
			stranded = append(stranded, drawOrder(r).madeAt(east))
		}
		west.takeOver()
		live = append(live, drawOrder(r).madeAt(west))
		east.rejoin(west)
		items, made := west.ledger(), map[int]bool{}
		for range 60 {
			if r.IntN(20) == 0 {
				live = append(live, drawOrder(r).madeAt(west))
			}
			i := r.IntN(len(items))
			if made[i] {
				continue
			}
			undoes, waits := slices.ContainsFunc(live, stranded[i].clashes), false
			for j, other := range stranded {
				undoes = undoes || j > i && made[j] && other.clashes(stranded[i])
				waits = waits || j < i && !made[j] && other.clashes(stranded[i])
			}
			refusal := west.tryReplay(items[i], false).GetError()
			made[i] = refusal == nil
			if made[i] && undoes || !made[i] && !undoes && !waits {
				t.Fatalf("seed %d: item %d was answered %v\nstranded: %v\nmade: %v\nlive: %v", seed, i, refusal,
					stranded, made, live)
			}
		}
	}
}
