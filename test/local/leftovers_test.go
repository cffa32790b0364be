package local

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

func TestNothingOutlivesUpInTheForeground(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(up *os.Process, c *harness.Cluster) error{
		"Ctrl-C":  func(up *os.Process, _ *harness.Cluster) error { return up.Signal(os.Interrupt) },
		"SIGKILL": func(up *os.Process, _ *harness.Cluster) error { return up.Kill() },
		"down":    func(_ *os.Process, c *harness.Cluster) error { return c.Down() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := harness.Dir(t)
			up := exec.CommandContext(t.Context(), harness.Binary(t), upArguments(t, dir)...)
			up.Stderr = t.Output()
			output, err := up.StdoutPipe()
			if err != nil || harness.OnCores(t, up.Start) != nil {
				t.Fatal("cannot run up")
			}
			for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
			}
			c := harness.Attach(t, dir)
			// One is frozen, and another is no child of up's.
			succeeds(t, "local", "pause", "witness", "--dir", dir)
			succeeds(t, "local", "kill", "east-0", "--dir", dir)
			succeeds(t, "local", "start", "east-0", "--dir", dir)

			c.Must(end(up.Process, c))
			if err := up.Wait(); err != nil && name != "SIGKILL" {
				t.Errorf("up ended with %v", err)
			}
			allEnd(t, everyProcess(c))
		})
	}
}

func TestAFailedStartSaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	dir := harness.Dir(t)
	fails(t, "replace-after: 0s is less than a second", upArguments(t, dir, "--detach", "--set", "replace-after=0s")...)
	allEnd(t, everyProcess(harness.Attach(t, dir)))

	base := harness.Ports(t)
	squatter, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", base+4))
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	fails(t, squatter.Addr().String()+" is in use", "local", "up", "--dir", harness.Dir(t), "--base-port", strconv.Itoa(base))
	fails(t, "nodes: 151", "local", "up", "--dir", harness.Dir(t), "--nodes", "151")
}

func TestAStrangerWithAnOldPidIsSpared(t *testing.T) {
	t.Parallel()
	dir := harness.Dir(t)
	fails(t, "unknown flag", upArguments(t, dir, "--detach", "--set", "no-such=1")...)
	stranger := exec.CommandContext(t.Context(), "sleep", "1000")
	c := harness.Attach(t, dir)
	c.Must(stranger.Start())
	c.Must(os.WriteFile(filepath.Join(dir, "run", "east-0"), []byte(strconv.Itoa(stranger.Process.Pid)), 0o600))

	succeeds(t, "local", "kill", "east-0", "--dir", dir)
	succeeds(t, "local", "down", "--dir", dir)
	if state(stranger.Process.Pid) == "" {
		t.Error("a process that was not the cluster's was killed")
	}
}
