package backup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/archive/follow"
	"tidewell.dev/homeport/internal/operate/archive/past"
)

const day = 24 * time.Hour

// keepValue is a duration that may be given in days.
type keepValue time.Duration

func (k *keepValue) Type() string { return "duration" }

func (k *keepValue) String() string {
	if d := time.Duration(*k); d%day != 0 {
		return d.String()
	}
	return fmt.Sprintf("%dd", time.Duration(*k)/day)
}

func (k *keepValue) Set(text string) error {
	d, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * day
	}
	if err != nil || d < time.Second {
		return errors.New("it must be a second or more, such as 7d, 36h or 90m")
	}
	*k = keepValue(d)
	return nil
}

type followFlags struct {
	on      bool
	keep    keepValue
	metrics string
}

func (f *followFlags) addTo(command *cobra.Command) {
	f.keep = keepValue(7 * day)
	// Off, so that the command ends. It gains a restore to any moment, and needs a process that is kept running.
	// See journal/decisions/the-archive.md.
	command.Flags().BoolVar(&f.on, "follow", false, "keep an archive in the folder DIR, until stopped")
	command.Flags().Var(&f.keep, "keep", "with --follow: delete what is older than this")
	command.Flags().StringVar(&f.metrics, "metrics", "", "with --follow: serve /metrics at this `host:port`")
}

func (f *followFlags) check(command *cobra.Command) error {
	given := command.Flags().Changed
	switch {
	case f.on && given("tenant"):
		return errors.New("an archive has every tenant; give --tenant to the restore")
	case !f.on && (given("keep") || given("metrics")):
		return errors.New("--keep and --metrics need --follow")
	}
	return nil
}

func (f *followFlags) run(s *session.Session, dir string) error {
	if dir == "-" {
		return errors.New("an archive needs a folder")
	}
	w := &archiveWatcher{s: s, began: time.Now()}
	w.follower = &follow.Follower{
		Client: s.Client, Cluster: s.Client.Cluster(), Dir: dir, Keep: time.Duration(f.keep), Warn: w.warn,
	}
	if f.metrics != "" {
		listener, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		server := &http.Server{Handler: w.routes(), ReadHeaderTimeout: 10 * time.Second}
		go func() { _ = server.Serve(listener) }() // It ends only with Close.
		defer server.Close()
		s.Note("Metrics are at http://%s/metrics", listener.Addr())
	}
	ctx, cancel := context.WithCancel(s.Ctx)
	var watching sync.WaitGroup
	watching.Go(func() { w.watch(ctx) })
	err := w.follower.Run(ctx)
	cancel()
	watching.Wait()
	if err == nil {
		w.report(w.follower.Progress())
	}
	return err
}

// archiveWatcher shows how a follower fares, in lines and as metrics.
type archiveWatcher struct {
	s        *session.Session
	follower *follow.Follower
	began    time.Time
	printing sync.Mutex
}

func (w *archiveWatcher) warn(warning string) {
	w.printing.Lock()
	defer w.printing.Unlock()
	w.s.Note("Warning: %s.", warning)
}

// lag counts from the start while nothing can be restored.
func (w *archiveWatcher) lag(p follow.Progress) time.Duration {
	if p.Through.IsZero() {
		return time.Since(w.began)
	}
	return max(time.Since(p.Through), 0)
}

// watch reports every ten seconds, and when a copy begins or ends.
func (w *archiveWatcher) watch(ctx context.Context) {
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	var last follow.Progress
	for reported := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		p := w.follower.Progress()
		if time.Since(reported) >= 10*time.Second || p.Copying != last.Copying || p.Through.IsZero() != last.Through.IsZero() {
			w.report(p)
			last, reported = p, time.Now()
		}
	}
}

func (w *archiveWatcher) report(p follow.Progress) {
	line := struct {
		Through    string  `json:"through,omitempty"`
		LagSeconds float64 `json:"lag_seconds"`
		Copying    bool    `json:"copying"`
		Writes     int64   `json:"writes"`
		Records    int64   `json:"records"`
		Bytes      int64   `json:"bytes"`
		Gaps       int64   `json:"gaps"`
		Damaged    int     `json:"damaged"`
		Folder     int64   `json:"folder_bytes"`
	}{"", w.lag(p).Round(time.Millisecond).Seconds(), p.Copying, p.Writes, p.Records, p.Bytes, p.Gaps, p.Damaged, 0}
	line.Folder = folder.Size(w.follower.Dir)
	text := "Nothing can be restored yet"
	if !p.Through.IsZero() {
		line.Through = past.Spell(p.Through.UnixMilli())
		text = fmt.Sprintf("Archived through %s, lag %s", line.Through, session.Seconds(line.LagSeconds))
	}
	text += fmt.Sprintf("; %s and %s, in %s.", session.Count(int(p.Writes), "write"),
		session.Count(int(p.Records), "copied record"), humanize.IBytes(uint64(p.Bytes)))
	text += fmt.Sprintf(" The folder takes %s.", humanize.IBytes(uint64(line.Folder)))
	if p.Copying {
		text += " A full copy is under way."
	}
	if p.Gaps > 0 {
		text += fmt.Sprintf(" The feed could not give all writes: %s.", session.Count(int(p.Gaps), "gap"))
	}
	if p.Damaged > 0 {
		text += fmt.Sprintf(" Left out for a damaged record: %s.", session.Count(p.Damaged, "tenant"))
	}
	w.printing.Lock()
	defer w.printing.Unlock()
	w.s.Result(line, "%s", text)
	_ = w.s.Flush() // The archive goes on without its reader.
}

func (w *archiveWatcher) routes() http.Handler {
	registry := prometheus.NewRegistry()
	gauge := func(name, help string, value func(follow.Progress) float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return value(w.follower.Progress()) }))
	}
	counter := func(name, help string, value func(follow.Progress) int64) {
		registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(value(w.follower.Progress())) }))
	}
	gauge("homeport_archive_lag_seconds", "The age of the latest time that can be restored.",
		func(p follow.Progress) float64 { return w.lag(p).Seconds() })
	gauge("homeport_archive_damaged_tenants", "Tenants that are left out until a damaged record is mended.",
		func(p follow.Progress) float64 { return float64(p.Damaged) })
	counter("homeport_archive_writes_total", "Writes read from the feed.",
		func(p follow.Progress) int64 { return p.Writes })
	counter("homeport_archive_bytes_total", "Bytes of the files made from the feed, before merging.",
		func(p follow.Progress) int64 { return p.Bytes })
	counter("homeport_archive_gaps_total", "Times that the feed gave a tenant's records in place of its writes.",
		func(p follow.Progress) int64 { return p.Gaps })
	counter("homeport_archive_failures_total", "Files that could not be written, or were found missing or damaged.",
		func(p follow.Progress) int64 { return p.Failures })
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return routes
}
