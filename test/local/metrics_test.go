package local

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// promtool tests the alerts on made-up series, so it cannot tell that a metric was renamed.
func TestAlertsAndDashboardNameWhatExists(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	save(t, c, `{"quantity":1}`)
	exported := c.Do("east-1", http.MethodGet, "/metrics", "").Body

	for _, path := range []string{"deploy/prometheus/alerts.yml", "deploy/grafana/homeport.json"} {
		content, err := os.ReadFile("../../" + path)
		c.Must(err)
		for _, name := range regexp.MustCompile(`\b(homeport|process)_[a-z_]*[a-z]\b`).FindAllString(string(content), -1) {
			if strings.HasPrefix(name, "homeport_archive_") { // The archive's test looks for these.
				continue
			}
			if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
				t.Errorf("%s uses %s, which a node does not export", path, name)
			}
		}
		for _, runbook := range regexp.MustCompile(`docs/runbooks/\S+`).FindAllString(string(content), -1) {
			if _, err := os.Stat("../../" + runbook); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}
