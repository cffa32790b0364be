package members

import (
	"encoding/json"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

func TestTheNodeCommands(t *testing.T) {
	r := start(t, local.Options{})
	run := func(line string, succeeds bool, saying string) string {
		t.Helper()
		output, err := harness.Run(t, append(strings.Fields(line), "--cluster", r.LayoutPath())...)
		if (err == nil) != succeeds || !regexp.MustCompile(saying).MatchString(output) {
			t.Fatalf("homeport %s: %v\n%s\nwant %s", line, err, output, saying)
		}
		t.Logf("$ homeport %s\n%s", line, output)
		return output
	}
	run("node drain east-0", false, "add a node first")
	run("node add east-3", false, "check that it runs")

	_, err := r.AddNode("east")
	r.Must(err)
	r.until("east-3 calls", func(nodes []*pb.Node) bool { return len(nodes) == 4 })
	run("node list", true, `(?s)east-3 +waiting.*west-2 +up`)
	harness.Eventually(t, "east-3 says what it needs", func() error {
		return unless(strings.Contains(r.LogTail("east-3", 100), "homeport node add east-3"), "it does not")
	})
	run("node add east-3", true, "east-3 is a member")
	run("node remove east-0", false, "drain it first")
	run("node drain east-0", true, `(?s)copies left to move: \d+.*east-0 is drained`)
	run("node remove east-0 --region east", true, "east-0 is removed")
	r.Must(r.Stop("east-0"))
	r.holding(12, 12, 12)

	var nodes []struct {
		Name     string
		Replicas int `json:"copies"`
	}
	lines := strings.Split(strings.TrimSpace(run("node list --region east --json", true, "")), "\n")
	r.Must(json.Unmarshal([]byte("["+strings.Join(lines, ",")+"]"), &nodes))
	if len(nodes) != 3 || nodes[2].Name != "east-3" || nodes[2].Replicas != shards {
		t.Errorf("%+v", nodes)
	}

	output, err := harness.Run(t, "local", "add", "east", "1", "--dir", filepath.Dir(r.LayoutPath()))
	if err != nil || !strings.Contains(output, "east-4 is a member") {
		t.Fatalf("local add: %v\n%s", err, output)
	}
	r.holding(9, 9, 9, 9)
	r.finish()
}
