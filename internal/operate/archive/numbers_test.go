package archive

import (
	"testing"
	"time"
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
