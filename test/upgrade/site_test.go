package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/system/shm"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

// site is a cluster that an earlier release has founded, and what its clients have been told.
type site struct {
	*harness.Cluster
	t       *testing.T
	founder releases.Release
	// old and current are binaries, and installed is the copy of one that runs everything.
	old, current, installed string
	// targets are all its processes, in the order in which the changelog stops them.
	targets []string

	writes, stranded []write
	secrets          map[string]string // by credential
	stored           stored
	lastNumber       uint64

	rebooted, epochsMayRise bool
}

func startSite(t *testing.T, founder releases.Release, old, current string, flags []string) *site {
	port := harness.Ports(t)
	s := &site{t: t, founder: founder, old: old, current: current, installed: filepath.Join(t.TempDir(), "homeport")}
	s.targets = []string{"witness", "east", "west"}
	if slices.Contains(flags, "--no-witness") {
		s.targets = s.targets[1:]
	}
	s.install(old)
	dir := harness.Dir(t)
	flags = append(flags, "--detach", "--dir", dir, "--base-port", fmt.Sprint(port), "--shards=4", "--memory=512MiB")
	output, err := harness.Output(t, exec.Command(s.installed, append([]string{"local", "up"}, flags...)...))
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	s.Cluster = harness.Attach(t, dir)
	return s
}

func (s *site) install(binary string) {
	if output, err := exec.Command("install", binary, s.installed).CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, output)
	}
}

// run repeats a command of the installed binary until it succeeds.
func (s *site) run(arguments ...string) {
	s.t.Helper()
	harness.Eventually(s.t, strings.Join(arguments, " "), func() error {
		ctx, cancel := context.WithTimeout(s.t.Context(), harness.Timeout)
		defer cancel()
		command := exec.CommandContext(ctx, s.installed, arguments...)
		command.Dir, command.Env = s.Dir, append(os.Environ(), "HOMEPORT_CLUSTER="+s.LayoutPath())
		if output, err := harness.Output(s.t, command); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// start starts targets, the last first.
func (s *site) start(targets ...string) {
	for _, target := range slices.Backward(targets) {
		s.run("local", "start", target, "--dir", s.Dir)
	}
}

func (s *site) powerOff(regions ...string) {
	for _, region := range regions {
		s.Must(s.Kill(region))
		for i := range 3 {
			s.Must(shm.Forget(s.Node(fmt.Sprint(region, "-", i)).Data))
		}
	}
}

// insist repeats a request until it succeeds.
func (s *site) insist(node, method, path, body string, headers ...string) (answer harness.Answer) {
	s.t.Helper()
	harness.Eventually(s.t, node+": "+method+" "+path, func() error {
		answer = s.Do(node, method, path, body, headers...)
		return answer.OK()
	})
	return answer
}

// list returns the items of a page.
func (s *site) list(node, path string) []map[string]any {
	s.t.Helper()
	var page struct{ Items []map[string]any }
	decoder := json.NewDecoder(strings.NewReader(s.insist(node, "GET", path, "").Body))
	decoder.UseNumber()
	s.Must(decoder.Decode(&page))
	return page.Items
}

type tenant struct {
	Home, Owner  string
	Epoch, Bytes uint64
	MaxBytes     uint64 `json:"max_bytes"`
}

func (s *site) tenant(node, name string) (found tenant) {
	s.t.Helper()
	s.Must(s.insist(node, "GET", "/v1/tenants/"+name, "").JSON(&found))
	return found
}

// write is a put that was acknowledged. Its record's key is its idempotency key too.
type write struct {
	tenant, key, document string
	Token, ETag           string
	Epoch, Seq            uint64
}

func (w write) path() string { return "/v1/tenants/" + w.tenant + "/records/" + w.key }

func (s *site) put(node, tenant, key, document string) write {
	s.t.Helper()
	w := write{tenant: tenant, key: key, document: document}
	s.Must(s.insist(node, "PUT", w.path(), document, "Idempotency-Key", key).JSON(&w))
	return w
}
