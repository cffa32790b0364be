package memory

import (
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// cgroupLimit returns the lowest limit on the memory of this process's cgroup, or of any above it.
func cgroupLimit(proc, mount string) uint64 {
	limit := uint64(math.MaxUint64)
	for _, group := range ownCgroups(proc) {
		switch {
		case group.HierarchyID == 0: // version 2, which throttles at one limit and kills at the other
			limit = min(limit, lowest(mount, group.Path, "memory.high"), lowest(mount, group.Path, "memory.max"))
		case slices.Contains(group.Controllers, "memory"):
			limit = min(limit, lowest(mount+"/memory", group.Path, "memory.limit_in_bytes"))
		}
	}
	return limit
}

// ownCgroups returns none on a system without them.
func ownCgroups(proc string) []procfs.Cgroup {
	files, err := procfs.NewFS(proc)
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

// lowest reads a file of a group and of each above it. A container may see only the last of them, which is its own.
func lowest(mount, group, file string) uint64 {
	group = path.Clean("/" + group)
	text, _ := os.ReadFile(path.Join(mount, group, file))
	limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil { // It is absent, or "max".
		limit = math.MaxUint64
	}
	if group == "/" {
		return limit
	}
	return min(limit, lowest(mount, path.Dir(group), file))
}
