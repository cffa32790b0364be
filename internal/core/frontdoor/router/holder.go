package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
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
	topology := r.directory.Near()
	if topology == nil {
		return nil
	}
	for _, replica := range topology.Replicas(j.Group) {
		if m := &topology.Members[replica]; m.Name == moment.Holder && !m.Down {
			return m
		}
	}
	return nil
}
