package client_test

import (
	"errors"
	"fmt"
	"log"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An order takes its stock in the same write, with no read before it and no race to lose.
func ExampleClient_Commit_order() {
	ctx, homeport := exampleClient("pottery")
	defer homeport.Close()
	if _, err := homeport.Put(ctx, "pottery", "stock:mug", []byte(`{"n": 5}`)); err != nil {
		log.Fatal(err)
	}
	for _, order := range []string{"order:1", "order:2"} {
		placed, err := homeport.Commit(ctx, "pottery", []*pb.Op{
			{Key: "stock:mug", Add: &pb.Add{Path: "/n", By: -3, Min: new(int64(0))}},
			{Key: order, Value: []byte(`{"status": "open"}`), IfAbsent: true},
		})
		if refusal, refused := errors.AsType[*pb.Error](err); refused && len(refusal.Failed) > 0 {
			fmt.Println(order, "fails on", refusal.Failed[0].Key)
			continue
		}
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(order, "leaves", placed.Results[0].GetValue())
	}
	for _, holds := range []string{"", `{"/status": "open"}`, `{"/status": "open"}`} {
		_, err := homeport.Merge(ctx, "pottery", "order:1", []byte(`{"status": "packed"}`), client.If(holds))
		fmt.Println(err)
	}
	// Output:
	// order:1 leaves 2
	// order:2 fails on stock:mug
	// invalid: the option If is empty; give it a value or leave it out
	// <nil>
	// precondition_failed: record "order:1" has another value at "/status" than "if" asks for
}
