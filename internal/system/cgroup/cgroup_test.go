package cgroup

import (
	"io/fs"
	"math"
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
		if limit := mountsWith(t, own, limits).Memory(); limit != 1000 {
			t.Errorf("in %q, %v gives %d", own, limits, limit)
		}
	}
}

func TestAQuotaOfProcessorTimeIsNotRounded(t *testing.T) {
	for own, c := range map[string]struct {
		limits map[string]string
		want   float64
	}{
		"0::/":              {map[string]string{"cpu.max": "100000 100000\n"}, 1},
		"0::/pod/container": {map[string]string{"pod/container/cpu.max": "max 1000", "pod/cpu.max": "500 1000"}, 0.5},
		"0::/none":          {nil, math.Inf(1)},
		"3:cpu,cpuacct:/a":  {map[string]string{"cpu/a/cpu.cfs_quota_us": "150", "cpu/a/cpu.cfs_period_us": "100"}, 1.5},
		"3:cpu:/":           {map[string]string{"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100"}, math.Inf(1)},
	} {
		if cores := mountsWith(t, own, c.limits).Cores(); cores != c.want {
			t.Errorf("in %q, %v gives %v cores", own, c.limits, cores)
		}
	}
}

func mountsWith(t *testing.T, own string, limits map[string]string) Mounts {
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
	return Mounts{Proc: root + "/proc", Cgroup: root + "/cgroup"}
}
