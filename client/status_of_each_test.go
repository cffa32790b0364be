package client_test

import (
	"slices"
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestEachAddressGivesItsOwnStatus(t *testing.T) {
	config := cluster
	config.East = slices.Concat(cluster.East, cluster.West)
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	statuses := c.StatusOfEach(t.Context(), pb.East)
	if len(statuses) != 1 || statuses[cluster.East[0]].GetRegion() != pb.East {
		t.Errorf("got %v, want only the status of East's node", statuses)
	}
}
