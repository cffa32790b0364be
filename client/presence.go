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
	statuses := map[string]*pb.StatusResponse{}
	for address, response := range c.askEachForStatus(ctx, name) {
		if status := response.GetStatus(); status.GetRegion() == name {
			statuses[address] = status
		}
	}
	return statuses
}

// RefusalOfStatus asks each of a region's addresses for the status, once, and returns the refusal of one that answers
// so before ctx ends, or nil. The error of Status is that of its last attempt, which may have met a node that is down.
func (c *Client) RefusalOfStatus(ctx context.Context, name pb.Region) *pb.Error {
	for _, response := range c.askEachForStatus(ctx, name) {
		if refusal := response.GetError(); refusal != nil {
			return refusal
		}
	}
	return nil
}

// askEachForStatus returns the answers that come before ctx ends, by address.
func (c *Client) askEachForStatus(ctx context.Context, name pb.Region) map[string]*pb.Response {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if !name.Valid() || c.regions[name] == nil {
		return nil
	}
	r, responses := c.regions[name], map[string]*pb.Response{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, address := range r.seeds {
		asking.Go(func() {
			if response := r.askForStatus(ctx, address); response != nil {
				mu.Lock()
				defer mu.Unlock()
				responses[address] = response
			}
		})
	}
	asking.Wait()
	return responses
}

// askForStatus returns what the address answers, or nil.
func (r *region) askForStatus(ctx context.Context, address string) *pb.Response {
	c, _, err := r.dial(ctx, address)
	if err != nil {
		return refusalIn(err)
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
	if err != nil || response.UnmarshalVT(c.responses[0]) != nil {
		return refusalIn(err)
	}
	return response
}

// refusalIn returns nil unless the error is a node's own answer.
func refusalIn(err error) *pb.Response {
	if refusal, is := errors.AsType[*pb.Error](err); is {
		return refusal.Response()
	}
	return nil
}
