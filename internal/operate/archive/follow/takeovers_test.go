package follow

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// stranded is an item of the model's ledger.
type stranded struct {
	happening
	// creation is that of the tenant that it was made in.
	creation uint64
}

func (m *model) cutLink() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cut, m.crossed = time.Now(), len(m.log)
}

// heal lets all that was done in the cut cross, under the dates that it has.
func (m *model) heal() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cut = time.Time{}
}

// takeOver ends a cut, and undoes all that was done in it. The survivor gives its seqs to other writes.
func (m *model) takeOver() {
	m.mu.Lock()
	defer m.mu.Unlock()
	undone, branch := slices.Clone(m.log[m.crossed:]), map[string]*state{}
	m.log, m.cut = m.log[:m.crossed], time.Time{}
	m.now = map[string]*state{}
	for _, h := range m.log {
		applyTo(m.now, h.Change)
		applyTo(branch, h.Change)
	}
	for _, h := range undone {
		applyTo(branch, h.Change)
		if h.Kind == pb.ChangeWrite || h.Kind == pb.ChangeReset {
			m.ledger = append(m.ledger, stranded{h, branch[h.Tenant].creation})
		}
	}
	m.epochs++
	for _, t := range m.now {
		t.epoch = m.epochs
	}
}

// move gives a tenant a home, and a new epoch.
func (m *model) move(name string, home pb.Region) {
	m.happen(&pb.Change{Kind: pb.ChangeHomes, Tenant: name, Tenants: []*pb.Tenant{{Name: name, Home: home}}})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.epochs++
	m.now[name].epoch = m.epochs
}

// replay decides the oldest item. It is discarded if its tenant is gone, or another has the name.
func (m *model) replay() {
	item := m.ledger[0]
	m.ledger = m.ledger[1:]
	switch t := m.now[item.Tenant]; {
	case item.Kind == pb.ChangeReset && t == nil:
		m.createAs(item.Tenant, item.creation)
	case item.Kind == pb.ChangeWrite && t != nil && t.creation == item.creation:
		again := m.nextWrite(item.Tenant, item.Ops)
		again.ReplayOf, again.FirstMadeUnixMs = "item-"+item.Tenant+"-"+item.Token, item.UnixMs
		if item.ReplayOf != "" {
			again.FirstMadeUnixMs = item.FirstMadeUnixMs
		}
		m.happen(again)
	}
}

// namedAt returns the items whose replays a restore to a time would name.
func (m *model) namedAt(at time.Time, names ...string) (items []string) {
	m.Helper()
	_, moment, err := m.restoreMoment(at, names...)
	if moment == nil {
		m.Fatal(err)
	}
	for _, tenant := range slices.Sorted(maps.Keys(moment.LaterReplays)) {
		for _, replay := range moment.LaterReplays[tenant] {
			items = append(items, replay.Item)
		}
	}
	return items
}

// A rebuilt cluster has no ledger to ask.
func TestATimeBeforeAReplayNamesTheWriteThatItLacks(t *testing.T) {
	story(t, func(m *model) {
		m.keep = generationsKept * time.Minute
		m.create("acme")
		stop := m.follow()
		tick := func() time.Time {
			time.Sleep(time.Second)
			defer time.Sleep(time.Second)
			return time.Now()
		}
		beforeTheWrite := tick()
		m.cutLink()
		m.put("acme", "order", "1")
		m.create("new")
		m.put("new", "order", "1")
		m.takeOver()
		beforeTheReplay := tick()
		m.work(2*time.Minute, "acme") // The replay is in a later generation.
		for len(m.ledger) > 0 {
			m.replay()
		}
		afterTheReplay := tick()
		m.work(time.Minute, "acme") // Its file is merged.
		stop()
		for at, want := range map[time.Time]string{
			beforeTheWrite: "[]", beforeTheReplay: "[item-acme-1-1 item-new-2-1]", afterTheReplay: "[]",
		} {
			if got := fmt.Sprint(m.namedAt(at)); got != want {
				m.Errorf("at %v it names %s, and not %s", at, got, want)
			}
		}
		if got := m.namedAt(beforeTheReplay, "acme"); len(got) != 1 {
			m.Errorf("for one tenant it names %s", got)
		}
	})
}

// Release 0.4.0 neither dated a replay's first write, nor said which files have replays.
func TestAnEarlierReleasesArchiveNamesEveryLaterReplay(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		m.follow()()
		last, err := folder.Describe(m.dir, m.lastFile())
		if err != nil {
			m.Fatal(err)
		}
		summary, name := last.Summary, last.Name
		summary.Replays, summary.After = nil, name.Number
		name.Number++
		if _, err := folder.Write(m.dir, name, summary, func(*folder.Writer) error { return nil }); err != nil {
			m.Fatal(err)
		}
		stop := m.follow()
		at := time.Now()
		time.Sleep(time.Second)
		again := m.nextWrite("acme", []*pb.Op{{Key: "order", Value: []byte("1")}})
		again.ReplayOf = "the-item"
		m.happen(again)
		stop()
		if got := m.namedAt(at); !slices.Equal(got, []string{"the-item"}) {
			m.Errorf("it names %s", got)
		}
	})
}

// The archive follows a survivor that lacks an order, and then loses to the region that had acknowledged it.
func TestATimeOfALosingRivalLacksNoWriteOfTheWinner(t *testing.T) {
	knownissue.Expect(t, 2576, "nothing names it")
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t)
		m.create("acme")
		stop := m.follow()
		m.cutLink()
		m.put("acme", "order", "1")
		m.takeOver()
		time.Sleep(time.Second)
		at := time.Now()
		stop()
		m.happen(m.ledger[0].Change) // The winner has always had it, and the feed gives a reset.
		m.trim()
		m.follow()()
		if got, err := m.restore(at); err == nil && got["acme"].records["order"] == "" && m.namedAt(at) == nil {
			t.Error("an order was acknowledged before the time, and nothing names it")
		}
	})
}
