package console

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTheLedgerShowsWhatADecisionWouldDo(t *testing.T) {
	withMocks(t, map[string]func(*mock){
		"an add and a merge":     showsEditsAsTheyWereAsked,
		"an add and a put":       warnsOfAPutBesideAnAdd,
		"the ninth record":       foldsNoChangedRecordAway,
		"many fields":            foldsNoChangedFieldAway,
		"a long value":           hidesNoSecondChangeOfAValue,
		"values that look alike": tellsValuesApart,
		"a useless force":        offersNoForceThatCannotWork,
		"a rescued write":        showsTheDoubtsOfARescuedWrite,
		"closed items":           showsClosedItems,
		"a cut":                  saysThatCurrentMayBeOld,
		"a discard in a cut":     showsAnUnconfirmedDiscard,
		"a discard in doubt":     doesNotCallADoubtfulDiscardOpen,
		"discard all in a cut":   countsUnconfirmedDiscards,
	})
}

const listStranded = "GET /v1/stranded"

func change(key, before, value, current string) *pb.StrandedOp {
	return &pb.StrandedOp{Key: key, Before: []byte(before), Value: []byte(value), Current: []byte(current)}
}

// contested returns an open write whose last record has been written since.
func contested(seq uint64, ops ...*pb.StrandedOp) *pb.StrandedWrite {
	return &pb.StrandedWrite{
		Id: fmt.Sprint("id", seq), Kind: "write", Tenant: "acme", Epoch: 1, Seq: seq, Term: 2, Ops: ops,
		State: pb.StrandedState_STRANDED_STATE_OPEN, CurrentDigest: "as-shown",
		Conflict: pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN, ConflictKey: ops[len(ops)-1].Key,
	}
}

func order(seq uint64) *pb.StrandedWrite { return contested(seq, change("order", "1", "2", "3")) }

func closed(item *pb.StrandedWrite, state pb.StrandedState) *pb.StrandedWrite {
	return &pb.StrandedWrite{
		Id: item.Id, Kind: item.Kind, Tenant: item.Tenant, Seq: item.Seq, Ops: item.Ops, State: state, ResolvedBy: "ops",
	}
}

func card(n int) string { return fmt.Sprintf(".stranded:nth-of-type(%d)", n) }

func (m *mock) list(items ...*pb.StrandedWrite) {
	m.answer(listStranded, &pb.ListStrandedResponse{Items: items, Complete: true})
}

func (m *mock) visitLedger(items ...*pb.StrandedWrite) {
	m.list(items...)
	m.visit("ledger?state=any")
}

func showsEditsAsTheyWereAsked(m *mock) {
	item := contested(1,
		change("order", `{"paid":false}`, `{"paid":true}`, `{"paid":false}`),
		change("stock", `{"n":100}`, `{"n":97}`, `{"n":20}`))
	item.Asked = []*pb.Op{
		{Key: "order", Merge: true, Value: []byte(`{"paid":true}`)},
		{Key: "stock", Add: &pb.Add{Path: "/n", By: -3, Min: new(int64(0)), Max: new(int64(1<<53 + 1))}},
		{Key: "buyer", Check: true, If: []byte(`{"/limit":{"value":5}}`)},
	}
	m.visitLedger(item)
	for _, place := range []string{".stranded", "dialog"} {
		if place == "dialog" {
			m.click(".stranded", "Replay anyway")
		}
		m.see(place, "Add -3 to /n, leaving at least 0, leaving at most 9007199254740993", "100 gave 97 at the time 20")
		m.see(place, `Merge {"paid":true}`, "buyer", `Check, if it has {"/limit":{"value":5}}`)
		m.seeNo(place, "overwrite", "Overwrite", "Replaced")
	}
	m.see("dialog", "Worked out again on the current document: order, stock")
}

func warnsOfAPutBesideAnAdd(m *mock) {
	item := contested(1, change("stock", "9", "8", "9"), change("cart", "1", "", "1"), change("order", "1", "2", "3"))
	item.Asked = []*pb.Op{{Key: "stock", Add: &pb.Add{By: -1}}, {Key: "cart"}, {Key: "order", Value: []byte("2")}}
	m.answer("POST /v1/stranded/id1/replay", closed(item, pb.StrandedState_STRANDED_STATE_REPLAYED))
	m.visitLedger(item)
	m.click(".stranded", "Replay anyway")
	m.see("dialog", "with nothing merged: order Deleted: cart Worked out again on the current document: stock")
	m.click("dialog", "Overwrite")
	m.see(".stranded", "Replayed")
	if body, _ := m.bodies.Load("POST /v1/stranded/id1/replay"); body != `{"force":true,"if_current":"as-shown"}` {
		m.t.Errorf("the order was %s", body)
	}
}

