package archive

import (
	"errors"
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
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
	for _, savedEpoch := range []uint64{1, 5} {
		g := &goal{own: line{Tenant: "shop", Epoch: savedEpoch}, present: &pb.Tenant{Name: "shop", Epoch: 1}}
		if g.judgeEpoch(plan, circumstances{level: release.RestoresRaiseEpochs - 1}) == nil {
			t.Errorf("it is filled, and keeps an epoch from which the saved tenant went on to %d", savedEpoch)
		}
		if err := g.judgeEpoch(plan, circumstances{level: release.RestoresRaiseEpochs}); err != nil || !g.raisesEpoch {
			t.Errorf("its epoch is not raised past %d: %v", savedEpoch, err)
		}
	}
}

func TestAReplayIsKeptOnlyIfItsChecksHold(t *testing.T) {
	open := []byte(`{"/open":true}`)
	for name, c := range map[string]struct {
		check *pb.Op
		shop  string
		kept  bool
	}{
		"a condition that holds": {&pb.Op{If: open}, `{"open":true,"n":2}`, true},
		"one that fails":         {&pb.Op{If: open}, `{"open":false}`, false},
		"one of a missing one":   {&pb.Op{If: open}, ``, false},
		"absent, as it must be":  {&pb.Op{IfAbsent: true}, ``, true},
		"no longer absent":       {&pb.Op{IfAbsent: true}, `{}`, false},
		"an ETag, which is lost": {&pb.Op{IfMatch: new("tag")}, `{}`, false},
	} {
		c.check.Key, c.check.Check = "shop", true
		item := strandedOrder(replayed)
		item.Asked = append(item.Asked, c.check)
		saved := documents{"stock": []byte(`{"n":5}`), "shop": []byte(c.shop)}
		kept := saved.keep(item, true)
		if kept != c.kept || kept != (len(saved["order"]) > 0) || string(saved["shop"]) != c.shop {
			t.Errorf("%s: kept is %v, with %s", name, kept, saved)
		}
	}
}

func TestAReplayThatNoLedgerHasIsNamed(t *testing.T) {
	replays := []Replay{{Item: "the-item"}}
	for name, c := range map[string]struct {
		g            goal
		fails, notes bool
	}{
		"in a rebuilt cluster": {goal{own: line{Tenant: "shop"}}, true, false},
		"in a copy":            {goal{own: line{Tenant: "copy"}}, false, true},
		"in place":             {goal{own: line{Tenant: "shop"}, inPlace: true}, false, false},
	} {
		c.g.nameLaterReplays("shop", replays)
		if errors.Is(c.g.shortfall, ErrUndoesWrite) != c.fails || len(c.g.notes) > 0 != c.notes {
			t.Errorf("%s: it fails with %v, and notes %q", name, c.g.shortfall, c.g.notes)
		}
	}
}

func TestNoWriteIsMadeAgainOnTheRecordsOfAStrandedBranch(t *testing.T) {
	item := strandedOrder(replayed)
	item.Epoch, item.Seq = 1, 8 // The branch had another epoch later.
	g := &goal{own: line{Epoch: 3, Seq: 9}, remade: []*pb.StrandedWrite{item}, parting: &pb.EpochChange{}}
	g.amended = documents{"stock": []byte(`{"n":4}`)}
	g.amend(nil, true)
	if !errors.Is(g.shortfall, ErrUndoesWrite) || string(g.amended["stock"]) != `{"n":4}` {
		t.Errorf("the stock is %s, and the restore says: %v", g.amended["stock"], g.shortfall)
	}
}

func TestASavedOrderPartsAtTheTakeoverThatStrandedIt(t *testing.T) {
	history := []*pb.EpochChange{{Epoch: 1}, {Epoch: 2, AfterSeq: 5}, {Epoch: 4, AfterSeq: 20}}
	for _, c := range []struct{ epoch, seq, inForce uint64 }{{1, 4, 4}, {1, 9, 5}, {2, 9, 9}, {3, 9, 5}, {4, 30, 30}} {
		saved := &line{Epoch: c.epoch, Seq: c.seq}
		if got := saved.lastSavedSeq(&pb.Tenant{History: history}); got != c.inForce {
			t.Errorf("%+v: it is in force through %d", c, got)
		}
	}
}
