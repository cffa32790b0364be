// Package memory divides a node's memory budget between the store and the rest of Go's heap.
package memory

import (
	"context"
	"fmt"
	"math"
	"os"
	"regexp"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	system "github.com/pbnjay/memory"

	"tidewell.dev/homeport/internal/system/cgroup"
)

// Bytes is a size that reads and prints as people write it, such as "512MiB". It is a pflag.Value.
type Bytes uint64

const (
	// LeastBudget is the smallest budget that a node can keep to.
	LeastBudget Bytes = 256 << 20
	// LeastUnsaved is how much a node of any budget changes before it makes a checkpoint. Each takes six syncs or more,
	// however little it saves, so smaller ones would keep the disk busy with those alone. What that needs beyond [Store]
	// comes out of the room for garbage. See journal/decisions/the-least-checkpoint.md.
	LeastUnsaved Bytes = 6 << 20
	// However small its budget, a node needs programBytes for its own code,
	// and workingBytes for its shards and for the messages and answers of a re-seed or a catch-up.
	programBytes = 48 << 20
	workingBytes = 80 << 20
)

func (b Bytes) String() string { return strings.ReplaceAll(humanize.IBytes(uint64(b)), " ", "") }

// Type names the value in a flag's help.
func (*Bytes) Type() string { return "size" }

// sizePattern leaves out what humanize would misread: it drops the comma of "1,5GiB", and makes "0.5" no bytes at all.
var sizePattern = regexp.MustCompile(`(?i)^([0-9]+ ?b?|[0-9]*\.?[0-9]+ ?[kmgtpe]i?b?)$`)

// Set parses a size.
func (b *Bytes) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || !sizePattern.MatchString(text) || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size, such as 500MiB or 1.5GiB", text)
	}
	*b = Bytes(n)
	return nil
}

// Share is the default budget of each of so many nodes on this machine, or in this container. Half
// of the memory is left to the kernel, whose cache holds the store's records.
func Share(nodes int) Bytes {
	const most = 8 << 30
	total := min(system.TotalMemory(), cgroup.Usual.Memory())
	return min(max(Bytes(total/2/uint64(nodes)), LeastBudget), most)
}

// Store is the part of a budget that goes to the store's index and to unsaved changes. Records are not in it:
// the kernel's cache holds those. Under 768 MiB it is less than a quarter, to leave enough for the rest.
func Store(budget Bytes) Bytes {
	return min(budget/4, (budget-programBytes-workingBytes-Callers(budget))/3)
}

// HotRecords is what the table of hot values gets beyond its part of [Store]. It keeps records unpacked, which takes
// about four times their room. A small budget has nothing to spare.
func HotRecords(budget Bytes) Bytes {
	const small = 1 << 30
	return (max(budget, small) - small) / 8
}

// Callers is the most that each of three things may hold: callers' connections, their requests and answers, and
// the requests that other nodes pass on. These are ceilings and not shares, since a healthy node holds next to none.
func Callers(budget Bytes) Bytes { return budget / 8 }

// TenantCache is the most that a node's cache of tenants may hold. The others are read from the store.
func TenantCache(budget Bytes) Bytes { return budget / 16 }

// Handovers is the most that takeovers and failbacks may hold while they are applied. Like Callers it is a ceiling.
func Handovers(budget Bytes) Bytes { return budget / 6 }

// Govern keeps Go's heap within the rest of the budget until ctx ends. GOMEMLIMIT and GOGC, if set, prevail.
//
// By default Go collects each time the live heap has doubled. That is too often for a small one, since
// every collection shows in the slowest requests, and far too seldom for one that is mostly the store's index,
// which costs a collection nothing. So the heap is given a fixed room for garbage instead.
func Govern(ctx context.Context, budget Bytes) {
	useHugePages(min(budget, Share(1)) / 2) // The kernel is slow to take a huge page back, so the rest has none.
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(budget - max(budget/16, programBytes)))
	}
	LeaveRoom(ctx, garbageRoom(budget))
}

// garbageRoom is an eighth of a small budget. A larger one can spare enough that collections take under a hundredth of
// the time at the peak, and so stay out of the p99.
func garbageRoom(budget Bytes) Bytes {
	const small, most = 2 << 30, 1 << 30
	return min(max(budget/8, (max(budget, small)-small)/2), most)
}

// LeaveRoom has Go collect after each so many bytes of garbage, until ctx ends. GOGC, if set, prevails.
func LeaveRoom(ctx context.Context, room Bytes) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := uint64(0); ; {
		metrics.Read(live)
		// A change stops the world, so it is made only when the room is far off.
		percent := max(100*uint64(room)/max(live[0].Value.Uint64(), 16<<20), 10)
		if percent > current+current/2 || percent < current-current/4 {
			current = percent
			debug.SetGCPercent(int(percent))
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}
