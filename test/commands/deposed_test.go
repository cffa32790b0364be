package commands

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestNothingReadsADeposedRegionSilently(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Gateways: true})
	homeport(t, c, "tenant", "create", "cafe", "--home", "east")
	homeport(t, c, "put", "cafe", "order:1", `"open"`, "--both")
	c.Must(c.Isolate("east"))
	harness.Eventually(t, "West has taken over", func() error {
		return c.Do("west-0", "PUT", "/v1/tenants/cafe/records/order:1", `"cancelled"`).OK()
	})
	last := strings.TrimSpace(string(homeport(t, c, "put", "cafe", "order:1", `"cancelled"`)))
	for _, node := range []string{"west-0", "west-1", "west-2"} {
		harness.Eventually(t, node+" has the last write", func() error {
			return c.Do(node, "GET", "/v1/tenants/cafe/records/order:1", "", "Homeport-After", last).OK()
		})
	}

	for command, want := range map[string]string{
		"get cafe order:1": "cancelled", "get cafe order:1 order:2": "cancelled", "get cafe order:2": "",
		"list cafe": "cancelled", "changes": "order:1", "changes --tenant cafe --json": "cancelled",
		"log tail --tenant cafe --json": "cancelled", "tenant list": "west", "stranded list": "",
	} {
		words := append(strings.Fields(command), "--cluster", c.LayoutPath())
		if said, _ := harness.Run(t, words...); !strings.Contains(said, want) || strings.Contains(said, "of east is") {
			t.Errorf("%s did not go to West: %s", command, said)
		}
		if said, _ := harness.Run(t, append(words, "--region", "east")...); !strings.Contains(said, "unconfirmed") {
			t.Errorf("%s read East with no warning: %s", command, said)
		}
	}
	for _, server := range []string{"east-0", "gateway-east"} { // Neither can reach West.
		page := c.Do(server, "GET", "/v1/changes", "").Body
		if !strings.Contains(page, `"unconfirmed":true`) || !strings.Contains(page, `"caught_up":false`) {
			t.Errorf("the feed of %s: %s", server, page)
		}
	}
	if _, err := exec.LookPath("python3"); err != nil {
		return
	}
	database := filepath.Join(t.TempDir(), "warehouse.db")
	said := runExample(t, c.LayoutPath(), "", "consumer.py", "--once", "--database", database)
	if !strings.Contains(said, `{"cafe/order:1": "cancelled"}`) {
		t.Errorf("the example's consumer stayed in East: %s", said)
	}
}
