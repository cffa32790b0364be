package replica

import "testing"

func TestASnapshotIsOfferedNoRoomThatACheckpointNeeds(t *testing.T) {
	const free, unsaved = 500 << 20, 400 << 20
	h := running(t, 1, 1).nodes[0].host
	measured := h.accepted()
	measured.unsaved = unsaved
	h.pressure.Store(&Pressure{DiskFree: free, DiskTotal: 1 << 30, accepted: measured})
	if room, _ := h.roomForSnapshots(); room <= 0 || room > free-unsaved {
		t.Fatalf("snapshots may take %d bytes of %d, with %d yet to be saved", room, free, unsaved)
	}
}
