package client

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
)

// An address does not say whose node is there. A rehearsal runs on copies of real disks, so its routes have the real
// nodes' addresses, and the real nodes take its tokens. So every connection begins with the node's word on which
// cluster it is of, and carries no call unless that is the client's own.

var errOtherCluster = errors.New("it is of another cluster")

// identity is the name of the one cluster that a client talks to: the Config's, or else the first that a seed gives.
type identity struct {
	mu   sync.Mutex
	name string
}

// admit judges the name that a node has given. Those of releases before 0.3.0 give none. Once the cluster has a name,
// such a node is used only if the Config lists it.
func (i *identity) admit(said string, isSeed bool) error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if isSeed {
		i.name = cmp.Or(i.name, said)
		said = cmp.Or(said, i.name)
	}
	if said != i.name {
		return fmt.Errorf("%w, %q and not %q", errOtherCluster, said, i.name)
	}
	return nil
}

// Cluster returns the name of the cluster that the client keeps to. It is empty until that is known.
func (c *Client) Cluster() string {
	c.identity.mu.Lock()
	defer c.identity.mu.Unlock()
	return c.identity.name
}
