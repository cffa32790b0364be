package cause

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewell.dev/homeport/internal/alarm"
)

func TestEveryAlarmHasARow(t *testing.T) {
	for _, path := range []string{"../alarm.go", "../../../proto/homeportv1/wait.go"} {
		source, err := os.ReadFile(path)
		declared := regexp.MustCompile(` = "([a-z_]+)"`).FindAllSubmatch(source, -1)
		if len(declared) == 0 {
			t.Fatalf("%s declares no code: %v", path, err)
		}
		for _, match := range declared {
			if _, found := explainedBy[alarm.Code(match[1])]; !found {
				t.Errorf("say in explainedBy which faults explain %s", match[1])
			}
		}
	}
}

func TestWhatIsExplained(t *testing.T) {
	for name, c := range map[string]struct {
		faults    func(*Watch)
		alarm     string
		explained bool
	}{
		"with no fault":              {func(*Watch) {}, "no_leader: 1 of 8", false},
		"a dead node's shards":       {func(w *Watch) { w.Begin("east-0", NodeDown) }, "no_leader: 1 of 8", true},
		"a takeover in a plain cut":  {func(w *Watch) { w.Begin("link", Cut) }, "taken_over: east", false},
		"a loss after outages":       {func(w *Watch) { w.Allow(Outages | LostDisk) }, "possible_loss: writes", false},
		"a replica that differs":     {func(w *Watch) { w.Allow(^Faults(0)) }, "replica_differs: shard 1", false},
		"an alarm of a later build":  {func(w *Watch) { w.Allow(^Faults(0)) }, "on_fire: east-0", false},
		"an alarm with no code":      {func(w *Watch) { w.Allow(^Faults(0)) }, "east is on fire", false},
		"an alarm of an earlier run": {func(w *Watch) { w.Inherit([]string{"possible_loss: 1"}) }, "possible_loss: 2", true},
		"two nodes at once": {func(w *Watch) {
			w.Begin("east-0", NodeDown)
			w.Begin("east-1", NodeDown)
		}, "taken_over: east", true},
		"two nodes in turn": {func(w *Watch) {
			w.Begin("east-0", NodeDown)
			w.End("east-0")
			time.Sleep(time.Minute)
			w.Begin("east-1", NodeDown)
		}, "taken_over: east", false},
		"a node that has only just returned": {func(w *Watch) {
			w.Begin("east-0", NodeDown)
			w.End("east-0")
			w.Begin("east-1", NodeDown)
		}, "taken_over: east", true},
		"a region's restart on two sites": {func(w *Watch) { w.Allow(NoWitness | RegionDown) }, "possible_loss: 1", true},
		"a stale return": {func(w *Watch) {
			w.Begin("link", Cut)
			w.Begin("east", RegionDown)
		}, "possible_loss: writes", false},
		"both regions at once": {func(w *Watch) {
			w.Begin("west", RegionDown)
			w.Begin("east", RegionDown)
		}, "possible_loss: writes", true},
	} {
		var w Watch
		synctest.Test(t, func(*testing.T) { c.faults(&w) })
		for second := range 10 {
			w.See("west", time.Duration(second)*time.Second, []string{c.alarm, c.alarm})
		}
		if got := w.Unexplained(); (len(got) == 0) != c.explained || len(got) > 1 {
			t.Errorf("%s: unexplained are %q", name, got)
		}
	}
}

func TestALaterFaultExplainsNothing(t *testing.T) {
	var w Watch
	w.See("west", 0, []string{"taken_over: east was"})
	w.Allow(RegionDown)
	if w.Err() == nil {
		t.Error("a fault explained an alarm from before it")
	}
}

func TestAFleetingAlarmNeedsAFaultOnlyIfItLasts(t *testing.T) {
	for statuses, lasts := range map[string]bool{"!!!!.!!!!": false, "!      !": false, "..!!!!!": true} {
		var w Watch
		for second, status := range statuses { // one a second, with the alarm, without it, or not answered
			at := time.Duration(second) * time.Second
			w.See("east", at, nil)
			if status != ' ' {
				w.See("west", at, map[rune][]string{'!': {"no_leader: 1 of 8"}}[status])
			}
		}
		if (w.Err() != nil) != lasts {
			t.Errorf("%q: %v", statuses, w.Err())
		}
	}
}

func TestFaultsAsAFlag(t *testing.T) {
	var f Faults
	if err := f.Set("damage,full-disk"); err != nil || f != Damage|FullDisk {
		t.Errorf("got %v: %v", f.Names(), err)
	}
	if err := f.Set("flood"); err == nil || !strings.Contains(err.Error(), "full-disk") {
		t.Errorf("an unknown fault gave %v", err)
	}
}
