package faults

import (
	"fmt"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
	"tidewell.dev/homeport/test/history/recorder"
)

// disasters are the ways in which a region is lost.
var disasters = map[string]func(r *run, region string) (undo func()){
	"killed":   (*run).kill,
	"frozen":   (*run).pause,
	"isolated": (*run).isolate,
}

// strand cuts the link, and has a region acknowledge writes that the other will never get.
func (r *run) strand(region pb.Region) (last *pb.CommitResponse, heal func()) {
	r.t.Helper()
	heal = r.cut()
	last = r.write(region, allTenants(region)[0])
	r.traffic(region)
	return last, heal
}

// loseEast strands some writes in East and then kills it. The link stays cut until East is back,
// because TCP delivers even a dead process's last words once it can.
func (r *run) loseEast() (last *pb.CommitResponse, restart func()) {
	r.t.Helper()
	last, heal := r.strand(east)
	return last, together(r.kill("east"), heal)
}

// returnAndFailBack requires a region that is back to own nothing until it is asked to.
func (r *run) returnAndFailBack(region pb.Region) {
	r.t.Helper()
	r.settled()
	r.traffic(region)
	for _, tenant := range allTenants(region) {
		r.owner(region, tenant, region, region.Other())
	}
	r.operate(region.Other(), failback(region))
	r.writesAll(region, allTenants(region)...)
	r.writesAll(region.Other(), allTenants(region.Other())...)
}

func TestAutomaticFailover(t *testing.T) {
	t.Parallel()
	for name, disaster := range disasters {
		for _, lost := range regions {
			t.Run(lost.Name()+" "+name, func(t *testing.T) {
				r := start(t, local.Options{})
				shop := allTenants(lost)[0]
				safe := r.writeToBoth(lost, shop)
				undo := disaster(r, lost.Name())
				r.writesAll(lost.Other(), allTenants(lost)...)
				r.must(lost.Other(), read(shop, "note", safe.Token))
				r.traffic(lost.Other())
				undo()
				r.returnAndFailBack(lost)
				r.finishAfter(1)
			})
		}
	}
}

func TestManualFailover(t *testing.T) {
	t.Parallel()
	for name, disaster := range disasters {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{ManualFailover: true})
			undo := disaster(r, "east")
			outlastLease()
			r.writesAll(west, allTenants(west)...)

			dryRun := failover(east)
			dryRun.GetFailover().DryRun = true
			plan := r.must(west, dryRun).GetFailoverPlan()
			if plan.Tenants < uint64(len(allTenants(east))) || !slices.Contains(plan.TenantNames, eastShop) || plan.NeedsConfirmDown {
				t.Errorf("the dry run says %v", plan)
			}
			r.refusal(west, r.newWrite(eastShop), pb.Code_CODE_OWNER_UNREACHABLE)

			r.operate(west, failover(east))
			r.writesAll(west, allTenants(east)...)
			undo()
			r.returnAndFailBack(east)
			r.finishAfter(1)
		})
	}
}

// With the witness's vote no word of an operator's is needed, so P2 holds in full.
func TestOrderedFailoverOfALiveRegion(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]bool{"linked": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			if cut {
				r.cut()
			}
			r.operate(west, failover(east))
			r.writesAll(west, allTenants(east)...)
			r.traffic(west)
			r.finishAfter(1)
		})
	}
}

func TestNoFailoverFrom(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*run){
		"a dead witness":                     func(r *run) { r.kill("witness") },
		"a lost machine":                     func(r *run) { r.kill(r.leader(east)); r.pause(r.leader(west)) },
		"a lost machine during a cut":        func(r *run) { r.cut(); r.kill(r.leader(east)); r.kill(r.leader(west)) },
		"a lost follower during a cut":       func(r *run) { r.cut(); r.kill("east-0"); r.kill("west-1") },
		"a witness that one region has lost": func(r *run) { r.block("east", "witness"); r.block("witness", "east") },
		"a link that fails one way":          func(r *run) { r.block("east", "west") },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			damage(r)
			outlastLease()
			for _, region := range regions {
				r.writesAll(region, allTenants(region)...)
			}
			r.finishUnharmed()
			for _, call := range r.history.Calls {
				if call.Code() == pb.Code_CODE_FENCED {
					t.Fatalf("a lease lapsed: %v", call)
				}
			}
		})
	}
}

func TestARegionThatReachesNobodyStopsWritingAndGoesOnReading(t *testing.T) {
	r := start(t, local.Options{})
	r.writeToBoth(east, eastShop)
	r.kill("witness")
	r.cut()
	for _, region := range regions {
		r.state(region, "fenced")
		r.refusal(region, r.newWrite(allTenants(region)[0]), pb.Code_CODE_FENCED)
		r.until(region, read(eastShop, "note", ""), "serves a read as unconfirmed", func(c *history.Call) bool {
			return c.OK() && c.Response.Unconfirmed
		})
	}
	r.finishUnharmed()
}

