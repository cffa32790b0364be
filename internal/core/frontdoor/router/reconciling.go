package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// replayCost is that of one item of a bulk replay, which reads more than a write does, and stores the item again.
	replayCost = 2
	// mostStepItems keeps an idle node's step short, since a client may arrive just after it has begun.
	mostStepItems = 256
)

// admitReplayStep proposes a step of a bulk replay when there is capacity to spare, so that it yields to clients.
func (w *writer) admitReplayStep(j *job, s *shard.Shard) {
	turns := w.admission.Spare
	turns.Await(func() {
		if !j.answered() && w.mayReplay(j, s) {
			cost := min(turns.Room(), replayCost*mostStepItems)
			j.stepItems = uint32(cost / replayCost)
			turns.Begin(cost)
			w.propose(j, s, func(result shard.Result) {
				turns.Applied(cost, result.Took)
				turns.End(cost)
			})
		}
	})
}

// mayReplay is to such a step what mayPropose is to every proposal.
func (w *writer) mayReplay(j *job, s *shard.Shard) bool {
	switch {
	case s.LacksMoreThanDictionaries(): // The step names no items, and a lost one would hold every replica.
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_CONFLICT,
			"some of its data is damaged; replay its writes by their ids, or try again once the alarm has ended"))
	case !s.ShardState().LedgerComplete() && w.lease.Standing().LinkUp: // Items would be filed behind the steps.
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"%s has yet to hand over all its stranded writes", w.region.Other().Name()))
	default:
		return w.mayPropose(j, s)
	}
	return false
}

func (w *writer) replayStep(j *job) *shardpb.Command {
	replay := &shardpb.ReplayClean{
		Step: j.GetRequest().GetReplayStep(), Actor: j.Actor, Items: j.stepItems,
		MayAwaitDelivery: w.lease.Standing().LinkUp,
	}
	return &shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: replay}}
}

// summarizeStranded answers with a page of summaries. It first asks whether some replica has rescued writes to file,
// so that a page which is called complete has those that were filed by then.
func (g *gatherer) summarizeStranded(actor string, request *pb.Request, reply func(*pb.Response)) {
	read := func(rescuing bool) { g.readSummaries(actor, request, !rescuing && g.fence.ledgerSettled(), reply) }
	g.askIfRescuing(request.Tenant(), read)
}

// askIfRescuing asks the replicas of a tenant's shard, or all if the name is empty.
func (g *gatherer) askIfRescuing(tenant string, done func(rescuing bool)) {
	if tenant != "" {
		g.surveys.rescuing(g.local.shardOf(tenant), done)
	} else {
		g.surveys.survey(func(s *survey) { done(len(s.rescuing)+len(s.keeping) > 0) })
	}
}

func (g *gatherer) readSummaries(actor string, request *pb.Request, complete bool, reply func(*pb.Response)) {
	q := request.GetSummarizeStranded()
	p := &paging[*pb.StrandedSummary]{
		gatherer: g, actor: actor, reply: reply,
		ask: func(cursor string, limit uint32) *pb.Request {
			page := &pb.SummarizeStrandedRequest{Tenant: q.Tenant, Cursor: cursor, Limit: limit}
			return &pb.Request{Scope: request.Scope, Body: &pb.Request_SummarizeStranded{SummarizeStranded: page}}
		},
		unwrap: func(response *pb.Response) ([]*pb.StrandedSummary, string) {
			page := response.GetSummarizeStranded()
			complete = complete && page.GetComplete() && !response.Unconfirmed
			return page.GetItems(), page.GetNext()
		},
		wrap: func(items []*pb.StrandedSummary, next string) *pb.Response {
			page := &pb.SummarizeStrandedResponse{Items: items, Next: next, Complete: complete}
			return &pb.Response{Body: &pb.Response_SummarizeStranded{SummarizeStranded: page}}
		},
	}
	p.startFor(q.Tenant, q.Cursor, q.Limit)
}
