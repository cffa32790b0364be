package local

import (
	"context"
	"errors"
	"net/http"

	"tidewell.dev/homeport/internal/clusterfile"
)

// initialize founds a cluster that has never been founded. After that, a cluster whose disks are all wiped waits for
// `homeport init`, as a real one does.
func (c *Cluster) initialize(ctx context.Context, client *http.Client, layout *clusterfile.Layout) error {
	var s state
	if err := readJSON(c.path(stateFile), &s); err != nil || !s.Unfounded {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := call(ctx, client, layout.Token, http.MethodPost, layout.Regions[east][0].HTTP+"/v1/init")
	if err != nil && !errors.Is(err, errNoSuchRoute) { // The nodes of release 0.1.0 need no order.
		return err
	}
	return c.with(func(s *state) error {
		s.Unfounded = false
		return writeJSON(c.path(stateFile), s)
	})
}
