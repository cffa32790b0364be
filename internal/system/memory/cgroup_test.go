package memory

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
)

func TestTheLowestLimitOfTheProcessOwnCgroupsCounts(t *testing.T) {
	for own, limits := range map[string]map[string]string{
		"0::/":                    {"memory.max": "1000\n"},
		"0::/slice/db.service":    {"slice/db.service/memory.max": "1000", "slice/other.service/memory.max": "1"},
		"0::/pod/container":       {"pod/container/memory.max": "max", "pod/memory.max": "1000"},
		"0::/throttled":           {"throttled/memory.max": "2000", "throttled/memory.high": "1000"},
		"4:memory:/docker/abc":    {"memory/memory.limit_in_bytes": "1000"},
		"5:cpu:/a\n4:memory:/job": {"memory/job/memory.limit_in_bytes": "1000", "memory/a/memory.limit_in_bytes": "1"},
	} {
		files := fstest.MapFS{
			"proc/1/cgroup": {Data: []byte(own)},
			"proc/self":     {Data: []byte("1"), Mode: fs.ModeSymlink},
		}
		for name, limit := range limits {
			files["cgroup/"+name] = &fstest.MapFile{Data: []byte(limit)}
		}
		root := t.TempDir()
		if err := os.CopyFS(root, files); err != nil {
			t.Fatal(err)
		}
		if limit := cgroupLimit(root+"/proc", root+"/cgroup"); limit != 1000 {
			t.Errorf("in %q, %v gives %d", own, limits, limit)
		}
	}
}