func foldsNoChangedRecordAway(m *mock) {
	var ops []*pb.StrandedOp
	for i := range 7 {
		ops = append(ops, change(fmt.Sprint("line-", i), "1", "2", "1"))
	}
	m.visitLedger(contested(1, append(ops, change("bill", "1", "2", `"paid"`), change("note", "1", "2", "1"))...))
	m.see(".stranded", "bill", `"paid"`, "note", "All 9 records")
	m.click(".stranded", "Replay anyway")
	m.see("dialog table", "bill", `"paid"`, "note")
	m.seeNo("dialog table", "line-6")
	m.click("dialog", "All 9 records")
	m.see("dialog table", "line-6")

	// The dialog is now taller than the window.
	m.answer("POST /v1/stranded/id1/replay", closed(order(1), pb.StrandedState_STRANDED_STATE_REPLAYED))
	m.click("dialog", "Overwrite")
	m.see(".stranded", "Replayed")
}

func foldsNoChangedFieldAway(m *mock) {
	document := func(ours, theirs int) string {
		var fields []string
		for i := range 10 {
			fields = append(fields, fmt.Sprintf(`"ours%d":%d,"theirs%d":%d`, i, ours, i, theirs))
		}
		return "{" + strings.Join(fields, ",") + "}"
	}
	m.visitLedger(contested(1, change("order", document(0, 0), document(1, 0), document(0, 7))))
	m.see(".stranded", "ours0 0 1 0", "theirs0 0 0 7", "4 more fields differ · 2 of them have changed since")
	m.click(".stranded", "Replay anyway")
	m.see("dialog", `"theirs9": 7`)
}

func hidesNoSecondChangeOfAValue(m *mock) {
	long := strings.Repeat("x", 200)
	note := func(revision, account int) string { return fmt.Sprintf(`"%d%s pay %d %[2]s"`, revision, long, account) }
	m.visitLedger(contested(1, change("order", note(1, 111), note(2, 111), note(3, 999))))
	m.see(".stranded", "1 long value may have changed in more places")
	m.click(".stranded", "Replay anyway")
	m.see("dialog", "pay 999")
}

func tellsValuesApart(m *mock) {
	long := strings.Repeat("x", 200)
	m.visitLedger(contested(1,
		change("spaces", `"a b"`, `"a  b"`, "\"a\u00a0b\u200b\""),
		change("long", `"`+long+"new"+long+`"`, `"`+long+"sent"+long+`"`, `"`+long+"sent"+long+`paid"`)))
	m.see(".stranded", `"a\u00a0b\u200b"`, "xnewx", "xsentx", "xpaid")
	m.until("two spaces are drawn as two", `() => document.body.innerText.includes('"a  b"') ? '' : 'they are one'`)
}

func offersNoForceThatCannotWork(m *mock) {
	conflict := func(seq uint64, conflict pb.StrandedConflict) *pb.StrandedWrite {
		item := order(seq)
		item.Conflict, item.ConflictKey = conflict, ""
		return item
	}
	add := order(5)
	add.MayBeInForce, add.Asked = true, []*pb.Op{{Key: "order", Add: &pb.Add{By: 1}}}
	unseen := order(6)
	unseen.CurrentOmitted, unseen.CurrentDigest = true, ""
	waits := order(7)
	waits.Conflict, waits.ForceRefusal = pb.StrandedConflict_STRANDED_CONFLICT_EARLIER, `record "order" does not exist`
	waits.ConflictKey = "order"
	m.visitLedger(
		conflict(1, pb.StrandedConflict_STRANDED_CONFLICT_QUOTA),
		conflict(2, pb.StrandedConflict_STRANDED_CONFLICT_GUARD),
		conflict(3, pb.StrandedConflict_STRANDED_CONFLICT_TENANT),
		conflict(4, pb.StrandedConflict_STRANDED_CONFLICT_EARLIER),
		add, unseen, waits)
	for i, why := range []string{
		"past its quota", "no longer allowed", "is gone", "creation was stranded too", "count twice", "cannot show",
		"needs an earlier item, even by force",
	} {
		m.see(card(i+1), why, "Discard…")
		m.seeNo(card(i+1), "Replay")
	}
}

