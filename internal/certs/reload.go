package certs

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"time"
)

// reloadPeriod is how often the folder is read. Tools that renew certificates, as Kubernetes does, send no signal.
const reloadPeriod = 5 * time.Second

func (k *Keys) current() *Keys { return cmp.Or(k.renewed.Load(), k) }

func certificateFor[Hello any](k *Keys) func(Hello) (*tls.Certificate, error) {
	return func(Hello) (*tls.Certificate, error) { return &k.current().pair, nil }
}

// Reload has new connections use what the folder holds now. After an error they go on using what they did.
func (k *Keys) Reload() (changed bool, _ error) {
	next, err := k.load()
	if err != nil {
		return false, err
	}
	if next.Identity != k.Identity {
		return false, fmt.Errorf("the certificate is for %s, but this process is %s", next.Identity, k.Identity)
	}
	last := k.current()
	if err := next.mayReplace(last); err != nil {
		return false, err
	}
	k.renewed.Store(next)
	sameChain := reflect.DeepEqual(next.pair.Certificate, last.pair.Certificate)
	return !sameChain || !next.authorities.Equal(last.authorities), nil
}

// mayReplace refuses keys that clients or peers would, if they trust the folder's own authorities.
func (k *Keys) mayReplace(last *Keys) error {
	leaf, now := k.pair.Leaf, time.Now()
	switch {
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("%s is not valid until %v", certificateFile, leaf.NotBefore)
	case now.After(k.path.expiry):
		return fmt.Errorf("%s, or a certificate that it rests on, expired at %v", certificateFile, k.path.expiry)
	case last.path.anchored && k.path.foreign:
		return fmt.Errorf("no authority in %s has signed %s", AuthorityFile, certificateFile)
	case k.authorities == nil:
		return nil
	case now.Before(last.path.expiry) && last.admits(k) != nil && k.admits(last) != nil:
		return fmt.Errorf("%s and %s are both of another authority, which no peer is known to trust; "+
			"append that to every %[1]s first", AuthorityFile, certificateFile)
	default:
		return k.admits(k)
	}
}

func (k *Keys) admits(other *Keys) error {
	return k.verify(tls.ConnectionState{PeerCertificates: chainOf(other.pair)})
}

// Watch reloads the keys until ctx ends, and says when they cannot be read or have expired.
func (k *Keys) Watch(ctx context.Context, log *slog.Logger) {
	var said string
	for {
		changed, err := k.Reload()
		if changed {
			log.Info("the certificates were reloaded", "expiry", k.Expiry())
		}
		if k.Expired() {
			err = errors.Join(fmt.Errorf("the one in use expired at %v", k.Expiry()), err)
		}
		if err != nil && err.Error() != said {
			log.Error("the certificates need attention", "error", err)
		}
		said = fmt.Sprint(err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadPeriod):
		}
	}
}
