// Package certs makes and checks the certificates by which a cluster's processes know each other.
//
// A certificate names its holder in a URI, homeport://CLUSTER/SITE/NAME. The site is the role: east
// and west are nodes of those regions, and witness may speak of nothing but grants and votes. Peers
// go by that URI and ignore host names; clients go by host names, as with any server.
package certs

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"tidewell.dev/homeport/internal/machine"
)

const scheme = "homeport"

// Identity is who a certificate says that its holder is.
type Identity struct {
	Cluster string
	Site    machine.Site
	Name    string
}

func (id Identity) String() string { return id.uri().String() }

func (id Identity) uri() *url.URL {
	return &url.URL{Scheme: scheme, Host: id.Cluster, Path: "/" + id.Site.String() + "/" + id.Name}
}

// IdentityOf reads a certificate's identity. It does not check who signed it.
func IdentityOf(certificate *x509.Certificate) (Identity, error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme != scheme {
			continue
		}
		for _, site := range []machine.Site{machine.East, machine.West, machine.Witness} {
			if name, ok := strings.CutPrefix(uri.Path, "/"+site.String()+"/"); ok {
				return Identity{Cluster: uri.Host, Site: site, Name: name}, nil
			}
		}
	}
	return Identity{}, errors.New("the certificate has no URI of the form homeport://CLUSTER/SITE/NAME")
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]{0,61}[A-Za-z0-9])?$`)

// CheckName says whether a cluster or a process may have this name, which goes into URIs and paths.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not a name: use 1 to 63 letters and digits, with . _ or - between them", name)
	}
	return nil
}
