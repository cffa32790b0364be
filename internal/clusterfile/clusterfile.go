// Package clusterfile reads cluster.json, which tells tools where a cluster is.
//
// A local cluster writes its own. For one on separate machines, write it by hand: it needs the token,
// each node's name, http and grpc, and with TLS the ca.
package clusterfile

import (
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/system/userfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Layout is the whole file.
type Layout struct {
	// ClusterName is the nodes' setting "cluster". Without it, tools take the word of the nodes that are listed.
	ClusterName string `json:"cluster_name,omitempty"`
	Token       string `json:"token"`
	// CA is the path of the authority's certificate, from the file's own folder. Without one there is no TLS.
	CA      string            `json:"ca,omitempty"`
	Regions map[string][]Node `json:"regions"`
	Witness *Node             `json:"witness,omitempty"`
	// Gateways has one for each region, if there are any.
	Gateways map[string]Node `json:"gateways,omitempty"`
	Link     *Node           `json:"link,omitempty"`
}

// Node is a process.
type Node struct {
	Name string `json:"name"`
	HTTP string `json:"http,omitempty"` // a URL
	GRPC string `json:"grpc,omitempty"`
	Peer string `json:"peer,omitempty"`
	Data string `json:"data,omitempty"`
	// PID is of its latest launch, even if that has ended: a script that sent a signal to 0 would hit itself.
	PID int `json:"pid,omitempty"`
}

// Read reads a cluster.json.
func Read(path string) (*Layout, error) {
	content, err := userfile.ReadJSON(path)
	if err != nil {
		return nil, err
	}
	l := new(Layout)
	// Unlike encoding/json, this refuses a name that comes twice. Fields of other programs are let be.
	if err := json.Unmarshal(content, l, json.MatchCaseInsensitiveNames(true)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := l.check(); err != nil {
		return nil, fmt.Errorf("%s %w", path, err)
	}
	if l.CA != "" && !filepath.IsAbs(l.CA) {
		l.CA = filepath.Join(filepath.Dir(path), l.CA)
	}
	return l, nil
}

// Nodes returns East's nodes and then West's.
func (l *Layout) Nodes() []Node { return slices.Concat(l.Regions["east"], l.Regions["west"]) }

// Servers returns the nodes, and then the witness if there is one.
func (l *Layout) Servers() []Node {
	if l.Witness == nil {
		return l.Nodes()
	}
	return append(l.Nodes(), *l.Witness)
}

// Processes returns the servers, and then the gateways.
func (l *Layout) Processes() []Node {
	processes := l.Servers()
	for _, region := range slices.Sorted(maps.Keys(l.Gateways)) {
		processes = append(processes, l.Gateways[region])
	}
	return processes
}

// Seeds returns the gRPC addresses of a region's nodes.
func (l *Layout) Seeds(region pb.Region) (addresses []string) {
	for _, node := range l.Regions[region.Name()] {
		addresses = append(addresses, node.GRPC)
	}
	return addresses
}

// TLS returns a client's configuration, or nil if the cluster serves clients without TLS.
func (l *Layout) TLS() (*tls.Config, error) {
	if l.CA == "" {
		return nil, nil
	}
	authorities, err := certs.ReadAuthorities(l.CA)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}, nil
}

// HTTPClient returns a client that trusts the cluster, uses no proxy, and has no time limit.
func (l *Layout) HTTPClient() (*http.Client, error) {
	config, err := l.TLS()
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 64}}, nil
}
