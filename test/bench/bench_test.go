package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/bench/workload"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func connect(t *testing.T, c *harness.Cluster, description string) bench.Config {
	t.Helper()
	w, err := workload.Parse([]byte(description))
	c.Must(err)
	config := bench.Config{Workload: w, Timeout: 2 * time.Minute, Progress: io.Discard}
	disconnect, err := config.Connect(c.LayoutPath(), false)
	c.Must(err)
	t.Cleanup(disconnect)
	return config
}

func passes(t *testing.T, config bench.Config) *results.Report {
	t.Helper()
	raw, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	report := raw.Report()
	report.Summarize(t.Output())
	if raw.Verdict.Err() != nil {
		t.Fatal(raw.Verdict.Err())
	}
	return report
}

func TestASecondRunReusesTheData(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{TLS: true})
	config := connect(t, c, `{"name": "small", "tenants": 10, "records_per_tenant": 30,
		"phases": [{"seconds": 2, "writes_per_s": 200, "reads_per_s": 500, "retry_share": 0.1}]}`)
	for range 2 {
		report := passes(t, config)
		p := report.Phases[0]
		if report.Unjudged > 0 || p.ServerCoresBusy == 0 || p.SingleWriteMs.Count == 0 ||
			p.BatchMs.Count == 0 || p.SingleWriteMs.Count+p.BatchMs.Count != p.WriteMs.Count || p.ListMs.Count == 0 || p.LagMs.Count == 0 {
			t.Errorf("not everything was measured and judged: %+v", report)
		}
	}
}

func TestBuyersGoThroughGatewaysAndATakeover(t *testing.T) {
	t.Parallel()
	for name, plainHTTP := range map[string]bool{"the Go client": false, "plain HTTP": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, local.Options{TLS: true, Gateways: true})
			config := connect(t, c, `{"name": "fleet", "tenants": 10, "records_per_tenant": 30, "phases": [
				{"seconds": 2, "writes_per_s": 200, "reads_per_s": 500, "retry_share": 0.1},
				{"seconds": 9, "writes_per_s": 50, "reads_per_s": 100, "events": [{"at_s": 1, "do": "kill_region", "region": "east"}]}]}`)
			disconnect, err := config.UseGateways(c.LayoutPath(), plainHTTP)
			c.Must(err)
			defer disconnect()
			report := passes(t, config)
			p := report.Phases[0]
			if p.GatewayCoresBusy == 0 || p.BatchMs.Count == 0 || p.ListMs.Count == 0 || p.NotFoundShare == 0 || len(report.Takeovers) != 1 {
				t.Errorf("not everything was measured and judged: %+v", report)
			}
			if !strings.Contains(c.Do("gateway-west", "GET", "/metrics", "").Body, `homeport_request_duration_seconds_count{operation="list"`) {
				t.Error("no list went through the gateway")
			}
		})
	}
}

func TestStrandedWritesAreFoundInTheLedger(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{ManualFailover: true})
	report := passes(t, connect(t, c, `{"name": "stale return", "tenants": 20, "records_per_tenant": 10, "phases": [
		{"seconds": 20, "writes_per_s": 50, "reads_per_s": 100, "retry_share": 0.1, "events": [
			{"at_s": 1, "do": "cut"},
			{"at_s": 4, "do": "kill_region", "region": "east"},
			{"at_s": 4, "do": "failover", "from": "east"}]}]}`))
	if report.Stranded == 0 || len(report.Takeovers) != 1 || report.Takeovers[0].LedgerAfterS <= 0 || report.Phases[0].RefusedShare == 0 {
		t.Errorf("the takeover was not seen whole: %+v", report)
	}
}

func TestPartsAddUpToTheWorkload(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	dir := t.TempDir()
	homeport := func(args ...string) {
		cmd := exec.Command(harness.Binary(t), append([]string{"bench"}, args...)...)
		cmd.Dir = dir
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("bench %v: %v\n%s", args, err, output)
		}
	}
	c.Must(os.WriteFile(filepath.Join(dir, "w.json"), []byte(`{"name": "split", "tenants": 300, "records_per_tenant": 5, "phases": [
		{"seconds": 3, "writes_per_s": 1000, "reads_per_s": 3000, "hot_tenants": {"count": 1, "share": 0.3},
		 "events": [{"at_s": 1, "do": "move_tenants", "count": 100, "to": "west"}]}]}`), 0o600))
	common := []string{"--cluster", c.LayoutPath(), "--workload", "w.json", "--scale", "0.1"}
	homeport(append(common, "--load-only")...)
	start := strconv.FormatInt(time.Now().Unix()+8, 10)
	var parts sync.WaitGroup
	for i := range 3 {
		parts.Go(func() {
			homeport(append([]string{"--part", fmt.Sprintf("%d/3", i), "--start-at", start, "--raw", fmt.Sprintf("%d.gz", i)}, common...)...)
		})
	}
	parts.Wait()
	homeport("merge", "2.gz", "0.gz", "1.gz", "--json", "report.json", "--raw", "all.json")

	var report results.Report
	content, err := os.ReadFile(filepath.Join(dir, "report.json"))
	c.Must(err)
	c.Must(json.Unmarshal(content, &report))
	raw, err := results.Load(filepath.Join(dir, "all.json"))
	c.Must(err)
	var offered float64
	for _, s := range raw.Seconds {
		offered += float64(s.Offered)
	}
	if math.Abs(offered-1200) > 150 || !report.Converged || len(report.Orders) != 1 || report.Orders[0].Tenants != 10 {
		t.Errorf("%v operations of 1200 were offered, and the report is %+v", offered, report)
	}
}
