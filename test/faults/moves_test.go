package faults

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

func TestMovesThereAndBackAtOnce(t *testing.T) {
	r := start(t, local.Options{})
	tenants := allTenants(east)
	for range 5 {
		for _, to := range []pb.Region{west, east} {
			if operation := r.operate(to.Other(), move(to, tenants...)); operation.Total != uint64(len(tenants)) {
				t.Errorf("a move of %d tenants ended as %v", len(tenants), operation)
			}
		}
	}
	for _, region := range regions {
		if tenant := r.owner(region, eastShop, east, east); tenant.Seq != 0 {
			t.Errorf("moves took sequence numbers: %v", tenant)
		}
	}
	r.writesAll(east, tenants...)
	r.finishUnharmed()
}

func TestAMoveEndsTheOldEpoch(t *testing.T) {
	r := start(t, local.Options{})
	first := r.newWrite(eastShop)
	before := r.must(east, first).GetCommit()
	r.operate(east, move(west, eastShop))
	for _, region := range regions {
		r.owner(region, eastShop, west, west)
		stale := r.newWrite(eastShop)
		stale.GetCommit().Epoch = before.Epoch
		if refusal := r.refusal(region, stale, pb.Code_CODE_STALE_EPOCH).Response.GetError(); refusal.Owner != west {
			t.Errorf("the refusal names the wrong owner: %v", refusal)
		}
		if repeat := r.must(region, first).GetCommit(); repeat.Token != before.Token {
			t.Errorf("a repeat across a move got %v after %v", repeat, before)
		}
	}
	if after := r.write(east, eastShop); after.Epoch != before.Epoch+1 || after.Seq != before.Seq+1 {
		t.Errorf("after %v and a move came %v", before, after)
	}
	r.finishUnharmed()
}

func TestAMoveIntoACutIsRefused(t *testing.T) {
	r := start(t, local.Options{})
	r.cut()
	r.linkDown(east)
	r.refusedByAll(east, move(west, allTenants(east)...))
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
	r.owner(west, eastShop, east, east)
}

func TestAMoveOutlivesEveryNode(t *testing.T) {
	r := start(t, local.Options{})
	to := west
	for i := range 5 {
		node := fmt.Sprint(to.Other().Name(), "-", i)
		if i >= 3 {
			node = r.leader(to.Other())
		}
		operation := r.must(to.Other(), move(to, allTenants(east)...)).GetOperation()
		restart := r.kill(node)
		if operation = r.ended(to.Other(), operation); operation.State != "done" {
			t.Fatalf("without %s the move ended as %v", node, operation)
		}
		r.writesAll(to, allTenants(east)...)
		restart()
		r.ready(node)
		to = to.Other()
	}
	r.finishUnharmed()
}

// interruptedMove has East give its tenants away just as the link fails, so that West never hears of eastShop's move.
func (r *run) interruptedMove() {
	r.t.Helper()
	r.Alarms.Allow(cause.Cut)
	r.eventually("a move is accepted and goes unheard", func() error {
		r.oneWay(east)
		ordered := make(chan *history.Call, 1)
		go func() { ordered <- r.Ask(east, move(west, allTenants(east)...)) }()
		r.takeTurnsUntilGiven()
		heal := r.cut()
		r.linkDown(west)
		operation := (<-ordered).Response.GetOperation()
		if r.ownerIn(east) == west && r.ownerIn(west) == east {
			return nil
		}
		heal()
		r.settled()
		if operation != nil {
			r.ended(east, operation)
		}
		r.operate(west, move(east, allTenants(east)...))
		return errors.New("the cut did not catch the move")
	})
	r.status(east, "names tenants in transit", func(s *pb.StatusResponse) bool { return slices.Contains(s.TenantsInTransitNames, eastShop) })
}

// takeTurnsUntilGiven opens each direction of the link in turn, until East has given eastShop away. A shard gives a
// tenant away only on a fresh answer from West. Answers arrive only while East's own direction is shut, so the move is
// held there for as long as the test likes.
func (r *run) takeTurnsUntilGiven() {
	const mostTurns, askFor, hearFor = 10, 120 * time.Millisecond, 300 * time.Millisecond
	for range mostTurns {
		r.oneWay(east)
		time.Sleep(askFor)
		r.oneWay(west)
		for end := time.Now().Add(hearFor); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
			if r.ownerIn(east) == west {
				return
			}
		}
	}
}

// oneWay has the link carry only what one region sends. It holds what the other sends.
func (r *run) oneWay(from pb.Region) {
	r.cluster.Must(r.cluster.Block(from.Other().Name(), from.Name()))
	r.cluster.Must(r.cluster.Unblock(from.Name(), from.Other().Name()))
}

// ownerIn returns the owner of eastShop, as a region knows it.
func (r *run) ownerIn(region pb.Region) pb.Region {
	request := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: eastShop}}}
	return r.Ask(region, request).Response.GetTenant().GetOwner()
}

func TestTheWitnessFinishesAMoveThatACutCaught(t *testing.T) {
	r := start(t, local.Options{})
	r.interruptedMove()
	r.writesAll(west, eastShop)
	r.refusedByAll(east, r.newWrite(eastShop))
	r.finishUnharmed()
	r.owner(east, eastShop, west, west)
}

func TestATimeoutNeverForcesAMove(t *testing.T) {
	r := start(t, twoSites)
	r.interruptedMove()
	r.owner(east, eastShop, west, west)
	outlastLease()
	r.refusedByAll(east, r.newWrite(eastShop))
	r.refusedByAll(west, r.newWrite(eastShop))
	r.finishUnharmed()
	r.owner(west, eastShop, west, west)
}

func TestFailoverInTheMiddleOfAMove(t *testing.T) {
	t.Parallel()
	t.Run("the giver dies", func(t *testing.T) {
		r := start(t, local.Options{})
		r.interruptedMove()
		r.owner(east, eastShop, west, west)
		r.kill("east")
		r.writesAll(west, allTenants(east)...)
		r.finishAfter(1)
		if takeover := r.takeovers(east)[0]; takeover.UndoneMoves == 0 {
			t.Errorf("the move is not reported undone: %v", takeover)
		}
	})
	t.Run("the taker dies", func(t *testing.T) {
		r := start(t, local.Options{})
		r.interruptedMove()
		r.owner(east, eastShop, west, west)
		r.kill("west")
		r.writesAll(east, allTenants(east)...)
		r.finishAfter(1)
		r.owner(west, eastShop, west, east)
	})
}
