package stories

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/operate/recovery"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Attend has an operator look at both regions' status every second, for the rest of the story. The operator gives a
// recovery where both have forgotten, and says that former machines are off if that is asked for and true. Each word
// names the histories that were seen to wait. Nothing else is said: no vouch, no failover and no choice of a fork.
// Nothing at all is said unless the faults so far call for a word (operator_need.go).
func (c *Cluster) Attend() {
	if !c.attended {
		c.attended = true
		c.attendEverySecond()
	}
}

func (c *Cluster) attendEverySecond() {
	c.After(time.Second, c.attendEverySecond)
	if c.operatorAway {
		return
	}
	ask := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	for _, region := range []pb.Region{East, West} {
		running := slices.DeleteFunc(slices.Clone(c.Nodes[region]), func(n *Node) bool {
			return n.Machine == nil || n.Machine.Dead()
		})
		if len(running) == 0 {
			continue
		}
		asked := running[int(c.Now()/time.Second)%len(running)].Core
		asked.Submit("test", []*pb.Request{ask}, func(r *pb.Response) {
			if word := c.wordFor(r.GetStatus()); word != nil && !c.FormerMachineRuns(region) && c.mayNeedWord() {
				asked.Submit("test", []*pb.Request{{Body: &pb.Request_Vouch{Vouch: word}}}, func(*pb.Response) {})
			}
		})
	}
}

// wordFor returns that operator's answer to a status, or nil.
func (c *Cluster) wordFor(status *pb.StatusResponse) *pb.VouchRequest {
	word := &pb.VouchRequest{For: "replaced", AcceptRisk: true, UnixMs: c.Today().UnixMilli()}
	for _, wait := range status.GetWaits() {
		switch wait.Code {
		case pb.WaitBothForgot:
			word.For = "recovery"
		case pb.WaitPredecessorMayRun:
			word.FormerMachinesOff = true
		default:
			continue
		}
		word.Histories = append(word.Histories, wait.History)
	}
	if len(word.Histories) == 0 {
		return nil
	}
	return word
}

// AnswerFalsely gives the same words though former machines still run, until both directories are confirmed and deal
// with each other. It is for stories of what limits the harm of that mistake.
func (c *Cluster) AnswerFalsely() {
	c.Helper()
	c.Eventually("the directories have met", func() bool {
		met := true
		for _, region := range []pb.Region{East, West} {
			if word := c.wordFor(c.Status(region)); word != nil {
				c.Do(region, &pb.Request{Body: &pb.Request_Vouch{Vouch: word}})
			}
			standing := c.Next(region).Core.Vitals().Standing
			met = met && !standing.Waiting && standing.RemoteDirectoryUp
		}
		return met
	})
}

// FormerMachinesOff returns the word that says only that.
func FormerMachinesOff() *pb.Request {
	word := Vouch("replaced")
	word.GetVouch().FormerMachinesOff = true
	return word
}

// FormerMachineRuns reports whether the region has a process on a machine that is no longer one of its nodes.
func (c *Cluster) FormerMachineRuns(region pb.Region) bool {
	return slices.ContainsFunc(c.Started, func(m *sim.Machine) bool {
		inUse := slices.ContainsFunc(c.Nodes[region], func(n *Node) bool { return n.Machine == m })
		return m.Self().Site.Region() == region && !m.Dead() && !inUse
	})
}

// RecoverWithout powers the former machines off, says so, and demands that acme is then written above an epoch.
func (c *Cluster) RecoverWithout(former []*Node, epoch uint64) {
	c.Helper()
	for _, n := range former {
		n.Kill()
	}
	c.Heal()
	c.Recover()
	c.Converge()
	Equal(c, "that the epoch has risen", c.EpochOfAWrite(East, "acme") > epoch, true)
}

func InitRequest() *pb.Request { return &pb.Request{Body: &pb.Request_Init{Init: &pb.InitRequest{}}} }

// Initialize does as `homeport init`, but does not wait for writes.
func (c *Cluster) Initialize() {
	c.Helper()
	c.Eventually("the cluster is founded", func() bool { return c.DoAt(c.Nodes[East][0], InitRequest()).GetInit() != nil })
}

// InitializeSoon lets no time pass. It repeats the order at West's first node until the cluster is founded, or that dies.
func (c *Cluster) InitializeSoon() {
	process, node := c.Nodes[West][0].Machine, c.Nodes[West][0].Core
	var try func()
	try = func() {
		if process.Dead() {
			return
		}
		node.Submit("test", []*pb.Request{InitRequest()}, func(r *pb.Response) {
			if r.GetError() != nil {
				c.After(100*time.Millisecond, try)
			}
		})
	}
	try()
}

