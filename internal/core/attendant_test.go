package core_test

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// attend has an operator look at both regions' status every second, for the rest of the story. The operator gives a
// recovery where both have forgotten, and says that former machines are off if that is asked for and true. Each word
// names the histories that were seen to wait. Nothing else is said: no vouch, no failover and no choice of a fork.
func (c *cluster) attend() {
	if !c.attended {
		c.attended = true
		c.attendEverySecond()
	}
}

func (c *cluster) attendEverySecond() {
	c.After(time.Second, c.attendEverySecond)
	ask := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	for _, region := range []pb.Region{east, west} {
		running := slices.DeleteFunc(slices.Clone(c.nodes[region]), func(n *node) bool {
			return n.machine == nil || n.machine.Dead()
		})
		if len(running) == 0 {
			continue
		}
		asked := running[int(c.Now()/time.Second)%len(running)].core
		asked.Submit("test", []*pb.Request{ask}, func(r *pb.Response) {
			if word := c.wordFor(r.GetStatus()); word != nil && !c.formerMachineRuns(region) {
				asked.Submit("test", []*pb.Request{{Body: &pb.Request_Vouch{Vouch: word}}}, func(*pb.Response) {})
			}
		})
	}
}

// wordFor returns that operator's answer to a status, or nil.
func (c *cluster) wordFor(status *pb.StatusResponse) *pb.VouchRequest {
	word := &pb.VouchRequest{For: "replaced", AcceptRisk: true, UnixMs: c.today().UnixMilli()}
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

// answerFalsely gives the same words though former machines still run, until both directories are confirmed and deal
// with each other. It is for stories of what limits the harm of that mistake.
func (c *cluster) answerFalsely() {
	c.Helper()
	c.eventually("the directories have met", func() bool {
		met := true
		for _, region := range []pb.Region{east, west} {
			if word := c.wordFor(c.status(region)); word != nil {
				c.do(region, &pb.Request{Body: &pb.Request_Vouch{Vouch: word}})
			}
			standing := c.next(region).core.Vitals().Standing
			met = met && !standing.Waiting && standing.RemoteDirectoryUp
		}
		return met
	})
}

// formerMachinesOff returns the word that says only that.
func formerMachinesOff() *pb.Request {
	word := vouch("replaced")
	word.GetVouch().FormerMachinesOff = true
	return word
}

// formerMachineRuns reports whether the region has a process on a machine that is no longer one of its nodes.
func (c *cluster) formerMachineRuns(region pb.Region) bool {
	return slices.ContainsFunc(c.started, func(m *sim.Machine) bool {
		inUse := slices.ContainsFunc(c.nodes[region], func(n *node) bool { return n.machine == m })
		return m.Self().Site.Region() == region && !m.Dead() && !inUse
	})
}

// recoverWithout powers the former machines off, says so, and demands that acme is then written above an epoch.
func (c *cluster) recoverWithout(former []*node, epoch uint64) {
	c.Helper()
	for _, n := range former {
		n.kill()
	}
	c.heal()
	c.recover()
	c.converge()
	equal(c, "that the epoch has risen", c.epochOfAWrite(east, "acme") > epoch, true)
}
