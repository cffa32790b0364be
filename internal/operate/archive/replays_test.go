package archive

import (
	"errors"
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
		"a rival left the same records": {replayed, true, `{"n":4}`, `{"no":7}`, `false {"n":4} {"no":7}`},
		"sold out":                      {replayed, true, `{"n":0}`, ``, `false {"n":0} `},
		"another order has its key":     {replayed, true, `{"n":3}`, `{"no":9}`, `false {"n":3} {"no":9}`},
		"resolved, for a rival's key":   {superseded, true, `{"n":1}`, `{"no":9}`, `false {"n":1} {"no":9}`},
		"resolved, for a rival's twin":  {superseded, true, `{"n":4}`, `{"no":7}`, `false {"n":4} {"no":7}`},
		"its client made it again late": {superseded, true, `{"n":5}`, ``, `false {"n":5} `},
	} {
		saved := documents{"stock": []byte(c.stock), "order": []byte(c.order)}
		kept := saved.keep(strandedOrder(c.state), c.exactTime)
		if got := fmt.Sprintf("%v %s %s", kept, saved["stock"], saved["order"]); got != c.want {
			t.Errorf("%s: got %s, and not %s", name, got, c.want)
		}
	}
}

func TestOnlyItsEpochAndSeqShowThatAStrandedWriteWasSaved(t *testing.T) {
	item := strandedOrder(replayed)
	item.Epoch, item.Seq = 3, 8
	for _, c := range []struct {
		epoch, seq uint64
		has        bool
	}{{3, 8, true}, {3, 7, false}, {4, 8, false}} {
		g := &goal{own: line{Epoch: c.epoch, Seq: c.seq}, remade: []*pb.StrandedWrite{item}}
		g.amended = documents{"stock": []byte(`{"n":4}`), "order": []byte(`{"no":7}`)}
		g.amend(nil, true)
		if (g.shortfall == nil) != c.has || string(g.amended["stock"]) != `{"n":4}` {
			t.Errorf("%+v: the stock is %s, and the restore says: %v", c, g.amended["stock"], g.shortfall)
		}
	}
}

func TestAReplayThatAUniqueIndexRefusesIsNamedAndTheIndexStays(t *testing.T) {
	seat := func(n int) []byte { return fmt.Appendf(nil, `{"seat":%d}`, n) }
	write := func(key string, before, value []byte) *pb.StrandedWrite {
		return &pb.StrandedWrite{Id: key, State: replayed, Ops: []*pb.StrandedOp{{Key: key, Before: before, Value: value}}}
	}
	for name, c := range map[string]struct {
		remade []*pb.StrandedWrite
		fits   bool
	}{
		"a free seat":         {[]*pb.StrandedWrite{write("ann", nil, seat(6))}, true},
		"a saved one":         {[]*pb.StrandedWrite{write("ann", nil, seat(5))}, false},
		"one that is freed":   {[]*pb.StrandedWrite{write("bob", seat(5), nil), write("ann", nil, seat(5))}, true},
		"an earlier replay's": {[]*pb.StrandedWrite{write("cy", nil, seat(6)), write("ann", nil, seat(6))}, false},
	} {
		unique := &pb.IndexDefinition{Fields: []string{"/seat"}, Unique: true}
		g := &goal{own: line{Indexes: definitions{"seat": unique}}, remade: c.remade, amended: namedBy(c.remade)}
		saved := &slice{records: map[string][]byte{"bob": seat(5)}}
		tried := map[string]*indexRows{"seat": newIndexRows(unique)}
		g.amended.takeFrom(saved)
		g.tryIndexes(tried, saved.records)
		g.amend(tried, true)
		named, made := errors.Is(g.shortfall, ErrUndoesWrite), g.amended["ann"] != nil
		if named == c.fits || made != c.fits || len(g.own.Indexes) != 1 {
			t.Errorf("%s: it has %s and the indexes %v, and says: %v", name, g.amended, g.own.Indexes, g.shortfall)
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
