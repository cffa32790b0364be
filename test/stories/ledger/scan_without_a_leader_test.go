package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func summaryOf(tenant string) *pb.Request {
	return &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{Tenant: &tenant}}}
}

// A scan may take ten minutes. One that no node is making must not keep its caller for that long.
func TestAScanThatNoNodeMakesIsRefusedInSeconds(t *testing.T) {
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	replicas := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{Replicas: true}}}
	for name, fault := range map[string]func(*Node){
		"killed":     (*Node).Kill,
		"frozen":     func(n *Node) { n.Machine.Pause() },
		"hung disks": func(n *Node) { n.Machine.HangDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
			c.Create("acme", East)
			c.Converge()
			leader, _ := c.LeaderOf(East, "acme")
			others := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return n == leader })
			fault(leader)
			fault(others[0])
			// Only a sync tells a node that its disk hangs.
			leader.Core.Submit("test", []*pb.Request{Put("acme", "a", "1", "")}, func(*pb.Response) {})
			for _, when := range []string{"at once", "later"} {
				requests := []*pb.Request{summaryOf("acme"), digest.CloneVT(), replicas.CloneVT()}
				answered := make([]bool, len(requests))
				for i, request := range requests {
					others[1].Core.Submit("test", []*pb.Request{request}, func(*pb.Response) { answered[i] = true })
				}
				c.Run(30 * time.Second)
				if i := slices.Index(answered, false); i >= 0 {
					t.Errorf("asked %s, %v has no answer", when, requests[i])
				}
			}
		})
	}
}

// Here the directory has a leader, and the replica that is left declines the scan again and again.
func TestAScanThatIsOnlyDeclinedIsRefusedInSeconds(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
	asker, cell := c.Nodes[East][0], c.Nodes[East][3:]
	cell[0].Kill()
	cell[1].Kill()
	c.Run(8 * time.Second) // The directory takes both for down.
	var response *pb.Response
	summary := &pb.Request{Body: &pb.Request_SummarizeStranded{SummarizeStranded: &pb.SummarizeStrandedRequest{}}}
	asker.Core.Submit("test", []*pb.Request{summary}, func(r *pb.Response) { response = r.CloneVT() })
	c.Run(40 * time.Second)
	Equal(c, "the answer", response.GetError().GetCode(), pb.Code_CODE_UNAVAILABLE)
}

func TestAScanOutlastsTheRestartOfTheNodeThatWasAsked(t *testing.T) {
	c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
	c.Run(8 * time.Second)
	victim := c.Nodes[East][3]
	victim.Kill()
	answered := false
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	c.Nodes[East][0].Core.Submit("test", []*pb.Request{digest}, func(*pb.Response) { answered = true })
	c.Run(2 * time.Second)
	c.RestartNode(East, victim)
	c.Run(time.Minute)
	if !answered {
		t.Error("the digest has no answer")
	}
}

func TestAScanOutlastsTheLossOfItsQuestionOrItsAnswer(t *testing.T) {
	for _, lost := range []string{"question", "answer"} {
		t.Run(lost, func(t *testing.T) {
			c := NewClusterOf(t, 6, func(config *core.Config) { config.Shards = 4 })
			c.Run(8 * time.Second)
			asker := c.Nodes[East][0].Machine.Self().Peer
			dropped, drops := 0, false
			c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
				drops = topic == machine.TopicCall && (lost == "question" && from.Peer == asker || lost == "answer" && to == asker)
				if drops {
					dropped++
				}
			}
			c.Blocked = func(_, _ machine.Peer) bool { return drops }
			var response *pb.Response
			digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
			c.Nodes[East][0].Core.Submit("test", []*pb.Request{digest}, func(r *pb.Response) { response = r.CloneVT() })
			c.Run(time.Second)
			c.Heal()
			c.Run(30 * time.Second)
			if dropped == 0 || response.GetDigest() == nil {
				t.Errorf("%d packets were lost, and the answer is %v", dropped, response)
			}
		})
	}
}

func TestAScanThatIsUnderWayKeepsItsTime(t *testing.T) {
	const each = 500
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Converge()
	for _, n := range c.Nodes[East] {
		n.Machine.Slowness = 200 * time.Millisecond
	}
	began, answers := c.Now(), 0
	for _, n := range c.Nodes[East] {
		for i := range each {
			request := summaryOf("acme")
			request.GetSummarizeStranded().Limit = uint32(i + 1) // Equal ones would share a scan.
			n.Core.Submit("test", []*pb.Request{request}, func(r *pb.Response) {
				answers++
				if r.GetError() != nil {
					t.Errorf("after %v: %v", c.Now()-began, r)
				}
			})
		}
	}
	for answers < 3*each {
		c.Run(time.Second)
	}
	if took := c.Now() - began; took < 30*time.Second {
		t.Errorf("they took only %v, which shows nothing", took)
	}
}

// Nothing is written, so no sync shows that the disks hang.
func TestAScanThatHangsInAReadIsRefusedInSeconds(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	for i := range 50 {
		c.Must(East, Put("acme", fmt.Sprint(i), Scrambled(fmt.Sprint(i)), ""))
	}
	c.Checkpoint()
	hangs := false
	for _, n := range c.Nodes[East] {
		n.Fault = func(op errorfs.Op) error {
			if hangs && op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				n.Machine.HangWork()
			}
			return nil
		}
		c.RestartNode(East, n)
		c.Converge()
	}
	c.Checkpoint()
	hangs = true
	var answers []*pb.Response
	for _, n := range c.Nodes[East] {
		digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
		n.Core.Submit("test", []*pb.Request{digest, summaryOf("acme")}, func(r *pb.Response) {
			answers = append(answers, r)
		})
	}
	c.Run(time.Minute)
	Equal(c, "the number of answers", len(answers), 2*len(c.Nodes[East]))
	if !slices.ContainsFunc(answers, func(r *pb.Response) bool { return r.GetError() != nil }) {
		t.Error("no scan has hung")
	}
}
