package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// The samples are real records. "takeover" has a cut, a takeover and its ledger. "rivals" has a takeover, rival ones and a vouch.
func sample(t *testing.T, name string) ([]*call, faults) {
	t.Helper()
	calls, err := readRecord("testdata/" + name + "/record.gz")
	if err != nil {
		t.Fatal(err)
	}
	faults, err := readFaults("testdata/" + name + "/faults")
	if err != nil {
		t.Fatal(err)
	}
	return calls, faults
}

func TestATrueRecordPasses(t *testing.T) {
	for _, name := range []string{"takeover", "rivals"} {
		var out strings.Builder
		if err := check(sample(t, name)).report(&out); err != nil {
			t.Error(name, out.String())
		}
	}
}

// A lie changes some calls of the sample into what a broken system would have answered.
type lie struct {
	rule string
	in   func(*call) bool
	tell func(*call)
}

func kind(name string) func(*call) bool {
	return func(k *call) bool { return k.Kind == name && k.ok() && !k.Final }
}

func final(name string) func(*call) bool {
	return func(k *call) bool { return k.Kind == name && k.Final }
}

func code(name string) func(*call) bool {
	return func(k *call) bool { return k.answer().Code == name }
}

func swap(from, to string) func(*call) {
	return func(k *call) { k.Body = strings.ReplaceAll(k.Body, from, to) }
}

func fail(code string) func(*call) {
	return func(k *call) { k.Status, k.Body = 503, `{"code":"`+code+`","outcome":"not_applied"}` }
}

func later(by time.Duration) func(*call) {
	return func(k *call) { k.Start, k.End = k.Start.Add(by), k.End.Add(by) }
}

func TestEveryRuleCatchesALie(t *testing.T) {
	takeover, rivals := check(sample(t, "takeover")), check(sample(t, "rivals"))
	lies := map[*judge][]lie{takeover: liesOfATakeover(takeover), rivals: liesOfRivals(rivals)}
	for truth := range lies {
		for rule := range truth.rules {
			if !slices.ContainsFunc(slices.Concat(lies[takeover], lies[rivals]), func(l lie) bool { return l.rule == rule }) {
				t.Errorf("no lie tests %q", rule)
			}
		}
		for i, l := range lies[truth] {
			if tally := check(l.toldOf(truth.calls), truth.faults).rules[l.rule]; tally == nil || tally.broken == 0 {
				t.Errorf("%q did not catch lie %d", l.rule, i)
			}
		}
	}
}

func (l lie) toldOf(calls []*call) []*call {
	told := slices.Clone(calls)
	for i, k := range calls {
		if l.in(k) {
			told[i] = k.clone()
			l.tell(told[i])
		}
	}
	return told
}

