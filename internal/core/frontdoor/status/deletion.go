package status

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DeletionProgress asks a deleted tenant's shard. About files, it then asks every member. Any may have had a
// replica once, and a member that is down still has its files.
func (r *Region) DeletionProgress(actor string, request *pb.Request, reply func(*pb.Response)) {
	id, files := r.shardOf(request.Tenant()), request.GetDeletionQuery().GetFiles()
	r.Router.AskGroup(id, actor, request, func(response *pb.Response) {
		progress := response.GetDeletionProgress().CloneVT()
		switch {
		case progress != nil && response.Unconfirmed:
			reply(r.Fence.ErrFenced().Response())
		case progress == nil || progress.Obstacle != "" || !files:
			reply(response)
		default:
			r.askAboutDeletion(id, &pb.DeletionQuery{Earlier: progress}, reply)
		}
	})
}

// askAboutDeletion answers with the query's progress, and the first member's obstacle.
func (r *Region) askAboutDeletion(id uint32, query *pb.DeletionQuery, reply func(*pb.Response)) {
	topology := r.Directory.Near()
	if topology == nil || len(topology.Members) == 0 {
		reply(ErrStarting().Response())
		return
	}
	var peers []machine.Peer
	for _, m := range topology.Members {
		peers = append(peers, m.Peer)
	}
	q := &routerpb.Question{Group: id, Body: &routerpb.Question_Deletion{Deletion: query}}
	r.askEach(peers, q, func(answers []*routerpb.Answer) {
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

// ReportDeletion says what this node still has of a tenant that its shard has deleted.
func (r *Region) ReportDeletion(id uint32, query *pb.DeletionQuery, answer func(*routerpb.Answer)) {
	if int(id) >= r.Shards {
		return
	}
	report := func(obstacle string) {
		answer(&routerpb.Answer{Response: progressResponse(&pb.DeletionProgress{Obstacle: obstacle})})
	}
	s := r.Router.Replica(id)
	covers := func(ticket []byte) bool { return s != nil && s.PurgeCovers(ticket, query.Earlier) }
	r.host.CheckPurged(replica.GroupID(id), covers, report)
}

func progressResponse(progress *pb.DeletionProgress) *pb.Response {
	return &pb.Response{Body: &pb.Response_DeletionProgress{DeletionProgress: progress}}
}

// AuditErased is mirror.Mirror.Audit.
func (r *Region) AuditErased(tenant string, writes uint64, done func(recorded bool)) {
	step := &pb.DeletionStep{Tenant: tenant, StrandedWrites: writes}
	request := &pb.Request{Body: &pb.Request_DeletionStep{DeletionStep: step}}
	r.Router.AskGroup(directoryGroup, r.m.Self().Name, request, func(response *pb.Response) {
		done(response.GetError() == nil)
	})
}
