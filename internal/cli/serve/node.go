package serve

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/node"
	"tidewell.dev/homeport/internal/system/memory"
)

// NodeCommand runs a node. The subcommands are those that act on the nodes of a running region.
func NodeCommand(subcommands ...*cobra.Command) *cobra.Command {
	c := node.Config{Memory: memory.Share(1), LogBudget: core.DefaultLogBudgetBytes}
	c.NameIsNew = os.Getenv(local.NewNameVariable) != ""
	c.AllWereDown = os.Getenv(local.AllWereDownVariable) != ""
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a region",
		Long: `Runs one node until SIGTERM or Ctrl-C. A cluster is created by "homeport init", once all its founders
have started on empty folders. A later node takes the same settings, and joins on "homeport node add".`,
		Example: `  homeport node --config /etc/homeport/node.yaml

  homeport node --name east-0 --region east --data /var/lib/homeport \
    --peer 10.0.1.10:7102 --http 10.0.1.10:7100 --grpc 10.0.1.10:7101 \
    --founders east-0=10.0.1.10:7102,east-1=10.0.1.11:7102,east-2=10.0.1.12:7102 \
    --far 10.0.2.10:7102,10.0.2.11:7102,10.0.2.12:7102 --witness 10.0.3.10:7102 \
    --certs certs/east-0 --admin-token-file certs/admin.token`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c.LogRetentionGiven = command.Flags().Changed("log-retention")
			return node.Run(command.Context(), c)
		},
	}
	processFlags(command, &c.Common, "")
	flags := command.Flags()
	flags.StringVar(&c.GRPC, "grpc", "127.0.0.1:7101", "the address at which gRPC clients reach it")
	flags.StringVar(&c.Region, "region", "", "east or west")
	// With zones, a rack that fails takes only one of a shard's replicas, given three. Off, since a node cannot know its rack. Set it whenever
	// nodes share a machine or a rack. Gain not measured. See journal/decisions/placement-in-cells.md.
	flags.StringVar(&c.Zone, "zone", "", "its rack or availability zone; a shard's copies go to different ones")
	flags.StringVar(&c.Data, "data", "", "its data folder")
	flags.Var(&c.Memory, "memory", "its memory budget, at least 256MiB; by default half of the machine's, up to 8GiB")
	flags.IntVar(&c.Shards, "shards", limits.DefaultShards, "the cluster's shards, up to 4,096; the same on every node, for ever")
	flags.StringSliceVar(&c.Founders, "founders", nil,
		"the nodes that this region is created with, as NAME=PEER-ADDRESS; the same on all its nodes")
	flags.StringSliceVar(&c.Remote, "far", nil, "the peer addresses of a few nodes of the other region")
	// With a witness, a dead region is taken over with no operator: in 4.1 to 4.4 s on one machine, when that was last timed
	// (journal/decisions/a-quicker-takeover.md). Off, since it needs a third site. Set it whenever you have one. See
	// journal/decisions/why-a-witness-with-no-disk.md.
	flags.StringVar(&c.Witness, "witness", "", "the witness's peer address; without one, failover is by hand")
	flags.StringVar(&c.AdminTokenFile, "admin-token-file", "", "a file with a bearer token that is always an admin's")
	// With this, a region that has only stalled is not deposed, so none of its writes are stranded. Off, since a dead region's tenants then wait
	// for a person. Turn it on if an outage costs you less than reconciling. Gain not measured. No journal entry is about it;
	// journal/decisions/a-quicker-takeover.md has the stalls that depose a region without it.
	flags.BoolVar(&c.ManualFailover, "manual-failover", false, "take over the other region only on an operator's order")
	flags.DurationVar(&c.Lease, "lease", time.Duration(lease.Default),
		"the length of this region's lease, 2s to 5s; the region is taken over once all its nodes have been silent for a fifth longer. Nodes may differ")
	flags.DurationVar(&c.ReplaceAfter, "replace-after", directory.DefaultReplaceAfter,
		"how long a node may be away before its copies are rebuilt on others")
	// With this, a shard that is missing a machine after a power loss goes on with no operator. Off, since it is a word that only an operator can
	// give, and a false one loses writes. Each write also waits for two syncs
	// (journal/bugs/84-damage-to-an-acknowledged-write-passed-for-a-tear.md). Set it if no node is ever started from a snapshot or a copy. Neither
	// the gain nor that cost was timed. See journal/decisions/what-needs-a-human.md.
	flags.DurationVar(&c.VouchAfter, "vouch-after", 0,
		"your word that this node's disk is never replaced by an older copy; after a reboot its shards then wait only so long for a missing node")
	flags.DurationVar(&c.LogRetention, "log-retention", core.DefaultLogRetention, "how long log entries that both regions have stay readable, if the disk has room")
	flags.Var(&c.LogBudget, "log-budget",
		"the disk that this node's logs may take for a region that was taken over with the witness's vote, "+
			"up to a third of the free room; past it, that region is re-seeded")
	// A quota keeps one tenant from filling the disks for all. Off, since no one size suits every platform. Set it unless you trust every tenant.
	// Gain not measured; sizes are counted either way, for 2 to 4% of the store's CPU. See journal/decisions/counting-a-tenants-size.md.
	flags.Var(&c.DefaultQuota, "default-quota", "the most that a tenant without a quota of its own may hold, such as 1GiB; the same on every node. By default there is no limit")
	command.AddCommand(subcommands...)
	return command
}
