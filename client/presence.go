package client

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"

	"tidewell.dev/homeport/internal/frames"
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

// StatusOfEach asks each of a region's addresses for the status, once, and returns those that give it before ctx ends.
// They differ if some nodes have formed a directory of their own.
func (c *Client) StatusOfEach(ctx context.Context, name pb.Region) map[string]*pb.StatusResponse {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if !name.Valid() || c.regions[name] == nil {
		return nil
	}
	r, statuses := c.regions[name], map[string]*pb.StatusResponse{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range r.seeds {
		asking.Go(func() {
			if status := r.statusAt(ctx, address); status != nil {
				mu.Lock()
				defer mu.Unlock()
				statuses[address] = status
			}
		})
	}
	asking.Wait()
	return statuses
}

// statusAt returns nil unless the address gives this region's status.
func (r *region) statusAt(ctx context.Context, address string) *pb.StatusResponse {
	c, _, err := r.dial(ctx, address)
	if err != nil {
		return nil
	}
	request := &pb.Request{Id: 1, Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
	batch, err := (&pb.RequestBatch{Requests: []*pb.Request{request}}).MarshalVT()
	if err == nil {
		err = c.send(append(make([]byte, frames.HeaderBytes), batch...))
	}
	for err == nil && len(c.responses) == 0 {
		_, err = c.receive()
	}
	response := &pb.Response{}
	if err != nil || response.UnmarshalVT(c.responses[0]) != nil || response.GetStatus().GetRegion() != r.name {
		return nil
	}
	return response.GetStatus()
}
