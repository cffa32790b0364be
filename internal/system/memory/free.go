package memory

import (
	"sync"

	system "github.com/pbnjay/memory"

	"tidewell.dev/homeport/internal/system/cgroup"
)

var confined = sync.OnceValue(func() bool { return cgroup.Usual.Memory() < system.TotalMemory()/8*7 })

// Ample reports whether the kernel could cache more of this process's files and drop nothing for them. In a container
// with a limit of its own, the machine's free memory does not show that.
func Ample() bool { return !confined() && system.FreeMemory() > system.TotalMemory()/8 }
