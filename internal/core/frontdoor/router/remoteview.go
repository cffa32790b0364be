package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// remoteViewWait allows for a round trip and for two surveys that each wait out a dead node.
const remoteViewWait = 2 * time.Second

// nextNodeAfter is several round trips, and yet leaves time to ask three nodes within a read's default wait of a second.
const nextNodeAfter = 300 * time.Millisecond

// remoteView shows an operator the other region, and asks it about strange tokens. No order travels this
// way: so a question that TCP delivers long after a cut does no harm, and needs no expiry.
type remoteView struct {
	m         machine.Machine
	region    pb.Region
	directory *directory.Service
	lease     lease.Holder

	jobs *dispatcher

	// The feed's questions take the line of reads, on which a large answer holds up neither reports nor writes.
	line, reads *line
	// turn picks the holder of the remote directory to ask. It stays with one that answers, which keeps
	// the connections few.
	turn int
}

func (v *remoteView) askOtherRegion(actor string, request *pb.Request, reply func(*pb.Response)) {
	if request.MayAskFar() {
		v.askAnyHolder(actor, request, reply)
		return
	}
	v.ask(v.turn, actor, request, reply)
}

// askAnyHolder replies with the first response of any node, or with the last failure. A caller waits for less time than
// it takes to give up on a node that is down, so each holder of the remote directory is asked as soon as the one before
// it is slow.
func (v *remoteView) askAnyHolder(actor string, request *pb.Request, reply func(*pb.Response)) {
	first, holders, failed, replied := v.turn, 1, 0, false
	if topology := v.directory.Remote(); topology != nil {
		holders = max(len(topology.Directory), 1)
	}
	var askFrom func(turn int)
	askFrom = func(turn int) {
		if replied || turn == first+holders {
			return
		}
		v.ask(turn, actor, request, func(response *pb.Response) {
			if response.GetError().GetCode() != pb.Code_CODE_UNAVAILABLE {
				v.turn = max(v.turn, turn)
			} else if failed++; failed < holders && v.lease.Standing().LinkUp {
				return
			}
			if !replied {
				replied = true
				reply(response)
			}
		})
		v.m.After(nextNodeAfter, func() { askFrom(turn + 1) })
	}
	askFrom(first)
}

func (v *remoteView) ask(turn int, actor string, request *pb.Request, reply func(*pb.Response)) {
	there := v.region.Other().Name()
	unreachable := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s does not answer over the link; ask one of its own nodes", there).Response()
	topology := v.directory.Remote()
	if topology == nil || len(topology.Directory) == 0 || !v.lease.Standing().LinkUp {
		reply(unreachable)
		return
	}
	to := topology.Members[topology.Directory[turn%len(topology.Directory)]]
	q := &readQuestion{
		Question: &routerpb.Question{Actor: actor, Body: &routerpb.Question_Request{Request: request}},
		line:     v.line, to: to.Peer, deadline: v.m.Now().Add(remoteViewWait),
		patience: remoteTimeout, heard: func(*routerpb.Answer) {},
	}
	if request.GetShardChanges() != nil && v.jobs.wantsReports() {
		q.line, q.WantsReports = v.reads, true
	}
	q.askInTurn(v.m, quota.AccountFor(actor, request), func(a *routerpb.Answer) {
		response := a.GetResponse()
		if response == nil {
			v.turn, response = max(v.turn, turn+1), unreachable
		}
		reply(response)
	})
}
