package simulation

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checkTables checks that every replica of a shard, in both regions, comes to have the same in each shared table. Most
// of those are shown to no client, and would only give a wrong answer after some later fault.
func (r *run) checkTables() {
	for id := range r.layout().Count() {
		r.await("the agreement of all shared tables", func() error { return r.tablesAgree(id) })
	}
}

func (r *run) tablesAgree(id uint32) error {
	var firstNode string
	var first []*pb.TableDigest
	for _, region := range regions {
		compared := 0
		for _, p := range r.running(region) {
			replica := p.placedReplica(id)
			if replica == nil {
				continue
			}
			response, _ := replica.Read(&pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}})
			tables := response.GetDigest().GetTables()
			if len(tables) == 0 {
				return fmt.Errorf("%s has no digest of shard %d: %v", p.name, id, response)
			}
			if first == nil {
				firstNode, first = p.name, tables
			}
			for i, t := range tables {
				if t.Digest != first[i].Digest {
					return fmt.Errorf("table %s of shard %d differs between %s and %s", t.Table, id, firstNode, p.name)
				}
			}
			compared++
		}
		if compared == 0 {
			return fmt.Errorf("%s has no replica of shard %d", region.Name(), id)
		}
	}
	return nil
}

// placedReplica returns nil if the shard is placed on other nodes.
func (p *process) placedReplica(id uint32) *shard.Shard {
	for s := range p.core.Replicas {
		if s.ID == id && !s.MovedAway() {
			return s
		}
	}
	return nil
}
