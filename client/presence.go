package client

import (
	"context"
	"crypto/tls"
	"errors"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Answers reports whether any of a region's addresses says anything before ctx ends, even if that is a refusal or a
// certificate that is not trusted. Such a region may fail every call, and yet be serving others.
func (c *Client) Answers(ctx context.Context, name pb.Region) bool {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if !name.Valid() || c.regions[name] == nil {
		return false
	}
	r := c.regions[name]
	answers := make(chan bool, len(r.seeds))
	for _, address := range r.seeds {
		go func() {
			_, _, err := r.dial(ctx, address)
			_, refused := errors.AsType[*pb.Error](err)
			_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
			answers <- (err == nil || refused || untrusted) && !errors.Is(err, errOtherCluster)
		}()
	}
	for range r.seeds {
		if <-answers {
			return true
		}
	}
	return false
}
