package node

import (
	"sync/atomic"

	"tidewell.dev/homeport/internal/node/api"
	"tidewell.dev/homeport/internal/system/usage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// traffic is the node's own line in its region's status. The core asks for it from before there is a server.
type traffic struct{ server atomic.Pointer[api.Server] }

func (t *traffic) read() *pb.NodeTraffic {
	line := &pb.NodeTraffic{}
	if server := t.server.Load(); server != nil {
		line = server.Traffic()
	}
	line.CpuSeconds, line.MemoryBytes = usage.CPU().Seconds(), usage.PeakMemoryBytes()
	return line
}

func (t *traffic) readsQueue() bool {
	server := t.server.Load()
	return server != nil && server.ReadsQueue()
}
