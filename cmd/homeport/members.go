package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// memberCommands are those of `homeport node` that act on a running region.
func memberCommands() []*cobra.Command {
	return []*cobra.Command{nodeListCommand(), nodeAddCommand(), nodeDrainCommand(), nodeRemoveCommand()}
}

// listedNode is a node as `node list` shows it.
type listedNode struct {
	Region         string `json:"region"`
	Name           string `json:"name"`
	State          string `json:"state"`
	Zone           string `json:"zone"`
	Peer           string `json:"peer"`
	Copies         uint32 `json:"copies"`
	CopiesBehind   uint32 `json:"copies_behind"`
	Leaders        uint32 `json:"leaders"`
	Directory      bool   `json:"directory"`
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
}

func nodeListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Show the nodes and what they hold",
		Long: `Shows each node's state: up, down, draining, drained (safe to remove), or waiting (running, and not
yet added). A copy is behind while it is being built or is catching up, or its node is down.`,
		Example: "  homeport node list --region east",
		Args:    cobra.NoArgs,
	}
	connection := connectionFlags(command)
	asJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		c, regions, err := connection.open()
		if err != nil {
			return err
		}
		defer c.Close()
		// One region is worth showing when the other does not answer.
		nodes, err := listNodes(command.Context(), c, regions)
		if *asJSON {
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(nodes))
		}
		return errors.Join(err, printNodes(command.OutOrStdout(), nodes))
	}
	return command
}

func listNodes(ctx context.Context, c *client.Client, regions []pb.Region) (listed []listedNode, err error) {
	listed = []listedNode{}
	for _, region := range regions {
		nodes, failure := c.In(region).Nodes(ctx)
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", region.Name(), failure))
		}
		for _, n := range nodes {
			listed = append(listed, listedNode{
				Region: region.Name(), Name: n.Name, State: n.State, Zone: n.Zone, Peer: n.Peer,
				Copies: n.Copies, CopiesBehind: n.CopiesBehind, Leaders: n.Leaders, Directory: n.Directory,
				DiskFreeBytes: n.DiskFreeBytes, DiskTotalBytes: n.DiskTotalBytes,
			})
		}
	}
	return listed, err
}

func printNodes(out io.Writer, nodes []listedNode) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tNODE\tSTATE\tZONE\tCOPIES\tBEHIND\tLEADS\tDIRECTORY\tDISK FREE\tPEER")
	for _, n := range nodes {
		directory, disk := "-", "-"
		if n.Directory {
			directory = "yes"
		}
		if n.DiskTotalBytes > 0 {
			disk = fmt.Sprintf("%.1f GiB (%d%%)", float64(n.DiskFreeBytes)/(1<<30), 100*n.DiskFreeBytes/n.DiskTotalBytes)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n",
			n.Region, n.Name, n.State, cmp.Or(n.Zone, "-"), n.Copies, n.CopiesBehind, n.Leaders, directory, disk, n.Peer)
	}
	return table.Flush()
}

func nodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME...",
		Short: "Admit nodes to a region, or undo a drain",
		Long: `Start each new node first, with the same --founders as the rest; it shows as waiting. Once added, it
is given its share of copies and leaders, a few at a time. Nodes added together are planned for
together, and a region is at its best with a multiple of three.`,
		Example: "  homeport node add east-3 east-4 east-5\n  homeport node add east-6 --region east --peer 10.0.1.16:7102",
	}
	peer := command.Flags().String("peer", "", "the node's peer address, if it is not running yet")
	return changeCommand(command, peer, func(_ context.Context, _ *client.Client, out io.Writer, names []string) error {
		for _, name := range names {
			fmt.Fprintf(out, "%s is a member; `homeport node list` shows its copies arriving.\n", name)
		}
		return nil
	})
}

func nodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Move all copies off nodes",
		Long: `Moves each copy to another node before deleting it, and waits until none is left. The drain goes on
if this command is interrupted; "homeport node add" undoes it. A restart needs no drain.`,
		Example: "  homeport node drain east-0 && homeport node remove east-0",
	}
	noWait := command.Flags().Bool("no-wait", false, "return once the drain has begun")
	return changeCommand(command, new(""), func(ctx context.Context, c *client.Client, out io.Writer, names []string) error {
		if *noWait {
			return nil
		}
		return awaitEmpty(ctx, c, out, names, "drained")
	})
}

func nodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME...",
		Short: "Take drained or dead nodes out of a region",
		Long: `A node that is up must be drained first. The copies of one that is down are rebuilt at once, without
waiting for --replace-after, and the command waits for that; it goes on if interrupted.`,
		Example: "  homeport node remove east-0",
	}
	return changeCommand(command, new(""), func(ctx context.Context, c *client.Client, out io.Writer, names []string) error {
		return awaitEmpty(ctx, c, out, names, "removed")
	})
}

// changeCommand makes a command ask for the change that it is named after, for each node, and then follow it.
func changeCommand(command *cobra.Command, peer *string, follow func(context.Context, *client.Client, io.Writer, []string) error) *cobra.Command {
	connection := connectionFlags(command)
	command.Args = cobra.MinimumNArgs(1)
	command.RunE = func(command *cobra.Command, names []string) error {
		if *peer != "" && len(names) > 1 {
			return errors.New("--peer is the address of one node")
		}
		c, regions, err := connection.open()
		if err != nil {
			return err
		}
		defer c.Close()
		ctx := command.Context()
		region, err := regionOf(ctx, c, regions, names[0])
		if err != nil {
			return err
		}
		for _, name := range names {
			if err := c.In(region).ChangeNode(ctx, &pb.ChangeNodeRequest{Change: command.Name(), Name: name, Peer: *peer}); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return follow(ctx, c.In(region), command.OutOrStdout(), names)
	}
	return command
}

func regionOf(ctx context.Context, c *client.Client, regions []pb.Region, name string) (pb.Region, error) {
	if len(regions) == 1 {
		return regions[0], nil
	}
	nodes, err := listNodes(ctx, c, regions)
	nodes = slices.DeleteFunc(nodes, func(n listedNode) bool { return n.Name != name })
	if len(nodes) != 1 {
		return 0, errors.Join(err, fmt.Errorf("cannot tell which region %s is in: check that it runs, or give --region", name))
	}
	return pb.ParseRegion(nodes[0].Region)
}

// awaitEmpty prints progress until the nodes hold nothing.
func awaitEmpty(ctx context.Context, c *client.Client, out io.Writer, names []string, outcome string) error {
	for shown := uint32(0); ; {
		nodes, err := c.Nodes(ctx)
		if err != nil {
			return err
		}
		var left uint32
		for _, n := range nodes {
			if !slices.Contains(names, n.Name) {
				continue
			}
			if n.State == "up" {
				return fmt.Errorf("%s was added again meanwhile", n.Name)
			}
			if left += n.Copies; n.Directory {
				left++
			}
		}
		if left == 0 {
			break
		}
		if left != shown {
			fmt.Fprintf(out, "copies left to move: %d\n", left)
		}
		shown = left
		select {
		case <-ctx.Done():
			return errors.New("stopped waiting; the region goes on moving the copies")
		case <-time.After(time.Second):
		}
	}
	for _, name := range names {
		fmt.Fprintf(out, "%s is %s.\n", name, outcome)
	}
	return nil
}
