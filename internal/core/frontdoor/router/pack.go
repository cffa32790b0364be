package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A commit's documents are compressed before it is proposed, and the loop is spared that wherever it can be.
//
//   - A small commit that a client brings to its leader is packed by the goroutine that brought it.
//   - A large commit is packed by a worker, and only once it is admitted, so that a flood which is shed costs little.
//   - A small commit from another node is packed on the loop, since waking a worker would cost more,
//     unless the dictionary must first be read.
const (
	mostPackedOnArrival = 16 << 10
	// The loop never packs a large document, because it could have to wait for an encoder that workers hold.
	mostPackedOnLoop = compression.LargeBytes - 1
)

// arrival is a client's request on its way to the loop.
type arrival struct {
	request *pb.Request
	packed  *shard.PackedCommit // or nil
}

// arrive runs off the loop.
func (r *Router) arrive(request *pb.Request) arrival {
	a := arrival{request: request}
	if commit := request.GetCommit(); commit != nil && !request.Far && commit.SizeVT() <= mostPackedOnArrival {
		if s := r.local.shards[r.local.shardOf(commit.Tenant)].Load(); s != nil && s.Takes(commit.Tenant) {
			a.packed = s.Pack(commit)
		}
	}
	return a
}

// pack sees that an admitted commit is packed, and reports whether it is now. If not, it calls done once it is.
func (w *writer) pack(j *job, s *shard.Shard, done func()) bool {
	commit := j.GetRequest().GetCommit()
	switch {
	case commit == nil || j.packed != nil:
	case commit.SizeVT() <= mostPackedOnLoop && s.PacksFromMemory():
		j.packed = s.Pack(commit)
	default:
		var packed *shard.PackedCommit
		w.m.Go(func() { packed = s.Pack(commit) }, func() {
			if !j.answered() {
				j.packed = packed
			}
			done()
		})
		return false
	}
	return true
}
