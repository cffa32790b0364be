package certs

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

func shakeHands(dialler, listener *tls.Config) error {
	near, far := net.Pipe()
	served := make(chan error, 1)
	go func() {
		served <- tls.Server(far, listener).Handshake()
		far.Close()
	}()
	// A pipe has no buffer, so two ends that both write would wait for ever.
	near.SetDeadline(time.Now().Add(5 * time.Second))
	_, err := io.ReadAll(tls.Client(near, dialler))
	near.Close()
	return errors.Join(err, <-served)
}

func TestConfigurationsInUseFollowTheFolder(t *testing.T) {
	id := Identity{Cluster: "test", Site: machine.East, Name: "east-0"}
	first, second := must(OpenAuthority(t.TempDir())), must(OpenAuthority(t.TempDir()))
	folder := must(first.Issue(id))
	keys := must(Load(folder))
	forPeers, forClients := keys.ForPeers(), keys.ForClients()
	peer := must(Load(must(second.Issue(Identity{Cluster: "test", Site: machine.West, Name: "west-0"}))))
	client := &tls.Config{RootCAs: peer.authorities, ServerName: "localhost"}
	meet := func() error {
		return errors.Join(
			shakeHands(forPeers, peer.ForPeers()), shakeHands(peer.ForPeers(), forPeers), shakeHands(client, forClients))
	}

	second.dir = first.dir
	must(second.Issue(id))
	if _, err := keys.Reload(); err == nil {
		t.Fatal("it takes a whole folder of an authority that it did not trust")
	}
	both := pemOf(first.certificate.Raw) + pemOf(second.certificate.Raw)
	if err := os.WriteFile(filepath.Join(folder, AuthorityFile), []byte(both), 0o600); err != nil {
		t.Fatal(err)
	}
	if changed := must(keys.Reload()); !changed || meet() != nil {
		t.Fatalf("under a new authority, changed is %v: %v", changed, meet())
	}
	for name, spoil := range map[string]func(){
		"another's certificate": func() { must(second.Issue(Identity{Cluster: "other", Site: id.Site, Name: id.Name})) },
		"a key half copied":     func() { os.Truncate(filepath.Join(folder, keyFile), 50) },
	} {
		spoil()
		if _, err := keys.Reload(); err == nil || meet() != nil {
			t.Errorf("with %s, the reload gives %v, and a connection %v", name, err, meet())
		}
	}
}
