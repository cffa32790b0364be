package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/system/memory"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Common is the settings that a node and the witness share. Errors name each by its flag.
type Common struct {
	Name    string
	Cluster string

	// Peer and HTTP are the addresses by which others reach the process. It listens on them too,
	// unless Bind names another host to listen on.
	Peer string
	HTTP string
	Bind string

	Certs        string
	PlainClients bool
	Insecure     bool

	Proxy        string
	ProxyOwnSite bool

	LogLevel  string
	LogFormat string
}

// Config is a node's settings.
type Config struct {
	Common
	Region string
	Zone   string
	GRPC   string
	Data   string
	Memory memory.Bytes

	Shards   int
	Founders []string
	Remote   []string
	Witness  string

	AdminTokenFile string
	ManualFailover bool
	Lease          time.Duration
	ReplaceAfter   time.Duration
	VouchAfter     time.Duration
	LogRetention   time.Duration
	// LogRetentionGiven is false for the default, which is shorter until an upgrade from 0.3.0 is finished.
	LogRetentionGiven bool
	LogBudget         memory.Bytes
	DefaultQuota      memory.Bytes

	// NameIsNew and AllWereDown are no settings, since each is true of one start only. See lease.Config.
	NameIsNew, AllWereDown bool
}

// problems gathers all that is wrong, so that one attempt to start reports all of it.
type problems []error

func (p *problems) note(setting string, err error) {
	if err != nil {
		*p = append(*p, fmt.Errorf("%s: %w", setting, err))
	}
}

func (p *problems) unless(right bool, setting, format string, args ...any) {
	if !right {
		p.note(setting, fmt.Errorf(format, args...))
	}
}

func (c Common) problems() problems {
	var p problems
	p.note("name", certs.CheckName(c.Name))
	p.note("cluster", certs.CheckName(c.Cluster))
	p.note("peer", c.checkListener(c.Peer, c.Certs != ""))
	p.note("http", c.checkListener(c.HTTP, c.clientTLS()))
	if c.Proxy != "" {
		p.note("proxy", checkAddress(c.Proxy))
	}
	_, _, err := net.SplitHostPort(c.Bind)
	p.unless(err != nil, "bind", "%q has a port: give only a host, such as 0.0.0.0", c.Bind)
	p.unless(c.Proxy != "" || !c.ProxyOwnSite, "proxy-own-site", "there is no proxy")
	p.unless(new(slog.Level).UnmarshalText([]byte(c.LogLevel)) == nil, "log-level",
		"%q is not debug, info, warn or error", c.LogLevel)
	p.unless(c.LogFormat == "text" || c.LogFormat == "json", "log-format", "%q is neither text nor json", c.LogFormat)
	return p
}

func (c Config) check() error {
	p := c.problems()
	_, err := pb.ParseRegion(c.Region)
	p.note("region", err)
	p.note("grpc", c.checkListener(c.GRPC, c.clientTLS()))
	p.unless(c.Data != "", "data", "name a folder")
	p.unless(c.Memory >= memory.LeastBudget, "memory", "%v is less than %v", c.Memory, memory.LeastBudget)
	p.unless(c.Shards >= 1 && c.Shards <= limits.Shards, "shards", "%d is not from 1 to %d", c.Shards, limits.Shards)
	p.note("founders", c.checkFounders())
	p.unless(len(c.Remote) > 0, "far", "give the peer addresses of a few nodes of the other region")
	for _, address := range c.Remote {
		p.note("far", checkAddress(address))
	}
	if c.Witness != "" {
		p.note("witness", checkAddress(c.Witness))
	}
	p.unless(c.AdminTokenFile != "", "admin-token-file", "name the file; `homeport certs` makes one")
	p.note("lease", lease.Length(c.Lease).Check())
	p.unless(c.ReplaceAfter >= time.Second, "replace-after", "%v is less than a second", c.ReplaceAfter)
	p.unless(c.VouchAfter == 0 || c.VouchAfter >= time.Second, "vouch-after", "%v is less than a second", c.VouchAfter)
	p.unless(c.LogRetention > 0, "log-retention", "%v is not positive", c.LogRetention)
	p.unless(c.LogBudget > 0, "log-budget", "%v is not positive", c.LogBudget)
	return errors.Join(p...)
}

func (c Config) checkFounders() error {
	if len(c.Founders) == 0 {
		return errors.New("list the nodes that the region was created with, as NAME=HOST:PORT")
	}
	var seen []string
	for _, founder := range c.Founders {
		name, address, ok := strings.Cut(founder, "=")
		if !ok {
			return fmt.Errorf("%q is not NAME=HOST:PORT", founder)
		}
		if err := errors.Join(certs.CheckName(name), checkAddress(address)); err != nil {
			return err
		}
		if slices.Contains(seen, name) || slices.Contains(seen, address) {
			return fmt.Errorf("%q repeats a name or an address", founder)
		}
		if name == c.Name && address != c.Peer {
			return fmt.Errorf("this node is listed at %s, but its peer address is %s", address, c.Peer)
		}
		seen = append(seen, name, address)
	}
	return nil
}

func (c Common) clientTLS() bool { return c.Certs != "" && !c.PlainClients }

func (c Common) checkListener(address string, secure bool) error {
	if err := checkAddress(address); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(c.listenAddress(address))
	if !secure && !c.Insecure && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("%s is beyond loopback and would have no TLS: use --certs, or accept that with --insecure",
			c.listenAddress(address))
	}
	return nil
}

func (c Common) listenAddress(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && c.Bind != "" {
		return net.JoinHostPort(c.Bind, port)
	}
	return address
}

// checkAddress accepts an address that another process could dial.
func checkAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 {
		return fmt.Errorf("%q is not HOST:PORT", address)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("nobody can dial %q: give the host that others use, and --bind 0.0.0.0 to listen on every interface", address)
	}
	return nil
}

// givenLogRetention returns zero for the default.
func (c *Config) givenLogRetention() time.Duration {
	if !c.LogRetentionGiven {
		return 0
	}
	return c.LogRetention
}