func liesOfATakeover(truth *judge) []lie {
	versionOf := func(k *call) *version {
		if t := truth.tenants[k.Tenant]; t != nil && k.ok() {
			return t.tokens[k.Token]
		}
		return nil
	}
	stranded := func(k *call) bool { return k.Kind == "write" && versionOf(k) != nil && versionOf(k).stranded }
	early := func(name string) func(*call) bool {
		return func(k *call) bool { return kind(name)(k) && k.End.Before(truth.faults[0].start) }
	}
	newestToken := func(k *call) {
		trunk := truth.tenants[k.Tenant].trunk
		k.After = trunk[len(trunk)-1].token
	}
	return []lie{
		{"P1 an acknowledged write is in force or in the ledger", code("owner_unreachable"), func(k *call) { k.Status, k.Body = 200, `{"epoch":1,"seq":1}` }},
		{"P1 a write saved in both regions stays in force", stranded, func(k *call) { k.Write.Both = true }},
		{"P1 a stranded write is in the ledger once", final("ledger"), swap(`"items"`, `"dropped"`)},
		{"P1 takeovers count what they stranded", final("takeovers"), swap(`"stranded_writes":`, `"stranded_writes":1`)},
		{"P1 a ledger item has the right before, value and current", final("ledger"), swap(`"before"`, `"forgotten"`)},
		{"P1 a ledger item's state is true", final("ledger"), swap(`"open"`, `"discarded"`)},
		{"P1 an unforced replay overwrites nothing", func(k *call) bool { return k.Force }, func(k *call) { k.Force = false }},
		{"P1 the token of an undone write says so", final("get"), fail("not_caught_up")},
		{"P1 a created tenant exists once, or is counted as undone", final("tenants"), swap(`"items"`, `"dropped"`)},
		{"P2 an epoch is written by its own region", final("log"), swap(`"epoch":2`, `"epoch":3`)},
		{"P2 no write is acknowledged under a stale epoch", stranded, later(time.Minute)},
		{"P2 Homeport-Epoch is obeyed", kind("write"), func(k *call) { k.Write.Epoch = 1 }},
		{"P3 no gap or duplicate in a tenant's order", final("log"), swap(`"seq":3,`, `"seq":2,`)},
		{"P3 a write is applied once", final("log"), swap(`"stranded":true`, `"stranded":false`)},
		{"P3 what is applied is what was sent, byte for byte", final("log"), swap(`,  "key"`, `,"key"`)},
		{"P3 writes are ordered as they happened", early("write"), later(10 * time.Second)},
		{"P3 a repeat gets the first answer", kind("write"), func(k *call) { swap(`"token":"`, `"token":"`+k.Node)(k) }},
		{"P3 a token names one write", kind("write"), func(k *call) { swap(k.Token, "same")(k) }},
		{"P3 a write's condition was true", kind("write"), func(k *call) { k.Write.Cond = "*" }},
		{"P3 a failed condition was false", early("write"), func(k *call) {
			fail("precondition_failed")(k)
			k.Write.Cond, k.Write.Ops[0].Key = "*", "never-written"
		}},
		{"P3 a read shows one prefix of the order", kind("list"), swap(`"key":"a","value"`, `"key":"b","value"`)},
		{"P3 a read shows one prefix of the order", kind("get"), later(-10 * time.Second)},
		{"P3 a read shows one prefix of the order", func(k *call) bool { return k.Kind == "list" && versionOf(k) != nil && versionOf(k).stranded }, func(k *call) { k.Region = other(k.Region) }},
		{"P3 a version has one ETag", kind("list"), swap(`"etag":"`, `"etag":"x`)},
		{"P3 a token gives read-your-writes", early("list"), newestToken},
		{"P3 a token gives read-your-writes", early("get"), newestToken},
		{"P3 a token is refused for a true reason", kind("get"), fail("stranded")},
		{"P3 a log's entries never change", kind("log"), swap(`"seq":`, `"seq":1`)},
		{"P4 a refused write is never applied", early("write"), fail("unavailable")},
		{"P4 an error to a write says its outcome", code("owner_unreachable"), swap(`"outcome"`, `"other"`)},
		{"P4 no write crosses a cut, then or later", kind("write"), func(k *call) { k.Region = other(k.Region) }},
		{"P4 reads are served in a cut", kind("get"), fail("unavailable")},
		{"P4 owned writes are served in a cut", kind("write"), fail("fenced")},
		{"P4 a far write is answered within a second", code("owner_unreachable"), func(k *call) { k.End = k.End.Add(time.Second) }},
		{"P4 a far write is refused once the link is down", code("owner_unreachable"), swap("not_applied", "unknown")},
		{"P4 a cut and its lag are reported", kind("status"), swap(`"lag_seconds"`, `"other"`)},
		{"P4 lag in a cut is known, and no more than the cut", kind("status"), swap(`"lag_seconds"`, `"lag_seconds":1e9,"other"`)},
		{"P4 lag covers all the time apart", kind("status"), swap(`"lag_seconds"`, `"other"`)},
		{"P4 lag covers what reads still lack", kind("status"), swap(`"lag_seconds"`, `"other"`)},
		{"P5 both regions hold the same", final("digest"), func(k *call) { swap(`"digest":"`, `"digest":"`+k.Region)(k) }},
		{"P5 the final records are what the writes in force leave", early("list"), func(k *call) { k.Final = true }},
		{"P6 a restarted node shows no less than before", func(k *call) bool { return early("list")(k) && k.answer().Seq == 0 }, later(time.Minute)},
	}
}

