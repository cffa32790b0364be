package main

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A stream shares one Exchange among a node's callers, and opens another when that one ends.
type stream struct {
	mu      sync.Mutex
	current *exchange
}

type exchange struct {
	requests chan *pb.Request
	ended    chan struct{}

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]chan *pb.Response
}

// ask returns nil if no answer came.
func (s *stream) ask(ctx context.Context, service pb.HomeportClient, request *pb.Request) *pb.Response {
	e, answered := s.open(ctx, service), make(chan *pb.Response, 1)
	e.mu.Lock()
	e.lastID++
	request.Id, e.waiting[e.lastID] = e.lastID, answered
	e.mu.Unlock()
	for requests := e.requests; ; requests = nil {
		select {
		case requests <- request:
		case response := <-answered:
			return response
		case <-e.ended:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *stream) open(ctx context.Context, service pb.HomeportClient) *exchange {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil {
		e := &exchange{requests: make(chan *pb.Request), ended: make(chan struct{}), waiting: map[uint64]chan *pb.Response{}}
		s.current = e
		go func() {
			e.run(context.WithoutCancel(ctx), service)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.current = nil
			close(e.ended)
		}()
	}
	return s.current
}

// run begins with a ping and waits for its answer, as the documents ask, and returns when the stream fails.
func (e *exchange) run(ctx context.Context, service pb.HomeportClient) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wire, err := service.Exchange(ctx)
	if err != nil || wire.Send(new(pb.RequestBatch)) != nil {
		return
	}
	if _, err := wire.Recv(); err != nil {
		return
	}
	go e.send(wire)
	for batch, err := wire.Recv(); err == nil; batch, err = wire.Recv() {
		e.mu.Lock()
		for _, response := range batch.Responses {
			if answered := e.waiting[response.Id]; answered != nil {
				answered <- response
				delete(e.waiting, response.Id)
			}
		}
		e.mu.Unlock()
	}
}

func (e *exchange) send(wire grpc.BidiStreamingClient[pb.RequestBatch, pb.ResponseBatch]) {
	for {
		select {
		case request := <-e.requests:
			_ = wire.Send(&pb.RequestBatch{Requests: []*pb.Request{request}}) // a failure ends Recv too
		case <-e.ended:
			return
		}
	}
}
