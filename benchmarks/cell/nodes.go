package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/system/clock"
)

// nodeUsage is a node's metrics at both ends of a phase.
type nodeUsage struct {
	node          clusterfile.Node
	before, after map[string]float64
}

func (u nodeUsage) rise(metric string) float64 { return u.after[metric] - u.before[metric] }

func (u nodeUsage) leads() bool {
	return u.before["homeport_shards_led"] > u.before["homeport_copies"]/2
}

func (u nodeUsage) role() string {
	if u.leads() {
		return "leader"
	}
	return "follower"
}

// watchNodes reads every node's metrics now and after a time, and profiles a node of each role in between.
func (c *cluster) watchNodes(ctx context.Context, trial string, length time.Duration) ([]nodeUsage, error) {
	nodes, err := c.beginUsage(ctx)
	if err != nil {
		return nil, err
	}
	byRole := map[string]clusterfile.Node{}
	for _, u := range nodes {
		byRole[u.role()] = u.node
	}
	var watchers errgroup.Group
	if *profiles != "" {
		watchers.Go(func() error { return profileSelf(ctx, length, trial+"-generator-cpu.pprof") })
		for role, node := range byRole {
			name := trial + "-" + role
			watchers.Go(func() error { return c.profile(ctx, node, "profile", length, name+"-cpu.pprof") })
			watchers.Go(func() error { return c.profile(ctx, node, "allocs", length, name+"-allocs.pprof") })
		}
	}
	clock.Sleep(ctx, length)
	return nodes, errors.Join(c.endUsage(ctx, nodes), watchers.Wait())
}

func (c *cluster) beginUsage(ctx context.Context) (nodes []nodeUsage, _ error) {
	for _, node := range c.layout.Nodes() {
		before, err := c.metrics(ctx, node)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, nodeUsage{node: node, before: before})
	}
	return nodes, nil
}

func (c *cluster) endUsage(ctx context.Context, nodes []nodeUsage) error {
	var readers errgroup.Group
	for i := range nodes {
		readers.Go(func() (err error) {
			nodes[i].after, err = c.metrics(ctx, nodes[i].node)
			return err
		})
	}
	return readers.Wait()
}

func printUsage(nodes []nodeUsage, p results.Phase) {
	requests := served(p) * p.Seconds
	fmt.Println("For each request to the cluster:")
	for _, u := range nodes {
		cpu := u.rise("process_cpu_seconds_total")
		fmt.Printf("  %s %-8s %5.1f us, %5.1f allocations, %5.0f bytes; %.2f cores, %.0f threads\n",
			u.node.Name, u.role(), 1e6*cpu/requests, u.rise("go_memstats_mallocs_total")/requests,
			u.rise("go_memstats_alloc_bytes_total")/requests, cpu/p.Seconds, u.after["go_sched_gomaxprocs_threads"])
	}
}

func (c *cluster) metrics(ctx context.Context, node clusterfile.Node) (map[string]float64, error) {
	page, err := c.get(ctx, node, "/metrics")
	metrics := map[string]float64{}
	for line := range strings.SplitSeq(string(page), "\n") {
		name, text, _ := strings.Cut(line, " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, errors.Join(err, addKernelCounts(metrics, node.PID))
}

func (c *cluster) profile(
	ctx context.Context, node clusterfile.Node, kind string, length time.Duration, file string,
) error {
	content, err := c.get(ctx, node, fmt.Sprintf("/debug/pprof/%s?seconds=%.0f", kind, length.Seconds()))
	if err != nil {
		return err
	}
	return saveProfile(file, content)
}

func profileSelf(ctx context.Context, length time.Duration, file string) error {
	var content bytes.Buffer
	if err := pprof.StartCPUProfile(&content); err != nil {
		return err
	}
	clock.Sleep(ctx, length)
	pprof.StopCPUProfile()
	return saveProfile(file, content.Bytes())
}

func saveProfile(file string, content []byte) error {
	if err := os.MkdirAll(*profiles, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profiles, file), content, 0o600)
}

func (c *cluster) get(ctx context.Context, node clusterfile.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.layout.Token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s%s: %s", node.Name, path, response.Status)
	}
	return io.ReadAll(response.Body)
}
