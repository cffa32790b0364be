package local

import (
	"bufio"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

func TestTinyClustersStartTogetherAndEndWithTheirInput(t *testing.T) {
	t.Parallel()
	type started struct {
		dir     string
		command *exec.Cmd
		input   io.Closer
		output  io.Reader
	}
	harness.Ports(t) // for its cores
	var clusters []started
	for range 2 {
		dir := harness.Dir(t)
		command := exec.CommandContext(t.Context(), harness.Binary(t), "local", "up", "--dir", dir, "--tiny", "--until-eof")
		input, _ := command.StdinPipe()
		output, _ := command.StdoutPipe()
		command.Stderr = command.Stdout
		if err := harness.OnCores(t, command.Start); err != nil {
			t.Fatal(err)
		}
		clusters = append(clusters, started{dir, command, input, output})
	}
	for _, s := range clusters {
		if line, _ := bufio.NewReader(s.output).ReadString('\n'); line != "Both regions serve.\n" {
			t.Fatalf("it says %q", line)
		}
	}
	for _, s := range clusters {
		c := harness.Attach(t, s.dir)
		c.Must(c.Do("west-0", "PUT", "/v1/tenants/acme", `{"home": "east"}`).OK())
		processes := everyProcess(c)
		c.Must(s.input.Close())
		c.Must(s.command.Wait())
		allEnd(t, processes)
	}
}

func TestFreePortsAreKeptAndGivenToNewNodes(t *testing.T) {
	t.Parallel()
	harness.Ports(t) // for its cores
	dir := harness.Dir(t)
	succeeds(t, "local", "up", "--dir", dir, "--nodes", "1", "--shards", "2", "--memory", "256MiB", "--base-port", "0", "--detach")
	c := harness.Attach(t, dir)
	before := c.Node("east-0").HTTP
	if before == "http://127.0.0.1:7100" {
		t.Error("the port 0 was taken for the default")
	}
	succeeds(t, "local", "kill", "east", "--dir", dir)
	succeeds(t, "local", "start", "east", "--dir", dir)
	succeeds(t, "local", "wait", "--dir", dir)
	succeeds(t, "local", "add", "east", "1", "--dir", dir)
	c.Must(c.Do("east-1", "GET", "/v1/tenants", "").OK())
	if after := c.Node("east-0").HTTP; after != before {
		t.Errorf("east-0 has moved from %s to %s", before, after)
	}
}

func TestStatusWaitsForNodesThatDoNotListenYet(t *testing.T) {
	t.Parallel()
	harness.Ports(t) // for its cores
	dir := harness.Dir(t)
	succeeds(t, "local", "up", "--dir", dir, "--tiny", "--detach")
	harness.Attach(t, dir)
	succeeds(t, "local", "kill", "east", "--dir", dir)
	succeeds(t, "local", "kill", "west", "--dir", dir)

	status := exec.CommandContext(t.Context(), harness.Binary(t), "status", "--wait", "2m", "--cluster", filepath.Join(dir, "cluster.json"))
	progress, _ := status.StderrPipe()
	if err := status.Start(); err != nil {
		t.Fatal(err)
	}
	if line, _ := bufio.NewReader(progress).ReadString('\n'); !strings.Contains(line, "No node answers yet") {
		t.Fatalf("it says %q", line)
	}
	succeeds(t, "local", "start", "east", "--dir", dir)
	succeeds(t, "local", "start", "west", "--dir", dir)
	if err := status.Wait(); err != nil {
		t.Error(err)
	}
}
