package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/process"
	"tidewell.dev/homeport/internal/node/api"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/system/logqueue"
)

// base is what a node and the witness both stand on.
type base struct {
	Common
	site     machine.Site
	log      *slog.Logger
	logs     *logqueue.Queue
	registry *prometheus.Registry
	keys     *certs.Keys // nil without certs
}

func newBase(ctx context.Context, c Common, site machine.Site) (*base, error) {
	b := &base{Common: c, site: site, logs: &logqueue.Queue{To: os.Stderr}, registry: prometheus.NewRegistry()}
	b.log = c.logger(b.logs)
	slog.SetDefault(b.log)
	// How long goroutines wait for a thread is a part of every stage of a write.
	scheduler := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{
		Matcher: regexp.MustCompile("^/sched/latencies:"),
	})
	b.registry.MustRegister(collectors.NewGoCollector(scheduler),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), api.BuildInfo())
	if c.Certs == "" {
		return b, nil
	}
	var err error
	b.keys, err = certs.Load(c.Certs)
	if err != nil {
		return nil, fmt.Errorf("certs: %w", err)
	}
	if self := (certs.Identity{Cluster: c.Cluster, Site: site, Name: c.Name}); b.keys.Identity != self {
		return nil, fmt.Errorf("certs: the certificate in %s is for %s, but this process is %s", c.Certs,
			b.keys.Identity, self)
	}
	b.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: "homeport_certificate_expiry_timestamp_seconds",
			Help: "When this process's certificate or its authority ends.",
		},
		func() float64 { return float64(b.keys.Expiry().Unix()) }))
	go b.keys.Watch(ctx, b.log)
	return b, nil
}

func (c Common) logger(to io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(c.LogLevel)) // checked with the other settings
	options := &slog.HandlerOptions{Level: level}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(to, options)).With("node", c.Name)
	}
	return slog.New(slog.NewTextHandler(to, options)).With("node", c.Name)
}

func (b *base) listen(setting, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", b.listenAddress(address))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	return listener, nil
}

// forClients returns nil if clients are served without TLS.
func (b *base) forClients() *tls.Config {
	if !b.clientTLS() {
		return nil
	}
	return b.keys.ForClients()
}

func (b *base) startProcess(shards int) (*process.Process, error) {
	listener, err := b.listen("peer", b.Peer)
	if err != nil {
		return nil, err
	}
	proxy := process.Proxy{Address: b.Proxy}
	for _, site := range []machine.Site{machine.East, machine.West, machine.Witness} {
		if b.Proxy != "" && (site != b.site || b.ProxyOwnSite) {
			proxy.Sites = append(proxy.Sites, site)
		}
	}
	return process.Start(process.Config{
		Cluster: b.Cluster, Shards: shards, Name: b.Name, Peer: machine.Peer{Site: b.site, Address: b.Peer},
		Listener: conn.GuardPeers(listener), Keys: b.keys, Proxy: proxy, Log: b.log, FlushLog: b.logs.Flush,
		Metrics: b.registry,
	})
}
