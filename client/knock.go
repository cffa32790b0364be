package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/frames"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// knockGrace is how long the other addresses have to name their cluster, once one has.
const knockGrace = 500 * time.Millisecond

// Knock dials every address once. It fails as soon as each has refused the connection or turned out not to be a node's
// gRPC port, or if none has taken it in time. A call would wait those out, which suits a program but not a
// person. Unless the Config names the cluster, it also fails if the addresses turn out to be of two.
func (c *Client) Knock(ctx context.Context) (err error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	answers := make(chan error, len(c.config.East)+len(c.config.West))
	for _, r := range c.regions {
		if r == nil {
			continue
		}
		for _, address := range r.seeds {
			go func() { answers <- r.knock(ctx, address) }()
		}
	}
	named, reached := c.config.Cluster != "", false
	for range cap(answers) {
		err = <-answers
		switch {
		case named && err == nil, !named && errors.Is(err, errOtherCluster):
			return err
		case err == nil && !reached:
			reached = true
			time.AfterFunc(knockGrace, hangUp)
		}
	}
	if reached {
		return nil
	}
	return err
}

func (r *region) knock(ctx context.Context, address string) error {
	c, _, err := r.dial(ctx, address)
	_, refused := errors.AsType[*pb.Error](err)
	switch {
	case c == nil:
		return err
	case errors.Is(err, errOtherCluster):
		return fmt.Errorf("%s answers, but %w", address, err)
	case err == nil || refused:
		return nil
	case ctx.Err() != nil || errors.Is(err, errSilent): // It took the connection, and may be a slow node.
		return nil
	}
	return fmt.Errorf("%s took the connection, but %s (%w)", address, likelyCause(err, r.cluster.config.TLS), err)
}

// likelyCause says why a greeting failed.
func likelyCause(err error, security *tls.Config) string {
	if _, is := errors.AsType[*tls.CertificateVerificationError](err); is {
		return "its certificate is not trusted"
	}
	if _, is := errors.AsType[tls.RecordHeaderError](err); is {
		return "does not use TLS"
	}
	if _, is := errors.AsType[frames.TooLongError](err); is || security != nil {
		return "is not a node's gRPC port"
	}
	return "hung up: it needs TLS, or is not a node's gRPC port"
}
