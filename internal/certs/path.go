package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/system/userfile"
)

// path describes the way from a folder's certificate to its authorities that lasts longest. A bundle may have
// certificates that it does not need (RFC 8446, section 4.4.2), and an authority may have been renewed under one key.
type path struct {
	expiry time.Time
	// If the folder has authorities, one of these says whether there is such a way.
	anchored, foreign bool
}

func pathOf(dir string, pair tls.Certificate) path {
	bundle, authorities := chainOf(pair)[1:], authoritiesIn(dir)
	if expiry := lastsUntil(pair.Leaf, bundle, authorities); !expiry.IsZero() {
		return path{expiry: expiry, anchored: true}
	}
	// Clients may trust any certificate above the issuer's, so only that one is sure to be needed.
	expiry := lastsUntil(pair.Leaf, nil, bundle)
	if expiry.IsZero() {
		expiry = pair.Leaf.NotAfter
	}
	return path{expiry: expiry, foreign: len(authorities) > 0}
}

// lastsUntil returns the zero time if no way leads from a certificate to one of the authorities.
func lastsUntil(c *x509.Certificate, intermediates, authorities []*x509.Certificate) time.Time {
	ends := []time.Time{{}}
	for _, authority := range authorities {
		if c.Equal(authority) || c.CheckSignatureFrom(authority) == nil {
			ends = append(ends, authority.NotAfter)
		}
	}
	for i, signer := range intermediates {
		if c.CheckSignatureFrom(signer) == nil {
			others := slices.Concat(intermediates[:i], intermediates[i+1:])
			ends = append(ends, lastsUntil(signer, others, authorities))
		}
	}
	signersEnd := slices.MaxFunc(ends, time.Time.Compare)
	return slices.MinFunc([]time.Time{c.NotAfter, signersEnd}, time.Time.Compare)
}

func chainOf(pair tls.Certificate) (chain []*x509.Certificate) {
	for _, raw := range pair.Certificate {
		if c, err := x509.ParseCertificate(raw); err == nil {
			chain = append(chain, c)
		}
	}
	return chain
}

// authoritiesIn returns none for a folder without that file, as a gateway's may be.
func authoritiesIn(dir string) (authorities []*x509.Certificate) {
	content, _ := userfile.ReadText(filepath.Join(dir, AuthorityFile))
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, c)
		}
	}
	return authorities
}