func liesOfRivals(truth *judge) []lie {
	during := func(kind string, also func(*call) bool) func(*call) bool {
		return func(k *call) bool { return truth.faults.excuse(k, kind, "") && also(k) }
	}
	deletes := func(k *call) bool { return kind("write")(k) && k.Write.Ops[0].Doc == "" }
	over := func(way, name string) func(*call) bool {
		return func(k *call) bool { return k.Way == way && kind(name)(k) }
	}
	laterPages := func(k *call) bool { return kind("page")(k) && k.Page.LastKey != "" }
	probe := func(name string) func(*call) bool {
		return func(k *call) bool { return k.Kind == "probe" && k.Subject == name }
	}
	revived := func(k *call) bool { return k.answer().Provisional && during("false-word", code("stranded"))(k) }
	succeed := func(k *call) { k.Status, k.Body = 200, "{}" }
	return []lie{
		{"P1 an acknowledged replay is in force or in the ledger", kind("discard"), swap(`"discarded"`, `"replayed"`)},
		{"P1 an acknowledged decision stands", final("ledger"), swap(`"replayed"`, `"open"`)},
		{"P1 an acknowledged write is in force or in the ledger", deletes, swap(`"seq":`, `"seq":1`)},
		{"P1 the largest record is kept", final("largest"), swap("mebibyte", "kibibyte")},
		{"P2 of two rivals the higher term wins, and East a tie", during("winning", kind("write")), func(k *call) { k.Region = other(k.Region) }},
		{"P3 a read shows one prefix of the order", over("unary", "get"), swap("twelve", "eleven")},
		{"P3 a read shows one prefix of the order", over("stream", "list"), swap("twelve", "eleven")},
		{"P3 a version has one ETag", kind("list"), swap(`"etag":"`, `"etag":"x`)},
		{"P3 paging repeats no record and skips none", kind("page"), swap(`"next"`, `"other"`)},
		{"P3 paging repeats no record and skips none", kind("page"), swap("twelve", "eleven")},
		{"P3 paging repeats no record and skips none", kind("page"), func(k *call) { k.Page.Limit = 1 }},
		{"P3 paging repeats no record and skips none", kind("page"), func(k *call) { k.Page.Prefix = "b" }},
		{"P3 paging repeats no record and skips none", laterPages, func(k *call) { k.Page.LastKey = "" }},
		{"P3 paging repeats no record and skips none", laterPages, func(k *call) { k.Page.LastKey = "d" }},
		{"P3 a token is refused for a true reason", code("stranded"), swap(`"provisional":true`, `"provisional":false`)},
		{"P3 a token is refused for a true reason", revived, func(k *call) { k.Region = other(k.Region) }},
		{"P3 a token is refused for a true reason", revived, later(10 * time.Second)},
		{"P3 a token is refused for a true reason", revived, later(-15 * time.Second)},
		{"P3 stranded is provisional only until the rejoin", final("get"), swap(`"code"`, `"provisional":true,"code"`)},
		{"P3 a limit is where the documents put it", probe("a larger one"), succeed},
		{"P3 a limit is where the documents put it", probe("the largest record"), fail("too_large")},
		{"P3 a log's rejoins name what was stranded", final("log"), swap(`"cut":`, `"cut":1`)},
		{"P3 a log's rejoins name what was stranded", final("log"), swap(`"cut":`, `"other":`)},
		{"P3 a log's reader misses no entry", func(k *call) bool { return kind("log")(k) && k.Offset > 1 }, func(k *call) { k.Offset-- }},
		{"P4 a refused write is never applied", deletes, fail("unavailable")},
		{"P5 tenants and statuses count what is there", final("status"), swap(`"stranded_open":`, `"stranded_open":1`)},
		{"P5 tenants and statuses count what is there", final("tenants"), swap(`"seq":`, `"seq":1`)},
		{"P6 an accepted move comes to an end", func(k *call) bool { return k.Kind == "move" }, succeed},
		{"P6 an accepted move comes to an end", func(k *call) bool { return k.Kind == "move" || k.Kind == "operations" }, func(k *call) {
			if swap(`"state":"done"`, `"state":"running"`)(k); k.Kind == "move" {
				k.Status, k.Body = 202, `{"id":"`+k.Region+`-2"}`
			}
		}},
		{"P6 a region that waits for a word answers nothing", during("waiting", func(k *call) bool { return k.Kind == "get" }), succeed},
		{"P6 a region that was vouched for goes on", during("vouched", kind("write")), fail("fenced")},
		{"P6 a vouch is recorded", final("audit"), swap(`"vouch"`, `"move"`)},
	}
}

