package serve

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/node"
)

// processFlags gives a command the settings that nodes and the witness share, and lets a file
// supply any of its flags.
func processFlags(command *cobra.Command, c *node.Common, defaultName string) {
	flags := command.Flags()
	flags.SortFlags = false
	file := flags.String("config", "", "a YAML file whose keys are these flags' names; flags override it")
	command.PreRunE = func(*cobra.Command, []string) error { return readSettings(*file, flags) }

	flags.StringVar(&c.Name, "name", defaultName, "this process's name, which no other in the cluster has")
	flags.StringVar(&c.Cluster, "cluster", "homeport", "the cluster's name; processes of another are refused")
	flags.StringVar(&c.Peer, "peer", "127.0.0.1:7102", "the address at which the cluster's other processes reach this one")
	flags.StringVar(&c.HTTP, "http", "127.0.0.1:7100", "the address at which HTTP clients reach it")
	flags.StringVar(&c.Bind, "bind", "", "the host to listen on, such as 0.0.0.0, if not that of each address")
	// TLS keeps strangers from reading traffic or passing for a peer. Off, since it needs your own keys. Set it for
	// anything beyond loopback. Its cost was not measured apart. See journal/decisions/transport.md and
	// docs/operations/security.md.
	flags.StringVar(&c.Certs, "certs", "", "this process's folder from homeport certs; turns on TLS")
	// This lets a load balancer terminate the clients' TLS. Off, since tokens and documents then reach the node in
	// plain text. Turn it on only behind one, with --insecure. Gain not measured; no journal entry.
	flags.BoolVar(&c.PlainClients, "plain-clients", false, "use TLS with peers only")
	// This allows plain text where something else secures the network. Off, so that a forgotten --certs exposes no
	// token. Turn it on only behind a load balancer that terminates TLS, or on a network that you trust. Gain not
	// measured; no journal entry.
	flags.BoolVar(&c.Insecure, "insecure", false, "allow a listener without TLS beyond loopback")
	// A proxy lets `homeport local` delay and cut the link without root. Off, since it hides a dead link from the
	// kernel. Set it if the other sites can be reached in no other way. Gain not measured. See
	// journal/decisions/local-cluster.md.
	flags.StringVar(&c.Proxy, "proxy", "", "an HTTP CONNECT proxy, HOST:PORT, through which to reach the other sites")
	// This lets a test cut the nodes of one region apart. Off, since it adds a hop to every commit. Turn it on only for
	// such tests. Gain not measured. journal/decisions/local-cluster.md has the proxy.
	flags.BoolVar(&c.ProxyOwnSite, "proxy-own-site", false, "reach this site's processes through the proxy too")
	flags.StringVar(&c.LogLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&c.LogFormat, "log-format", "text", "text or json")
}

// readSettings sets, from a file, the flags that the command line left alone.
func readSettings(path string, flags *pflag.FlagSet) error {
	if path == "" {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("config: %w", err)
	}
	settings, err := parseSettings(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var problems []error
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		value := settings[name]
		if err := setFlag(flags.Lookup(name), &value); err != nil {
			problems = append(problems, fmt.Errorf("%s:%d: %s: %w", path, value.Line, name, err))
		}
	}
	return errors.Join(problems...)
}

// parseSettings reads a file that has one YAML document, apart from any that are empty.
func parseSettings(content []byte) (settings map[string]yaml.Node, _ error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for {
		var document map[string]yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF):
			return settings, nil
		case err != nil:
			return nil, err
		case len(settings) == 0:
			settings = document
		case len(document) > 0:
			names := strings.Join(slices.Sorted(maps.Keys(document)), ", ")
			return nil, fmt.Errorf("a second document has %s; remove the --- before it", names)
		}
	}
}

func setFlag(flag *pflag.Flag, value *yaml.Node) error {
	if flag == nil || flag.Name == "config" || flag.Name == "help" {
		return errors.New("there is no such setting; --help lists them")
	}
	if flag.Changed {
		return nil
	}
	value = cmp.Or(value.Alias, value)
	items := []*yaml.Node{value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.ShortTag() == "!!seq" {
		items = value.Content
	}
	for _, item := range items {
		if err := setScalar(flag.Value, cmp.Or(item.Alias, item)); err != nil {
			return err
		}
	}
	flag.Changed = true
	return nil
}

// setScalar refuses whatever YAML would not read as the very text that is written.
func setScalar(value pflag.Value, scalar *yaml.Node) error {
	tag := scalar.ShortTag()
	switch {
	case scalar.Kind != yaml.ScalarNode:
		return errors.New("takes one value")
	case tag == "!!null":
		return errors.New("has no value; give it one, or leave it out")
	case !slices.Contains([]string{"!!str", "!!int", "!!float", "!!bool", "!!timestamp"}, tag):
		return fmt.Errorf("the tag %s is not supported", tag)
	}
	if err := session.CheckText(value, scalar.Value); err != nil {
		return fmt.Errorf("%q: %w", scalar.Value, err)
	}
	if err := value.Set(scalar.Value); err != nil {
		return fmt.Errorf("%q is not a valid %s", scalar.Value, value.Type())
	}
	return nil
}
