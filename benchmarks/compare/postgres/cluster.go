// Package postgres is what a team would build instead of Homeport, as a target for the benchmark.
//
// Each region has a primary and a synchronous standby. A write checks its tenant's epoch, takes the
// next sequence number, and saves its records and an outbox row in one transaction. Logical
// replication carries each region's tables to the other.
//
// Every doubt is settled in PostgreSQL's favour: it keeps two copies a region and not three, its
// regions have no delay between them, far writes go straight to the owner, and nothing watches for
// failures.
package postgres

import (
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"

	"tidewell.dev/homeport/benchmarks/compare/rival"
	"tidewell.dev/homeport/internal/bench/workload"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	//go:embed schema.sql
	schema string
	//go:embed postgresql.conf
	tuning string
)

// Options describe a cluster.
type Options struct {
	// Dir must be empty, and reachable by the user "nobody" if this process is root.
	Dir      string
	BasePort int
	// CPUs is the servers' list of cores, as taskset takes it.
	CPUs string
	// Subscriptions is how many workers apply each region's changes, each for a share of the tenants.
	// More drain a backlog faster, but each has a sender that decodes the whole log.
	Subscriptions int
}

// Cluster is the four servers.
type Cluster struct {
	Options
	password string
	user     *syscall.Credential // nil unless this process is root, which PostgreSQL refuses to be
	started  []string            // data folders
}

// Start returns a cluster that replicates both ways. PostgreSQL's programs must be on the path.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{Options: o, password: rand.Text()}
	if os.Getuid() == 0 {
		const nobody = 65534
		c.user = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	err := c.prepare()
	for _, step := range []func(context.Context, pb.Region) error{c.startRegion, c.publish, c.subscribe} {
		for _, region := range rival.Regions {
			if err == nil {
				err = step(ctx, region)
			}
		}
	}
	if err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// prepare writes the password and the certificate, and hands the folder to the servers' user.
func (c *Cluster) prepare() error {
	if err := rival.Certify(c.Dir); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(c.Dir, "password"), []byte(c.password), 0o600); err != nil || c.user == nil {
		return err
	}
	return exec.Command("chown", "-R", fmt.Sprintf("%d:%d", c.user.Uid, c.user.Gid), c.Dir).Run()
}

func (c *Cluster) port(region pb.Region) int { return c.BasePort + 2*int(region) }

func (c *Cluster) address(region pb.Region) string {
	return fmt.Sprintf("host=127.0.0.1 port=%d user=bench password=%s dbname=postgres sslmode=require", c.port(region), c.password)
}

func (c *Cluster) startRegion(ctx context.Context, region pb.Region) error {
	primary, standby := filepath.Join(c.Dir, region.Name()), filepath.Join(c.Dir, region.Name()+"-standby")
	if err := c.run("initdb", "-D", primary, "-U", "bench", "-A", "scram-sha-256", "--pwfile", "password", "--locale", "C", "-E", "UTF8"); err != nil {
		return err
	}
	settings, err := os.OpenFile(filepath.Join(primary, "postgresql.conf"), os.O_APPEND|os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	keys := rival.Keys(c.Dir)
	_, err = fmt.Fprintf(settings, "%sssl_cert_file = '%s/tls.crt'\nssl_key_file = '%s/tls.key'\n", tuning, keys, keys)
	if err := errors.Join(err, settings.Close()); err != nil {
		return err
	}
	if err := c.launch(primary, c.port(region), "-c synchronous_standby_names=standby"); err != nil {
		return err
	}
	source := c.address(region) + " application_name=standby"
	if err := c.run("pg_basebackup", "-D", standby, "-d", source, "-R", "-c", "fast", "-C", "-S", "standby"); err != nil {
		return err
	}
	if err := c.launch(standby, c.port(region)+1, ""); err != nil {
		return err
	}
	return c.exec(ctx, region, strings.ReplaceAll(schema, "{owner}", "east"), strings.ReplaceAll(schema, "{owner}", "west"))
}

func (c *Cluster) launch(data string, port int, options string) error {
	c.started = append(c.started, data)
	return c.run("taskset", "-c", c.CPUs, "pg_ctl", "start", "-w", "-D", data, "-l", data+".log", "-o", fmt.Sprintf("-p %d %s", port, options))
}

func (c *Cluster) publish(ctx context.Context, region pb.Region) error {
	return c.eachSubscription(ctx, region, func(i int) string {
		share := ""
		if c.Subscriptions > 1 {
			share = fmt.Sprintf("WHERE ((hashtext(tenant) & 1023) %% %d = %d)", c.Subscriptions, i)
		}
		return fmt.Sprintf("CREATE PUBLICATION share%d FOR TABLE %[2]s.tenants %[3]s, %[2]s.records %[3]s, %[2]s.outbox %[3]s", i, region.Name(), share)
	})
}

func (c *Cluster) subscribe(ctx context.Context, region pb.Region) error {
	return c.eachSubscription(ctx, region, func(i int) string {
		return fmt.Sprintf("CREATE SUBSCRIPTION share%d CONNECTION '%s' PUBLICATION share%[1]d WITH (copy_data = false, binary = true)",
			i, c.address(region.Other()))
	})
}

// Inflict cuts or heals the link, by turning the subscriptions off or on.
func (c *Cluster) Inflict(e workload.Event) error {
	change, ok := map[string]string{workload.Cut: "DISABLE", workload.Heal: "ENABLE"}[e.Do]
	if !ok {
		return errors.New("PostgreSQL can only be cut and healed")
	}
	var err error
	for _, region := range rival.Regions {
		err = errors.Join(err, c.eachSubscription(context.Background(), region, func(i int) string {
			return fmt.Sprintf("ALTER SUBSCRIPTION share%d %s", i, change)
		}))
	}
	return err
}

func (c *Cluster) eachSubscription(ctx context.Context, region pb.Region, statement func(i int) string) error {
	statements := make([]string, c.Subscriptions)
	for i := range statements {
		statements[i] = statement(i)
	}
	return c.exec(ctx, region, statements...)
}

func (c *Cluster) exec(ctx context.Context, region pb.Region, statements ...string) error {
	conn, err := pgx.Connect(ctx, c.address(region))
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) run(program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.SysProcAttr = c.Dir, &syscall.SysProcAttr{Credential: c.user}
	cmd.Env = append(os.Environ(), "HOME="+c.Dir)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", program, err, output)
	}
	return nil
}

// Stop ends the servers at once.
func (c *Cluster) Stop() (err error) {
	for _, data := range c.started {
		err = errors.Join(err, c.run("pg_ctl", "stop", "-m", "immediate", "-D", data))
	}
	return err
}

// Meter returns the CPU time of the servers and of all their processes, past and present.
func (c *Cluster) Meter(context.Context) (cpuSeconds float64, memoryBytes uint64) {
	servers := map[string]bool{}
	for _, data := range c.started {
		content, _ := os.ReadFile(filepath.Join(data, "postmaster.pid"))
		pid, _, _ := strings.Cut(string(content), "\n")
		servers[pid] = true
	}
	return rival.CPUSeconds(servers), 0
}
