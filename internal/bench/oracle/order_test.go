package oracle

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// trial is an order of a tenant with four loaded keys, and what it complained of.
type trial struct {
	*Order
	complaints []string
}

func newTrial(used bool) *trial {
	t := new(trial)
	t.Order = NewOrder(Start{At: Position{1, 1}, Next: 4, Used: used}, false, func(format string, args ...any) {
		t.complaints = append(t.complaints, fmt.Sprintf(format, args...))
	})
	return t
}

func (t *trial) put(key uint32, at ...Position) {
	w := &Write{Keys: []uint32{key}}
	t.Begin(w)
	for _, place := range at {
		t.Acknowledged(w, place)
	}
	t.End(w)
}

// forked has writes 1 and 2 under epoch 1, and a takeover that strands the second.
func forked() *trial {
	t := newTrial(false)
	t.put(0, Position{1, 2})
	t.put(1, Position{1, 3})
	t.put(2, Position{2, 3})
	return t
}

func TestTakeovers(t *testing.T) {
	end, ledger := Position{2, 3}, []Filed{{Position{1, 3}, 2}}
	for name, c := range map[string]struct {
		act       func(*trial)
		complaint string
	}{
		"the old region shows its stranded write": {func(t *trial) { t.Saw(Sight{Position{1, 3}, 1, 2}) }, ""},
		"the new one does not":                    {func(t *trial) { t.Saw(Sight{end, 1, Loaded}) }, ""},
		"but keeps what came before the cut":      {func(t *trial) { t.Saw(Sight{end, 0, 1}) }, ""},
		"the ledger is right":                     {func(t *trial) { t.Close(end, ledger) }, ""},
		"a stranded write is merged":              {func(t *trial) { t.Saw(Sight{end, 1, 2}) }, "showed the document of write 2"},
		"the old epoch goes on":                   {func(t *trial) { t.put(3, Position{1, 4}) }, "began after an acknowledgement"},
		"a write is filed twice":                  {func(t *trial) { t.Close(end, append(ledger, ledger...)) }, "in the ledger twice"},
		"a kept write is filed":                   {func(t *trial) { t.Close(end, []Filed{{Position{1, 2}, 1}}) }, "both in the ledger"},
		"a kept write is called stranded":         {func(t *trial) { t.ToldStranded(Position{1, 2}); t.Close(end, ledger) }, "was kept"},
		"a stranded token is honoured":            {func(t *trial) { t.Honoured(Position{1, 3}, end, false); t.Close(end, ledger) }, "was stranded"},
		"the first token outlives the takeover":   {func(t *trial) { t.Honoured(Position{1, 1}, end, false); t.Close(end, ledger) }, ""},
		"the first token is called stranded":      {func(t *trial) { t.ToldStranded(Position{1, 1}); t.Close(end, ledger) }, "was kept"},
		"a read shows writes that nobody made":    {func(t *trial) { t.Saw(Sight{Position{2, 9}, 0, 1}); t.Close(end, ledger) }, "never acknowledged"},
		"a true answer follows a false one": {func(t *trial) {
			t.Honoured(Position{1, 3}, end, false)
			t.ToldStranded(Position{1, 3})
			t.Close(end, ledger)
		}, "was stranded"},
		"a repeat is applied again after a move": {func(t *trial) {
			t.put(3, Position{2, 4}, Position{3, 5})
			t.Close(Position{3, 5}, ledger)
		}, "applied twice"},
		"a stranded write is repeated": {func(t *trial) {
			t.put(3, Position{2, 4}, Position{3, 4})
			t.Close(Position{3, 4}, ledger)
		}, ""},
	} {
		trial := forked()
		c.act(trial)
		if got := strings.Join(trial.complaints, "; "); !strings.Contains(got, c.complaint) || (got == "") != (c.complaint == "") {
			t.Errorf("%s: complained of %q, not %q", name, got, c.complaint)
		}
	}
	if lost := forked().Close(end, nil); !slices.Equal(lost, ledger) {
		t.Errorf("with an empty ledger, %v was lost", lost)
	}
}

func TestUsedDataIsHeldToItsFirstSight(t *testing.T) {
	trial, at := newTrial(true), Position{1, 1}
	one, other := Stamp{Run: 7, Serial: 1}.Version(9), Stamp{Run: 7, Serial: 2}.Version(9)
	for _, s := range []Sight{{at, 0, one}, {at, 0, one}, {at, 1, Absent}, {at, 1, Absent}, {at, 2, Loaded}} {
		trial.Saw(s)
	}
	right := len(trial.complaints)
	for _, s := range []Sight{{at, 0, other}, {at, 1, one}, {at, 2, Absent}, {at, 3, 1}, {at, 4, one}} {
		trial.Saw(s)
	}
	if right != 0 || len(trial.complaints) != 5 {
		t.Errorf("%d complaints of right answers, and in all %q", right, trial.complaints)
	}
}

// However answers are delayed, each wrong sight draws one complaint and no right one draws any.
func TestAnswersInAnyOrder(t *testing.T) {
	type state struct {
		at   Position
		data map[uint32]Version
	}
	for seed := range uint64(500) {
		random, trial, wrong := rand.New(rand.NewPCG(seed, 0)), newTrial(false), 0
		now := state{Position{1, 1}, map[uint32]Version{0: Loaded, 1: Loaded, 2: Loaded, 3: Loaded}}
		kept, ever := []state{now}, []state{now}
		var underWay []func()
		write := func() {
			w := &Write{Keys: []uint32{random.Uint32N(6)}, Deletes: random.IntN(4) == 0}
			trial.Begin(w)
			underWay = append(underWay, func() {
				now = state{Position{now.at.Epoch, now.at.Seq + 1}, maps.Clone(now.data)}
				now.data[w.Keys[0]] = Version(w.Serial)
				if w.Deletes {
					delete(now.data, w.Keys[0])
				}
				kept, ever = append(kept, now), append(ever, now)
				at := now.at
				underWay = append(underWay, func() { trial.Acknowledged(w, at); trial.End(w) })
			})
		}
		for step := 0; step < 300 || len(underWay) > 0; step++ {
			switch n := random.IntN(100); {
			case step < 300 && n < 20:
				write()
			case step < 300 && n < 22:
				kept = kept[:max(1, len(kept)-random.IntN(4))]
				last := kept[len(kept)-1]
				now = state{Position{now.at.Epoch + 1, last.at.Seq}, last.data}
				ever = append(ever, now)
				write() // an epoch with no write of its own leaves no trace of its cut
				underWay[len(underWay)-1]()
				underWay = slices.Delete(underWay, len(underWay)-2, len(underWay)-1)
			case n < 60:
				shown, key := ever[random.IntN(len(ever))], random.Uint32N(6)
				sight := Sight{shown.at, key, shown.data[key]}
				if random.IntN(10) == 0 {
					sight.Version, wrong = sight.Version^2, wrong+1
				}
				trial.Saw(sight)
			case len(underWay) > 0:
				i := random.IntN(len(underWay))
				next := underWay[i]
				underWay = slices.Delete(underWay, i, i+1)
				next()
			}
		}
		lost := trial.Close(now.at, nil)
		if len(trial.complaints) != wrong || trial.Unjudged > 0 || len(lost) != int(trial.begun)-(len(kept)-1) {
			t.Fatalf("seed %d: %d wrong sights, %d unjudged, %d lost, and complaints %q", seed, wrong, trial.Unjudged, len(lost), trial.complaints)
		}
	}
}
