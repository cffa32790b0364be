package faults

import (
	"errors"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/recorder"
)

const (
	open       = pb.StrandedState_STRANDED_STATE_OPEN
	replayed   = pb.StrandedState_STRANDED_STATE_REPLAYED
	discarded  = pb.StrandedState_STRANDED_STATE_DISCARDED
	superseded = pb.StrandedState_STRANDED_STATE_SUPERSEDED
)

func (r *run) requireDocument(key, want string) {
	r.t.Helper()
	token := r.write(west, eastShop).Token
	for _, region := range regions {
		call := r.until(region, read(eastShop, key, token), "reads "+key, func(c *history.Call) bool {
			return c.OK() || c.Code() == pb.Code_CODE_NOT_FOUND
		})
		if string(call.Response.GetGet().GetValue()) != want {
			r.t.Errorf("want %q, got: %v", want, call)
		}
	}
}

func TestLedger(t *testing.T) {
	r := start(t, local.Options{})
	safe := r.writeToBoth(east, eastShop, put("a", `"a0"`), put("b", `"b0"`), put("c", `"c0"`), put("d", `"d0"`))
	heal := r.cut()
	const changed, deleted, several, unwanted, retriedEarly, retriedLate, untouched = 0, 1, 2, 3, 4, 5, 6
	writes := []*pb.Request{
		changed:      r.newWrite(eastShop, put("a", `"a1"`)),
		deleted:      r.newWrite(eastShop, remove("b")),
		several:      r.newWrite(eastShop, remove("c"), put("e", `"e1"`), remove("never")),
		unwanted:     r.newWrite(eastShop, put("d", `"d1"`)),
		retriedEarly: r.newWrite(eastShop, put("f", `"f1"`)),
		retriedLate:  r.newWrite(eastShop, put("g", `"g1"`)),
		untouched:    r.newWrite(eastShop, put("d", `"d2"`)),
	}
	var acks []*pb.CommitResponse
	for _, write := range writes {
		acks = append(acks, r.must(east, write).GetCommit())
	}
	restart := together(r.kill("east"), heal)

	if next := r.write(west, eastShop, put("a", `"a9"`)); next.Seq != safe.Seq+1 {
		t.Errorf("West went on from %v with %v", safe, next)
	}
	r.refusal(west, read(eastShop, "a", acks[changed].Token), pb.Code_CODE_STRANDED) // before the ledger has it
	r.must(west, writes[retriedEarly])
	restart()
	r.settled()
	r.requireStranded(eastShop, acks...)
	r.must(east, writes[retriedLate])
	items := r.filed(west, eastShop, len(writes))
	r.requireDocument("b", `"b0"`) // nothing was merged

	r.refusal(west, resolve(&pb.ResolveRequest{Id: items[changed].Id}), pb.Code_CODE_PRECONDITION_FAILED)
	r.requireDocument("a", `"a9"`)
	r.must(east, resolve(&pb.ResolveRequest{Id: items[changed].Id, Force: true}))
	r.must(west, resolve(&pb.ResolveRequest{Id: items[deleted].Id}))
	r.must(west, resolve(&pb.ResolveRequest{Id: items[several].Id}))
	r.must(east, resolve(&pb.ResolveRequest{Id: items[unwanted].Id, Discard: true}))

	// None of these may write, even after the tenant has gone home.
	r.operate(west, failback(east))
	seq := r.write(east, eastShop).Seq
	r.must(east, resolve(&pb.ResolveRequest{Id: items[changed].Id, Force: true}))
	r.must(west, writes[several])
	r.Ask(east, resolve(&pb.ResolveRequest{Id: items[retriedEarly].Id, Force: true}))
	if next := r.write(east, eastShop).Seq; next != seq+1 {
		t.Errorf("second replays and retries made %d writes", next-seq-1)
	}
	for key, want := range map[string]string{"a": `"a1"`, "b": "", "c": "", "d": `"d0"`, "e": `"e1"`, "f": `"f1"`, "g": `"g1"`} {
		r.requireDocument(key, want)
	}

	r.finishAfter(1) // which judges each item's before, value and current
	states := []pb.StrandedState{replayed, replayed, replayed, discarded, superseded, superseded, open}
	for i, item := range r.filed(east, eastShop, len(writes)) {
		if item.State != states[i] {
			t.Errorf("want %v, got %v", states[i], item)
		}
	}
}

func TestReplaysRaceRetriesAndFaults(t *testing.T) {
	r := startWith(t, local.Options{}, recorder.Load{Seed: 1, Reconcile: true})
	heal := r.isolate("east")
	r.writesAll(west, allTenants(east)...)
	heal()
	r.settled()
	for _, node := range r.nodes("west") {
		restart := r.kill(node)
		r.traffic(east, west)
		restart()
		r.ready(node)
	}
	r.operate(west, failback(east))
	r.eventually("the load resolves stranded writes", func() error {
		if !slices.ContainsFunc(r.History().Calls, func(c *history.Call) bool { return c.Response.GetResolved().GetState() == replayed }) {
			return errors.New("none was replayed")
		}
		return nil
	})
	r.finishAfter(1)
}
