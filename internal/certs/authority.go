package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

// The files of a set. A holder's folder has the names that a Kubernetes TLS secret has.
const (
	AuthorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
	certificateFile  = "tls.crt"
	keyFile          = "tls.key"
	TokenFile        = "admin.token"
)

// lifetime is how long a certificate lasts. Each is valid from 1970, so that a clock set back changes nothing.
const lifetime = 10 * 365 * 24 * time.Hour

// Authority signs a cluster's certificates, and keeps them in one folder.
type Authority struct {
	dir         string
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// OpenAuthority reads the authority in dir. If there is none it makes one, and the first admin token.
func OpenAuthority(dir string) (*Authority, error) {
	certificatePath, keyPath := filepath.Join(dir, AuthorityFile), filepath.Join(dir, authorityKeyFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(dir); err != nil {
			return nil, err
		}
	}
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("read the authority in %s: %w", dir, err)
	}
	return &Authority{dir: dir, certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

func createAuthority(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(dir, authorityKeyFile)); err == nil {
		return fmt.Errorf("%s has %s but no %s: put that back, or remove the key to make a new authority",
			dir, authorityKeyFile, AuthorityFile)
	}
	tokenPath := filepath.Join(dir, TokenFile)
	if _, err := os.Stat(tokenPath); err != nil { // One that is there may be in use.
		if err := os.WriteFile(tokenPath, []byte(rand.Text()+"\n"), 0o600); err != nil {
			return err
		}
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Homeport authority"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	return sign(template, nil, filepath.Join(dir, AuthorityFile), filepath.Join(dir, authorityKeyFile))
}

// Issue writes a folder with all that one process needs, and returns its path. Clients may reach
// the process by any of hosts, or on loopback.
func (a *Authority) Issue(id Identity, hosts ...string) (string, error) {
	if err := CheckName(id.Cluster); err != nil {
		return "", err
	}
	return a.issue(id.Name, []*url.URL{id.uri()}, hosts)
}

// IssueGateway is Issue for a gateway. Its certificate names no site, so no node takes its holder for a peer.
func (a *Authority) IssueGateway(name string, hosts ...string) (string, error) {
	return a.issue(name, nil, hosts)
}

func (a *Authority) issue(name string, identity []*url.URL, hosts []string) (string, error) {
	if err := CheckName(name); err != nil {
		return "", err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		URIs:        identity,
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	dir := filepath.Join(a.dir, name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	if err := writePEM(filepath.Join(dir, AuthorityFile), "CERTIFICATE", a.certificate.Raw, 0o644); err != nil {
		return "", err
	}
	return dir, sign(template, a, filepath.Join(dir, certificateFile), filepath.Join(dir, keyFile))
}

// sign writes a new key and its certificate, which signs itself if there is no signer.
func sign(template *x509.Certificate, signer *Authority, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(lifetime)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.certificate, key.Public(), signer.key)
	if err != nil {
		return fmt.Errorf("sign %s: %w", certificatePath, err)
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", keyBytes, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate, 0o644)
}

func writePEM(path, kind string, content []byte, mode fs.FileMode) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}), mode)
}
