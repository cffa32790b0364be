// Package local runs a whole cluster on one machine, without root, and does to it what the world
// does to real ones. The nodes and the witness are the ordinary processes; only the link is a stand-in.
//
// A cluster is a folder, and nothing about it is kept elsewhere, so any process can act on it:
//
//	cluster.json   where everything is, for tools
//	local.json     how it was launched
//	link.json      the network's delay and faults
//	certs/         the authority, the admin token, and each process's keys
//	data/NAME/     a node's data folder; saved/NAME/ is a copy put aside
//	logs/NAME.log  all that a process wrote, over all its lives
//	run/NAME       its pid, locked for as long as it lives
package local

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/local/link"
)

// Cluster is a handle on a cluster's folder. It is safe from many goroutines and processes at once.
//
// A target is a process's name, a region, "witness" or "gateways".
type Cluster struct {
	dir    string
	tether *os.File
}

// Open returns the cluster that Up made in dir.
func Open(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{dir: dir}
	if _, err := os.Stat(c.path(stateFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no cluster in %s: start one with `homeport local up --dir %[1]s`", dir)
	}
	return c, nil
}

const (
	layoutFile = "cluster.json"
	stateFile  = "local.json"
	planFile   = "link.json"
)

func (c *Cluster) path(parts ...string) string { return filepath.Join(c.dir, filepath.Join(parts...)) }

// LayoutPath is where cluster.json is.
func (c *Cluster) LayoutPath() string { return c.path(layoutFile) }

// Layout reads cluster.json.
func (c *Cluster) Layout() (*clusterfile.Layout, error) { return clusterfile.Read(c.LayoutPath()) }

// LogPath is where a process's output goes.
func (c *Cluster) LogPath(name string) string { return c.path("logs", name+".log") }

// locked runs f while nobody else acts on the cluster.
func (c *Cluster) locked(f func() error) error {
	folder, err := os.Open(c.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := flock(folder, unix.LOCK_EX); err != nil {
		return err
	}
	return errors.Join(f(), flock(folder, unix.LOCK_UN))
}

// with runs f, locked, on the cluster's state.
func (c *Cluster) with(f func(*state) error) error {
	return c.locked(func() error {
		s := new(state)
		if err := readJSON(c.path(stateFile), s); err != nil {
			return err
		}
		return f(s)
	})
}

// on runs f, locked, on the processes that a target names.
func (c *Cluster) on(target string, f func(*state, []member) error) error {
	return c.with(func(s *state) error {
		members, err := s.find(target)
		if err != nil {
			return err
		}
		return f(s, members)
	})
}

// save writes the state and the two files that follow from it.
func (c *Cluster) save(s *state) error {
	token, err := certs.ReadToken(c.path("certs", certs.TokenFile))
	if err != nil {
		return err
	}
	layout := clusterfile.Layout{
		ClusterName: s.Name,
		Token:       token, Regions: map[string][]clusterfile.Node{}, Gateways: map[string]clusterfile.Node{},
		Link: &clusterfile.Node{Name: linkName, PID: c.lastPID(linkName)},
	}
	if s.TLS {
		layout.CA = c.path("certs", certs.AuthorityFile)
	}
	plan := link.Plan{RTT: s.RTT, Mbit: s.LinkMbit, Blocks: s.Blocks}
	for _, m := range s.members() {
		n := c.describe(s, m)
		switch m.site {
		case gateways:
			layout.Gateways[m.served()] = n
			plan.Endpoints = append(plan.Endpoints, link.Endpoint{Name: m.name, Site: m.served()})
			continue
		case witness:
			layout.Witness = &n
		default:
			layout.Regions[m.site] = append(layout.Regions[m.site], n)
			plan.Endpoints = append(plan.Endpoints, link.Endpoint{Name: m.name, Site: m.site, Address: n.GRPC})
		}
		plan.Endpoints = append(plan.Endpoints, link.Endpoint{Name: m.name, Site: m.site, Address: n.Peer})
	}
	return errors.Join(writeJSON(c.path(stateFile), s), writeJSON(c.path(planFile), plan), writeJSON(c.LayoutPath(), layout))
}

func (c *Cluster) describe(s *state, m member) clusterfile.Node {
	n := clusterfile.Node{Name: m.name, HTTP: "http://" + m.http, GRPC: m.grpc, Peer: m.peer, PID: c.lastPID(m.name)}
	if s.TLS {
		n.HTTP = "https://" + m.http
	}
	if m.isNode() {
		n.Data = c.path("data", m.name)
	}
	return n
}
