package simulation

import (
	"encoding/base64"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// These runs put disks that a minute of writes would fill through a long cut, a region's outage, and the return of a
// region with a backlog. Beside the usual clients, a flood overwrites large records in every tenant. No disk may
// overflow, a survivor may refuse nothing for want of room, and the run is then judged as any other.

const smallDiskBytes = 20 << 20

var smallDiskOrdeals = []faultKind{
	{"long_cut", (*fault).fillInCut},
	{"outage", (*fault).outlastOutage},
	{"stranded_backlog", (*fault).strandFullBacklog},
}

func TestSmallDisks(t *testing.T) {
	t.Parallel()
	list := []uint64{14, 41} // A re-seed that followed an undo once found no room in these.
	for i := range max(*seeds/4, uint64(len(smallDiskOrdeals))) {
		list = append(list, *from+i)
	}
	logs := slog.DiscardHandler
	if *replay != 0 {
		list, logs = []uint64{*replay}, slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})
	}
	for _, seed := range list {
		ordeal := smallDiskOrdeals[seed%uint64(len(smallDiskOrdeals))]
		t.Run(fmt.Sprint(ordeal.name, "/", seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(seed, logs, func(plan *rand.Rand) setting {
				return setting{
					nodesPerRegion: 3, shards: pick(plan, 1, 2, 4), tenants: 8, replaceAfter: time.Hour,
					logRetention: pick(plan, 2*time.Second, time.Hour), logBudgetBytes: 1 << 30,
					requestGap: 200 * time.Millisecond, kinds: []faultKind{ordeal},
				}
			})
			result := r.through(func() {
				r.followSmallDisks()
				r.clients.start()
				r.world.Run(2 * time.Second)
				ordeal.inject(&fault{run: r, kind: ordeal.name, rand: r.plan, region: pick(r.plan, regions[:]...)})
				r.calmDown()
			})
			if result.Err != nil {
				t.Errorf("replay it with: go test ./test/simulation -run TestSmallDisks -seed %d\n%s\n%v", seed, result.Setting, result.Err)
			}
		})
	}
}

// followSmallDisks has each node's disk report what its files leave, from now on.
func (r *run) followSmallDisks() {
	for _, region := range regions {
		for _, p := range r.nodes[region] {
			used := uint64(p.disk.files.BytesUnder(dataDir))
			if used > smallDiskBytes {
				r.failf("%s has written %d bytes to a disk of %d", p.name, used, smallDiskBytes)
				return
			}
			p.disk.files.SetDiskUsage(vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: smallDiskBytes - used})
		}
	}
	r.world.After(50*time.Millisecond, r.followSmallDisks)
}

// flood makes one large write, at a region and to any tenant, and returns the call once it has ended.
func (f *fault) flood(region pb.Region) *history.Call {
	noise := make([]byte, between(f.rand, 10_000, 60_000))
	for i := range noise {
		noise[i] = byte(f.rand.Uint32())
	}
	op := &pb.Op{Key: "noise", Value: fmt.Appendf(nil, `{"noise":%q}`, base64.StdEncoding.EncodeToString(noise))}
	commit := &pb.CommitRequest{Tenant: fmt.Sprint("shop-", f.rand.IntN(f.tenants)), Ops: []*pb.Op{op}}
	call := f.clients.record(f.clients.ask(region, &pb.Request{Body: &pb.Request_Commit{Commit: commit}}))
	f.world.Run(20 * time.Millisecond)
	return call
}

func lackedRoom(call *history.Call) bool {
	code := call.Response.GetError().GetCode()
	return code == pb.Code_CODE_DISK_FULL || code == pb.Code_CODE_OVERLOADED
}

// cutUntilFull floods both regions in a cut until each has often been refused. A node may restart meanwhile.
func (f *fault) cutUntilFull() (cut *history.Fault) {
	cut = f.note("cut", "link")
	f.impairUntilCalm(impairment{on: link, loss: 1})
	f.world.Run(3 * time.Second)
	if f.chance(0.5) {
		f.lasts = time.Second
		f.later(between(f.rand, 0, 30*time.Second), func() { f.down(pick(f.rand, f.nodes[f.region]...)) })
	}
	refusals := map[pb.Region]int{}
	for min(refusals[pb.East], refusals[pb.West]) < 30 && len(f.errs) == 0 {
		for _, region := range regions {
			if lackedRoom(f.flood(region)) {
				refusals[region]++
			}
		}
	}
	f.world.RunUntil(time.Minute, func() bool { return f.active == 0 })
	f.world.Run(5 * time.Second)
	return cut
}

func (f *fault) fillInCut() {
	cut := f.cutUntilFull()
	f.network.calm()
	cut.End = f.world.Now()
}

// serveAlone has the region take over, and demands that it finds room for so many large writes.
func (f *fault) serveAlone(writes int) {
	f.awaitTakeover()
	f.world.Run(10 * time.Second)
	for range writes {
		if call := f.flood(f.region); lackedRoom(call) {
			f.failf("the survivor refused a write: %v", call.Response)
			return
		}
		f.world.Run(100 * time.Millisecond)
	}
}

// outlastOutage writes more than the survivor's disks hold.
func (f *fault) outlastOutage() {
	revive := f.killOther()
	f.serveAlone(smallDiskBytes / 35_000)
	revive()
}

func (f *fault) strandFullBacklog() {
	cut := f.cutUntilFull()
	revive := f.killOther()
	f.serveAlone(pick(f.rand, 0, 100))
	f.network.calm()
	cut.End = f.world.Now()
	revive()
}
