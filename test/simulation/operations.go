package simulation

import (
	"fmt"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// follow records how an accepted operation ends. It looks inside the directory's replicas, which hold only what is committed, and
// sends nothing: a request would draw on the world's randomness, and change the course of every kept seed.
func (c *clients) follow(region pb.Region, accepted *pb.Operation) {
	const lookEvery = 20 * time.Millisecond
	for _, p := range c.r.running(region) {
		if o := p.core.Operation(accepted.Id); o.GetStartedUnixMs() == accepted.StartedUnixMs && o.GetState() != "running" {
			now := c.r.world.Now()
			c.record(&history.Call{
				Start: now, End: now, Region: region, Node: p.label,
				Request:  &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: accepted.Id}}},
				Response: &pb.Response{Body: &pb.Response_Operation{Operation: o}},
			})
			return
		}
	}
	c.r.world.After(lookEvery, func() { c.follow(region, accepted) })
}

type acceptedOperation struct {
	region pb.Region
	*pb.Operation
}

// allEnded demands that no operation still runs. One that was lost with its directory's disks is not found.
func (c *clients) allEnded() error {
	for _, accepted := range c.accepted {
		for _, p := range c.r.running(accepted.region) {
			if o := p.core.Operation(accepted.Id); o.GetState() == "running" {
				return fmt.Errorf("%s has %v", p.name, o)
			}
		}
	}
	return nil
}
