package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/alarm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ErrTwoDirectories says that no one status speaks for a region. A plan may rest on either, and a word reach either.
var ErrTwoDirectories = errors.New("some nodes run a second directory, so no word is safe")

// OneDirectory takes a region's status from each of its nodes, by address. It fails if two directories are being led.
func OneDirectory(statuses map[string]*pb.StatusResponse) error {
	histories := map[string]bool{}
	var lines []string
	for _, address := range slices.Sorted(maps.Keys(statuses)) {
		s := statuses[address]
		if history := ledHistory(s); history != "" {
			histories[history] = true
			lines = append(lines, fmt.Sprintf("\n  - %s: %s, with %d tenants, in %s", address, s.State, s.Tenants, history))
		}
	}
	if len(histories) < 2 {
		return nil
	}
	return fmt.Errorf("%w. Stop those that were started with other founders, or on former disks:%s",
		ErrTwoDirectories, strings.Join(lines, ""))
}

// ledHistory returns that of a directory which the status shows to have a leader, or "". The status's own History may
// be only the last that its node heard of.
func ledHistory(s *pb.StatusResponse) string {
	ofALeader := []string{pb.WaitNotFounded, pb.WaitRegionUnconfirmed, pb.WaitBothForgot, pb.WaitPredecessorMayRun}
	for _, wait := range s.Waits {
		if wait.Shard == nil && slices.Contains(ofALeader, wait.Code) {
			return wait.History
		}
	}
	// A directory that the other sites disown is fenced, though it waits for no word.
	if s.State == "serving" || alarm.RivalMachines.In(s.Alarms) && !alarm.NoLeader.In(s.Alarms) {
		return s.History
	}
	return ""
}
