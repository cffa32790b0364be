package local

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
)

// AddNode launches one more node of a region. It joins when the region is told to add it.
func (c *Cluster) AddNode(region string) (clusterfile.Node, error) {
	added, err := c.launchMore(region, 1)
	if err != nil {
		return clusterfile.Node{}, err
	}
	return added[0], nil
}

// Grow launches more nodes of a region, and returns once they are members. Shards then move to them.
func (c *Cluster) Grow(ctx context.Context, region string, nodes int) ([]clusterfile.Node, error) {
	added, err := c.launchMore(region, nodes)
	if err != nil {
		return nil, err
	}
	layout, err := c.Layout()
	if err != nil {
		return nil, err
	}
	client, err := layout.HTTPClient()
	if err != nil {
		return nil, err
	}
	defer client.CloseIdleConnections()
	// All are running before the first is admitted, so that the region plans for them together.
	for _, n := range added {
		err = errors.Join(err, c.insist(ctx, client, layout, n, http.MethodGet, "/v1/nodes"))
	}
	for _, n := range added {
		if err == nil {
			err = c.insist(ctx, client, layout, n, http.MethodPost, "/v1/nodes/"+n.Name+"/add")
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nOnce that is mended, admit the new nodes with `homeport node add`", err)
	}
	return added, nil
}

// insist repeats a call to a new node until it succeeds.
func (c *Cluster) insist(
	ctx context.Context, client *http.Client, layout *clusterfile.Layout, n clusterfile.Node, method, path string,
) error {
	ctx, cancel := context.WithTimeout(ctx, servingTimeout)
	defer cancel()
	for ; c.Running(n.Name); time.Sleep(50 * time.Millisecond) {
		_, err := call(ctx, client, layout.Token, method, n.HTTP+path)
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
	return fmt.Errorf("%s has stopped; %s ends with:\n%s", n.Name, c.LogPath(n.Name), c.LogTail(n.Name, 20))
}

func (c *Cluster) launchMore(region string, nodes int) (added []clusterfile.Node, err error) {
	if _, err := otherRegion(region); err != nil {
		return nil, err
	}
	err = c.with(func(s *state) error {
		had := len(s.region(region))
		switch {
		case nodes < 1:
			return fmt.Errorf("the number of nodes to add must be at least 1, not %d", nodes)
		case nodes > MostNodes-had:
			return fmt.Errorf("%s has %d nodes, and there are no ports for more than %d", region, had, MostNodes)
		case !c.Running(linkName):
			return c.errDown()
		}
		s.Added = map[string]int{east: s.Added[east], west: s.Added[west]}
		s.Added[region] += nodes
		if err := s.reservePorts(); err != nil {
			return err
		}
		members := s.region(region)[had:]
		if err := checkPortsOf(members); err != nil {
			return err
		}
		if err := errors.Join(c.issueMissing(s), c.rewire(s)); err != nil {
			return err
		}
		err := c.launchMembers(s, members)
		for _, m := range members {
			added = append(added, c.describe(s, m))
		}
		return err
	})
	return added, err
}