// These rules speak only of faults that the sample does not have, so here it is the faults that lie.
func TestRulesOfOtherFaults(t *testing.T) {
	calls, _ := sample(t, "takeover")
	start, end := calls[0].Start, calls[len(calls)-1].End
	for _, k := range calls {
		if k.Final && k.Kind == "log" {
			k.Body = "{}"
		}
	}
	j := check(calls, faults{{start, end, "isolate", "west"}})
	for _, rule := range []string{"P2 an isolated region stops writing within 5 s", "P4 an isolated region serves reads, marked unconfirmed"} {
		if j.rules[rule].broken == 0 {
			t.Errorf("%q passed a region that was not fenced", rule)
		}
	}
	if check(calls, faults{{start, end, "lost-disks", "east"}}).rules["P1 a loss is reported"].broken == 0 {
		t.Error("a loss that no takeover reports was allowed")
	}
	if check(calls, faults{{start, end, "pause", "east-0"}}).rules["P6 one machine's fault is over in seconds for the others"].broken == 0 {
		t.Error("one machine may take its region down")
	}
}

func TestAnExcuseCoversOnlyWhatItsFaultExplains(t *testing.T) {
	calls, _ := sample(t, "takeover")
	start, end := calls[0].Start, calls[len(calls)-1].End
	for _, k := range calls {
		k.Unconfirmed = true
		switch {
		case k.Region != "west" || !k.ok() || k.Final || k.Start.Sub(start) < 5*time.Second:
		case k.Kind == "list":
			k.Status, k.Body = 404, `{"code":"tenant_not_found"}`
		case k.Kind == "write":
			fail("precondition_failed")(k)
			k.Write.Cond, k.Write.Ops[0].Key = "*", "never-written"
		}
	}
	if check(calls, faults{{start, end, "isolate", "west"}}).rules["P4 an isolated region serves reads, marked unconfirmed"].broken == 0 {
		t.Error("an isolated region may forget its tenants")
	}
	if tally := check(calls, faults{{start, end, "false-word", "west"}}).rules["P3 a failed condition was false"]; tally == nil || tally.broken == 0 {
		t.Error("after a false word any condition may fail")
	}
}

func TestOnlyALosingRulerIsExcused(t *testing.T) {
	calls, faults := sample(t, "rivals")
	rivalless := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.kind == "winning" })
	if check(calls, rivalless).rules["P3 a token is refused for a true reason"].broken == 0 {
		t.Error("a write may come back to life without a rival takeover")
	}
	faults = slices.DeleteFunc(faults, func(f fault) bool { return f.kind == "false-word" })
	for _, region := range regions {
		groundless := lie{in: func(k *call) bool { return kind("write")(k) && k.Region == region && faults.excuse(k, "winning", "") }, tell: func(k *call) {
			fail("precondition_failed")(k)
			k.Write.Cond, k.Write.Ops[0].Key = "*", "never-written"
		}}
		if check(groundless.toldOf(calls), faults).rules["P3 a failed condition was false"].broken <= check(calls, faults).rules["P3 a failed condition was false"].broken {
			t.Errorf("any condition may fail in %s when it has a rival", region)
		}
	}
}

