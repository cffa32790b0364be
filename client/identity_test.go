package client_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/client"
)

func TestNoCallReachesAnotherCluster(t *testing.T) {
	nodes := stage(t, echo) // The routes of the last lead to the other two.
	nodes[2].rehearses.Store(true)
	c := open(t, client.Config{East: []string{nodes[2].address}, Token: adminToken})
	for range 200 {
		if result := send(c, client.Call{Request: write()}); result.Err != nil {
			t.Fatal(result.Err)
		}
	}
	misled := open(t, client.Config{East: []string{nodes[0].address}, Cluster: "drill", Token: adminToken})
	send(misled, client.Call{Request: write(), Timeout: 200 * time.Millisecond})
	if strays := seen(nodes[:2]...); len(strays) > 0 {
		t.Fatalf("%d writes reached the real cluster", len(strays))
	}
}
