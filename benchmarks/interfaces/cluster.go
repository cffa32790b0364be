package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"tidewell.dev/homeport/internal/clusterfile"
)

// cluster is a local one with TLS, gateways and default settings.
type cluster struct {
	*clusterfile.Layout
	binary, dir string
}

// withCluster starts an empty cluster, and deletes it once it has been used.
func withCluster(ctx context.Context, binary string, use func(*cluster) error) (err error) {
	dir, err := os.MkdirTemp("", "homeport-interfaces-")
	if err != nil {
		return err
	}
	defer func() {
		_, stopErr := run(exec.CommandContext(context.WithoutCancel(ctx), binary, "local", "down", "--dir", dir))
		err = errors.Join(err, stopErr, os.RemoveAll(dir))
	}()
	_, err = run(exec.CommandContext(ctx, binary, "local", "up", "--dir", dir,
		"--base-port", strconv.Itoa(*basePort), "--memory", "2GiB", "--tls", "--gateways", "--detach"))
	if err != nil {
		return err
	}
	c := &cluster{binary: binary, dir: dir}
	c.Layout, err = clusterfile.Read(c.path("cluster.json"))
	if err != nil {
		return err
	}
	return use(c)
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

// homeport runs a command against the cluster, and returns what it printed.
func (c *cluster) homeport(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.binary, append(args, "--cluster", c.path("cluster.json"))...)
	command.Stdin = bytes.NewReader(input)
	return run(command)
}

func run(command *exec.Cmd) ([]byte, error) {
	var complaints bytes.Buffer
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", command.Args[:2], err, &complaints)
	}
	return output, nil
}
