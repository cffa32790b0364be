package node

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/node/api"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// traffic is the node's own line in its region's status. The core asks for it from before there is a server.
type traffic struct{ server atomic.Pointer[api.Server] }

func (t *traffic) read() *pb.NodeTraffic {
	line := &pb.NodeTraffic{}
	if server := t.server.Load(); server != nil {
		line = server.Traffic()
	}
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		line.CpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
		line.MemoryBytes = uint64(usage.Maxrss) // the peak, in bytes on macOS
		if runtime.GOOS == "linux" {
			line.MemoryBytes <<= 10
		}
	}
	return line
}
