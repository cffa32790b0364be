package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// FreePorts, as a BasePort, has the kernel choose each port. The folder's cluster then keeps those.
const FreePorts = -1

// Tiny returns the options of the smallest cluster that can fail over, for an application's tests.
func Tiny() Options {
	return Options{Nodes: 1, Shards: 2, BasePort: FreePorts, RTT: 10 * time.Millisecond, Memory: "256MiB"}
}

// Options describe a cluster. Nodes, Shards and BasePort default to what the folder's cluster has,
// if there is one, and cannot be changed.
type Options struct {
	Dir      string `json:"-"`
	Binary   string // by default, this executable
	Nodes    int    // in each region; by default 3
	Shards   int    // by default 48, or two for each node if that is more
	BasePort int    // by default 7100; or FreePorts

	RTT            time.Duration // by default 70 ms
	LinkMbit       int           // each way between two sites; by default no limit
	NoWitness      bool
	ManualFailover bool
	// TLS is for clients. Peers always use it.
	TLS bool
	// Gateways starts one for each region.
	Gateways bool
	// Partitionable sends the traffic inside a region through the link too, so that Block can stop it.
	// It is off, since that adds a hop to every commit. Set it in tests that cut nodes apart. Gain not measured. See
	// journal/decisions/local-cluster.md.
	Partitionable bool
	// Zones is how many zones each region's nodes are dealt into, in turn. By default they have none.
	Zones int
	// Memory is each node's budget, such as "512MiB". By default they share half of the machine's.
	Memory string
	// Settings are more flags for each node, such as "replace-after=5s".
	Settings []string
	// Tethered makes the cluster stop when the caller's process ends, however it ends. It is off, so that a cluster can
	// outlive its starter. Set it in tests, to leave no process behind. Gain not measured. See
	// journal/decisions/local-cluster.md.
	Tethered bool `json:"-"`
}

// Up starts a cluster, with whatever data the folder has, and returns once both regions serve. If it fails, or its
// caller dies first, nothing is left running. But with ErrNeedsOperator the cluster runs, and is returned.
func Up(ctx context.Context, o Options) (*Cluster, error) {
	if o.Dir == "" {
		return nil, errors.New("a cluster needs a folder")
	}
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{dir: dir}
	for _, folder := range []string{"data", "logs", "run"} {
		if err := os.MkdirAll(c.path(folder), 0o700); err != nil {
			return nil, err
		}
	}
	err = c.locked(func() error { return c.launchAll(o) })
	if c.tether == nil { // nothing was launched, and what runs here is not ours to stop
		return nil, err
	}
	if err == nil {
		err = c.waitServing(ctx, true)
	}
	var waits error
	if errors.Is(err, ErrNeedsOperator) {
		waits, err = err, nil
	}
	if err == nil && !o.Tethered {
		err = c.untether()
	}
	if err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, waits
}

func (c *Cluster) launchAll(o Options) error {
	s, err := c.plan(o)
	if err != nil {
		return err
	}
	for _, step := range []func(*state) error{c.checkDown, (*state).reservePorts, checkPorts, c.issueMissing, c.save, c.launchLink} {
		if err := step(s); err != nil {
			return err
		}
	}
	s.allWereDown = true
	return c.launchMembers(s, s.members())
}

// plan fills in the defaults, and checks the options against the cluster that is in the folder.
func (c *Cluster) plan(o Options) (*state, error) {
	var s state
	if err := readJSON(c.path(stateFile), &s); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	was := s.Options
	o.Nodes = cmp.Or(o.Nodes, was.Nodes, 3)
	o.Shards = cmp.Or(o.Shards, was.Shards, max(limits.DefaultShards, 2*o.Nodes))
	o.BasePort = cmp.Or(o.BasePort, was.BasePort, 7100)
	o.RTT = cmp.Or(o.RTT, 70*time.Millisecond)
	switch {
	case o.Nodes < 1 || o.Nodes > MostNodes:
		return nil, fmt.Errorf("nodes: %d is not from 1 to %d", o.Nodes, MostNodes)
	case o.Shards < 1 || o.Shards > limits.Shards:
		return nil, fmt.Errorf("shards: %d is not from 1 to %d", o.Shards, limits.Shards)
	case o.BasePort != FreePorts && (o.BasePort < 1024 || o.BasePort+Ports > 1<<16):
		return nil, fmt.Errorf("base-port: %d is not from 1024 to %d", o.BasePort, 1<<16-Ports)
	case o.RTT < 0:
		return nil, fmt.Errorf("rtt: %v is negative", o.RTT)
	case o.LinkMbit < 0:
		return nil, fmt.Errorf("link-mbit: %d is negative", o.LinkMbit)
	case s.Name != "" && (o.Nodes != was.Nodes || o.Shards != was.Shards || o.BasePort != was.BasePort):
		return nil, fmt.Errorf("the cluster in %s was created with --nodes %d --shards %d --base-port %d: keep to those, or use another folder",
			c.dir, was.Nodes, was.Shards, max(was.BasePort, 0))
	}
	var err error
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	s.Options = o
	s.Blocks = nil
	s.nameIsNew = s.Name == ""
	folders, _ := os.ReadDir(c.path("data")) // A wipe leaves a node's folder, so without any this is a first start.
	s.Unfounded = s.Unfounded || s.nameIsNew || len(folders) == 0
	s.Name = cmp.Or(s.Name, "local-"+strings.ToLower(rand.Text()[:8]))
	return &s, err
}

func (c *Cluster) checkDown(*state) error {
	running, err := c.running()
	if len(running) > 0 {
		return fmt.Errorf("the cluster in %s is already up: stop it with `homeport local down --dir %[1]s`", c.dir)
	}
	return err
}

func checkPorts(s *state) error {
	return checkPortsOf(append(s.members(), member{http: s.address(linkPort)}))
}

func checkPortsOf(members []member) error {
	var addresses []string
	for _, m := range members {
		addresses = append(addresses, m.http, cmp.Or(m.grpc, m.http), cmp.Or(m.peer, m.http))
	}
	for _, address := range addresses {
		if taken, err := net.DialTimeout("tcp", address, time.Second); err == nil {
			_ = taken.Close()
			return fmt.Errorf("%s is in use: stop what listens there, or choose another --base-port", address)
		}
	}
	return nil
}

// issueMissing gives keys to each process that has none.
func (c *Cluster) issueMissing(s *state) error {
	authority, err := certs.OpenAuthority(c.path("certs"))
	if err != nil {
		return err
	}
	sites := map[string]machine.Site{east: machine.East, west: machine.West, witness: machine.Witness}
	for _, m := range s.members() {
		if _, err := certs.LoadServer(c.path("certs", m.name)); err == nil {
			continue
		}
		if m.site == gateways {
			_, err = authority.IssueGateway(m.name)
		} else {
			_, err = authority.Issue(certs.Identity{Cluster: s.Name, Site: sites[m.site], Name: m.name})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
