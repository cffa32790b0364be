package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A page of an index must equal a scan of the records as of its seq. The model here sorts decoded values, and shares
// nothing with the server's rows. It takes each name for one definition, and knows only paths of one step.

// definitionOf returns that of the index that a list names, or nil if nobody has defined it.
func (c *checker) definitionOf(list *pb.ListRequest) *pb.IndexDefinition {
	if c.definitions == nil {
		c.definitions = map[string]*pb.IndexDefinition{}
		for _, call := range c.calls {
			if put := call.Request.GetPutIndex(); put != nil {
				c.definitions[put.Name] = put.Definition
			}
		}
	}
	return c.definitions[list.GetIndex()]
}

func decodeExactly(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&value) // A delete has no text.
	return value
}

// rank is where a value's type sorts, or -1 if it is no scalar.
func rank(value any) int {
	switch value := value.(type) {
	case nil:
		return 0
	case bool:
		if value {
			return 2
		}
		return 1
	case json.Number:
		return 3
	case string:
		return 4
	}
	return -1
}

func compareScalars(a, b any) int {
	if rank(a) != rank(b) {
		return cmp.Compare(rank(a), rank(b))
	}
	switch a := a.(type) {
	case json.Number:
		x, _ := new(big.Rat).SetString(string(a))
		y, _ := new(big.Rat).SetString(string(b.(json.Number)))
		return x.Cmp(y)
	case string:
		return strings.Compare(a, b.(string))
	}
	return 0
}

// indexEntry is a record's place in an index.
type indexEntry struct {
	values []any
	key    string
}

// indexQuery is a list of an index.
type indexQuery struct {
	*pb.ListRequest
	definition *pb.IndexDefinition
}

// entryOf reports false unless the query chooses the record.
func (q indexQuery) entryOf(key string, document []byte) (_ indexEntry, chosen bool) {
	object, _ := decodeExactly(document).(map[string]any)
	e := indexEntry{key: key}
	for _, field := range q.definition.Fields {
		value, has := object[field[1:]]
		if !has || rank(value) < 0 {
			return e, false
		}
		e.values = append(e.values, value)
	}
	equal, _ := decodeExactly([]byte(q.GetEq())).([]any)
	against := func(bound *string) int { return compareScalars(e.values[len(equal)], decodeExactly([]byte(*bound))) }
	return e, strings.HasPrefix(key, q.definition.Prefix) &&
		slices.CompareFunc(e.values[:len(equal)], equal, compareScalars) == 0 &&
		(q.Start == nil || against(q.Start) >= 0) && (q.End == nil || against(q.End) < 0)
}

func (q indexQuery) precedes(a, b indexEntry) bool {
	order := cmp.Or(slices.CompareFunc(a.values, b.values, compareScalars), strings.Compare(a.key, b.key))
	return order != 0 && (order < 0) != q.Reverse
}

// firstDifferenceOfIndex is firstDifference for a page of an index. Two records with the same values in a unique one are a
// difference too.
func (r *reader) firstDifferenceOfIndex(call *Call, l *line) (key string, differs bool) {
	q, page := indexQuery{call.Request.GetList(), r.definitionOf(call.Request.GetList())}, call.Response.GetList()
	if q.definition == nil {
		return "", true
	}
	var first, last *indexEntry // The page lies after the first, and ends with the last.
	if call.continuesSnapshot() {
		before := r.pageBefore[pageName(q.ListRequest, q.Cursor)].Response.GetList().Items
		e, _ := q.entryOf(before[len(before)-1].Key, before[len(before)-1].Value)
		first, last = &e, &e
	}
	listed := map[string]bool{}
	for _, item := range page.Items {
		v, sure := l.at(item.Key, page.Seq)
		e, chosen := q.entryOf(item.Key, item.Value)
		if sure && !v.shows(item.Value, item.Etag) || !chosen || last != nil && !q.precedes(*last, e) ||
			last != nil && q.definition.Unique && slices.CompareFunc(last.values, e.values, compareScalars) == 0 {
			return item.Key, true
		}
		listed[item.Key], last = true, &e
	}
	for _, key := range r.keys {
		v, sure := l.at(key, page.Seq)
		if listed[key] || !sure || !strings.HasPrefix(key, q.definition.Prefix) {
			continue
		}
		e, chosen := q.entryOf(key, v.value)
		if chosen && (first == nil || q.precedes(*first, e)) && (page.Next == "" || last == nil || q.precedes(e, *last)) {
			return key, true
		}
	}
	return "", false
}

