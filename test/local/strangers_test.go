package local

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// lateNode returns the command line of a node that is right in every way for joining c's East.
func lateNode(t *testing.T, c *harness.Cluster, port int) []string {
	keys, err := certs.Load(filepath.Join(c.Dir, "certs", "east-0"))
	c.Must(err)
	succeeds(t, "certs", "--dir", filepath.Join(c.Dir, "certs"), "--cluster", keys.Identity.Cluster, "--east", "late")
	var founders []string
	for _, name := range []string{"east-0", "east-1", "east-2"} {
		founders = append(founders, name+"="+c.Node(name).Peer)
	}
	return []string{
		"node", "--name=late", "--region=east", "--shards=8", "--memory=256MiB", "--cluster=" + keys.Identity.Cluster, "--data=" + t.TempDir(),
		fmt.Sprint("--http=127.0.0.1:", port), fmt.Sprint("--grpc=127.0.0.1:", port+1), fmt.Sprint("--peer=127.0.0.1:", port+2),
		"--founders=" + strings.Join(founders, ","), "--far=" + c.Node("west-0").Peer,
		"--certs=" + filepath.Join(c.Dir, "certs", "late"), "--admin-token-file=" + filepath.Join(c.Dir, "certs", "admin.token"),
	}
}

// logs runs a node until its log says something.
func logs(t *testing.T, saying string, arguments ...string) {
	t.Helper()
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	node := exec.CommandContext(t.Context(), harness.Binary(t), arguments...)
	node.Stderr = log
	if err := harness.OnCores(t, node.Start); err != nil {
		t.Fatal(err)
	}
	harness.Eventually(t, "the node logs "+saying, func() error {
		if content, _ := os.ReadFile(log.Name()); !strings.Contains(string(content), saying) {
			return fmt.Errorf("its log is:\n%s", content)
		}
		return nil
	})
	_ = node.Process.Kill()
	_ = node.Wait()
}

func TestStrangersAreToldWhyAndChangeNothing(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	save(t, c, `{"quantity":1}`)
	late := lateNode(t, c, harness.Ports(t))
	with := func(changes ...string) []string {
		return slices.Concat(late, []string{"--data=" + t.TempDir()}, changes)
	}

	fails(t, "another node is running on", with("--data="+c.Node("east-0").Data)...)
	fails(t, "/witness/witness, but this process is", with("--certs="+filepath.Join(c.Dir, "certs", "witness"))...)
	fails(t, "/east/late, but this process is", with("--region=west")...)
	logs(t, "late has 9 shards", with("--shards=9")...)
	logs(t, "one end uses TLS and the other does not", with("--certs=")...)

	foreign := t.TempDir()
	succeeds(t, "certs", "--dir", foreign, "--cluster", "other", "--east", "late")
	logs(t, "certs from one authority", with("--cluster=other", "--certs="+filepath.Join(foreign, "late"))...)
	succeeds(t, "certs", "--dir", filepath.Join(c.Dir, "certs"), "--cluster", "other", "--east", "late")
	logs(t, `late is of cluster \"other\"`, with("--cluster=other")...)

	c.Must(c.Stop("east-2"))
	fails(t, "other", with("--cluster=other", "--data="+c.Node("east-2").Data)...)
	c.Must(c.Start("east-2"))
	c.Must(c.WaitServing(t.Context()))
	shows(t, c, "east-2", `{"quantity":1}`)
	if log, _ := os.ReadFile(c.LogPath("east-0")); strings.Contains(string(log), c.Token) {
		t.Error("the admin token is in a log")
	}
}

func TestWrongSettingsAreRefusedByName(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), harness.Ports(t)
	succeeds(t, "certs", "--dir", dir, "--east", "east-0")
	other := t.TempDir()
	succeeds(t, "certs", "--dir", other, "--cluster", "tidewell", "--east", "east-0")
	fails(t, "--cluster tidewell", "certs", "--dir", other, "--east", "east-0")
	file := filepath.Join(dir, "node.yaml")
	write := func(more string) {
		content := fmt.Sprintf(`{name: east-0, region: east, data: %[1]s/data, admin-token-file: %[1]s/admin.token,
http: "127.0.0.1:%[2]d", grpc: "127.0.0.1:%[3]d", peer: "127.0.0.1:%[4]d", founders: ["east-0=127.0.0.1:%[4]d"], far: ["127.0.0.1:%[5]d"],
%[6]s}`, dir, port, port+1, port+2, port+3, more)
		if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for setting, saying := range map[string]string{
		"shard: 4":               "node.yaml:3: shard: there is no such setting",
		"shards: many":           `shards: "many" is not a valid int`,
		"shards: 4097":           "shards: 4097 is not from 1 to 4096",
		"shards: [1, 2]":         "shards: takes one value",
		"memory: 1MiB":           "memory: 1.0MiB is less than",
		"witness: nowhere":       `witness: "nowhere" is not HOST:PORT`,
		"log-level: loud":        "log-level:",
		"certs: /nowhere":        "certs: open /nowhere",
		"bind: 0.0.0.0":          "peer: 0.0.0.0:" + fmt.Sprint(port+2) + " is beyond loopback",
		"cluster: not a name":    "cluster:",
		"proxy-own-site: true":   "proxy-own-site: there is no proxy",
		`bind: "127.0.0.1:7100"`: "bind:",
	} {
		write(setting)
		fails(t, saying, "node", "--config", file)
	}

	write("shards: 4097")
	logs(t, "msg=started", "node", "--config", file, "--shards=4")
	write("shards: 4")
	fails(t, "was made for 4, not 3", "node", "--config", file, "--shards=3")
	keys := "--certs=" + filepath.Join(dir, "east-0")
	fails(t, "founders: this node is listed at", "node", "--config", file, "--peer=127.0.0.1:1")
	fails(t, "nobody can dial", "node", "--config", file, "--http=:7100")
	fails(t, "grpc: 0.0.0.0", "node", "--config", file, "--bind=0.0.0.0", keys, "--plain-clients")
	fails(t, "--insecure", "witness", "--http=192.0.2.1:7100")
	logs(t, "client_tls=true", "node", "--config", file, "--bind=0.0.0.0", keys)
	logs(t, "peer_tls=false", "node", "--config", file, "--bind=0.0.0.0", "--insecure")
}
