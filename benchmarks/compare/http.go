package main

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"tidewell.dev/homeport/internal/bench"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

//go:embed wrk.lua
var wrkScript []byte

// plainHTTP loads the data, and then has wrk get and put it through one node of East, flat out. It
// returns a line about each. wrk is closed-loop, and checks only the status of an answer.
func plainHTTP(ctx context.Context, at site, c bench.Config) (lines string, err error) {
	if err := bench.Load(ctx, c); err != nil {
		return "", err
	}
	layout, err := clusterfile.Read(at.clusterFile())
	if err != nil {
		return "", err
	}
	if err := writeWrkFiles(at.dir, c); err != nil {
		return "", err
	}
	for _, method := range []string{"GET", "PUT"} {
		wrk := exec.CommandContext(ctx, "taskset", "-c", at.otherCPUs, "wrk", "-t", "4", "-c", "128", "-d", "10s", "-s", "wrk.lua",
			layout.Regions["east"][0].HTTP, "--", method, "paths", "documents", layout.Token)
		wrk.Dir = at.dir
		before, _ := c.Meter(ctx)
		output, err := wrk.CombinedOutput()
		after, _ := c.Meter(ctx)
		var requests, micros, p99, failed float64
		_, result, _ := bytes.Cut(output, []byte("RESULT"))
		if _, unread := fmt.Sscan(string(result), &requests, &micros, &p99, &failed); err != nil || unread != nil {
			return "", fmt.Errorf("wrk: %w\n%s", errors.Join(err, unread), output)
		}
		lines += fmt.Sprintf("  %s: %.0f a second, p99 %.1f ms, %.0f us of server CPU each, %.0f failed\n",
			method, 1e6*requests/micros, p99/1000, 1e6*(after-before)/requests, failed)
	}
	return lines, nil
}

func writeWrkFiles(dir string, c bench.Config) error {
	const pathsPerTenant = 10
	w, random := c.Workload, rand.New(rand.NewPCG(1, 1))
	var paths, documents []byte
	for rank := range w.Tenants {
		for i := 0; i < pathsPerTenant && w.Home(rank) == pb.East; i++ {
			key := random.Uint32N(uint32(w.RecordsPerTenant))
			paths = fmt.Appendf(paths, "/v1/tenants/%s/records/%s\n", w.TenantName(rank), oracle.KeyName(key))
			documents = fmt.Appendf(documents, "%s\n", oracle.Document(random, w.ValueBytes.Draw(random), 0, key, oracle.Stamp{}))
		}
	}
	for name, content := range map[string][]byte{"wrk.lua": wrkScript, "paths": paths, "documents": documents} {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
