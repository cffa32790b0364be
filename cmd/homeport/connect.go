package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// connection is the flags of a command that talks to a running cluster.
type connection struct {
	cluster string
	region  string
}

func connectionFlags(command *cobra.Command) *connection {
	c := new(connection)
	flags := command.Flags()
	flags.StringVar(&c.cluster, "cluster", cmp.Or(os.Getenv("HOMEPORT_CLUSTER"), ".homeport/cluster.json"),
		"the file that says where the nodes are; HOMEPORT_CLUSTER sets the default")
	flags.StringVar(&c.region, "region", "", "east or west")
	return c
}

// open returns a client, which the caller closes, and the regions that the flags mean.
func (c *connection) open() (*client.Client, []pb.Region, error) {
	layout, err := local.Read(c.cluster)
	if err != nil {
		return nil, nil, fmt.Errorf("%w; name the cluster's file with --cluster", err)
	}
	tls, err := layout.TLS()
	if err != nil {
		return nil, nil, err
	}
	var regions []pb.Region
	seeds := map[pb.Region][]string{}
	for _, region := range []pb.Region{pb.East, pb.West} {
		for _, node := range layout.Regions[region.Name()] {
			seeds[region] = append(seeds[region], node.GRPC)
		}
		if len(seeds[region]) > 0 && (c.region == "" || c.region == region.Name()) {
			regions = append(regions, region)
		}
	}
	if len(regions) == 0 {
		return nil, nil, fmt.Errorf("%s lists no node in a region %q", c.cluster, c.region)
	}
	opened, err := client.New(client.Config{East: seeds[pb.East], West: seeds[pb.West], Local: regions[0], Token: layout.Token, TLS: tls})
	return opened, regions, err
}
