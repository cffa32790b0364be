package bench

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/system/quiet"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Connect points the run at the Homeport cluster that a cluster.json describes. Unless faults are
// external, a workload that has any needs a local cluster.
func (c *Config) Connect(clusterFile string, externalFaults bool) (disconnect func(), err error) {
	layout, err := clusterfile.Read(clusterFile)
	if err != nil {
		return nil, err
	}
	if err := layout.CheckRegions(context.Background()); err != nil {
		return nil, err
	}
	c.ExternalFaults = externalFaults
	if !externalFaults {
		c.Inflict, err = openFaults(c.Workload, layout, filepath.Dir(clusterFile))
		if err != nil {
			return nil, err
		}
	}
	http, err := layout.HTTPClient()
	if err != nil {
		return nil, err
	}
	c.TwoSites, c.Meter = layout.Witness == nil, newScraper(http, serverScrapeTimeout, layout.Servers()...).meter
	tls, err := layout.TLS()
	if err != nil {
		return nil, err
	}
	target, err := client.New(client.Config{
		East: layout.Seeds(pb.East), West: layout.Seeds(pb.West), Token: layout.Token, TLS: tls, Dial: dialQuietly,
		Cluster: layout.ClusterName,
	})
	if err != nil {
		return nil, err
	}
	c.Target = target
	return func() {
		target.Close()
		http.CloseIdleConnections()
	}, nil
}

// UseGateways has the buyers of each region send everything to that region's gateway in a cluster.json, with the
// Go client or as plain HTTP.
func (c *Config) UseGateways(clusterFile string, plainHTTP bool) (disconnect func(), err error) {
	layout, err := clusterfile.Read(clusterFile)
	if err != nil {
		return nil, err
	}
	east, west := layout.Gateways[pb.East.Name()], layout.Gateways[pb.West.Name()]
	if east.HTTP == "" || west.HTTP == "" {
		return nil, fmt.Errorf(`%s must list a gateway for each region under "gateways"`, clusterFile)
	}
	tls, err := layout.TLS()
	if err != nil {
		return nil, err
	}
	if strings.HasPrefix(east.HTTP, "http://") { // as one on the same machine may be, in front of nodes with TLS
		tls = nil
	}
	http, err := layout.HTTPClient()
	if err != nil {
		return nil, err
	}
	meters := map[string]*scraper{
		east.Name: newScraper(http, gatewayScrapeTimeout, east),
		west.Name: newScraper(http, gatewayScrapeTimeout, west),
	}
	c.GatewayMeter = func(ctx context.Context) map[string]float64 {
		defer http.CloseIdleConnections()
		used := map[string]float64{}
		for name, gateway := range meters {
			used[name], _ = gateway.meter(ctx)
		}
		return used
	}
	if plainHTTP {
		ctx, disconnect := context.WithCancel(context.Background())
		rate := c.HighestRate()
		c.Buyers = httpTarget{
			pb.East: newPool(ctx, east.HTTP, layout.Token, tls, rate),
			pb.West: newPool(ctx, west.HTTP, layout.Token, tls, rate),
		}
		return disconnect, nil
	}
	buyers, err := client.New(client.Config{
		East: []string{east.GRPC}, West: []string{west.GRPC}, Token: layout.Token, TLS: tls, Dial: dialQuietly,
		Cluster: layout.ClusterName,
	})
	if err != nil {
		return nil, err
	}
	c.Buyers = buyers
	return func() { buyers.Close() }, nil
}

func dialQuietly(ctx context.Context, _ pb.Region, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return quiet.Conn(conn), err
}

// openFaults makes sure that the workload's faults can be made, before the load takes its time.
func openFaults(w *workload.Workload, layout *clusterfile.Layout, dir string) (func(workload.Event) error, error) {
	faults := slices.DeleteFunc(w.Schedule(), workload.Event.IsOrder)
	if len(faults) == 0 {
		return nil, nil
	}
	for _, e := range faults {
		if nodes := len(layout.Regions[e.Region]); e.Target() != e.Region && *e.Node >= nodes {
			return nil, fmt.Errorf("the workload would %v, but %s has %d nodes", e, e.Region, nodes)
		}
	}
	cluster, err := local.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("the workload has faults, which need a local cluster or --external-faults: %w", err)
	}
	return func(e workload.Event) error { return inflictLocally(cluster, e) }, nil
}

func inflictLocally(cluster *local.Cluster, e workload.Event) error {
	switch e.Do {
	case workload.Cut:
		return cluster.Cut()
	case workload.IsolateRegion:
		return cluster.Isolate(e.Target())
	case workload.KillRegion, workload.KillNode:
		return cluster.Kill(e.Target())
	case workload.WipeNode:
		return cluster.Wipe(e.Target())
	case workload.StartRegion, workload.StartNode:
		return cluster.Start(e.Target())
	case workload.PauseRegion, workload.PauseNode:
		return cluster.Pause(e.Target())
	case workload.ResumeRegion, workload.ResumeNode:
		return cluster.Resume(e.Target())
	}
	return cluster.Heal()
}
