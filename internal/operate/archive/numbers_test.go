package archive

import (
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
)

func TestARestoreWithAWrongCalendarPassesAnEarlierOne(t *testing.T) {
	const hour = 3_600_000
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	for name, wrong := range map[string]struct{ backup, machine, node int64 }{
		"the machine is behind": {machine: -2 * hour},
		"the node is behind":    {node: -2 * hour},
		"the backup was ahead":  {backup: 2 * hour},
	} {
		taken := now - hour + wrong.backup
		first, _ := restoresAbove(42, 0, taken, now+wrong.machine, now+wrong.node)
		second, err := restoresAbove(42, 0, taken, now+wrong.machine+1000, now+wrong.node+1000)
		if right, _ := restoresAbove(42, 0, now-hour, now, now); first != right || second <= first || err != nil {
			t.Errorf("if %s, restores go on at %d and %d: %v", name, first, second, err)
		}
	}
	if above, err := restoresAbove(1<<52, 0, now+hour, now, now); err == nil {
		t.Errorf("each restore within the hour goes on at %d", above)
	}
}

func TestARestoreWithTwoWrongCalendarsPassesAnEarlierOne(t *testing.T) {
	knownissue.Stands(t, 1761, "goes on at or below")
	const hour = 3_600_000
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	first, _ := restoresAbove(42, 0, now-2*hour, now, now)
	if second, err := restoresAbove(42, 0, now-2*hour, now-hour, now-hour); err == nil && second <= first {
		t.Errorf("a later restore whose calendars are both behind goes on at or below %d", first)
	}
}
