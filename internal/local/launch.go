package local

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/system/cores"
	"tidewell.dev/homeport/internal/system/memory"
	"tidewell.dev/homeport/internal/system/shm"
)

// NewNameVariable is set in the environment of the first processes of a cluster whose name has just been drawn at
// random. No earlier cluster can hold a lease in that name, so they wait none out, and start in 3.4 s in place of 7.9.
// It is unset by default, since under a name that was used before it can give two writers. Leave it to `homeport
// local`. See journal/bugs/26-a-region-was-founded-twice.md.
const NewNameVariable = "HOMEPORT_LOCAL_NEW_NAME"

// AllWereDownVariable is set for the processes that Up starts, since nothing has run while the cluster was down.
// They then list no possible loss for that time. It is unset by default, since a deployed region may have run on other
// machines. Leave it to `homeport local`. See journal/bugs/313-a-witness-on-an-old-disk-hid-a-successor.md.
const AllWereDownVariable = "HOMEPORT_LOCAL_ALL_WERE_DOWN"

// machineThreads is how many threads this process could run when it started. That heeds the quota of its cgroup.
var machineThreads = runtime.GOMAXPROCS(0)

// launchMembers launches those that are not running. They run on the cores that the cluster was started on, which are
// the link's, whoever launches them. A launcher that is confined to some of those, as by taskset, gives them only its own.
func (c *Cluster) launchMembers(s *state, members []member) error {
	own, err := cores.Of(c.lastPID(linkName))
	if err != nil {
		return fmt.Errorf("%w: %w", c.errDown(), err)
	}
	const thisThread = 0
	outside := func(core int) bool { return !slices.Contains(own, core) }
	if launchers, err := cores.Of(thisThread); err == nil && !slices.ContainsFunc(launchers, outside) {
		own = launchers
	}
	// A node takes threads as its load grows, if it may have three. This keeps one from crowding out the others.
	most := min(len(own), machineThreads)
	threads := min(max(4*most/len(s.members()), 3), most)
	for _, m := range members {
		if err == nil && !c.Running(m.name) {
			_ = shm.FreeOnceGone(c.path("data", m.name), s.Name+"/"+m.name) // a failure costs only a page of memory until the next boot
			command := exec.Command(s.Binary, c.arguments(s, m)...)
			command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(threads)}, os.Environ()...)
			if s.nameIsNew {
				command.Env = append(command.Env, NewNameVariable+"=1")
			}
			if s.allWereDown {
				command.Env = append(command.Env, AllWereDownVariable+"=1")
			}
			err = own.Run(func() error { return c.launch(m.name, command) })
		}
	}
	return errors.Join(err, c.save(s))
}

// arguments is a process's command line, which is just what it would be on a machine of its own
// but for the proxy.
func (c *Cluster) arguments(s *state, m member) []string {
	var arguments []string
	set := func(name string, value any) { arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value)) }
	if m.site == gateways {
		set("cluster", c.LayoutPath())
		set("region", m.served())
		set("http", m.http)
		set("grpc", m.grpc)
		set("proxy", s.address(linkPort))
		if s.TLS {
			set("certs", c.path("certs", m.name))
		}
		if s.Memory != "" {
			set("memory", s.Memory)
		}
		return append([]string{"gateway"}, arguments...)
	}
	set("name", m.name)
	set("cluster", s.Name)
	set("peer", m.peer)
	set("http", m.http)
	set("certs", c.path("certs", m.name))
	set("plain-clients", !s.TLS)
	set("proxy", s.address(linkPort))
	set("data", c.path("data", m.name))
	if m.site == witness {
		return append([]string{"witness"}, arguments...)
	}

	other, _ := otherRegion(m.site)
	var founders, remote []string
	for _, founder := range s.region(m.site)[:s.Nodes] {
		founders = append(founders, founder.name+"="+founder.peer)
	}
	for _, node := range s.region(other)[:min(s.Nodes, 5)] {
		remote = append(remote, node.peer)
	}
	set("region", m.site)
	set("grpc", m.grpc)
	set("shards", s.Shards)
	set("founders", strings.Join(founders, ","))
	set("far", strings.Join(remote, ","))
	set("admin-token-file", c.path("certs", certs.TokenFile))
	set("manual-failover", s.ManualFailover)
	set("proxy-own-site", s.Partitionable)
	set("memory", cmp.Or(s.Memory, memory.Share(2*s.Nodes+s.Added[east]+s.Added[west]).String()))
	if found, err := s.find(witness); err == nil {
		set("witness", found[0].peer)
	}
	if s.Zones > 0 {
		set("zone", fmt.Sprint("zone-", slices.Index(s.region(m.site), m)%s.Zones))
	}
	for _, setting := range s.Settings {
		arguments = append(arguments, "--"+setting)
	}
	return append([]string{"node"}, arguments...)
}
