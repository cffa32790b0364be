package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// A place is where in its tenant's order a write was applied. A write has several if it was
// stranded and then retried or replayed.
type place struct {
	id         string
	epoch, seq int
}

func placeOf(entry answer) place {
	p := place{epoch: entry.Epoch, seq: entry.Seq}
	if len(entry.Ops) > 0 {
		first := entry.Ops[0]
		p.id = cmp.Or(writeOf(string(first.Value)), first.Delete+first.Key)
	}
	return p
}

// A version is a tenant as one write left it. Versions form a tree: those in force are its trunk,
// and stranded ones branch off.
type version struct {
	place
	ops      []op
	stranded bool
	salvaged bool // it is in the ledger alone
	parent   *version
	records  map[string]*version // which version put each key
	sent     time.Time           // it cannot have existed before this
	token    string              // these two are known if it was acknowledged
	etag     string
}

func (v *version) doc(key string) string {
	if by := v.records[key]; by != nil {
		return by.ops[slices.IndexFunc(by.ops, func(o op) bool { return o.Key == key })].Doc
	}
	return ""
}

// includes says that the earlier version is v, or one that v was built on.
func (v *version) includes(earlier *version) bool {
	for v.stranded && v.seq > earlier.seq {
		v = v.parent
	}
	return v == earlier || !v.stranded && !earlier.stranded && v.seq >= earlier.seq
}

// A tenant is what the logs say in the end, beside what its clients did.
type tenant struct {
	calls    []*call
	attempts map[string][]*call // by write
	trunk    []*version         // by seq; the first is the empty tenant
	branches []*version
	applied  map[string][]*version // by write
	tokens   map[string]*version   // nil for an acknowledged write that is nowhere
	ledger   []answer
	requests []answer // the items whose outcome is unknown, which have no place in the tree
}

func (t *tenant) at(p place) *version {
	for _, v := range t.applied[p.id] {
		if v.place == p {
			return v
		}
	}
	return nil
}

// any says whether some version from seq on, which could have existed by the call's end, passes the test.
// Of the stranded ones, only a region's own count, unless the region is empty.
func (t *tenant) any(k *call, region string, seq int, test func(*version) bool) bool {
	passes := func(v *version) bool { return v.sent.Before(k.End) && test(v) }
	return slices.ContainsFunc(t.trunk[min(seq, len(t.trunk)):], passes) ||
		slices.ContainsFunc(t.branches, func(v *version) bool { return region != other(writer(v.epoch)) && passes(v) })
}

// gather sorts the record by tenant, and grows each tenant's tree from East's final copy of the logs.
func (j *judge) gather() {
	for _, k := range j.calls {
		if k.Tenant == "" {
			continue
		}
		t := j.tenants[k.Tenant]
		if t == nil {
			t = &tenant{attempts: map[string][]*call{}, trunk: []*version{{}}, applied: map[string][]*version{}, tokens: map[string]*version{}}
			j.tenants[k.Tenant] = t
		}
		if t.calls = append(t.calls, k); k.Write != nil {
			t.attempts[k.Write.ID] = append(t.attempts[k.Write.ID], k)
		}
	}
	for _, item := range j.final("east", "ledger") {
		switch t := j.tenants[item.Tenant]; {
		case t == nil || item.Kind == "creation":
		case item.OutcomeUnknown:
			t.requests = append(t.requests, item)
		default:
			t.ledger = append(t.ledger, item)
		}
	}
	last := map[string]map[*tenant]*version{} // by log, each tenant's last write since a rejoin
	for _, e := range j.final("east", "log") {
		if last[e.Name] == nil || e.Kind == "rejoin" {
			last[e.Name] = map[*tenant]*version{}
		}
		if t := j.tenants[e.Tenant]; t != nil && e.Kind == "write" {
			j.demand("P2 an epoch is written by its own region", strings.HasPrefix(e.Name, writer(e.Epoch)), e.Name, e.Offset)
			v := t.add(e)
			if before := last[e.Name][t]; v.stranded && before != nil && before.stranded {
				v.parent = before // the first of a stranded run stands on the trunk
			}
			last[e.Name][t] = v
		}
	}
	for _, t := range j.tenants {
		// What was salvaged from a shard that had to be re-seeded may be in the ledger alone.
		for _, item := range t.ledger {
			if item.Stranded = true; t.at(placeOf(item)) == nil {
				t.add(item).salvaged = true
			}
		}
		j.link(t)
	}
}

func (t *tenant) add(e answer) *version {
	v := &version{place: placeOf(e), stranded: e.Stranded}
	for _, o := range e.Ops {
		v.ops = append(v.ops, op{o.Put + o.Delete + o.Key, string(o.Value)})
	}
	if tries := t.attempts[v.id]; len(tries) > 0 {
		v.sent = tries[0].Start
	}
	if t.applied[v.id] = append(t.applied[v.id], v); v.stranded {
		t.branches = append(t.branches, v)
	} else {
		t.trunk = append(t.trunk, v)
	}
	return v
}

func (j *judge) link(t *tenant) {
	bySeq := func(a, b *version) int { return cmp.Or(a.seq-b.seq, a.epoch-b.epoch) }
	slices.SortFunc(t.trunk, bySeq)
	slices.SortFunc(t.branches, bySeq)
	for i, v := range t.trunk[1:] {
		parent := t.trunk[i]
		j.demand("P3 no gap or duplicate in a tenant's order", v.seq == parent.seq+1 && v.epoch >= parent.epoch, parent.place, v.place)
		v.grow(parent)
	}
	for i, v := range t.branches {
		parent := cmp.Or(v.parent, t.trunk[min(max(v.seq, 1), len(t.trunk))-1])
		if v.salvaged { // no log says what it stood on: take the write before it with the highest epoch not above its own
			for _, p := range t.branches[:i] {
				if p.seq == v.seq-1 && p.epoch <= v.epoch && (parent.seq != p.seq || parent.epoch > v.epoch || p.epoch > parent.epoch) {
					parent = p
				}
			}
		}
		j.demand("P3 no gap or duplicate in a tenant's order", v.seq == parent.seq+1 && v.epoch >= parent.epoch, v.place)
		v.grow(parent)
	}
}

func (v *version) grow(parent *version) {
	v.parent, v.records = parent, map[string]*version{}
	maps.Copy(v.records, parent.records)
	for _, o := range v.ops {
		if v.records[o.Key] = v; o.Doc == "" {
			delete(v.records, o.Key)
		}
	}
}

// A tide is the highest number that clients had been told by each moment.
type tide []mark

type mark struct {
	by     *call
	height int
}

func tideOf(marks []mark) (t tide) {
	slices.SortFunc(marks, func(a, b mark) int { return a.by.End.Compare(b.by.End) })
	for _, m := range marks {
		if len(t) == 0 || m.height > t[len(t)-1].height {
			t = append(t, m)
		}
	}
	return t
}

func (t tide) before(moment time.Time) mark {
	if i, _ := slices.BinarySearchFunc(t, moment, func(m mark, at time.Time) int { return m.by.End.Compare(at) }); i > 0 {
		return t[i-1]
	}
	return mark{}
}
