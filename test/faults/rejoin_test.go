package faults

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

func TestAStaleRegionStartedWhileCutOff(t *testing.T) {
	t.Parallel()
	for name, isolated := range map[string]bool{
		"from the survivor": false,
		"from everyone":     true,
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			last, _ := r.strand(east)
			restart := r.kill("east")
			r.writesAll(west, allTenants(east)...)
			if isolated {
				r.block("east", "witness")
			}
			restart()
			r.state(east, "fenced")
			outlastLease()
			r.refusedByAll(east, r.newWrite(eastShop))
			r.refusedByAll(east, read(eastShop, "note", last.Token))
			r.finishAfter(1)
			r.requireStranded(eastShop, last)
		})
	}
}

// The writes are committed and wait for the other region when their own is frozen, so that it wakes
// between commit and answer, with the link back.
func TestARegionFrozenBetweenCommitAndAnswer(t *testing.T) {
	r := start(t, local.Options{})
	heal := r.cut()
	var writers sync.WaitGroup
	for _, node := range r.nodes("east") {
		request := r.newWrite(eastShop)
		request.GetCommit().Both = true
		writers.Go(func() { r.AskNode(node, request) })
	}
	r.until(east, read(eastShop, "note", ""), "commits a write", (*history.Call).OK)
	resume := r.pause("east")
	r.writesAll(west, allTenants(east)...)
	heal()
	resume()
	writers.Wait()
	if report := r.finishAfter(1); report.Stranded == 0 {
		t.Error("nothing was stranded")
	}
}

func TestCrashesInTheMiddleOfARejoin(t *testing.T) {
	t.Parallel()
	const writes = 200
	for name, interrupt := range map[string]func(r *run, i int) func(){
		"the whole stale region": func(r *run, _ int) func() { return r.kill("east") },
		"its nodes":              func(r *run, i int) func() { return r.kill(fmt.Sprint("east-", i)) },
		"the survivor's nodes":   func(r *run, i int) func() { return r.kill(fmt.Sprint("west-", i)) },
		"its leader":             func(r *run, _ int) func() { return r.kill(r.leader(east)) },
		"the survivor's leader":  func(r *run, _ int) func() { return r.kill(r.leader(west)) },
		"the link":               func(r *run, _ int) func() { return r.cut() },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			heal := r.cut()
			r.backlog(east, 6)
			for range writes {
				r.write(east, eastShop)
			}
			restart := r.kill("east")
			r.writesAll(west, allTenants(east)...)
			heal()
			restart()
			for i := range 3 {
				r.status(east, "learns of the takeover", func(s *pb.StatusResponse) bool {
					return slices.ContainsFunc(s.Shards, func(shard *pb.ShardStatus) bool { return shard.Term > 1 })
				})
				time.Sleep(time.Duration(i) * 50 * time.Millisecond)
				undo := interrupt(r, i)
				time.Sleep(time.Second)
				undo()
				r.everyNodeReady()
			}
			if report := r.finishAfter(1); report.Stranded < writes {
				t.Errorf("too little was stranded: %v", report)
			}
		})
	}
}

// The survivor dies before the region that it deposed is back.
func TestADeposedRegionTakesOverOnAnOperatorsWord(t *testing.T) {
	r := start(t, local.Options{})
	_, restartEast := r.loseEast()
	r.writesAll(west, allTenants(east)...)
	last := r.write(west, westShop)
	restartWest := r.kill("west")
	restartEast()
	r.powerOff("east")()
	reconciled := r.Fault(history.FalseWord, "") // East cannot know what West did after deposing it
	r.state(east, "fenced")
	r.refusal(east, confirmDown(west), pb.Code_CODE_CONFLICT) // its own disks are unconfirmed
	r.must(east, vouch("region"))
	r.operate(east, confirmDown(west))
	r.writesAll(east, slices.Concat(allTenants(east), allTenants(west))...)
	restartWest()
	r.settled()
	reconciled()
	r.finish()
	r.requireStranded(westShop, last)
}
