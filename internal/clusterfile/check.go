package clusterfile

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// check refuses lists of which a part would be ignored, or that contradict each other.
func (l *Layout) check() error {
	if len(l.Nodes()) == 0 {
		return errors.New(`lists no node under "regions", in "east" or "west"`)
	}
	for name := range l.byRegion() {
		if name != pb.East.Name() && name != pb.West.Name() {
			return fmt.Errorf(`has a region %q, which is neither "east" nor "west"`, name)
		}
	}
	west := l.Seeds(pb.West)
	for _, address := range l.Seeds(pb.East) {
		if address != "" && slices.Contains(west, address) {
			return fmt.Errorf("lists %s under both regions", address)
		}
	}
	return nil
}

// byRegion returns each region's nodes and its gateway.
func (l *Layout) byRegion() map[string][]Node {
	all := maps.Clone(l.Regions)
	for region, gateway := range l.Gateways {
		all[region] = append(slices.Clone(all[region]), gateway)
	}
	return all
}

// CheckRegions returns an error if some process that answers over HTTP is listed under the wrong region.
// The Go client checks for itself, so this is for the tools that use HTTP.
func (l *Layout) CheckRegions(ctx context.Context) error {
	client, err := l.HTTPClient()
	if err != nil {
		return err
	}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var asking errgroup.Group
	for listed, nodes := range l.byRegion() {
		for _, n := range nodes {
			asking.Go(func() error {
				if said := n.askRegion(ctx, client); said != "" && said != listed {
					return fmt.Errorf("%s is listed under %s, but says that it is of %s", n.HTTP, listed, said)
				}
				return nil
			})
		}
	}
	return asking.Wait()
}

// askRegion returns "" if the process does not answer.
func (n Node) askRegion(ctx context.Context, client *http.Client) string {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTP+"/healthz", nil)
	if err != nil {
		return ""
	}
	answer, err := client.Do(request)
	if err != nil {
		return ""
	}
	defer answer.Body.Close()
	return answer.Header.Get("Homeport-Region")
}
