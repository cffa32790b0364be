package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/clusterfile"
)

// cluster is a local cluster of one cell a region, with its records loaded.
type cluster struct {
	dir    string
	layout *clusterfile.Layout
	http   *http.Client
	config bench.Config
	costs  string // of the last measurement
}

// withCluster calls use with a fresh cluster, and leaves nothing behind.
func withCluster(ctx context.Context, threads int, use func(*cluster) error) (err error) {
	dir, err := os.MkdirTemp("", "homeport-cell-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, execute(exec.Command(*binary, "local", "down", "--dir", dir)), os.RemoveAll(dir))
	}()
	if err := start(dir, threads); err != nil {
		return err
	}
	c := &cluster{dir: dir, config: bench.Config{Timeout: 5 * time.Minute, Progress: io.Discard, OtherFaults: cause.Overload}}
	disconnect, err := c.connect(filepath.Join(dir, "cluster.json"))
	if err != nil {
		return err
	}
	defer disconnect()
	if err := c.load(ctx); err != nil {
		return err
	}
	return use(c)
}

func start(dir string, threads int) error {
	up := exec.Command(*binary, "local", "up", "--dir", dir, "--base-port", strconv.Itoa(*basePort), "--tls", "--detach")
	if *memory != "" {
		up.Args = append(up.Args, "--memory", *memory)
	}
	if *shards > 0 {
		up.Args = append(up.Args, "--shards", strconv.Itoa(*shards))
	}
	up.Env = environmentFor(threads)
	if err := execute(up); err != nil {
		return err
	}
	return pin(dir, up.Env)
}

// pin starts each node again on cores of its own, so that it takes them for its whole machine.
func pin(dir string, environment []string) error {
	sets := strings.Fields(*cores)
	if len(sets) > 0 && len(sets) != len(nodeNames) {
		return fmt.Errorf("-cores must have a list for each of %d nodes", len(nodeNames))
	}
	for i := range sets {
		if err := execute(exec.Command(*binary, "local", "kill", nodeNames[i], "--dir", dir)); err != nil {
			return err
		}
		if err := startNode(dir, i, environment); err != nil {
			return err
		}
	}
	return nil
}

var nodeNames = []string{"east-0", "east-1", "east-2", "west-0", "west-1", "west-2"}

// startNode starts one that was killed, on its own cores if it has any.
func startNode(dir string, node int, environment []string) error {
	args := []string{*binary, "local", "start", nodeNames[node], "--dir", dir}
	if *cores != "" {
		args = append([]string{"taskset", "-c", strings.Fields(*cores)[node]}, args...)
	}
	command := exec.Command(args[0], args[1:]...)
	command.Env = environment
	return execute(command)
}

// startEast starts the nodes of East, which was killed, and learns their new process ids.
func (c *cluster) startEast() (err error) {
	for node := range len(nodeNames) / 2 {
		if err := startNode(c.dir, node, environmentFor(*threads)); err != nil {
			return err
		}
	}
	c.layout, err = clusterfile.Read(filepath.Join(c.dir, "cluster.json"))
	return err
}

func environmentFor(threads int) []string {
	if threads == 0 {
		return nil
	}
	return append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threads))
}

func (c *cluster) connect(clusterFile string) (disconnect func(), err error) {
	c.layout, err = clusterfile.Read(clusterFile)
	if err != nil {
		return nil, err
	}
	c.http, err = c.layout.HTTPClient()
	if err != nil {
		return nil, err
	}
	return c.config.Connect(clusterFile, true)
}

func (c *cluster) load(ctx context.Context) (err error) {
	c.config.Workload, err = workloadOf(peak.phase(peakRate, 1))
	if err != nil {
		return err
	}
	began := time.Now()
	if err := bench.Load(ctx, c.config); err != nil {
		return err
	}
	fmt.Printf("Loaded %d records in %.1f s.\n", *records, time.Since(began).Seconds())
	return nil
}

func execute(command *exec.Cmd) error {
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}
