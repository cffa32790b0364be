package main

import (
	"maps"
	"slices"
	"strings"
)

// A page is one step of a walk through a tenant's records. Each step is read at or after the one before.
type page struct {
	Limit          int
	Prefix, Cursor string `json:",omitempty"`
	LastKey        string `json:",omitempty"` // the last that the walk was given
	LastSeq        int    `json:",omitempty"` // of the page before
}

// walk pages through a tenant in small steps, at any nodes, while it is written.
func (b *buyers) walk(region string, t *belief) {
	p, after := page{Limit: pick([]int{1, 2, 3}), Prefix: pick([]string{"", "", "a", "b", "none"})}, ""
	for range 8 {
		got := b.read(call{Region: region, Tenant: t.name, After: after, Page: new(p)})
		a := got.answer()
		if !got.ok() || a.Next == "" {
			return
		}
		if p.Cursor, p.LastSeq, after = a.Next, a.Seq, a.Token; len(a.Items) > 0 {
			p.LastKey = a.Items[len(a.Items)-1].Key
		}
	}
}

// checkPaging demands that each page is a run of one version's records, and that a walk passes over none that it could have been given.
func (j *judge) checkPaging(t *tenant) {
	for _, k := range t.calls {
		if k.Kind != "page" || !k.ok() || j.faults.excuse(k, "lost-disks", k.shownBy()) {
			continue
		}
		a := k.answer()
		j.demand("P3 paging repeats no record and skips none", len(a.Items) <= k.Page.Limit && a.Seq >= k.Page.LastSeq &&
			t.any(k, k.shownBy(), max(a.Seq, 0), func(v *version) bool { return v.seq == a.Seq && v.epoch <= a.Epoch && k.Page.shows(v, a) }), k, *k.Page)
	}
}

func (p *page) shows(v *version, a answer) bool {
	items := a.Items
	for _, key := range slices.Sorted(maps.Keys(v.records)) {
		switch {
		case key <= p.LastKey || !strings.HasPrefix(key, p.Prefix):
		case len(items) > 0 && items[0].Key == key && string(items[0].Value) == v.doc(key):
			items = items[1:]
		case len(items) == len(a.Items) && p.Cursor != "" && v.records[key].seq > p.LastSeq: // put behind the cursor since
		default:
			return len(items) == 0 && a.Next != ""
		}
	}
	return len(items) == 0
}