// A list shows a later epoch, as after a move that never crossed the link. Then a stranded write is acknowledged again.
func TestARepeatIsStaleUnlessTheLaterEpochWasBuiltOnIt(t *testing.T) {
	calls, faults := sample(t, "takeover")
	truth := check(calls, faults)
	versionOf := func(k *call) *version {
		if of := truth.tenants[k.Tenant]; of != nil && k.ok() && !k.Final {
			return of.tokens[k.Token]
		}
		return nil
	}
	at := slices.IndexFunc(calls, func(k *call) bool { return k.Kind == "list" && versionOf(k) != nil && versionOf(k).stranded })
	shown := calls[at]
	first := calls[slices.IndexFunc(calls, func(k *call) bool { return k.Kind == "write" && versionOf(k) == versionOf(shown) })]
	repeat := first.clone()
	repeat.Start, repeat.End = shown.End.Add(time.Millisecond), shown.End.Add(2*time.Millisecond)
	stale := func(calls []*call) int {
		return check(calls, faults).rules["P2 no write is acknowledged under a stale epoch"].broken
	}
	for token, want := range map[string]int{shown.Token: 0, versionOf(shown).parent.token: 1} {
		moved := lie{in: func(k *call) bool { return k == shown }, tell: func(k *call) {
			swap(`"epoch":`, `"epoch":1`)(k)
			k.Token = token
		}}.toldOf(calls)
		if got := stale(append(slices.Clip(moved), repeat)) - stale(moved); got != want {
			t.Errorf("after a list of %s, the repeat was found stale %d times, want %d", token, got, want)
		}
	}
}

// A reader is given a write at offset 5 of a log, and asks for what follows.
func TestAReaderIsToldLostIfAndOnlyIfItsEntryIsGone(t *testing.T) {
	const (
		truly, told = "P3 a log's reader is told `lost` for a true reason", "P3 a log's reader whose entry is gone is told so"

		first, other = `{"offset":5,"kind":"write","epoch":1}`, `{"offset":5,"kind":"write","epoch":3}`
		next, gone   = `{"offset":6,"kind":"write","epoch":3}`, `{"offset":6,"kind":"write","epoch":1}`
		lost         = `{"code":"lost"}`
	)
	page := func(items string) string { return `{"mark":"m","items":[` + items + `]}` }
	loss := func(log string, after int) string {
		return fmt.Sprintf(`{"window":{"log":%q,"after_offset":%d}}`, log, after)
	}
	for name, c := range map[string]struct {
		inTheEnd, losses string
		asks             call
		broken           string
	}{
		"a mark that is gone":                  {other, loss("east.0", 4), call{Kind: "log", Mark: "m", Body: lost}, ""},
		"a mark that is gone, unlisted":        {other, "", call{Kind: "log", Mark: "m", Body: lost}, truly},
		"a mark that stands":                   {first, loss("east.0", 4), call{Kind: "log", Mark: "m", Body: lost}, truly},
		"a mark that stands, at rest":          {first, loss("east.0", 4), call{Kind: "mark", Final: true, Mark: "m", Body: lost}, truly},
		"an offset in a loss window":           {first, loss("east.0", 4), call{Kind: "log", Body: lost}, ""},
		"an offset before the window":          {first, loss("east.0", 5), call{Kind: "log", Body: lost}, truly},
		"an offset in another log's window":    {first, loss("east.1", 4), call{Kind: "log", Body: lost}, truly},
		"a page from before the loss":          {other, loss("east.0", 4), call{Kind: "log", Mark: "m", Body: page(gone)}, ""},
		"a page that hides the loss by mark":   {other, loss("east.0", 4), call{Kind: "log", Mark: "m", Body: page(next)}, told},
		"a page that hides the loss by offset": {other, loss("east.0", 4), call{Kind: "log", Body: page(next)}, told},
		"an empty page at rest":                {other, loss("east.0", 4), call{Kind: "mark", Final: true, Mark: "m", Body: page("")}, told},
	} {
		asks := c.asks
		asks.Subject, asks.Offset, asks.Body = "east.0", 5, strings.Replace(asks.Body, `"m"`, `"next"`, 1)
		j := check([]*call{
			{Kind: "log", Region: "east", Subject: "east.0", Status: 200, Body: page(first)}, &asks,
			{Kind: "log", Region: "east", Subject: "east.0", Status: 200, Body: page(c.inTheEnd + "," + next), Final: true},
			{Kind: "losses", Region: "east", Status: 200, Body: page(c.losses), Final: true},
		}, nil)
		for _, rule := range []string{truly, told} {
			if tally := j.rules[rule]; (tally != nil && tally.broken > 0) != (rule == c.broken) {
				t.Errorf("%s: %q has %+v", name, rule, tally)
			}
		}
	}
}

