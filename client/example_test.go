package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"sync"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An order is saved in East and read at once in West, 70 ms away: the client carries the write's token.
func Example() {
	ctx := context.Background()
	homeport, err := client.New(client.Config{East: cluster.East, West: cluster.West, Token: cluster.Token})
	if err != nil {
		log.Fatal(err)
	}
	defer homeport.Close()

	if _, err := homeport.CreateTenant(ctx, "acme", pb.East); err != nil {
		log.Fatal(err)
	}
	if _, err := homeport.Put(ctx, "acme", "order-1", []byte(`{"crates": 12}`)); err != nil {
		log.Fatal(err)
	}
	order, err := homeport.In(pb.West).Get(ctx, "acme", "order-1")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s\n", order.Value)
	// Output: {"crates": 12}
}

// Buyers who race for the same stock each read it, and write only if it is still what they read.
func ExampleIfMatch() {
	ctx, homeport := exampleClient("orchard")
	defer homeport.Close()
	if _, err := homeport.Put(ctx, "orchard", "crates", []byte("100")); err != nil {
		log.Fatal(err)
	}
	takeCrate := func() error {
		for {
			stock, err := homeport.Get(ctx, "orchard", "crates")
			if err != nil {
				return err
			}
			crates, _ := strconv.Atoi(string(stock.Value))
			_, err = homeport.Put(ctx, "orchard", "crates", fmt.Append(nil, crates-1), client.IfMatch(stock.Etag))
			if !errors.Is(err, client.ErrPreconditionFailed) {
				return err
			}
		}
	}
	var buyers sync.WaitGroup
	for range 10 {
		buyers.Go(func() {
			if err := takeCrate(); err != nil {
				log.Fatal(err)
			}
		})
	}
	buyers.Wait()
	stock, _ := homeport.Get(ctx, "orchard", "crates")
	fmt.Printf("%s\n", stock.Value)
	// Output: 90
}

// A cart becomes an order in one commit. The buyer presses the button twice.
func ExampleClient_Commit() {
	ctx, homeport := exampleClient("dairy")
	defer homeport.Close()
	checkout := []*pb.Op{
		{Key: "order-7", Value: []byte(`{"churns": 3}`), IfAbsent: true},
		{Key: "cart-7"}, // no value: a delete
	}
	for range 2 {
		saved, err := homeport.Commit(ctx, "dairy", checkout, client.IdempotencyKey("checkout-7"), client.Both())
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("seq", saved.Seq)
	}
	for record, err := range homeport.Records(ctx, "dairy", "order-") {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s %s\n", record.Key, record.Value)
	}
	// Output:
	// seq 1
	// seq 1
	// order-7 {"churns": 3}
}

// A thousand writes are under way at once, in a few packets and without a goroutine each.
func ExampleClient_Send() {
	ctx, homeport := exampleClient("mill")
	defer homeport.Close()
	var writes sync.WaitGroup
	for i := range 1000 {
		writes.Add(1)
		commit := &pb.CommitRequest{Tenant: "mill", Ops: []*pb.Op{{Key: fmt.Sprint("sack-", i), Value: []byte("{}")}}}
		homeport.Send(client.Call{
			Request: &pb.Request{Body: &pb.Request_Commit{Commit: commit}},
			Done: func(result client.Result) {
				defer writes.Done()
				if result.Err != nil {
					log.Fatal(result.Err)
				}
			},
		})
	}
	writes.Wait()
	last, _ := homeport.Delete(ctx, "mill", "sack-0")
	fmt.Println("seq", last.Seq)
	// Output: seq 1001
}
