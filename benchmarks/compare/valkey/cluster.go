// Package valkey is the limit that Homeport should approach, as a target for the benchmark.
//
// Each region's tenants have a primary and five replicas, of which three count as the other region's. Every copy syncs
// its log, and a write is answered once two have. There is no outbox or fence, no delay between the
// regions, and no TLS between the copies. All records are in memory.
package valkey

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"tidewell.dev/homeport/benchmarks/compare/rival"
	"tidewell.dev/homeport/internal/bench/workload"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	//go:embed valkey.conf
	tuning string
	//go:embed functions.lua
	functions string
)

// An owner's copies are numbered from its primary. Those from firstFar on are the other region's.
const (
	primary  = 0
	firstFar = 3
	copies   = 6
)

// Options describe a cluster.
type Options struct {
	// Dir must be empty.
	Dir      string
	BasePort int
	// CPUs is the servers' list of cores, as taskset takes it.
	CPUs string
}

// Cluster is the twelve servers.
type Cluster struct {
	Options
	Target *rival.Target

	password string
	servers  []*exec.Cmd
	end      context.CancelFunc
}

// Start returns a cluster that replicates both ways, and is connected. valkey-server must be on the path.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{Options: o, password: rand.Text()}
	ctx, c.end = context.WithCancel(ctx)
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if err := rival.Certify(c.Dir); err != nil {
		return err
	}
	for _, owner := range rival.Regions {
		for n := range copies {
			if err := c.launch(ctx, owner, n); err != nil {
				return err
			}
		}
		if err := c.loadFunctions(ctx, owner); err != nil {
			return err
		}
	}
	c.Target, err = rival.Connect(ctx, writers, readers, c.dial)
	return err
}

// port is where a copy serves its replicas. It serves clients, with TLS, at the next.
func (c *Cluster) port(owner pb.Region, n int) int { return c.BasePort + 2*(int(owner)*copies+n) }

func (c *Cluster) launch(ctx context.Context, owner pb.Region, n int) error {
	settings, keys := tuning, rival.Keys(c.Dir)
	settings += fmt.Sprintf("port %d\ntls-port %d\n", c.port(owner, n), c.port(owner, n)+1)
	settings += fmt.Sprintf("tls-cert-file %q\ntls-key-file %q\n", keys+"/tls.crt", keys+"/tls.key")
	settings += fmt.Sprintf("requirepass %s\nprimaryauth %[1]s\n", c.password)
	if n != primary {
		settings += fmt.Sprintf("replicaof 127.0.0.1 %d\n", c.port(owner, primary))
	}
	server := exec.CommandContext(ctx, "taskset", "-c", c.CPUs, "valkey-server", "-")
	server.Stdin = strings.NewReader(settings)
	server.Dir = filepath.Join(c.Dir, fmt.Sprint(owner.Name(), "-", n))
	if err := os.Mkdir(server.Dir, 0o700); err != nil {
		return err
	}
	if err := server.Start(); err != nil {
		return err
	}
	c.servers = append(c.servers, server)
	return nil
}

// client waits for a server that is starting. Like PostgreSQL's, it encrypts and does not check the certificate.
func (c *Cluster) client(owner pb.Region, n int) *redis.Client {
	return redis.NewClient(&redis.Options{
		Addr: fmt.Sprint("127.0.0.1:", c.port(owner, n)+1), Password: c.password,
		TLSConfig: &tls.Config{InsecureSkipVerify: true},
		Protocol:  2, PoolSize: 1, MaxRetries: -1, DialerRetries: 100, ReadTimeout: time.Minute,
	})
}

func (c *Cluster) loadFunctions(ctx context.Context, owner pb.Region) error {
	server := c.client(owner, primary)
	defer server.Close()
	if err := server.FunctionLoad(ctx, functions).Err(); err != nil {
		return err
	}
	replicas, err := server.Wait(ctx, copies-1, 30*time.Second).Result()
	if err == nil && replicas < copies-1 {
		return fmt.Errorf("only %d of %s's replicas have started", replicas, owner.Name())
	}
	return err
}

// Inflict cuts or heals the link, by taking the primaries' password from the far copies or giving it back.
func (c *Cluster) Inflict(e workload.Event) (err error) {
	password, ok := map[string]string{workload.Cut: "cut", workload.Heal: c.password}[e.Do]
	if !ok {
		return errors.New("only a cut and a heal can be done to Valkey")
	}
	ctx := context.Background()
	for _, owner := range rival.Regions {
		for n := firstFar; n < copies; n++ {
			server := c.client(owner, n)
			err = errors.Join(err,
				server.ConfigSet(ctx, "primaryauth", password).Err(),
				server.ClientKillByFilter(ctx, "TYPE", "primary").Err(),
				server.Close())
		}
	}
	return err
}

// Stop kills the servers.
func (c *Cluster) Stop() error {
	c.end()
	for _, server := range c.servers {
		_ = server.Wait() // it says that the server was killed
	}
	return nil
}

// Meter returns the CPU time of the servers.
func (c *Cluster) Meter(context.Context) (cpuSeconds float64, memoryBytes uint64) {
	ids := map[string]bool{}
	for _, server := range c.servers {
		ids[strconv.Itoa(server.Process.Pid)] = true
	}
	return rival.CPUSeconds(ids), 0
}
