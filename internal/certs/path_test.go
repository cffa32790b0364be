package certs

import (
	"crypto/rand"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// edition returns a certificate as a signer would issue it for other days, which count from today.
func edition(c *x509.Certificate, by *signer, from, until int) string {
	template := *c
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, from), time.Now().AddDate(0, 0, until)
	return pemOf(must(x509.CreateCertificate(rand.Reader, &template, by.Certificate, c.PublicKey, by.key)))
}

func issueBy(t *testing.T, root *signer) (folder string) {
	authority := &Authority{dir: t.TempDir(), certificate: root.Certificate, key: root.key}
	return must(authority.Issue(Identity{Cluster: "test", Site: machine.East, Name: "east-0"}))
}

func putBundle(t *testing.T, folder, bundle string) {
	if err := os.WriteFile(filepath.Join(folder, certificateFile), []byte(bundle), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestACertificateThatWouldNotWorkReplacesNone(t *testing.T) {
	for process, load := range map[string]func(string) (*Keys, error){"a node": Load, "a gateway": LoadServer} {
		root := certify("authority", nil)
		folder := issueBy(t, root)
		keys := must(load(folder))
		leaf := keys.pair.Leaf
		for flaw, bundle := range map[string]string{
			"has expired":        edition(leaf, root, -2, -1),
			"is not yet valid":   edition(leaf, root, 1, 2),
			"another has signed": edition(leaf, certify("authority", nil), -1, 1),
		} {
			putBundle(t, folder, bundle)
			if _, err := keys.Reload(); err == nil || !keys.current().pair.Leaf.Equal(leaf) {
				t.Errorf("%s takes a certificate that %s: %v", process, flaw, err)
			}
		}
		putBundle(t, folder, edition(leaf, root, -1, 1))
		if !must(keys.Reload()) {
			t.Errorf("%s does not take a good certificate", process)
		}
	}
}

func TestASpareCertificateDoesNotCountForTheExpiry(t *testing.T) {
	root := certify("authority", nil)
	middle := certify("middle", root)
	folder := issueBy(t, root)
	leaf := edition(must(Load(folder)).pair.Leaf, middle, -1, 1)
	expired := edition(middle.Certificate, root, -2, -1)
	for want, bundle := range map[bool]string{
		false: leaf + pemOf(middle.Raw) + expired + edition(root.Certificate, root, -2, -1),
		true:  leaf + expired + pemOf(root.Raw),
	} {
		putBundle(t, folder, bundle)
		if keys := must(Load(folder)); keys.Expired() != want {
			t.Errorf("the expiry is %v; want it past: %v", keys.Expiry(), want)
		}
	}
}