// A write was in the log of a machine that came back late.
func TestAnItemOfUnknownOutcomeNeedsAWriteAndAListedLoss(t *testing.T) {
	const rule = "P1 an item of unknown outcome is a write that a listed loss may have taken"
	for name, c := range map[string]struct {
		answer, value, state, tenant string
		broken                       int
	}{
		"an unanswered write":      {"", "1", "open", "shop", 0},
		"a write that was refused": {`{"outcome":"not_applied"}`, "1", "open", "shop", 1},
		"another document":         {"", "2", "open", "shop", 1},
		"a decision nobody made":   {"", "1", "discarded", "shop", 1},
		"a retry that nobody made": {"", "1", "superseded", "shop", 1},
		"a loss of another tenant": {"", "1", "open", "shop-2", 1},
	} {
		item := fmt.Sprintf(`{"tenant":"shop","outcome_unknown":true,"idempotency_key":"w","state":%q,"ops":[{"key":"a","value":%s}]}`, c.state, c.value)
		j := check([]*call{
			{Kind: "write", Region: "east", Tenant: "shop", Write: &write{ID: "w", Ops: []op{{"a", "1"}}}, Body: c.answer},
			{Kind: "ledger", Region: "east", Status: 200, Final: true, Body: `{"items":[` + item + `]}`},
			{Kind: "losses", Region: "east", Status: 200, Final: true, Body: `{"items":[{"tenants":["` + c.tenant + `"]}]}`},
		}, nil)
		if j.rules[rule].broken != c.broken || j.rules["P1 takeovers count what they stranded"].broken > 0 || len(j.tenants["shop"].branches) > 0 {
			t.Errorf("%s: the rule has %+v, and the tenant has %d stranded writes", name, j.rules[rule], len(j.tenants["shop"].branches))
		}
	}
}

func TestOnlyIntactNoiseIsRemoved(t *testing.T) {
	const b = bulk(100)
	var sent string
	for i := range 100 {
		sent += document(fmt.Sprint("write-", i), "a")
	}
	wire := b.add(sent)
	if len(wire) < len(sent)+1000 || b.remove(wire) != sent {
		t.Fatalf("%d bytes became %d, and then %d", len(sent), len(wire), len(b.remove(wire)))
	}
	if b.remove(sent) == sent {
		t.Error("missing noise is not noticed")
	}
	if b.remove(strings.Replace(wire, `"noise":"`, `"noise":"x`, 1)) == sent {
		t.Error("changed noise is not noticed")
	}
}

func (k call) clone() *call {
	if k.Write != nil {
		w := *k.Write
		w.Ops, k.Write = slices.Clone(w.Ops), &w
	}
	if k.Page != nil {
		k.Page = new(*k.Page)
	}
	return &k
}