func showsTheDoubtsOfARescuedWrite(m *mock) {
	op := change("order", "", "2", "3")
	op.IfAbsent = true
	m.visitLedger(&pb.StrandedWrite{
		Id: "id", Kind: "write", Tenant: "acme", Ops: []*pb.StrandedOp{op},
		State: pb.StrandedState_STRANDED_STATE_OPEN, Conflict: pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN,
		OutcomeUnknown: true, MayBeInForce: true, Incomplete: true, BeforeUnknown: true,
	})
	doubts := []string{"may have been refused", "may undo later ones", "only a part", "a replay does not check"}
	m.see(".stranded", append(doubts, "Rescued write", "order Unknown")...)
	m.seeNo(".stranded", "Seq 0", "term 0", "Jan 1", "Created")
	m.click(".stranded", "Replay anyway")
	m.see("dialog", doubts...)
}

func showsClosedItems(m *mock) {
	emptied := closed(order(2), pb.StrandedState_STRANDED_STATE_DISCARDED)
	emptied.Ops, emptied.Emptied = nil, true
	m.visitLedger(closed(order(1), pb.StrandedState_STRANDED_STATE_SUPERSEDED), emptied)
	m.see(card(1), "Superseded", "Its client retried it", "1 2 3")
	m.see(card(2), "Discarded", "By ops", "Its documents were erased")
	m.seeNo(card(2), "Current")
	m.seeNo(".stranded-group", "Replay", "Discard…", "Discard all")
}

func saysThatCurrentMayBeOld(m *mock) {
	m.cut()
	m.visitLedger(order(1))
	m.see(".notice", "“Current” may be old", "what West has written")
	m.answer(nearStatus, serving(east))
	m.see(".notice", "“Current” may be old", "Refresh it")
	m.click("main", "Refresh")
	m.seeNo("main", "may be old")
}

// discardInACut has a discard take effect, and be answered as a cut makes it. The ledger then lists these items.
func (m *mock) discardInACut(id string, then ...*pb.StrandedWrite) {
	m.handle("POST /v1/stranded/"+id+"/discard", func(w http.ResponseWriter, r *http.Request) {
		m.list(then...)
		refusing(http.StatusServiceUnavailable, "unavailable", "unknown", "west has not confirmed it")(w, r)
	})
}

func discarded(seq uint64) *pb.StrandedWrite {
	return closed(order(seq), pb.StrandedState_STRANDED_STATE_DISCARDED)
}

func showsAnUnconfirmedDiscard(m *mock) {
	m.discardInACut("id1", discarded(1))
	m.visitLedger(order(1))
	m.click(".stranded", "Discard")
	m.click("dialog", "Discard")
	m.see(".stranded", "Discarded", "West has not confirmed it")
	m.seeNo(".stranded", "Replay")

	m.answer("POST /v1/stranded/id1/discard", discarded(1))
	m.click(".stranded", "Repeat the discard")
	m.seeNo(".stranded", "not confirmed", "Repeat")
}

func doesNotCallADoubtfulDiscardOpen(m *mock) {
	m.discardInACut("id1", order(1)) // The replica that is read has yet to apply it.
	m.visitLedger(order(1))
	m.discardAll()
	m.see("dialog", "Unknown", "1 write may have been discarded")
	m.seeNo("dialog", "0 writes")
	m.see(".stranded", "Unknown", "Repeat the discard")
	m.seeNo(".stranded", "Open", "Replay")
}

func countsUnconfirmedDiscards(m *mock) {
	m.discardInACut("id1", discarded(1), order(2), order(3))
	m.discardInACut("id2", discarded(1), discarded(2), order(3))
	m.answer("POST /v1/stranded/id3/discard", closed(order(3), pb.StrandedState_STRANDED_STATE_SUPERSEDED))
	m.visitLedger(order(1), order(2), order(3))
	m.discardAll()
	m.see("dialog", "Unknown 2 writes discarded", "has not confirmed 2 of them", "1 write left")
	m.see(card(2), "Discarded")
}

func (b *tab) discardAll() {
	b.t.Helper()
	b.click(".stranded-group", "Discard all")
	b.see("dialog", "This is")
	b.click("dialog", "To go on")
	b.press("discard all")
	b.click("dialog", "Discard all")
}
