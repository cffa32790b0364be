package main

import (
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node"
	"tidewell.dev/homeport/internal/system/memory"
)

func nodeCommand() *cobra.Command {
	c := node.Config{Memory: memory.Share(1), LogBudget: core.DefaultLogBudgetBytes}
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a region",
		Long: `Runs one node until SIGTERM or Ctrl-C. A region is created when all its founders have started on
empty folders. A later node takes the same settings, and joins on "homeport node add".`,
		Example: `  homeport node --config /etc/homeport/node.yaml

  homeport node --name east-0 --region east --data /var/lib/homeport \
    --peer 10.0.1.10:7102 --http 10.0.1.10:7100 --grpc 10.0.1.10:7101 \
    --founders east-0=10.0.1.10:7102,east-1=10.0.1.11:7102,east-2=10.0.1.12:7102 \
    --far 10.0.2.10:7102,10.0.2.11:7102,10.0.2.12:7102 --witness 10.0.3.10:7102 \
    --certs certs/east-0 --admin-token-file certs/admin.token`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return node.Run(command.Context(), c) },
	}
	processFlags(command, &c.Common, "")
	flags := command.Flags()
	flags.StringVar(&c.GRPC, "grpc", "127.0.0.1:7101", "the address at which gRPC clients reach it")
	flags.StringVar(&c.Region, "region", "", "east or west")
	flags.StringVar(&c.Zone, "zone", "", "its rack or availability zone; a shard's copies go to different ones")
	flags.StringVar(&c.Data, "data", "", "its data folder")
	flags.Var(&c.Memory, "memory", "its memory budget, at least 256MiB; by default half of the machine's, up to 8GiB")
	flags.IntVar(&c.Shards, "shards", limits.DefaultShards, "the cluster's shards, up to 4,096; the same on every node, for ever")
	flags.StringSliceVar(&c.Founders, "founders", nil,
		"the nodes that this region is created with, as NAME=PEER-ADDRESS; the same on all its nodes")
	flags.StringSliceVar(&c.Remote, "far", nil, "the peer addresses of a few nodes of the other region")
	flags.StringVar(&c.Witness, "witness", "", "the witness's peer address; without one, failover is by hand")
	flags.StringVar(&c.AdminTokenFile, "admin-token-file", "", "a file with a bearer token that is always an admin's")
	flags.BoolVar(&c.ManualFailover, "manual-failover", false, "take over the other region only on an operator's order")
	flags.DurationVar(&c.Lease, "lease", time.Duration(lease.Default),
		"the length of this region's lease, 2s to 5s; the region is taken over once all its nodes have been silent for a fifth longer. Nodes may differ")
	flags.DurationVar(&c.ReplaceAfter, "replace-after", directory.DefaultReplaceAfter,
		"how long a node may be away before its copies are rebuilt on others")
	flags.DurationVar(&c.VouchAfter, "vouch-after", 0,
		"your word that this node's disk is never replaced by an older copy; after a reboot its shards then wait only so long for a missing node")
	flags.DurationVar(&c.LogRetention, "log-retention", core.DefaultLogRetention, "how long log entries that both regions have stay readable")
	flags.Var(&c.LogBudget, "log-budget",
		"the disk that this node's logs may take for a region that was taken over with the witness's vote; past it, that region is re-seeded")
	flags.Var(&c.DefaultQuota, "default-quota", "the most that a tenant without a quota of its own may hold, such as 1GiB; the same on every node. By default there is no limit")
	command.AddCommand(memberCommands()...)
	return command
}
