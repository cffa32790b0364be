package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// dropConnections restarts a region's nodes in turn, so that what a cut held back never arrives.
func (r *run) dropConnections(region pb.Region) {
	for _, node := range r.nodes(region.Name()) {
		r.kill(node)()
		r.ready(node)
	}
}

func (r *run) requireLost(report *history.Report, write *pb.CommitResponse) {
	r.t.Helper()
	if report.Lost == 0 {
		r.t.Errorf("the checker saw no loss: %v", report)
	}
	for _, region := range regions {
		r.refusal(region, read(eastShop, "note", write.Token), pb.Code_CODE_LOST)
	}
}

func TestReseedARegionThatLostItsDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		options   local.Options
		takenOver bool // before it is back
	}{
		"after a takeover": {takenOver: true},
		"back at once":     {options: local.Options{ManualFailover: true}},
		"with no witness":  {options: twoSites},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, c.options)
			safe := r.writeToBoth(east, eastShop)
			gone, heal := r.strand(east)
			whole := r.loseDisks(east)
			restart := r.wipe("east")
			if c.takenOver {
				r.writesAll(west, allTenants(east)...)
			} else {
				r.dropConnections(west)
			}
			heal()
			restart()
			if c.options.NoWitness {
				r.waits(east, pb.WaitPredecessorMayRun)
				r.mustRecover()
			}
			r.must(east, read(eastShop, "note", safe.Token))
			r.settled()
			whole()
			r.operate(west, failback(east))
			r.writesAll(east, allTenants(east)...)
			r.requireLost(r.finish(), gone)
		})
	}
}

func TestReseedARegionFromOldDisks(t *testing.T) {
	t.Parallel()
	t.Run("older than what the other has", func(t *testing.T) {
		r := start(t, local.Options{ManualFailover: true})
		r.saveDisks("east")
		r.traffic(east, west)
		safe := r.writeToBoth(east, eastShop)
		gone, heal := r.strand(east)
		whole := r.loseDisks(east)
		restart := r.rollBack("east")
		r.dropConnections(west)
		heal()
		restart()
		r.must(east, read(eastShop, "note", safe.Token))
		r.settled()
		whole()
		r.requireLost(r.finish(), gone)
	})
	t.Run("holding stranded writes", func(t *testing.T) {
		r := start(t, local.Options{})
		filed, heal := r.strand(east)
		r.saveDisks("east")
		gone := r.write(east, eastShop)
		// These disks lack only what West never had, so nothing but the token can tell of the loss.
		whole := together(r.loseDisks(east), r.Fault(history.OldDisks, "east"))
		restart := r.rollBack("east")
		r.writesAll(west, allTenants(east)...)
		heal()
		restart()
		r.settled()
		whole()
		r.requireLost(r.finish(), gone)
		r.requireStranded(eastShop, filed)
	})
	t.Run("from before it was deposed and reinstated", func(t *testing.T) {
		r := start(t, local.Options{})
		r.saveDisks("east")
		filed, restart := r.loseEast()
		r.writesAll(west, allTenants(east)...)
		restart()
		r.returnAndFailBack(east)
		safe := r.writeToBoth(east, eastShop)
		whole := r.loseDisks(east)
		r.rollBack("east")()
		r.must(east, read(eastShop, "note", safe.Token))
		r.settled()
		whole()
		r.finish()
		r.requireStranded(eastShop, filed)
	})
}

func TestReseedARegionThatStayedAwayPastTheBudget(t *testing.T) {
	r := start(t, local.Options{Settings: []string{"log-budget=8MiB", "log-retention=2s"}})
	last, restart := r.loseEast()
	r.writesAll(west, allTenants(east)...)
	r.backlog(west, 24) // and none of it may be refused
	fromStart := &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{
		Origin: west, Shard: pb.ShardOf(westShop, 8), After: new(uint64(1)), Limit: 1,
	}}}
	r.until(west, fromStart, "trims its log", func(c *history.Call) bool { return c.Code() == pb.Code_CODE_TRIMMED })
	restart()
	r.returnAndFailBack(east)
	if report := r.finish(); report.Lost > 0 {
		t.Errorf("East still had its disks: %v", report)
	}
	r.requireStranded(eastShop, last)
}

// outgrowBudget has a survivor write until it abandons the logs of the tenants' shards, and until a
// snapshot of each has many pieces.
func (r *run) outgrowBudget(survivor pb.Region, tenants []string) {
	r.t.Helper()
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 200<<10)
	for _, tenant := range tenants {
		for i := range 8 {
			_, _ = random.Read(noise)
			r.write(survivor, tenant, put(fmt.Sprint("bulk-", i), fmt.Sprintf(`"%x"`, noise)))
		}
	}
	for _, tenant := range tenants {
		fromStart := &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{
			Origin: survivor, Shard: pb.ShardOf(tenant, 8), After: new(uint64(1)), Limit: 1,
		}}}
		r.until(survivor, fromStart, "trims its log", func(c *history.Call) bool { return c.Code() == pb.Code_CODE_TRIMMED })
	}
}

