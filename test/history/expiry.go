package history

import (
	"encoding/json"
	"math/big"
	"slices"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No client is told of an expiry, a stranded one is in no ledger, and logs are trimmed. So a history in which records expire
// needs a recorder that can see each being made. The checker then places it by its token, as it does an acknowledged write.

// Expiry is a write by which a region deleted records whose time had come.
type Expiry struct {
	// Date is the latest that a right calendar can have shown when it was made.
	Date  time.Time `json:"date"`
	Token string    `json:"token"`
	// After is the token of the write that it followed, or of a change of epoch since.
	After  string   `json:"after"`
	Tenant string   `json:"tenant"`
	Epoch  uint64   `json:"epoch"`
	Seq    uint64   `json:"seq"`
	Keys   []string `json:"keys"`
}

func (x *Expiry) ops() (ops []*pb.Op) {
	for _, key := range x.Keys {
		ops = append(ops, &pb.Op{Key: key})
	}
	return ops
}

// placeExpiries comes after the logs, which have most of those that survived.
func (t *tenant) placeExpiries(answers map[string]*Call) {
	for _, x := range t.expiries {
		probe, w := answers[x.Token], t.bySeq[x.Seq]
		served := probe != nil && (probe.OK() || probe.Code() == pb.Code_CODE_NOT_FOUND)
		switch {
		case t.tokens[x.Token] != nil:
			t.violate(ruleExpiry, "a stranded expiry is in the ledger", t.tokens[x.Token])
			continue
		case served && w == nil:
			w = t.newWrite(x.Epoch, x.Seq, x.ops(), survived)
		case served && (w.epoch != x.Epoch || contentOf(w.ops) != contentOf(x.ops()) || !w.expired):
			t.violate(ruleExpiry, "the token of an expiry is served, and the log has another write in its place", probe, w)
			continue
		case served:
		case probe != nil && probe.Code() == pb.Code_CODE_STRANDED:
			w = t.newWrite(x.Epoch, x.Seq, x.ops(), stranded)
			t.ExpiriesStranded++
		default:
			w = t.newWrite(x.Epoch, x.Seq, x.ops(), lost)
		}
		w.expired, w.expiry, t.tokens[x.Token] = true, x, w
		t.Expiries++
	}
}

// checkExpiries demands that each record, as the expiry found it, had a time that had come.
func (t *tenant) checkExpiries() {
	for _, w := range t.writes {
		if w.expired && w.expiry == nil {
			t.violate(ruleAsked, "a log has an expiry that nobody saw being made", w)
		}
		if w.expiry == nil || t.doubtful(w.line) {
			continue
		}
		for _, op := range w.ops {
			if v, sure := w.line.at(op.Key, w.seq-1); sure && !t.wasDue(op.Key, v.value, w.expiry.Date) {
				t.violate(ruleExpiry, op.Key+" expired early, by "+w.expiry.Date.Format(time.RFC3339), w, v)
			}
		}
	}
}

func (t *tenant) wasDue(key string, document []byte, date time.Time) bool {
	return slices.ContainsFunc(t.checker.calls, func(call *Call) bool {
		put := call.Request.GetPutIndex()
		return put.GetTenant() == t.name && !call.NotApplied() && IsDue(put.Definition, key, document, date)
	})
}

// IsDue reports whether an index would have a record expire at a date.
func IsDue(d *pb.IndexDefinition, key string, document []byte, date time.Time) bool {
	if !d.Expire || !strings.HasPrefix(key, d.Prefix) {
		return false
	}
	object, _ := decodeExactly(document).(map[string]any)
	number, _ := object[d.Fields[0][1:]].(json.Number)
	seconds, isNumber := new(big.Rat).SetString(string(number))
	return isNumber && seconds.Cmp(big.NewRat(date.UnixMilli(), 1000)) <= 0
}

// mayStandForExpiry reports whether an item is a delete that was made up for a record which a returning replica lacked, and
// that an expiry had deleted there. Nothing tells that from a client's delete, once its entry has been trimmed.
func (t *tenant) mayStandForExpiry(item *pb.StrandedWrite) bool {
	return item.Incomplete && len(item.Ops) == 1 && len(item.Ops[0].Value) == 0 &&
		slices.ContainsFunc(t.expiries, func(x *Expiry) bool { return slices.Contains(x.Keys, item.Ops[0].Key) })
}
