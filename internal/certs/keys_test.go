package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"testing"
	"time"
)

// watchedCurve counts the uses of a key.
type watchedCurve struct {
	elliptic.Curve
	uses *int
}

func (c watchedCurve) Params() *elliptic.CurveParams {
	*c.uses++
	return c.Curve.Params()
}

type signer struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// certify returns a certificate that may sign others. It signs itself if by is nil.
func certify(name string, by *signer) *signer {
	s := &signer{key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), Certificate: &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}}
	if by == nil {
		by = s
	}
	s.Certificate = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, s.Certificate, by.Certificate, s.key.Public(), by.key))))
	return s
}

func TestAKeyIsUsedOnlyOnceAnAuthorityHasSignedIt(t *testing.T) {
	root := certify("root", nil)
	keys := &Keys{authorities: x509.NewCertPool()}
	keys.authorities.AddCert(root.Certificate)
	for genuine, top := range map[bool]*signer{true: root, false: certify("root", nil)} {
		middle, uses := certify("middle", top), 0
		chain := []*x509.Certificate{certify("east-0", middle).Certificate, middle.Certificate, top.Certificate}
		key := middle.PublicKey.(*ecdsa.PublicKey)
		key.Curve = watchedCurve{key.Curve, &uses}
		if err := keys.verify(tls.ConnectionState{PeerCertificates: chain}); (err == nil) != genuine || (uses > 0) != genuine {
			t.Errorf("genuine: %v; its key was used %d times, and the verdict was %v", genuine, uses, err)
		}
	}
}
