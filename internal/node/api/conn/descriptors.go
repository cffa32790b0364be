package conn

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// callersFiles returns how many of the process's open files may go to its clients' ports, and how many to a port on
// which nobody shows a token. The rest are for its store and its peers: a node that cannot open its next log file stops.
func callersFiles() (clients, tokenless int) {
	var rlimit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &rlimit) // It fails only for an unknown resource.
	limit := int(min(rlimit.Cur, math.MaxInt32))
	spare := limit - max(limit/4, min(limit/2, 2048))
	return spare * 7 / 8, spare / 8
}

// connectionCounts is the most connections that one table may have in each place.
type connectionCounts struct{ known, strangers, lobby int }

// clientCounts gives newcomers the files that a pool of so many bytes has no use for, and a fifth at least.
func clientCounts(poolBytes int) connectionCounts {
	files, _ := callersFiles()
	known := min(files*4/5, poolBytes/QuietBytes+1, limits.ClientConnections)
	counts := newcomerCounts(files - known)
	counts.known = known
	return counts
}

func newcomerCounts(files int) connectionCounts {
	return connectionCounts{known: 1, strangers: max(files/3, 2), lobby: max(files*2/3, 1)}
}

// newPool returns a pool of so many bytes, which is also full when it has so many connections.
func newPool(kind gate.Kind, bytes, connections int) Pool {
	return Pool{
		kind: kind, Limit: int64(bytes), owners: map[string]*owner{},
		slotBytes: int64(max(QuietBytes, bytes/connections)),
	}
}

// used is how much of its limit the pool has taken: by memory or by connections, whichever is more.
func (p *Pool) used() int64 { return max(p.held.Load(), p.count.Load()*p.slotBytes) }

// growFileTable makes room for the descriptors of many connections. Linux doubles a process's table as it fills, and each
// time holds up every accept for some tens of milliseconds. That would be just when a pool grows because answers are slow.
func growFileTable(socket syscall.RawConn) {
	const mostRoom = 1 << 14 // which takes 128 KiB
	if socket == nil {
		return
	}
	files, _ := callersFiles()
	_ = socket.Control(func(fd uintptr) { // If anything fails, the table grows later.
		if last, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, min(files, mostRoom-1)); err == nil {
			_ = unix.Close(last)
		}
	})
}
