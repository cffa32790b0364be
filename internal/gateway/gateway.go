// Package gateway is a process that serves a node's API and holds no data. It gives callers in any language what the
// Go client gives a Go program, and it makes the requests of many quiet processes reach the nodes in full batches.
//
// It is a node's own server (package api) in front of the Go client. Its invariants:
//
//   - It has no secret and decides no caller's rights. Each request goes to a node with its caller's token, and is
//     judged there.
//   - Only requests with a token that a node has accepted reach the connections that its callers share, apart from a
//     bounded number of questions about new tokens.
//   - It keeps nothing that must outlive it. To kill it fails the requests under way, with outcomes unknown, and
//     nothing else.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine/process"
	"tidewell.dev/homeport/internal/node/api"
	"tidewell.dev/homeport/internal/system/clock"
	"tidewell.dev/homeport/internal/system/logqueue"
	"tidewell.dev/homeport/internal/system/memory"
	"tidewell.dev/homeport/internal/system/quiet"
	"tidewell.dev/homeport/internal/system/threads"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Config is a gateway's settings. Errors name each by its flag.
type Config struct {
	// Cluster is the path of a cluster.json. Its token is not used, and may be left out.
	Cluster string
	Region  string
	// HTTP and GRPC are the addresses to listen on.
	HTTP, GRPC string
	// Certs is a folder with the certificate that callers are shown. Without it they are served in plain text.
	Certs    string
	Insecure bool
	// Proxy, if set, is an HTTP CONNECT proxy through which the other region is reached.
	Proxy  string
	Memory memory.Bytes
}

// drainTime lets a gateway that is stopping see a held write through its takeover.
const drainTime = limits.GatewayHold + time.Second

// leastThreads go on serving while the kernel has given one of them a wait behind the machine's applications.
// On a machine with a core to spare none has such a wait, and one thread is a quarter cheaper.
const leastThreads = 3

// Run is a gateway's process. It returns when ctx ends.
func Run(ctx context.Context, c Config) error {
	region, err := pb.ParseRegion(c.Region)
	if err != nil {
		return fmt.Errorf("region: %w", err)
	}
	if c.Memory < memory.LeastBudget {
		return fmt.Errorf("memory: %v is less than %v", c.Memory, memory.LeastBudget)
	}
	logs := &logqueue.Queue{To: os.Stderr}
	defer logs.Flush()
	registry, log := prometheus.NewRegistry(), slog.New(slog.NewTextHandler(logs, nil))
	slog.SetDefault(log)
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), api.BuildInfo())
	var keys *certs.Keys
	var security *tls.Config
	if c.Certs != "" {
		keys, err = certs.LoadServer(c.Certs)
		if err != nil {
			return fmt.Errorf("certs: %w", err)
		}
		security = keys.ForClients()
		go keys.Watch(ctx, log)
		registry.MustRegister(prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{
				Name: "homeport_certificate_expiry_timestamp_seconds",
				Help: "When this process's certificate or its authority ends.",
			},
			func() float64 { return float64(keys.Expiry().Unix()) }))
	}
	httpListener, err := c.listen("http", c.HTTP)
	if err != nil {
		return err
	}
	defer httpListener.Close()
	grpcListener, err := c.listen("grpc", c.GRPC)
	if err != nil {
		return err
	}
	defer grpcListener.Close()
	dial := c.dialer(region)
	nodes, err := c.connect(region, dial, nil)
	if err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	defer nodes.Close()
	bulkNodes, err := c.connect(region, yielding(dial), nodes)
	if err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	defer bulkNodes.Close()

	cluster := newUpstream(nodes, bulkNodes, region, registry)
	// There is no store, so requests and connections may each have twice the share of the budget that they have at a
	// node.
	server := api.New(api.Config{
		Backend: cluster, Upstream: cluster, Region: region, MemoryBytes: int(2 * memory.Callers(c.Memory)),
		TLS: security, Keys: keys, Registry: registry, Log: log, Cluster: nodes.Cluster,
	})
	go cluster.review(ctx)
	go reportMislabelled(ctx, nodes, log)
	go memory.Govern(ctx, c.Memory)
	go threads.Govern(ctx, leastThreads, server.Resize)

	failed := make(chan error, 2)
	go func() { failed <- server.ServeHTTPOn(quiet.Listener{Listener: httpListener}) }()
	go func() { failed <- server.ServeGRPCOn(quiet.Listener{Listener: grpcListener}) }()
	log.Info("started", "region", c.Region, "http", httpListener.Addr(), "grpc", grpcListener.Addr(), "memory",
		c.Memory.String(), "client_tls", security != nil)
	select {
	case err = <-failed:
	case <-ctx.Done():
	}
	log.Info("stopping")
	server.Withdraw(context.WithoutCancel(ctx))
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), server.Drain(drainTime))
	defer cancel()
	server.Shutdown(drain)
	return err
}

// reportMislabelled says, until ctx ends, if the cluster's file lists a node under the wrong region.
func reportMislabelled(ctx context.Context, nodes *client.Client, log *slog.Logger) {
	for pause := time.Second; clock.Sleep(ctx, pause); pause = min(2*pause, time.Minute) {
		if err := nodes.Mislabelled(); err != nil {
			log.Error("the cluster's file is wrong", "error", err)
		}
	}
}

func (c Config) listen(setting, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	if c.Certs == "" && !c.Insecure && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		err = fmt.Errorf("%s: %s is beyond loopback and would have no TLS: use --certs, or accept that with --insecure",
			setting, address)
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (c Config) connect(region pb.Region, dial dialer, beside *client.Client) (*client.Client, error) {
	layout, err := clusterfile.Read(c.Cluster)
	if err != nil {
		return nil, err
	}
	security, err := layout.TLS()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{
		East: layout.Seeds(pb.East), West: layout.Seeds(pb.West), Local: region, TLS: security, Dial: dial,
		Cluster: layout.ClusterName, Gateway: true, Beside: beside,
	})
}

type dialer = func(ctx context.Context, to pb.Region, address string) (net.Conn, error)

func (c Config) dialer(region pb.Region) dialer {
	return func(ctx context.Context, to pb.Region, address string) (net.Conn, error) {
		if c.Proxy == "" || to == region {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return quiet.Conn(conn), err
		}
		return process.DialThrough(ctx, c.Proxy, "gateway-"+region.Name(), address)
	}
}
