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
	k.renewed.Store(next)
	sameChain := reflect.DeepEqual(next.pair.Certificate, last.pair.Certificate)
	return !sameChain || !next.authorities.Equal(last.authorities), nil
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
