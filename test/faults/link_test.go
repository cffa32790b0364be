package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestCut(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]local.Options{"with a witness": {}, "two sites": {NoWitness: true}} {
		t.Run(name, func(t *testing.T) {
			r := start(t, options)
			before := r.writeToBoth(west, westShop)
			heal := r.cut()
			outlastLease()
			for _, region := range regions {
				r.writesAll(region, allTenants(region)...)
				remote := r.refusal(region, r.newWrite(allTenants(region.Other())[0]), pb.Code_CODE_OWNER_UNREACHABLE)
				if !remote.NotApplied() {
					t.Errorf("a remote write's outcome is unknown: %v", remote)
				}
				r.status(region, "reports the cut", func(s *pb.StatusResponse) bool {
					return s.State == "serving" && !s.Link.Up && s.Link.LagSeconds > 5 && s.Link.BacklogEvents > 0
				})
			}
			if r.must(east, read(westShop, "note", before.Token)).Unconfirmed {
				t.Error("a read under a lease is marked unconfirmed")
			}
			during := r.write(east, eastShop)
			r.refusal(west, read(eastShop, "note", during.Token), pb.Code_CODE_NOT_CAUGHT_UP)
			both := r.newWrite(eastShop)
			both.GetCommit().Both = true
			r.refusedByAll(east, both)

			heal()
			r.must(west, read(eastShop, "note", during.Token))
			r.must(west, both)
			r.finishUnharmed()
		})
	}
}

// Each write needs more than a second of this link, which is longer than a small one may wait.
func TestLargeRemoteWritesCrossANarrowLink(t *testing.T) {
	r := start(t, local.Options{LinkMbit: 8})
	document := `"` + strings.Repeat("x", limits.RecordBytes-2) + `"`
	r.write(west, eastShop, put("a", document), put("b", document))
	r.writeToBoth(east, westShop, put("a", document))
	r.finishUnharmed()
}

func TestOneMachinesBadLink(t *testing.T) {
	t.Parallel()
	for name, block := range map[string][2]string{
		"it cannot send": {"east-0", "west"}, "it cannot hear": {"west", "east-0"}, "it misses one machine": {"east-0", "west-0"},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			heal := r.block(block[0], block[1])
			r.leadsNothing(east, "east-0")
			for _, region := range regions {
				for _, tenant := range allTenants(region.Other()) {
					r.writeToBoth(region, tenant)
				}
			}
			heal()
			r.status(east, "has east-0 lead again", func(s *pb.StatusResponse) bool {
				return slices.ContainsFunc(s.Shards, func(shard *pb.ShardStatus) bool { return shard.Leader == "east-0" })
			})
			r.finishUnharmed()
		})
	}
}

func TestLagOutlivesItsLeaders(t *testing.T) {
	r := start(t, local.Options{})
	r.cut()
	began := r.Now()
	r.status(east, "reports some lag", func(s *pb.StatusResponse) bool { return s.Link.LagSeconds > 3 })
	for _, node := range r.nodes("east") {
		resume := r.pause(node)
		age := r.Now() - began
		if status := r.leadsNothing(east, node); status.Link.LagSeconds < age.Seconds()-1 {
			t.Errorf("%v into a cut the lag is %v", age, status.Link)
		}
		resume()
	}
	r.finishUnharmed()
}

func TestFlappingLink(t *testing.T) {
	r := start(t, local.Options{})
	for i := range 16 {
		var heal func()
		switch i % 4 {
		case 1:
			heal = r.block("east", "west")
		case 3:
			heal = r.block("west", "east")
		default:
			heal = r.cut()
		}
		time.Sleep(time.Duration(20+i*i*10) * time.Millisecond)
		heal()
		time.Sleep(time.Duration(30*i) * time.Millisecond)
	}
	r.finishUnharmed()
}

// backlog gives every shard of a region some megabytes to send.
func (r *run) backlog(region pb.Region, megabytes int) {
	r.t.Helper()
	random := rand.NewChaCha8([32]byte{})
	for range megabytes {
		for _, tenant := range allTenants(region) {
			noise := make([]byte, 40<<10) // which does not compress
			_, _ = random.Read(noise)
			r.write(region, tenant, put("bulk", fmt.Sprintf(`{"at":%d,"noise":"%x"}`, r.Now(), noise)))
		}
	}
}

// draining waits until a region has received some of a backlog.
func (r *run) draining(region pb.Region) {
	r.t.Helper()
	r.status(region, "hears the other again", func(s *pb.StatusResponse) bool { return s.Link.GetUp() })
}

func TestFaultsInTheMiddleOfADrain(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(r *run, i int) (undo func()){
		"the link is cut again": func(r *run, _ int) func() { return r.cut() },
		"a sender is killed":    func(r *run, i int) func() { return r.kill(fmt.Sprint("east-", i)) },
		"a receiver is killed":  func(r *run, i int) func() { return r.kill(fmt.Sprint("west-", i)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			for i := range 3 {
				heal := r.cut()
				r.backlog(east, 2)
				r.linkDown(west)
				heal()
				r.draining(west)
				time.Sleep(time.Duration(i) * 60 * time.Millisecond)
				undo := interrupt(r, i)
				r.traffic(east, west)
				undo()
				r.ready(fmt.Sprint("east-", i))
				r.ready(fmt.Sprint("west-", i))
			}
			r.finishUnharmed()
		})
	}
}

func TestARegionWhoseProcessesRestartDuringACutGoesOn(t *testing.T) {
	r := start(t, local.Options{ManualFailover: true})
	r.traffic(east, west)
	r.cut()
	last := r.write(east, eastShop)
	r.kill("east")()
	r.writesAll(east, allTenants(east)...)
	r.must(east, read(eastShop, "note", last.Token))
	r.finishUnharmed()
}

// Where P4 and P2 collide, P2 wins.
func TestARegionThatRestartsDuringACutWaits(t *testing.T) {
	r := start(t, local.Options{ManualFailover: true})
	r.cut()
	last := r.write(east, eastShop)
	r.powerOff("east")()
	r.state(east, "fenced")
	outlastLease()
	r.refusedByAll(east, r.newWrite(eastShop))
	r.refusedByAll(east, read(eastShop, "note", ""))

	r.must(east, vouch("region"))
	r.must(east, read(eastShop, "note", last.Token))
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
}
