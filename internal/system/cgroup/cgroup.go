// Package cgroup reads the limits that Linux's control groups put on this process. Each is the lowest of its own group
// and of those above it.
package cgroup

import (
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Mounts are where the kernel's files are.
type Mounts struct{ Proc, Cgroup string }

// Usual are those of any Linux.
var Usual = Mounts{Proc: "/proc", Cgroup: "/sys/fs/cgroup"}

// Memory returns the limit in bytes, or the largest number if there is none.
func (m Mounts) Memory() uint64 {
	bytes := m.lowest("memory", func(dir string) float64 {
		// Version 2 throttles at one limit and kills at the other. Version 1 has the third.
		return min(numberIn(dir, "memory.high"), numberIn(dir, "memory.max"), numberIn(dir, "memory.limit_in_bytes"))
	})
	if math.IsInf(bytes, 1) {
		return math.MaxUint64
	}
	return uint64(bytes)
}

// Cores returns the quota of processor time, in cores. It is infinite if there is none.
func (m Mounts) Cores() float64 {
	return m.lowest("cpu", func(dir string) float64 {
		quota, period, isVersion2 := strings.Cut(textOf(dir, "cpu.max"), " ")
		if !isVersion2 {
			quota, period = textOf(dir, "cpu.cfs_quota_us"), textOf(dir, "cpu.cfs_period_us")
		}
		if math.IsInf(number(period), 1) {
			return math.Inf(1)
		}
		return number(quota) / number(period)
	})
}

// lowest asks the folder of each group that a controller has the process in, and of each above those. A container may
// see only the last of them, which is its own.
func (m Mounts) lowest(controller string, limitIn func(dir string) float64) float64 {
	limit := math.Inf(1)
	for _, group := range m.ownGroups() {
		mount := m.Cgroup
		if slices.Contains(group.Controllers, controller) {
			mount = path.Join(mount, controller)
		} else if group.HierarchyID != 0 { // Version 2 has one hierarchy for all.
			continue
		}
		for dir := path.Clean("/" + group.Path); dir != "/"; dir = path.Dir(dir) {
			limit = min(limit, limitIn(path.Join(mount, dir)))
		}
		limit = min(limit, limitIn(mount))
	}
	return limit
}

// ownGroups returns none on a system without them.
func (m Mounts) ownGroups() []procfs.Cgroup {
	files, err := procfs.NewFS(m.Proc)
	if err != nil {
		return nil
	}
	self, err := files.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups()
	return groups
}

// textOf returns "" for a file that is absent.
func textOf(dir, file string) string {
	text, _ := os.ReadFile(path.Join(dir, file))
	return strings.TrimSpace(string(text))
}

func numberIn(dir, file string) float64 { return number(textOf(dir, file)) }

// number is infinite for what stands for no limit: "", "max" or "-1".
func number(text string) float64 {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return math.Inf(1)
	}
	return float64(n)
}
