package requests

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// pauseDirectoryLeader stops the machine that leads East's directory, and loses its messages until it has woken.
// It returns another node, and a function that wakes the old leader and sends it a request.
func pauseDirectoryLeader(c *Cluster) (other *Node, wakeAndAsk func(*pb.Request) *pb.Response) {
	old := c.Leader(East, replica.DirectoryGroup)
	old.Machine.Pause()
	c.Blocked = func(from, to machine.Peer) bool { return from == old.Peer || to == old.Peer }
	return c.Nodes[East][(slices.Index(c.Nodes[East], old)+1)%3], func(request *pb.Request) *pb.Response {
		c.Run(3 * time.Second)
		old.Machine.Resume()
		c.Heal()
		return c.DoAt(old, request)
	}
}

// The old leader was East's when East was the survivor. West has since been reinstated, and has its tenant back.
func TestAReplacedLeaderDoesNotAnswerAFailoverWithAnOldOne(t *testing.T) {
	c := NewCluster(t)
	c.Create("bolt", West)
	c.Crash(West)
	c.AwaitOwner("bolt", East)
	c.Run(2 * time.Second)
	other, wakeAndAsk := pauseDirectoryLeader(c)
	c.StartRegion(West)
	c.Run(15 * time.Second)
	Equal(c, "the failback's error", c.DoAt(other, Failback(West)).GetError(), nil)

	o := wakeAndAsk(Failover(West)).GetOperation()
	c.Run(time.Minute)
	if owner := c.Tenant(East, "bolt").GetOwner(); o != nil && owner != East {
		t.Fatalf("the failover was answered %v, and a minute later the owner is %s", o, owner.Name())
	}
}

func TestAReplacedLeaderDoesNotDenyACredentialThatIsInUse(t *testing.T) {
	c := NewCluster(t)
	other, wakeAndAsk := pauseDirectoryLeader(c)
	c.Run(15 * time.Second)
	Equal(c, "the credential's error", c.DoAt(other, PutCredential("new", "new")).GetError(), nil)
	if e := wakeAndAsk(RevokeCredential("new")).GetError(); e.GetCode() == pb.Code_CODE_NOT_FOUND {
		t.Fatalf("a revocation is answered %v, while the secret is %s", e, other.Verdict("new"))
	}
}

func TestAReplacedLeaderDoesNotDenyAnOperationThatWasAccepted(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	other, wakeAndAsk := pauseDirectoryLeader(c)
	c.Run(15 * time.Second)
	o := c.DoAt(other, Move(West, "acme")).GetOperation()
	Equal(c, "the move's state", o.GetState(), "running")
	if e := wakeAndAsk(GetOperation(o.GetId())).GetError(); e.GetCode() == pb.Code_CODE_NOT_FOUND {
		t.Fatalf("%v was accepted, and then: %v", o, e)
	}
}
