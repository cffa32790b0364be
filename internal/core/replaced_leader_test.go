package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// pauseDirectoryLeader stops the machine that leads East's directory, and loses its messages until it has woken.
// It returns another node, and a function that wakes the old leader and sends it a request.
func pauseDirectoryLeader(c *cluster) (other *node, wakeAndAsk func(*pb.Request) *pb.Response) {
	old := c.leader(east, replica.DirectoryGroup)
	old.machine.Pause()
	c.Blocked = func(from, to machine.Peer) bool { return from == old.peer || to == old.peer }
	return c.nodes[east][(slices.Index(c.nodes[east], old)+1)%3], func(request *pb.Request) *pb.Response {
		c.Run(3 * time.Second)
		old.machine.Resume()
		c.heal()
		return c.doAt(old, request)
	}
}

// The old leader was East's when East was the survivor. West has since been reinstated, and has its tenant back.
func TestAReplacedLeaderDoesNotAnswerAFailoverWithAnOldOne(t *testing.T) {
	c := newCluster(t)
	c.create("bolt", west)
	c.crash(west)
	c.awaitOwner("bolt", east)
	c.Run(2 * time.Second)
	other, wakeAndAsk := pauseDirectoryLeader(c)
	c.start(west)
	c.Run(15 * time.Second)
	equal(c, "the failback's error", c.doAt(other, failback(west)).GetError(), nil)

	o := wakeAndAsk(failover(west)).GetOperation()
	c.Run(time.Minute)
	if owner := c.tenant(east, "bolt").GetOwner(); o != nil && owner != east {
		t.Fatalf("the failover was answered %v, and a minute later the owner is %s", o, owner.Name())
	}
}

func TestAReplacedLeaderDoesNotDenyACredentialThatIsInUse(t *testing.T) {
	c := newCluster(t)
	other, wakeAndAsk := pauseDirectoryLeader(c)
	c.Run(15 * time.Second)
	equal(c, "the credential's error", c.doAt(other, putCredential("new", "new")).GetError(), nil)
	if e := wakeAndAsk(revokeCredential("new")).GetError(); e.GetCode() == pb.Code_CODE_NOT_FOUND {
		t.Fatalf("a revocation is answered %v, while the secret is %s", e, other.verdict("new"))
	}
}

func TestAReplacedLeaderDoesNotDenyAnOperationThatWasAccepted(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	other, wakeAndAsk := pauseDirectoryLeader(c)
	c.Run(15 * time.Second)
	o := c.doAt(other, move(west, "acme")).GetOperation()
	equal(c, "the move's state", o.GetState(), "running")
	if e := wakeAndAsk(getOperation(o.GetId())).GetError(); e.GetCode() == pb.Code_CODE_NOT_FOUND {
		t.Fatalf("%v was accepted, and then: %v", o, e)
	}
}
