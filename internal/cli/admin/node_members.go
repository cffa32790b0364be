package admin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// MemberCommands are those of `homeport node` that act on a running region.
func MemberCommands() []*cobra.Command {
	return []*cobra.Command{nodeListCommand(), nodeAddCommand(), nodeDrainCommand(), nodeRemoveCommand()}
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
	return session.Remote(command, func(s *session.Session, _ []string) error {
		answers := session.AskEach(s, (*client.Client).Nodes)
		table := s.Table("REGION", "NODE", "STATE", "ZONE", "COPIES", "BEHIND", "LEADS", "DIRECTORY", "DISK FREE",
			"PEER", "VERSION")
		for _, a := range answers {
			for _, n := range a.Value {
				directory, disk := "", ""
				if n.Directory {
					directory = "yes"
				}
				if n.DiskTotalBytes > 0 {
					disk = fmt.Sprintf("%.1f GiB (%d%%)", float64(n.DiskFreeBytes)/(1<<30),
						100*n.DiskFreeBytes/n.DiskTotalBytes)
				}
				table.Row(session.OfRegion(a.Region, n), a.Region, n.Name, n.State, n.Zone, n.Copies, n.CopiesBehind, n.Leaders,
					directory, disk, n.Peer, n.Version)
			}
		}
		return table.End("", session.Failures(answers))
	})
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
	command.Flags().String("peer", "", "the node's peer address, if it is not running yet")
	return changeCommand(command, func(s *session.Session, _ *client.Client, names []string) error {
		for _, name := range names {
			s.Result(changed{name, "added"}, "%s is a member; `homeport node list` shows its copies arriving.", name)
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
	// This frees the terminal. Off, so that success means that the node may be stopped. Give it if you will watch the
	// drain yourself. Gain not measured; no journal entry.
	noWait := command.Flags().Bool("no-wait", false, "return once the drain has begun")
	return changeCommand(command, func(s *session.Session, c *client.Client, names []string) error {
		if *noWait {
			return nil
		}
		return awaitEmpty(s, c, names, "drained")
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
	return changeCommand(command, func(s *session.Session, c *client.Client, names []string) error {
		return awaitEmpty(s, c, names, "removed")
	})
}

// changeCommand makes a command ask for the change that it is named after, for each node, and then follow it.
func changeCommand(command *cobra.Command, follow func(*session.Session, *client.Client, []string) error) *cobra.Command {
	command.Args = cobra.MinimumNArgs(1)
	return session.Remote(command, func(s *session.Session, names []string) error {
		peer, _ := command.Flags().GetString("peer") // only add has it
		if peer != "" && len(names) > 1 {
			return errors.New("--peer is the address of one node")
		}
		region, err := regionOf(s, names[0])
		if err != nil {
			return err
		}
		for _, name := range names {
			change := &pb.ChangeNodeRequest{Change: command.Name(), Name: name, Peer: peer}
			if err := s.Client.In(region).ChangeNode(s.Ctx, change); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return follow(s, s.Client.In(region), names)
	})
}

func regionOf(s *session.Session, name string) (pb.Region, error) {
	if len(s.Regions) == 1 {
		return s.Regions[0], nil
	}
	answers := session.AskEach(s, (*client.Client).Nodes)
	var found []pb.Region
	for _, a := range answers {
		if slices.ContainsFunc(a.Value, func(n *pb.Node) bool { return n.Name == name }) {
			found = append(found, a.Region)
		}
	}
	if len(found) != 1 {
		return 0, errors.Join(session.Failures(answers),
			fmt.Errorf("cannot tell which region %s is in: check that it runs, or give --region", name))
	}
	return found[0], nil
}

// changed is the JSON of a change to a node.
type changed struct {
	Node   string `json:"node"`
	Change string `json:"change"`
}

// awaitEmpty prints progress until the nodes hold nothing.
func awaitEmpty(s *session.Session, c *client.Client, names []string, outcome string) error {
	for shown := uint32(0); ; {
		nodes, err := c.Nodes(s.Ctx)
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
			left += n.Copies
			if n.Directory {
				left++
			}
		}
		if left == 0 {
			break
		}
		if left != shown {
			s.Note("copies left to move: %d", left)
		}
		shown = left
		if !clock.Sleep(s.Ctx, time.Second) {
			return errors.New("stopped waiting; the region goes on moving the copies")
		}
	}
	for _, name := range names {
		s.Result(changed{name, outcome}, "%s is %s.", name, outcome)
	}
	return nil
}