// Statuses asks the first running node of each region, as an operator who reaches both sides of any cut.
func (c *Cluster) Statuses() recovery.Statuses {
	statuses := recovery.Statuses{}
	ask := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: true}}}
	for _, region := range []pb.Region{East, West} {
		i := slices.IndexFunc(c.Nodes[region], func(n *Node) bool { return !n.Machine.Dead() })
		if i < 0 {
			continue
		}
		var status *pb.StatusResponse
		c.Nodes[region][i].Core.Submit("test", []*pb.Request{ask}, func(r *pb.Response) { status = r.GetStatus().CloneVT() })
		if c.RunUntil(2*time.Second, func() bool { return status != nil }) {
			statuses[region] = status
		}
	}
	return statuses
}

// WaitsFor reports whether the region lists such a wait, with an alarm that names the command which ends it.
func (c *Cluster) WaitsFor(region pb.Region, code string) bool {
	return listsWait(c.Status(region), code)
}

// Today is the date by the operator's calendar, which is right unless it has stopped.
func (c *Cluster) Today() time.Time { return cmp.Or(c.StoppedDate, RightCalendar.Add(c.Now())) }

// Recover demands that one run of `homeport recover` succeeds, and returns what its words assumed. It says nothing
// to a cluster that recovers by itself. It takes over from a region whose nodes are all dead or frozen.
func (c *Cluster) Recover() []recovery.Assumption {
	c.Helper()
	return c.RecoverKeeping(0)
}

// RecoverKeeping is the same with --keep.
func (c *Cluster) RecoverKeeping(keep pb.Region) []recovery.Assumption {
	c.Helper()
	assumed, err := c.RunRecover(keep)
	c.demandRecovered(assumed, err)
	return assumed
}

// RecoverByStarting demands that one run asks for each of these dead nodes of East by name, and succeeds. The operator
// starts each on an empty disk when it is asked for.
func (c *Cluster) RecoverByStarting(dead ...*Node) {
	c.Helper()
	c.RecoverAsTold(func(wait *pb.Wait) {
		if i := slices.IndexFunc(dead, func(n *Node) bool { return strings.Contains(wait.Detail, n.Name) }); i >= 0 {
			c.StartNode(East, dead[i], memfs.NewCrashable())
			dead = slices.Delete(dead, i, i+1)
		}
	})
	Equal(c, "the nodes that were never asked for", len(dead), 0)
}

// RecoverAsTold demands that one run succeeds, while the operator sees to each node that it asks for.
func (c *Cluster) RecoverAsTold(seeTo func(*pb.Wait)) {
	c.Helper()
	c.demandRecovered(c.runRecover(0, seeTo))
}

func (c *Cluster) demandRecovered(assumed []recovery.Assumption, err error) {
	c.Helper()
	if err != nil {
		c.Fatalf("the cluster did not recover, after assuming %q: %v: %v", assumed, err, c.Statuses())
	}
}

// RunRecover is one run of the command, by an operator who agrees to the first plan that has lasted.
func (c *Cluster) RunRecover(keep pb.Region) ([]recovery.Assumption, error) {
	return c.runRecover(keep, func(*pb.Wait) {})
}

// runRecover tells the operator of each wait for a node, as often as it is seen.
func (c *Cluster) runRecover(keep pb.Region, tell func(*pb.Wait)) (assumed []recovery.Assumption, _ error) {
	began, options := c.Now(), recovery.Options{Date: c.Today(), Keep: keep}
	run := recovery.Begin(options, func(recovery.Plan) error { return nil })
	for ; c.Now()-began < 2*time.Minute; c.Run(500 * time.Millisecond) {
		statuses := c.Statuses()
		step, done, err := run.Next(statuses, c.Now()-began)
		if done || err != nil {
			return assumed, err
		}
		for _, wait := range run.NodesNeeded(statuses, c.Now()-began) {
			tell(wait)
		}
		if step == nil {
			continue
		}
		assumed = append(assumed, step.Assumes...)
		for _, order := range step.Orders {
			i := slices.IndexFunc(c.Nodes[order.Region], func(n *Node) bool { return !n.Machine.Dead() })
			answer := c.DoAt(c.Nodes[order.Region][i], order.Request)
			c.Logf("%v recover: %s: %v", c.Now(), step.Does, answer)
		}
	}
	return assumed, errors.New("some tenants are not writable after two minutes")
}

func listsWait(status *pb.StatusResponse, code string) bool {
	listed := slices.ContainsFunc(status.GetWaits(), func(w *pb.Wait) bool { return w.Code == code })
	return listed && slices.ContainsFunc(status.GetAlarms(), func(alarm string) bool {
		return strings.HasPrefix(alarm, code+": ") && strings.Contains(alarm, "run `homeport ")
	})
}
