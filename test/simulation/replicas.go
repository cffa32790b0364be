package simulation

import (
	"bytes"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkDivergence checks that no replica has diverged. One that had would soon be rebuilt, and the end of the run would
// show nothing. The nodes' own checksums cover all that entries write, the logs included, and this adds the state.
func (r *run) checkDivergence() {
	type place struct {
		region                      pb.Region
		shard                       uint32
		history, incarnation, index uint64
	}
	states := map[place][]byte{}
	for _, p := range r.processes {
		if p.core == nil || p.machine.Failure != nil || len(r.errs) > 0 {
			continue
		}
		if p.core.DirectoryDoubted() {
			r.failf("the checksum of the directory on %s is not its leader's", p.label)
		}
		for s := range p.core.Replicas {
			if s.Doubted() {
				r.failf("the checksum of shard %d on %s is not its leader's", s.ID, p.label)
			}
			if !s.Status().Ready {
				continue
			}
			at := place{p.region(), s.ID, s.History(), s.ShardState().Incarnation, s.AppliedIndex()}
			state := codec.Encode(s.State())
			if other, seen := states[at]; seen && !bytes.Equal(other, state) {
				r.failf("the state of shard %d on %s is not another replica's, at index %d", s.ID, p.label, at.index)
			}
			states[at] = state
		}
	}
}

// tenantCacheOf lets one node of each region cache every tenant, even where the others cannot.
func (r *run) tenantCacheOf(p *process) int {
	if strings.HasSuffix(p.name, "-2") {
		return 0
	}
	return r.tenantCacheBytes
}
