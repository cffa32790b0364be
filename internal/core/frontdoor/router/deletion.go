package router

import (
	"cmp"
	"fmt"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// deletionProgress asks a deleted tenant's shard. About files, it then asks every member. Any may have had a
// replica once, and a member that is down still has its files.
func (g *gatherer) deletionProgress(actor string, request *pb.Request, reply func(*pb.Response)) {
	id, files := g.local.shardOf(request.Tenant()), request.GetDeletionQuery().GetFiles()
	g.jobs.askGroup(id, actor, request, func(response *pb.Response) {
		progress := response.GetDeletionProgress().CloneVT()
		switch {
		case progress != nil && response.Unconfirmed:
			reply(g.fence.errFenced().Response())
		case progress == nil || progress.Obstacle != "" || !files:
			reply(response)
		case files:
			query := &pb.DeletionQuery{Files: true, Earlier: progress}
			g.surveys.askAboutDeletion(id, query, func(own *pb.Response) { g.askRelatives(actor, id, 0, own, reply) })
		default:
			g.surveys.askAboutDeletion(id, &pb.DeletionQuery{Earlier: progress}, reply)
		}
	})
}

// askAboutDeletion answers with the query's progress, and the first member's obstacle.
func (v *surveys) askAboutDeletion(id uint32, query *pb.DeletionQuery, reply func(*pb.Response)) {
	topology := v.directory.Near()
	if topology == nil || len(topology.Members) == 0 {
		reply(errStarting().Response())
		return
	}
	var peers []machine.Peer
	for _, m := range topology.Members {
		peers = append(peers, m.Peer)
	}
	q := &routerpb.Question{Group: id, Body: &routerpb.Question_Deletion{Deletion: query}}
	v.askEach(peers, q, func(answers []*routerpb.Answer) {
		progress := query.Earlier.CloneVT()
		for i, a := range answers {
			own := cmp.Or(a.GetResponse().GetDeletionProgress(), &pb.DeletionProgress{Obstacle: "does not answer"})
			if own.Obstacle != "" && progress.Obstacle == "" {
				progress.Obstacle = topology.Members[i].Name + " " + own.Obstacle
			}
		}
		reply(progressResponse(progress))
	})
}

// reportDeletion says what this node still has of a tenant that its shard has deleted.
func (v *surveys) reportDeletion(id uint32, query *pb.DeletionQuery, answer func(*routerpb.Answer)) {
	if int(id) >= len(v.local.shards) {
		return
	}
	report := func(obstacle string) {
		answer(&routerpb.Answer{Response: progressResponse(&pb.DeletionProgress{Obstacle: obstacle})})
	}
	s := v.local.shards[id].Load()
	covers := func(mark []byte) bool { return s != nil && s.MarkCovers(mark, query.Earlier) }
	v.host.CheckPurged(replica.GroupID(id), covers, report)
}

func progressResponse(progress *pb.DeletionProgress) *pb.Response {
	return &pb.Response{Body: &pb.Response_DeletionProgress{DeletionProgress: progress}}
}

// auditErased is mirror.Mirror.Audit.
func (g *gatherer) auditErased(tenant string, writes uint64, done func(recorded bool)) {
	step := &pb.DeletionStep{Tenant: tenant, StrandedWrites: writes}
	request := &pb.Request{Body: &pb.Request_DeletionStep{DeletionStep: step}}
	g.jobs.askGroup(directoryGroup, g.jobs.m.Self().Name, request, func(response *pb.Response) {
		done(response.GetError() == nil)
	})
}

func describeErased(step *pb.DeletionStep) string {
	return fmt.Sprintf("%d stranded writes went with the deleted tenant %s", step.GetStrandedWrites(), step.GetTenant())
}
