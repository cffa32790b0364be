package local

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/local/link"
)

// The sites, and the processes that are at none. Gateways outlive a fault of their region, but reach the other one over
// the link.
const (
	east     = "east"
	west     = "west"
	witness  = "witness"
	linkName = "link"
	gateways = "gateways"
)

// Ports is how many ports a cluster may use, from its base port up. A node has three in a row.
const Ports = 1000

// MostNodes is how many nodes of a region those ports have room for.
const MostNodes = 150

const (
	westPorts    = 3 * MostNodes
	gatewayPorts = 980
	witnessPorts = 990
	linkPort     = Ports - 1
)

// state is local.json.
type state struct {
	Options
	Name   string
	Added  map[string]int // nodes beyond the founders, by region
	Blocks []link.Block
	// Reserved has, with FreePorts, the port that stands for each offset from a base port.
	Reserved map[int]int

	// Unfounded holds from the first launch until the cluster has been founded.
	Unfounded bool
	// nameIsNew is never saved, so only the first launch has it.
	nameIsNew bool
	// allWereDown is never saved either, so only Up's launch has it.
	allWereDown bool
}

// member is a node, the witness or a gateway.
type member struct {
	name, site       string
	http, grpc, peer string
}

const gatewayPrefix = "gateway-"

func (m member) isNode() bool { return m.site == east || m.site == west }

// served returns the region of a gateway.
func (m member) served() string { return strings.TrimPrefix(m.name, gatewayPrefix) }

func (s *state) address(offset int) string {
	port := s.BasePort + offset
	if s.BasePort == FreePorts {
		port = s.Reserved[offset]
	}
	return fmt.Sprintf("127.0.0.1:%d", port)
}

func (s *state) region(region string) []member {
	members := make([]member, s.Nodes+s.Added[region])
	for i := range members {
		port := 3 * i
		if region == west {
			port += westPorts
		}
		members[i] = member{
			fmt.Sprintf("%s-%d", region, i), region, s.address(port), s.address(port + 1), s.address(port + 2),
		}
	}
	return members
}

func (s *state) members() []member {
	members := slices.Concat(s.region(east), s.region(west))
	if !s.NoWitness {
		members = append(members, member{
			name: witness, site: witness, http: s.address(witnessPorts), peer: s.address(witnessPorts + 1),
		})
	}
	if s.Gateways {
		for i, region := range []string{east, west} {
			port := gatewayPorts + 2*i
			members = append(members, member{
				name: gatewayPrefix + region, site: gateways, http: s.address(port), grpc: s.address(port + 1),
			})
		}
	}
	return members
}

func (s *state) find(target string) ([]member, error) {
	found := slices.DeleteFunc(s.members(), func(m member) bool { return m.name != target && m.site != target })
	switch {
	case len(found) > 0:
		return found, nil
	case target == witness:
		return nil, errors.New("this cluster has no witness")
	}
	return nil, fmt.Errorf("%q is not in this cluster: name a node such as east-0, a region, or the witness", target)
}

func otherRegion(region string) (string, error) {
	switch region {
	case east:
		return west, nil
	case west:
		return east, nil
	}
	return "", fmt.Errorf("region %q is neither east nor west", region)
}
