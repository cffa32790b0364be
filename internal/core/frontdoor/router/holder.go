package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// snapshotHopTimeout allows for a page whose thousands of records are each read from the disk.
const snapshotHopTimeout = 5 * time.Second

// holderOf returns the other node of this region that holds the moment at which a client's job reads, or nil. No other
// replica is asked for as long as that one is up, since it could only have the reader begin again.
func (r *relay) holderOf(j *job) *directory.Member {
	moment, self := j.GetRequest().Moment(), r.m.Self()
	if moment.Region != self.Site.Region() || moment.Holder == self.Name || j.source != client {
		return nil
	}
	return holderIn(r.directory.Near(), j.Group, moment)
}

// holderIn returns nil unless a region has the moment's holder, up and with a replica of the shard.
func holderIn(topology *directory.Topology, group uint32, moment pb.Moment) *directory.Member {
	if topology == nil {
		return nil
	}
	for _, replica := range topology.Shards[group] {
		if m := &topology.Members[replica]; m.Name == moment.Holder && !m.Down {
			return m
		}
	}
	return nil
}

// The first page of a list's snapshot may have come from the other region: it was passed on to the owner, or the
// caller has changed regions since. Its later pages follow it there.

// remoteHolder returns the node of the other region that holds the moment of a job's list, or nil.
func (r *remoteReads) remoteHolder(j *job) *directory.Member {
	if moment := j.GetRequest().Moment(); moment.Region == r.region.Other() {
		return holderIn(r.directory.Remote(), j.Group, moment)
	}
	return nil
}

// askHolder passes a page on to such a node, and reports whether it did. Failing that, this region can give the page
// only if the tenant has not been written since.
func (r *remoteReads) askHolder(j *job) bool {
	if !j.GetRequest().Traits().Has(pb.AtMoment) || r.remoteHolder(j) == nil {
		return false
	}
	return r.askRemote(j, errNotHere(j), nil)
}

// holdsMoment reports whether a job is a page of a snapshot that this node began. That need not be the owner's.
func (r *remoteReads) holdsMoment(j *job) bool {
	moment := j.GetRequest().Moment()
	return moment.Region == r.region && moment.Holder == r.m.Self().Name
}
