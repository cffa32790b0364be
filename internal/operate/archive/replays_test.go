package archive

import (
	"fmt"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// strandedOrder took one of five crates, and was given the number 7.
func strandedOrder(state pb.StrandedState) *pb.StrandedWrite {
	return &pb.StrandedWrite{
		State: state,
		Asked: []*pb.Op{
			{Key: "stock", Add: &pb.Add{Path: "/n", By: -1, Min: new(int64(0))}},
			{Key: "order", Value: []byte(`{}`), IfAbsent: true},
			{Key: "order", Next: &pb.Next{Sequence: "no", Path: "/no", Number: 7}},
		},
		Ops: []*pb.StrandedOp{
			{Key: "stock", Before: []byte(`{"n":5}`), Value: []byte(`{"n":4}`)},
			{Key: "order", Value: []byte(`{"no":7}`)},
		},
	}
}

func TestAWriteThatWasMadeAgainLaterIsKeptOnceOrNotAtAll(t *testing.T) {
	const superseded = pb.StrandedState_STRANDED_STATE_SUPERSEDED
	for name, c := range map[string]struct {
		state        pb.StrandedState
		exactTime    bool
		stock, order string
		want         string
	}{
		"as it found them":              {replayed, false, `{"n":5}`, ``, `true {"n":4} {"no":7}`},
		"after another's equal order":   {replayed, true, `{"n":4}`, ``, `true {"n":3} {"no":7}`},
		"in a file of no exact time":    {replayed, false, `{"n":4}`, ``, `false {"n":4} `},
		"saved before it was stranded":  {replayed, false, `{"n":4}`, `{"no":7}`, `true {"n":4} {"no":7}`},
		"sold out":                      {replayed, true, `{"n":0}`, ``, `false {"n":0} `},
		"another order has its key":     {replayed, true, `{"n":3}`, `{"no":9}`, `false {"n":3} {"no":9}`},
		"its client had made it again":  {superseded, true, `{"n":1}`, `{"no":9}`, `true {"n":1} {"no":9}`},
		"its client made it again late": {superseded, true, `{"n":5}`, ``, `false {"n":5} `},
	} {
		saved := documents{"stock": []byte(c.stock), "order": []byte(c.order)}
		kept := saved.keep(strandedOrder(c.state), c.exactTime)
		if got := fmt.Sprintf("%v %s %s", kept, saved["stock"], saved["order"]); got != c.want {
			t.Errorf("%s: got %s, and not %s", name, got, c.want)
		}
	}
}

func TestATenantThatWasMadeReadyIsFilledOnlyAboveTheSavedEpochs(t *testing.T) {
	plan := &Plan{unused: map[string]bool{"shop": true}}
	judge := func(savedEpoch uint64) error {
		g := &goal{own: line{Tenant: "shop", Epoch: savedEpoch}, present: &pb.Tenant{Name: "shop", Epoch: 1}}
		return g.judgeEpoch("shop", plan)
	}
	t.Run("below them", func(t *testing.T) {
		if judge(5) == nil {
			t.Error("it is filled under an epoch that was stale")
		}
	})
	t.Run("at the last", func(t *testing.T) {
		knownissue.Expect(t, 2325, "may have been used")
		if judge(1) == nil {
			t.Error("it is filled, and its next epochs may have been used after the backup")
		}
	})
}
