package main

import (
	"cmp"
	"slices"
)

// checkReads demands that every read shows one version, and no older one than its token or a restart allows.
func (j *judge) checkReads(t *tenant) {
	var reads []*call
	for _, k := range t.calls {
		if k.Kind == "get" || k.Kind == "list" {
			reads = append(reads, k)
		}
	}
	shown := map[string][]mark{} // by node
	for _, k := range reads {
		if !k.ok() || k.Kind != "list" {
			continue
		}
		if v := j.checkPage(t, k); v != nil {
			if _, seen := t.tokens[k.Token]; !seen && v.seq > 0 {
				t.tokens[k.Token] = v
			}
			if v.stranded {
				continue
			}
			shown[k.Node] = append(shown[k.Node], mark{k, v.seq})
			if k.Final {
				j.demand("P5 the final records are what the writes in force leave", v == t.trunk[len(t.trunk)-1] && k.AnsweredBy == "", k)
			}
		}
	}
	for _, k := range reads {
		j.checkToken(t, k)
		if k.Kind == "get" && (k.ok() || k.answer().Code == "not_found") {
			j.checkGet(t, k)
		}
	}
	for node, marks := range shown {
		j.checkRestarts(node, marks)
	}
}

// checkPage returns the version that a page shows.
func (j *judge) checkPage(t *tenant, k *call) (shown *version) {
	page := k.answer()
	t.any(k, k.shownBy(), max(page.Seq, 0), func(v *version) bool {
		if v.seq == page.Seq && v.epoch <= page.Epoch && len(v.records) == len(page.Items) &&
			!slices.ContainsFunc(page.Items, func(i answer) bool { return v.doc(i.Key) != string(i.Value) }) &&
			(shown == nil || cmp.Or(t.doubts(shown, k)-t.doubts(v, k), v.epoch-shown.epoch) > 0) {
			shown = v
		}
		return false
	})
	if shown == nil && j.faults.excuse(k, "lost-disks", k.shownBy()) {
		return nil
	}
	if !j.demand("P3 a read shows one prefix of the order", shown != nil, k) {
		return nil
	}
	for _, item := range page.Items {
		by := shown.records[item.Key]
		if by.etag == "" {
			by.etag = item.ETag
		}
		j.demand("P3 a version has one ETag", by.etag == item.ETag, k, by.etag)
	}
	if after := t.tokens[k.After]; after != nil {
		j.demand("P3 a token gives read-your-writes", shown.includes(after), k, after.place)
	}
	return shown
}

// doubts counts what speaks against a page being of this version. Rivals may each have applied one write, under one seq.
func (t *tenant) doubts(v *version, k *call) (n int) {
	for _, item := range k.answer().Items {
		if by := v.records[item.Key]; by.etag != "" && by.etag != item.ETag {
			n++
		}
	}
	if named := t.tokens[k.Token]; named != nil && named != v {
		n++
	}
	return n
}

func (j *judge) checkGet(t *tenant, k *call) {
	got := ""
	if k.ok() {
		got = k.Body
	}
	shows := func(v *version) bool {
		by := v.records[k.Subject]
		return v.doc(k.Subject) == got && (by == nil || by.etag == "" || by.etag == k.ETag)
	}
	if j.faults.excuse(k, "lost-disks", k.shownBy()) {
		return
	}
	// The answer's own token says which version it was, if any client has seen that token elsewhere.
	named := t.tokens[k.Token]
	found := func(after *version) bool {
		from := after
		if named != nil {
			from = named
		}
		for from.stranded {
			from = from.parent
		}
		return t.any(k, k.shownBy(), from.seq, func(v *version) bool { return (named == nil || v == named) && shows(v) && v.includes(after) })
	}
	if !j.demand("P3 a read shows one prefix of the order", found(t.trunk[0]), k) {
		return
	}
	if after := t.tokens[k.After]; after != nil {
		j.demand("P3 a token gives read-your-writes", found(after), k, after.place)
	}
}

// checkToken demands that a token is refused for good if, and only if, its write was undone.
func (j *judge) checkToken(t *tenant, k *call) {
	after, known := t.tokens[k.After]
	if !known {
		return
	}
	const rule = "P3 a token is refused for a true reason"
	switch a := k.answer(); a.Code {
	case "lost":
		j.demand(rule, after == nil, k)
	case "stranded":
		undone := after == nil || after.stranded
		revived := !undone && a.Provisional && writer(after.epoch) != k.shownBy() && j.fromALoser(k)
		if j.demand(rule, undone || revived, k); revived {
			j.facts["provisional answers of stranded, for writes that a rival revived"]++
		}
		if k.Final {
			j.demand("P3 stranded is provisional only until the rejoin", !a.Provisional, k)
		}
	case "invalid", "tenant_not_found":
		j.demand(rule, false, k)
	}
	if k.Final || after == nil && (k.ok() || k.Status == 404) && !j.faults.excuse(k, "lost-disks", k.shownBy()) {
		j.demand("P1 the token of an undone write says so", k.Status == 410, k)
	}
}

func (j *judge) checkRestarts(node string, marks []mark) {
	seen := tideOf(slices.DeleteFunc(slices.Clone(marks), func(m mark) bool { return m.by.AnsweredBy != "" }))
	for _, m := range marks {
		var before mark
		for _, f := range j.faults {
			if f.kind == "restart" && (f.target == node || f.target == m.by.Region) && m.by.Start.After(f.start) {
				if b := seen.before(f.start); b.height > before.height {
					before = b
				}
			}
		}
		if before.by != nil {
			j.demand("P6 a restarted node shows no less than before", m.height >= before.height, before.by, m.by)
		}
	}
}
