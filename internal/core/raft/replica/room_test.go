package replica

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs"
)

func TestOnlyAMeasurementExhaustsTheRoomForDeletes(t *testing.T) {
	c := running(t, 3, 1)
	leader := c.leader(0)
	for _, step := range []struct {
		freeMiB      uint64
		estimatedMiB int64
		exhausted    bool
	}{{7, 0, false}, {7, 11, false}, {1, 0, true}} {
		for range 300 { // Each measurement ends an estimate, so it is renewed.
			for _, name := range []string{"a", "b", "c"} {
				n, usage := c.node(name), vfs.DiskUsage{AvailBytes: 7 << 20, TotalBytes: 128 << 20}
				if n.host != leader.group.host {
					usage.AvailBytes = step.freeMiB << 20
					n.host.receivedBytes.Add(step.estimatedMiB << 20)
				}
				n.disk.SetDiskUsage(usage)
			}
			c.Run(10 * time.Millisecond)
		}
		space := leader.group.Space()
		short := step.exhausted || step.estimatedMiB > 0
		if space.Exhausted != step.exhausted || (space.Room.Deletes < 0) != short {
			t.Errorf("with followers at %+v, the leader has %+v", step, space)
		}
	}
}

func TestAMeasurementInsideACompactionExhaustsNothing(t *testing.T) {
	for compacted, want := range map[int64]bool{0: true, 11 << 20: false} {
		p := Pressure{DiskFree: 1 << 20, DiskTotal: 128 << 20, accepted: accepted{lastCompacted: compacted}}
		if p.exhausted() != want {
			t.Errorf("with %d bytes just compacted, exhausted is %v", compacted, !want)
		}
	}
}
