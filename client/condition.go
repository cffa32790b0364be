package client

import (
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// condition is what a whole region is good for just now. It decides where a call goes first, so
// that a region in trouble does not have to refuse every call before the other may answer it.
//
// A region becomes unfit as soon as none of its nodes answers, but only its own word, in an answer
// about routes, makes it fit again. An open connection is not enough: a region that has just
// restarted accepts connections long before it can answer a read.
type condition int32

const (
	fit        condition = iota
	catchingUp           // it takes writes, but would only pass reads on to the other region
	unfit                // it does not answer, or has no lease
)

func conditionOf(routes Result) condition {
	switch {
	case routes.Unconfirmed:
		return unfit
	case routes.Response.GetRoutes().GetCatchingUp():
		return catchingUp
	}
	return fit
}

func (r *region) condition() condition { return condition(r.state.Load()) }

// suits reports whether the region is likely to serve the call by itself.
func (r *region) suits(k *call) bool {
	if k.traits.writes {
		return !r.fails(k)
	}
	return r.condition() == fit && !r.troubledFor(k) || k.traits.diagnostic
}

// noteUnreachable records that no node of the region answers.
func (r *region) noteUnreachable() {
	if r.condition() != unfit {
		r.state.Store(int32(unfit))
		r.invalidateRoutes()
	}
}

// followRoutes keeps the region's routes and condition current, until the client is closed.
func (r *region) followRoutes() {
	ctx, view := r.cluster.ctx, &Client{cluster: r.cluster, pin: r.name}
	request := &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}
	for ctx.Err() == nil {
		question := Call{Request: request, Token: r.cluster.borrowedToken()}
		result, err := view.do(ctx, question)
		if err == nil && conditionOf(result) > r.condition() {
			// One node that has restarted, or is cut off from its peers, should not empty its region.
			result, err = view.do(ctx, question)
		}
		if err == nil {
			r.adopt(result.Response.GetRoutes())
			r.direct.Store(!result.Response.GetRoutes().GetViaGateway())
			r.state.Store(int32(conditionOf(result)))
		}
		if question.Token != "" && (Code(err) == pb.Code_CODE_UNAUTHENTICATED || Code(err) == pb.Code_CODE_OVERLOADED) {
			r.cluster.loan.token.Store(nil)
		}
		sleep(ctx, routesGap)
		if r.condition() == fit {
			r.awaitStaleRoutes(ctx)
		}
	}
}
