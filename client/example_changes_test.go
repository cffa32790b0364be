package client_test

import (
	"fmt"
	"log"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A consumer is given each tenant as it is, and then its writes.
func ExampleClient_Follow() {
	ctx, homeport := exampleClient("apiary")
	defer homeport.Close()
	for page, err := range homeport.Follow(ctx, &pb.ChangesRequest{Tenant: new("apiary")}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, item := range page.Items {
			fmt.Println(item.Kind, item.Tenant, item.Seq)
			if item.Kind == pb.ChangeWrite {
				fmt.Printf("%s is %s\n", item.Ops[0].Key, item.Ops[0].Value)
				return
			}
			if _, err := homeport.Put(ctx, "apiary", "order:1", []byte(`{"status": "open"}`)); err != nil {
				log.Fatal(err)
			}
		}
		// Store page.Next here, together with what the items did.
	}
	// Output:
	// reset apiary 0
	// write apiary 1
	// order:1 is {"status": "open"}
}
