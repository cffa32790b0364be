package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// ask makes one caller's request. It returns neither an answer nor an error for a refusal that costs only time.
type ask func(caller int, request *pb.Request) (answer any, err error)

// driveCallers has each caller make one request after another, and checks the answers.
func driveCallers(ctx context.Context, kind requestKind, callers int, ask ask) (tally, error) {
	var served, refused atomic.Int64
	working, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for caller := range callers {
		working.Go(func() error {
			for time.Since(began) < *length && ctx.Err() == nil {
				record := kind.draw()
				answer, err := ask(caller, kind.request(record))
				switch {
				case err != nil:
					return err
				case answer == nil:
					refused.Add(1)
				case kind.isRight(record, answer):
					served.Add(1)
				default:
					return fmt.Errorf("a wrong answer about %s of %s", kind.data.key(record), kind.data.tenant(record))
				}
			}
			return ctx.Err()
		})
	}
	err := working.Wait()
	return tally{served: served.Load(), refused: refused.Load()}, err
}

// driveClient calls all the nodes of East, unless it is given a gateway.
func driveClient(ctx context.Context, c *cluster, to clusterfile.Node, kind requestKind) (tally, error) {
	security, err := c.TLS()
	if err != nil {
		return tally{}, err
	}
	homeport, err := client.New(client.Config{East: []string{to.GRPC}, Token: c.Token, TLS: security})
	if err != nil {
		return tally{}, err
	}
	defer homeport.Close()
	calls := context.WithoutCancel(ctx) // or thousands of callers would take turns at one channel's lock
	return driveCallers(ctx, kind, kind.goCallers, func(_ int, request *pb.Request) (any, error) {
		response, err := homeport.Do(calls, request)
		switch {
		case err == nil:
			return response.Message(), nil
		case client.Code(err).Passing():
			return nil, nil
		}
		return nil, err
	})
}

const grpcConnections = 8

// driveGRPC makes unary calls with the generated stubs.
func driveGRPC(ctx context.Context, c *cluster, to clusterfile.Node, kind requestKind) (tally, error) {
	security, err := c.TLS()
	if err != nil {
		return tally{}, err
	}
	var stubs [grpcConnections]pb.HomeportClient
	for i := range stubs {
		connection, err := grpc.NewClient(to.GRPC, grpc.WithTransportCredentials(credentials.NewTLS(security)))
		if err != nil {
			return tally{}, err
		}
		defer connection.Close()
		stubs[i] = pb.NewHomeportClient(connection)
	}
	calls := metadata.AppendToOutgoingContext(context.WithoutCancel(ctx), "authorization", "Bearer "+c.Token)
	return driveCallers(ctx, kind, kind.callers, func(caller int, request *pb.Request) (answer any, err error) {
		stub := stubs[caller%len(stubs)]
		switch kind.verb {
		case get:
			answer, err = stub.Get(calls, request.GetGet())
		case reads:
			answer, err = stub.GetMany(calls, request.GetGetMany())
		case list, reverse:
			answer, err = stub.List(calls, request.GetList())
		case put, order:
			answer, err = stub.Commit(calls, request.GetCommit())
		}
		if code := status.Code(err); code == codes.ResourceExhausted || code == codes.Unavailable {
			return nil, nil
		}
		return answer, err
	})
}
