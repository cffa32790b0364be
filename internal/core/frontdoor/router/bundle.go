package router

import (
	"os"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A prototype, to find the most that one job for many commits could gain. It charges a bundle as one write of a tenant
// of its own, so it is not fair, and only its last commit has a deadline.
var bundling = os.Getenv("BUNDLES") != ""

const mostBundled = 32

type member struct {
	request    *pb.Request
	compressed *shard.CompressedCommit
	response   *pb.Response
}

// postBundles returns the requests that are in no bundle.
func (r *Router) postBundles(
	actor string, requests []*pb.Request, posted machine.Instant, reply func(*pb.Response),
) (rest []*pb.Request) {
	members := make([]member, len(requests))
	for i, request := range requests {
		members[i].request = request
	}
	var compressing sync.WaitGroup
	for some := range slices.Chunk(members, leastPerTurn) {
		compressing.Go(func() {
			for i := range some {
				m := &some[i]
				fixExpiry(m.request, posted)
				if len(m.request.GetCommit().GetOps()) == 1 && !hasExpired(expiryOf(m.request), posted) {
					m.compressed = r.compressOnArrival(m.request)
				}
			}
		})
	}
	compressing.Wait()
	byShard := make([][]*member, len(r.local.shards))
	for i := range members {
		if m := &members[i]; m.compressed == nil {
			rest = append(rest, m.request)
		} else {
			id := r.local.shardOf(m.request.Tenant())
			byShard[id] = append(byShard[id], m)
		}
	}
	var batch []intake
	for id, all := range byShard {
		for bundle := range slices.Chunk(all, mostBundled) {
			batch = append(batch, r.bundle(actor, uint32(id), bundle, reply))
		}
	}
	r.m.Post(func() { r.takeIn(actor, batch, posted) })
	return rest
}

func (r *Router) bundle(actor string, id uint32, bundle []*member, reply func(*pb.Response)) intake {
	last := bundle[len(bundle)-1]
	respond := func(response *pb.Response) {
		r.m.Compute(func() {
			last.response = response
			for _, m := range bundle {
				if response.GetError() != nil || m.response == nil {
					m.response = errNoAnswer().Response()
				}
				m.response.Id = m.request.Id
				reply(m.response)
			}
		}, func() {})
	}
	j := clientJob(id, actor, last.request, respond)
	j.compressed, j.members = last.compressed, bundle[:len(bundle)-1]
	return intake{request: last.request, respond: respond, account: j.account, prepared: j}
}
