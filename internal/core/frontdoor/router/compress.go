package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A commit's documents are compressed before it is proposed, and the loop is spared that wherever it can be.
//
//   - A small commit that a client brings to its leader is compressed by the goroutine that brought it.
//   - A large commit is compressed by a worker, and only once it is admitted, so that a flood which is shed costs little.
//   - A small commit from another node is compressed on the loop, since waking a worker would cost more.
//   - Any commit whose tenant's dictionary is not in memory is compressed by a worker.
const (
	mostCompressedOnArrival = 16 << 10
	// The loop never compresses a large document, because it could have to wait for an encoder that workers hold.
	mostCompressedOnLoop = compression.LargeBytes - 1
)

// compressOnArrival returns nil unless the request is a small commit that this node expects to propose.
// It runs off the loop.
func (r *Router) compressOnArrival(request *pb.Request) *shard.CompressedCommit {
	commit := request.GetCommit()
	if commit == nil || request.Far || commit.SizeVT() > mostCompressedOnArrival {
		return nil
	}
	s := r.local.shards[r.local.shardOf(commit.Tenant)].Load()
	if s == nil || !s.Takes(commit.Tenant) {
		return nil
	}
	return s.CompressAtOnce(commit)
}

// compress sees that an admitted commit is compressed, and reports whether it is now. If not, it calls done once it is.
func (w *writer) compress(j *job, s *shard.Shard, done func()) bool {
	commit := j.GetRequest().GetCommit()
	if commit != nil && j.compressed == nil && commit.SizeVT() <= mostCompressedOnLoop {
		j.compressed = s.CompressAtOnce(commit)
	}
	if commit == nil || j.compressed != nil {
		return true
	}
	var compressed *shard.CompressedCommit
	w.m.Go(func() { compressed = s.Compress(commit) }, func() {
		if !j.answered() {
			j.compressed = compressed
		}
		done()
	})
	return false
}
