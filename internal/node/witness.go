package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/system/quiet"
)

// WitnessConfig is the witness's settings.
type WitnessConfig struct {
	Common
	// Data is the folder for its list of histories, or "" to keep that in memory.
	Data string
}

// RunWitness is the witness's process. It returns when ctx ends.
func RunWitness(ctx context.Context, c WitnessConfig) error {
	if err := errors.Join(c.problems()...); err != nil {
		return err
	}
	b, err := newBase(ctx, c.Common, machine.Witness)
	if err != nil {
		return err
	}
	defer b.logs.Flush()
	listener, err := b.listen("http", c.HTTP)
	if err != nil {
		return err
	}
	defer listener.Close()
	p, err := b.startProcess(0)
	if err != nil {
		return err
	}
	defer p.Close(func() {})
	listener = quiet.Listener{Listener: listener, Yield: p.YieldToLoop}
	var w *witness.Witness
	p.Call(func() { w, err = startWitness(p, c.Data) })
	if err != nil {
		return fmt.Errorf("data: %w", err)
	}

	server := &http.Server{
		Handler:        witnessRoutes(w, b.keys, b.registry),
		MaxHeaderBytes: limits.HeaderBytes,
		ReadTimeout:    limits.HeaderTime,
		WriteTimeout:   limits.HeaderTime,
		IdleTimeout:    limits.IdleTime,
		ErrorLog:       slog.NewLogLogger(b.log.Handler(), slog.LevelWarn),
	}
	context.AfterFunc(ctx, func() {
		b.log.Info("stopping")
		_ = server.Close()
	})
	b.log.Info("started", "version", release.Version(), "cluster", c.Cluster, "peer", c.Peer, "http", c.HTTP)
	if err := conn.ServeStrangers(server, listener, b.forClients()); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func startWitness(m machine.Machine, folder string) (*witness.Witness, error) {
	if folder == "" {
		m.Log().Warn("no data folder is set, so the list of retired histories will not outlast this process")
		return witness.New(m), nil
	}
	return witness.Open(m, osfs.FS{}, folder)
}

func witnessRoutes(w *witness.Witness, keys *certs.Keys, registry *prometheus.Registry) http.Handler {
	registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: readyMetric, Help: readyHelp},
		func() float64 { return truth(w.Ready() && !keys.Expired()) }))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	routes.HandleFunc("/healthz", func(answer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(answer, "ok") })
	routes.HandleFunc("/readyz", func(answer http.ResponseWriter, _ *http.Request) {
		if keys.Expired() {
			http.Error(answer, "its certificate has expired", http.StatusServiceUnavailable)
			return
		}
		if !w.Ready() {
			http.Error(answer, "not yet registered with both regions", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(answer, "ok")
	})
	return routes
}
