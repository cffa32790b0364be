package certs

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/system/userfile"
)

// Keys is what one process proves itself with, and whom it trusts.
type Keys struct {
	Identity Identity

	pair        tls.Certificate
	authorities *x509.CertPool
	path        path

	// load reads the same folder again, and renewed is what Reload last took from it.
	load    func() (*Keys, error)
	renewed atomic.Pointer[Keys]
}

// Load reads a folder that Issue wrote, or one laid out alike.
func Load(dir string) (*Keys, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile))
	if err != nil {
		return nil, err
	}
	authorities, err := ReadAuthorities(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return nil, err
	}
	identity, err := IdentityOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	return &Keys{
		Identity: identity, pair: pair, authorities: authorities, path: pathOf(dir, pair),
		load: func() (*Keys, error) { return Load(dir) },
	}, nil
}

// LoadServer reads the folder of a process that is shown to clients and is no peer, such as a gateway. Any certificate
// will do.
func LoadServer(dir string) (*Keys, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile))
	if err != nil {
		return nil, err
	}
	return &Keys{pair: pair, path: pathOf(dir, pair), load: func() (*Keys, error) { return LoadServer(dir) }}, nil
}

// ReadAuthorities reads the certificates to trust. There are two while one replaces the other.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	content, err := userfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return pool, nil
}

// Expiry is when the process's certificate ends, or any that it rests on.
func (k *Keys) Expiry() time.Time { return k.current().path.expiry }

// Expired reports whether no new connection can be made with these keys. Nil keys never expire.
func (k *Keys) Expired() bool { return k != nil && time.Now().After(k.Expiry()) }

// ForClients is the configuration of a listener for clients, who prove themselves with tokens.
func (k *Keys) ForClients() *tls.Config {
	return &tls.Config{
		GetCertificate: certificateFor[*tls.ClientHelloInfo](k),
		MinVersion:     tls.VersionTLS12,
		// Every TLS library has one of these. With the larger curves a stranger could make a handshake take ten times
		// as long.
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256},
	}
}

// ForPeers is the configuration of either end of a connection between processes. It admits any
// certificate that the authority signed; the caller then compares IdentityOf with what it expects.
func (k *Keys) ForPeers() *tls.Config {
	return &tls.Config{
		GetCertificate:              certificateFor[*tls.ClientHelloInfo](k),
		GetClientCertificate:        certificateFor[*tls.CertificateRequestInfo](k),
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519MLKEM768}, // or a stranger could choose one that takes ten times as long
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // skips the host name; VerifyConnection checks the chain
		VerifyConnection:            k.verify,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // small records suit browsers; here each would cost a packet
	}
}

// verify follows a chain from the authority down, so that no key is used before it is known to be genuine. From the
// leaf up, a stranger could have each handshake try a hundred signatures, with keys that it chose for being slow.
func (k *Keys) verify(state tls.ConnectionState) error {
	const longestChain = 4
	if len(state.PeerCertificates) > longestChain {
		return fmt.Errorf("a chain may have %d certificates", longestChain)
	}
	options := x509.VerifyOptions{Roots: k.current().authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range slices.Backward(state.PeerCertificates[1:]) {
		if _, err := intermediate.Verify(options); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	_, err := state.PeerCertificates[0].Verify(options)
	return err
}

// ReadToken reads a bearer token from a file of one line.
func ReadToken(path string) (string, error) {
	const shortest = 16
	content, err := userfile.ReadText(path)
	if err != nil {
		return "", err
	}
	words := strings.Fields(string(content))
	if len(words) != 1 || len(words[0]) < shortest {
		return "", fmt.Errorf("%s must hold one token of at least %d characters", path, shortest)
	}
	return words[0], nil
}
