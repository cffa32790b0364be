package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidewell.dev/homeport/internal/local"
)

func LocalCommand() *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "local",
		Short: "Run both regions and the witness on this machine, and break them",
		Long: `Runs a whole cluster as real processes on this machine, with a link between the sites that has
a delay and can be cut. It needs no root. DIR/cluster.json says where everything is.

A TARGET is a node such as east-0, a region, witness, or a gateway such as gateway-east.`,
		Example: `  homeport local up --dir .homeport --detach
  homeport local cut --dir .homeport
  homeport local kill east --dir .homeport
  homeport local down --dir .homeport`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.PersistentFlags().StringVar(&dir, "dir", ".homeport", "the cluster's folder")

	whole := func(use, short string, do func(*local.Cluster) error) *cobra.Command {
		return localAction(&dir, use, "", short, cobra.NoArgs, func(c *local.Cluster, _ []string) error { return do(c) })
	}
	part := func(use, example, short string, do func(*local.Cluster, string) error) *cobra.Command {
		return localAction(&dir, use, " "+example, short, cobra.ExactArgs(1),
			func(c *local.Cluster, args []string) error { return do(c, args[0]) })
	}
	link := whole("link", "Be the link (up starts this)", func(c *local.Cluster) error {
		return c.RunLink(command.Root().Context())
	})
	link.Hidden = true
	command.AddCommand(
		localUpCommand(&dir),
		localAddCommand(&dir),
		whole("down", "Stop every process, and keep the data", (*local.Cluster).Down),
		whole("cut", "Silently drop all traffic between the regions", (*local.Cluster).Cut),
		part("isolate REGION", "east", "Cut a region from the other and from the witness", (*local.Cluster).Isolate),
		whole("heal", "End every cut and isolation", (*local.Cluster).Heal),
		part("kill TARGET", "east", "Send SIGKILL", (*local.Cluster).Kill),
		part("start TARGET", "east", "Launch what is not running, or is stopping", func(c *local.Cluster, target string) error {
			if err := c.AwaitStopping(target); err != nil {
				return err
			}
			return c.Start(target)
		}),
		whole("wait", "Return once both regions serve, as after a heal or a start", func(c *local.Cluster) error {
			return c.WaitServing(command.Root().Context())
		}),
		part("pause TARGET", "west-1", "Send SIGSTOP", (*local.Cluster).Pause),
		part("resume TARGET", "west-1", "Send SIGCONT", (*local.Cluster).Resume),
		part("wipe NODE", "east-2", "Kill a node and empty its data folder", (*local.Cluster).Wipe),
		link,
	)
	return command
}

func localAction(
	dir *string, use, example, short string, args cobra.PositionalArgs, do func(*local.Cluster, []string) error,
) *cobra.Command {
	command := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  args,
		RunE: func(_ *cobra.Command, args []string) error {
			cluster, err := local.Open(*dir)
			if err != nil {
				return err
			}
			return do(cluster, args)
		},
	}
	command.Example = "  homeport local " + command.Name() + example + " --dir .homeport"
	return command
}