func TestFailoverWithALostWitnessNeedsConfirmDown(t *testing.T) {
	r := start(t, local.Options{})
	r.kill("witness")
	last, _ := r.loseEast()
	outlastLease()
	r.refusal(west, failover(east), pb.Code_CODE_CONFLICT)
	r.refusal(west, confirmDown(east), pb.Code_CODE_CONFLICT)
	r.operate(west, confirmWitnessStoppedToo(east))
	outlastLease()
	r.writesAll(west, slices.Concat(allTenants(east), allTenants(west))...)
	r.finishAfter(1)
	r.requireStranded(eastShop, last)
}

func TestFailoverDuringADrain(t *testing.T) {
	r := start(t, local.Options{})
	heal := r.cut()
	r.backlog(east, 8)
	r.linkDown(west)
	heal()
	r.draining(west)
	r.kill("east")
	r.writesAll(west, allTenants(east)...)
	r.finishAfter(1)
}

// Any node may be the one that drives it, so each is killed, just after the decision.
func TestATakeoverOutlivesItsDriver(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		node := fmt.Sprint("west-", i)
		t.Run(node, func(t *testing.T) {
			r := start(t, local.Options{ManualFailover: true, Shards: 16})
			last, _ := r.loseEast()
			operation := r.must(west, failover(east)).GetOperation()
			restart := r.kill(node)
			r.decided(west)
			restart()
			r.ready(node)
			r.kill(fmt.Sprint("west-", (i+1)%3))
			if operation = r.ended(west, operation); operation.State != "done" {
				t.Fatalf("the failover ended as %v", operation)
			}
			r.writesAll(west, allTenants(east)...)
			r.finishAfter(1)
			r.requireStranded(eastShop, last)
		})
	}
}

// decided waits until a region has decided to take over from the other.
func (r *run) decided(survivor pb.Region) {
	r.t.Helper()
	r.status(survivor, "decides to take over", func(s *pb.StatusResponse) bool { return s.Deposed == survivor.Other() })
}

func TestTheSurvivorRestartsAsAWhole(t *testing.T) {
	r := start(t, local.Options{})
	last, _ := r.loseEast()
	r.status(west, "has taken over in every shard", func(s *pb.StatusResponse) bool {
		return s.ShardsSilent == 0 && !slices.ContainsFunc(s.Shards, func(shard *pb.ShardStatus) bool { return shard.Term < 2 })
	})
	for _, stop := range []func(string) func(){r.kill, r.pause} {
		goOn := stop("west")
		outlastLease()
		goOn()
		r.writesAll(west, slices.Concat(allTenants(east), allTenants(west))...)
	}
	r.powerOff("west")()
	r.must(west, vouch("region"))
	r.writesAll(west, slices.Concat(allTenants(east), allTenants(west))...)
	r.finishAfter(1)
	r.requireStranded(eastShop, last)
}

// A shard that has yet to take over cannot tell its disks from old ones, so it needs an operator's word.
func TestTheSurvivorRestartsAsAWholeAtItsDecision(t *testing.T) {
	r := start(t, local.Options{})
	last, _ := r.loseEast()
	r.decided(west)
	r.powerOff("west")()
	r.must(west, vouch("region"))
	r.writesAll(west, slices.Concat(allTenants(east), allTenants(west))...)
	r.finishAfter(1)
	r.requireStranded(eastShop, last)
}

func TestFailoversBackAndForth(t *testing.T) {
	r := startWith(t, local.Options{}, recorder.Load{Seed: 1, Reconcile: true})
	for _, lost := range []pb.Region{east, west, east} {
		heal := r.isolate(lost.Name())
		r.writesAll(lost.Other(), slices.Concat(allTenants(east), allTenants(west))...)
		heal()
		r.settled()
	}
	if report := r.finishAfter(3); report.Stranded == 0 {
		t.Error("nothing was stranded")
	}
}

func TestWitnessRestartsAtEachStep(t *testing.T) {
	t.Parallel()
	steps := []string{"before the loss", "during the silence", "after the decision", "after the takeover", "during the rejoin", "after reinstatement"}
	for _, step := range steps {
		t.Run(step, func(t *testing.T) {
			r := start(t, local.Options{})
			at := func(now string) {
				if now == step {
					r.kill("witness")()
				}
			}
			at("before the loss")
			r.ready("witness")
			heal := r.isolate("east")
			last := r.write(east, eastShop)
			at("during the silence")
			if step == "during the silence" {
				// A new life cannot register with East, so it never votes, and only an operator can go on.
				r.state(east, "fenced")
				outlastLease()
				r.refusedByAll(west, r.newWrite(eastShop))
				r.operate(west, confirmWitnessStoppedToo(east))
			}
			r.decided(west)
			at("after the decision")
			r.writesAll(west, allTenants(east)...)
			at("after the takeover")
			r.traffic(west)
			r.refusedByAll(east, r.newWrite(eastShop))
			heal()
			at("during the rejoin")
			r.settled()
			at("after reinstatement")
			r.requireStranded(eastShop, last)

			// Whatever it went through, the witness can vote again, and the other way.
			r.ready("witness")
			r.kill("west")
			r.writesAll(east, allTenants(west)...)
			r.finishAfter(2)
		})
	}
}
