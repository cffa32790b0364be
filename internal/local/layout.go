package local

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"tidewell.dev/homeport/internal/certs"
)

// Layout is cluster.json, which tells tools where a cluster is. For a cluster on separate machines,
// write one by hand: it needs the token, each node's name, http and grpc, and with TLS the ca.
type Layout struct {
	Token string `json:"token"`
	// CA is the path of the authority's certificate, from the file's own folder. Without one there is no TLS.
	CA      string            `json:"ca,omitempty"`
	Regions map[string][]Node `json:"regions"`
	Witness *Node             `json:"witness,omitempty"`
	Link    *Node             `json:"link,omitempty"`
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
	l := new(Layout)
	if err := readJSON(path, l); err != nil {
		return nil, err
	}
	if len(l.Nodes()) == 0 {
		return nil, fmt.Errorf(`%s lists no node under "regions", in "east" or "west"`, path)
	}
	if l.CA != "" && !filepath.IsAbs(l.CA) {
		l.CA = filepath.Join(filepath.Dir(path), l.CA)
	}
	return l, nil
}

// Nodes returns East's nodes and then West's.
func (l *Layout) Nodes() []Node { return slices.Concat(l.Regions[east], l.Regions[west]) }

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

func readJSON(path string, v any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON replaces a file in one step, since others read it without a lock.
func writeJSON(path string, v any) error {
	content, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
