package local

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// Only the nodes that hold the directory report on their region, and they are the ones that die.
func TestARegionThatLosesItsDirectoryPages(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	c := harness.Start(t, local.Options{Nodes: 4, Shards: 4, ManualFailover: true})
	type series struct {
		Series string `json:"series"`
		Values string `json:"values"`
	}
	// demand has promtool judge what the nodes export now, as if that stayed so for ten minutes.
	demand := func(dead []string, pages ...map[string]any) {
		var all []series
		for _, site := range []string{"east", "west"} {
			for i := range 4 {
				node := fmt.Sprint(site, "-", i)
				labels := fmt.Sprintf(`{job="homeport",site=%q,instance=%q`, site, node)
				if slices.Contains(dead, node) {
					all = append(all, series{"up" + labels + "}", "0x10"})
					continue
				}
				all = append(all, series{"up" + labels + "}", "1x10"})
				for line := range strings.Lines(c.Do(node, http.MethodGet, "/metrics", "").Body) {
					if end := strings.LastIndexByte(line, ' '); strings.HasPrefix(line, "homeport_") && !strings.Contains(line, "_bucket") {
						name, own, _ := strings.Cut(strings.TrimSuffix(line[:end], "}"), "{")
						all = append(all, series{name + labels + "," + own + "}", strings.Repeat(strings.Trim(line[end:], " +\n")+" ", 10) + "_"})
					}
				}
			}
		}
		rules, err := filepath.Abs("../../deploy/prometheus/alerts.yml")
		c.Must(err)
		question := map[string]any{"expr": `count by (site) (ALERTS{alertname="HomeportRegionUnreported",severity="page",alertstate="firing"})`, "eval_time": "9m", "exp_samples": pages}
		text, err := json.Marshal(map[string]any{"rule_files": []string{rules}, "tests": []any{map[string]any{"interval": "1m", "input_series": all, "promql_expr_test": []any{question}}}})
		c.Must(err)
		path := filepath.Join(t.TempDir(), "test.yml")
		c.Must(os.WriteFile(path, text, 0o600))
		if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput(); err != nil {
			t.Fatalf("with %v dead: %v\n%s", dead, err, said)
		}
	}

	demand(nil)
	dead := []string{"east-0", "east-1", "east-2"}
	for _, node := range dead {
		c.Must(c.Kill(node))
	}
	demand(dead, map[string]any{"labels": `{site="east"}`, "value": 1})
}
