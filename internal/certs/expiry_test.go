package certs

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A certificate that is renewed outlasts its authority, and is of no use once that has ended.
func TestTheExpiryIsTheAuthoritysIfThatComesFirst(t *testing.T) {
	dir, old := t.TempDir(), certify("authority", nil)
	authority := &Authority{dir: dir, certificate: old.Certificate, key: old.key}
	folder := must(authority.Issue(Identity{Cluster: "test", Site: machine.East, Name: "east-0"}))
	// The successor is trusted too, but has not signed this certificate.
	next := certify("authority", nil)
	next.NotAfter = time.Now().Add(lifetime)
	both := pemOf(old.Raw) + pemOf(must(x509.CreateCertificate(rand.Reader, next.Certificate, next.Certificate, next.key.Public(), next.key)))
	if err := os.WriteFile(filepath.Join(folder, AuthorityFile), []byte(both), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := must(Load(folder)).Expiry(); !got.Equal(old.NotAfter) {
		t.Fatalf("the expiry is %v, and the authority ends at %v", got, old.NotAfter)
	}
}

func pemOf(certificate []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}