func localUpCommand(dir *string) *cobra.Command {
	var options local.Options
	var detach, tiny, untilEOF bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Start the cluster, with any data that the folder has",
		Example: `  homeport local up --dir .homeport
  homeport local up --dir /tmp/small --tiny
  homeport local up --dir /tmp/big --nodes 12 --tls --set replace-after=30s --base-port 9000 --detach`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Dir, options.Tethered = *dir, !detach
			settleDefaults(&options, command.Flags(), tiny)
			cluster, err := local.Up(command.Context(), options)
			switch {
			case err == nil:
				fmt.Fprintln(command.OutOrStdout(), "Both regions serve.")
			case errors.Is(err, local.ErrNeedsOperator) && !detach:
				fmt.Fprintln(command.ErrOrStderr(), err)
			default:
				return err
			}
			if err := printLocal(command.OutOrStdout(), cluster); err != nil || detach {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Ctrl-C stops it.")
			ctx, stop := context.WithCancel(command.Context())
			defer stop()
			if untilEOF {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					stop()
				}()
			}
			cluster.Wait(ctx)
			return cluster.Down()
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Nodes, "nodes", 0, fmt.Sprintf("nodes in each region, up to %d (default 3)", local.MostNodes))
	flags.IntVar(&options.Shards, "shards", 0, "shards of a new cluster (default 48, or 2 for each node)")
	flags.IntVar(&options.Zones, "zones", 0, "zones to deal each region's nodes into")
	flags.IntVar(&options.BasePort, "base-port", 0,
		"the first of the 1,000 ports that it may use, or 0 for free ones (default 7100)")
	flags.DurationVar(&options.RTT, "rtt", 70*time.Millisecond, "the round trip between sites")
	// A limit shows what a narrow link does to large writes: four of 4 MiB took 1.8 s at 100 Mbit/s, and 7.3 s at 20.
	// Off, since it only slows the cluster. Set it to try your own link. See journal/decisions/large-far-writes.md.
	flags.IntVar(&options.LinkMbit, "link-mbit", 0,
		"the megabits a second that the link carries each way (default: no limit)")
	// This shows a cluster with no third site. Off, since every takeover then needs an operator. Turn it on to rehearse
	// such a cluster. Gain not measured. See journal/decisions/why-a-witness-with-no-disk.md.
	flags.BoolVar(&options.NoWitness, "no-witness", false, "run on two sites")
	// This is the nodes' setting, which nodeCommand explains. Turn it on to rehearse a failover by hand.
	flags.BoolVar(&options.ManualFailover, "manual-failover", false, "take over a region only on an operator's order")
	// This makes clients pay for TLS, as they would in production. Off, so that curl and a browser need no certificate.
	// Turn it on to measure. Its cost was not measured apart; no journal entry.
	flags.BoolVar(&options.TLS, "tls", false, "serve clients over TLS too; peers always use it")
	// Gateways route, retry and batch for any client: with 48 client processes, write p99 was 13 to 20 ms through them
	// and 24 ms without, for 4.7 more cores. Off, since a few Go clients are quicker without. Turn it on to try other
	// languages, or many processes. See journal/decisions/serving-the-fleet.md.
	flags.BoolVar(&options.Gateways, "gateways", false, "start a gateway for each region too")
	flags.StringVar(&options.Memory, "memory", "",
		"each node's memory budget, such as 512MiB (default: a share of half the machine's)")
	flags.StringArrayVar(&options.Settings, "set", nil, "a setting for every node, as NAME=VALUE; see homeport node --help")
	// This frees the terminal. Off, so that no process is left behind unasked. Turn it on in scripts. Gain not
	// measured. See journal/decisions/local-cluster.md.
	flags.BoolVar(&detach, "detach", false, "return once both regions serve, and leave them running")
	// This starts in half the time and a twentieth of the memory. Off, since a region of one node cannot outlive that
	// node. Turn it on in an application's tests. See journal/decisions/clients-in-other-languages.md.
	flags.BoolVar(&tiny, "tiny", false,
		"for tests: by default 1 node a region, 2 shards, 256MiB, a round trip of 10ms and free ports")
	// With this the cluster ends with the program that holds the pipe, however that ends. Off, since a job in the
	// background has no input. The test helpers in sdk turn it on. See journal/decisions/clients-in-other-languages.md.
	flags.BoolVar(&untilEOF, "until-eof", false, "stop when standard input closes")
	command.MarkFlagsMutuallyExclusive("detach", "until-eof")
	return command
}

// settleDefaults tells a zero that was given from a flag that was left out, which local.Options cannot.
func settleDefaults(o *local.Options, flags *pflag.FlagSet, tiny bool) {
	if flags.Changed("base-port") && o.BasePort == 0 {
		o.BasePort = local.FreePorts
	}
	o.RTT = cmp.Or(o.RTT, time.Nanosecond)
	if !tiny {
		return
	}
	small := local.Tiny()
	o.Nodes = cmp.Or(o.Nodes, small.Nodes)
	o.Shards = cmp.Or(o.Shards, small.Shards)
	o.BasePort = cmp.Or(o.BasePort, small.BasePort)
	o.Memory = cmp.Or(o.Memory, small.Memory)
	if !flags.Changed("rtt") {
		o.RTT = small.RTT
	}
}

func localAddCommand(dir *string) *cobra.Command {
	var command *cobra.Command
	add := func(c *local.Cluster, args []string) error {
		nodes, err := strconv.Atoi(args[1])
		if err != nil {
			return fmt.Errorf("%q is not a number of nodes", args[1])
		}
		added, err := c.Grow(command.Context(), args[0], nodes)
		if err != nil {
			return err
		}
		for _, n := range added {
			fmt.Fprintf(command.OutOrStdout(), "%s is a member, at %s\n", n.Name, n.HTTP)
		}
		fmt.Fprintln(command.OutOrStdout(), "Shards now move to the new nodes; follow that with `homeport node list`.")
		return nil
	}
	command = localAction(dir, "add REGION N", " east 3", "Start and admit N more nodes", cobra.ExactArgs(2), add)
	return command
}

func printLocal(w io.Writer, cluster *local.Cluster) error {
	layout, err := cluster.Layout()
	if err != nil {
		return err
	}
	for _, region := range []string{"east", "west"} {
		fmt.Fprintf(w, "  %s  %s  (%d nodes)\n", region, layout.Regions[region][0].HTTP, len(layout.Regions[region]))
		if gateway, has := layout.Gateways[region]; has {
			fmt.Fprintf(w, "        %s  (its gateway)\n", gateway.HTTP)
		}
	}
	fmt.Fprintf(w, "The token and every address are in %s\n", cluster.LayoutPath())
	return nil
}