// lacksIndex reports whether a list was refused because its index does not exist.
func (c *Call) lacksIndex() bool {
	return c.Request.GetList().GetIndex() != "" && c.Code() == pb.Code_CODE_NOT_FOUND
}

// breaksUnique reports whether a write was refused by a unique index, after all its conditions had held.
func (c *Call) breaksUnique() bool {
	failed := c.Response.GetError().GetFailed()
	return len(failed) > 0 && failed[0].Reason == pb.ReasonUnique
}

// clash reports whether two documents under different keys have the same values in some unique index of the tenant.
func (t *tenant) clash(a, b *pb.Op) bool {
	return a.Key != b.Key && slices.ContainsFunc(t.uniqueIndexes(), func(d *pb.IndexDefinition) bool {
		q := indexQuery{&pb.ListRequest{}, d}
		x, hasA := q.entryOf(a.Key, a.Value)
		y, hasB := q.entryOf(b.Key, b.Value)
		return hasA && hasB && slices.CompareFunc(x.values, y.values, compareScalars) == 0
	})
}

func (c *checker) uniqueIndexes() (unique []*pb.IndexDefinition) {
	c.definitionOf(nil)
	for _, d := range c.definitions {
		if d.Unique {
			unique = append(unique, d)
		}
	}
	return unique
}

// clashesNow reports whether an item would give a record the values that another has in the end, or that the item gives it.
func (t *tenant) clashesNow(item *pb.StrandedWrite) bool {
	others := opsOf(item)
	for _, r := range t.final[0].records {
		if key, isOwn := strings.CutPrefix(r.Key, t.name+"/"); isOwn {
			others = append(others, &pb.Op{Key: key, Value: r.Value})
		}
	}
	return t.anyClash(opsOf(item), others)
}

// mayClashInTurn also counts what the other open items would write.
func (t *tenant) mayClashInTurn(item *pb.StrandedWrite) bool {
	return t.clashesNow(item) || slices.ContainsFunc(slices.Concat(t.ledger, t.requests), func(other *pb.StrandedWrite) bool {
		return other.State == pb.StrandedState_STRANDED_STATE_OPEN && t.anyClash(opsOf(item), opsOf(other))
	})
}

func (t *tenant) anyClash(ops, others []*pb.Op) bool {
	return slices.ContainsFunc(ops, func(op *pb.Op) bool {
		return slices.ContainsFunc(others, func(other *pb.Op) bool { return t.clash(op, other) })
	})
}

// checkUniqueRefusal demands that somebody had by then tried to give another record the values of the one that was refused.
func (t *tenant) checkUniqueRefusal(call *Call) {
	refused := call.Request.GetCommit().Ops[call.Response.GetError().Failed[0].Op]
	for _, defined := range t.checker.calls {
		put := defined.Request.GetPutIndex()
		if put.GetTenant() != t.name || !put.Definition.Unique || defined.Start > call.End {
			continue
		}
		q := indexQuery{&pb.ListRequest{}, put.Definition}
		own, isIn := q.entryOf(refused.Key, refused.Value)
		clashes := func(op *pb.Op) bool {
			e, chosen := q.entryOf(op.Key, op.Value)
			return chosen && op.Key != refused.Key && slices.CompareFunc(e.values, own.values, compareScalars) == 0
		}
		if isIn && slices.ContainsFunc(t.calls, func(other *Call) bool {
			return other.Start <= call.End && slices.ContainsFunc(other.Request.GetCommit().GetOps(), clashes)
		}) {
			return
		}
	}
	t.violate(ruleWorkedOut, "a unique index refused values that no other record can have had", call)
}

// heldByUniqueIndex reports whether one would refuse a forced replay now.
func heldByUniqueIndex(item *pb.StrandedWrite) bool {
	return strings.Contains(item.ForceRefusal, "in the unique index")
}
