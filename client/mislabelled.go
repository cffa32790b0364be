package client

import (
	"cmp"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A node says which region it is of before any call is sent to it, and its word counts for more than the Config's.
// With the two lists swapped, a dead East would otherwise be shown as serving, and a vouch for East would go to West.
// So such a node is sent only the calls that mean the same in either region.

// trueRegion is the Config's label until the node has spoken.
func (n *node) trueRegion() pb.Region { return cmp.Or(n.hello.Load().GetRegion(), n.region.name) }

func (n *node) mislabelled() bool { return n.trueRegion() != n.region.name }

func (n *node) wrongFor(k *call) bool { return !k.traits.roams && n.mislabelled() }

func (n *node) errMislabelled() *pb.Error {
	return pb.Errorf(pb.Code_CODE_INVALID, "%s is listed under %s, but says that it is of %s; correct the list",
		n.address, n.region.name.Name(), n.trueRegion().Name())
}

// sentTo returns the region that the call's latest attempt went to.
func (k *call) sentTo() pb.Region {
	if k.node != nil && k.node.region == k.region {
		return k.node.trueRegion()
	}
	return k.region.name
}

// Mislabelled returns an error if an address in the [Config] has answered for the other region than the one that it is
// listed under. Reads and writes still go there, but a call about one region fails with [ErrInvalid].
func (c *Client) Mislabelled() error {
	for _, r := range c.regions {
		if r == nil {
			continue
		}
		for _, n := range r.routes.Load().nodes {
			if n.mislabelled() {
				return n.errMislabelled()
			}
		}
	}
	return nil
}