// East's disks were never harmed, and are the only copy of its records once West is gone.
func TestTheSurvivorDiesForGoodDuringAReseed(t *testing.T) {
	r := start(t, local.Options{Settings: []string{"log-budget=1MiB", "log-retention=2s"}})
	safe := map[string]string{}
	for _, tenant := range allTenants(east) {
		safe[tenant] = r.writeToBoth(east, tenant, put("safe", "1")).Token
	}
	_, restartEast := r.loseEast()
	r.writesAll(west, allTenants(east)...)
	r.outgrowBudget(west, allTenants(east))
	restartEast()
	r.eventually("a snapshot begins to arrive", func() error {
		logged := func(node string) bool { return strings.Contains(r.cluster.LogTail(node, 1000), "PHASE_SEEDING") }
		if !slices.ContainsFunc(r.nodes("east"), logged) {
			return errors.New("no node has logged that")
		}
		return nil
	})
	whole := together(r.loseDisks(west), r.Fault(history.Rivals, "west"))
	restartWest := r.wipe("west")

	r.linkDown(east)
	r.until(east, confirmDown(west), "accepts the failover", func(c *history.Call) bool {
		if c.Code() == pb.Code_CODE_CONFLICT { // West was gone before it had confirmed East's restart
			r.Ask(east, vouch("region"))
		}
		return c.OK()
	})
	r.decided(east)
	for tenant, token := range safe {
		r.eventually("east serves "+tenant, func() error {
			r.Ask(east, vouch("disks"))
			if call := r.Ask(east, read(tenant, "safe", token)); !call.OK() {
				return errors.New(call.String())
			}
			return nil
		})
	}
	r.writesAll(east, slices.Concat(allTenants(east), allTenants(west))...)
	r.status(east, "has told the witness", func(s *pb.StatusResponse) bool { return s.Witness == "up" })
	restartWest()
	r.settled()
	whole()
	if report := r.finish(); report.Lost == 0 {
		t.Errorf("the re-seed ended before West died: %v", report)
	}
}

func TestAReseedOutlivesItsNodes(t *testing.T) {
	r := start(t, local.Options{})
	r.backlog(west, 6)
	whole := r.loseDisks(east)
	restart := r.wipe("east")
	r.writesAll(west, allTenants(east)...)
	restart()
	for i := range 3 {
		nodes := []string{fmt.Sprint("east-", i), fmt.Sprint("west-", i)}
		r.status(east, "hears of the takeover", func(s *pb.StatusResponse) bool { return s.Term > 1 })
		together(r.kill(nodes[0]), r.kill(nodes[1]))()
		r.ready(nodes[0])
		r.ready(nodes[1])
	}
	r.settled()
	whole()
	r.finish()
}

// In a larger region some shards lose every copy, some two, and some one.
func TestSeveralNodesLoseTheirDisksAtOnce(t *testing.T) {
	t.Parallel()
	for name, spoil := range staleDisks {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", nodes), func(t *testing.T) {
				r := start(t, local.Options{Nodes: nodes, Shards: 12})
				r.saveDisks("east")
				r.traffic(east, west)
				r.writeToBoth(east, eastShop)
				whole := together(r.loseDisks(east), r.Fault(history.OldDisks, "east"))
				var restarts []func()
				for _, node := range r.nodes("east")[:nodes/2+1] {
					r.pause(node)
				}
				for _, node := range r.nodes("east")[:nodes/2+1] {
					restarts = append(restarts, spoil(r, node))
				}
				together(restarts...)()
				r.everyNodeReady()
				r.settled()
				whole()
				r.finish()
			})
		}
	}
}

// East goes on from the past on an operator's word, and writes other things at positions that West
// already has.
func TestVouchingForOldDisksDuringACut(t *testing.T) {
	r := start(t, local.Options{ManualFailover: true})
	r.saveDisks("east")
	r.traffic(east, west)
	safe := r.writeToBoth(east, eastShop)
	heal := r.cut()
	whole := together(r.loseDisks(east), r.Fault(history.OldDisks, "east"))
	r.rollBack("east")()
	r.state(east, "fenced")
	r.must(east, vouch("region"))
	doomed := r.write(east, eastShop)
	r.refusedByAll(east, read(eastShop, "note", safe.Token))
	r.traffic(east)
	heal()
	r.must(east, read(eastShop, "note", safe.Token))
	r.settled()
	whole()
	r.finish()
	r.requireStranded(eastShop, doomed)
}

// All that West wrote after the takeover is gone, and East's stale disks are all that is left.
func TestTheSurvivorLosesItsDisks(t *testing.T) {
	r := start(t, local.Options{})
	safe := r.writeToBoth(west, westShop)
	_, restartEast := r.loseEast()
	r.writesAll(west, allTenants(east)...)
	whole := together(r.loseDisks(west), r.Fault(history.FalseWord, ""))
	together(r.wipe("west"), restartEast)()
	r.waits(west, pb.WaitBothForgot)
	r.mustRecover()
	r.must(west, read(westShop, "note", safe.Token))
	r.settled()
	whole()
	r.finish()
}
