package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// caughtUp is the lag, in seconds, above which a region is said to be behind.
const caughtUp = 2

func statusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show both regions, what is wrong, and what to do next",
		Long: `Asks each region how it is. A region is serving, fenced (it may not write), or rejoining (it was taken
over and is catching up). Lag is the age of what it has received from the other; backlog is the
events that it has yet to send. The command fails only if no region answers.`,
		Example: `  homeport status
  homeport status --wait 5m && homeport failback --to east
  homeport status --region west --shards`,
		Args: cobra.NoArgs,
	}
	wait := command.Flags().Duration("wait", 0, "first wait, at most this long, until the regions serve, are linked and have caught up")
	shards := command.Flags().Bool("shards", false, "show every shard too")
	return remote(command, func(s *session, _ []string) error {
		ask := func(c *client.Client, ctx context.Context) (*pb.StatusResponse, error) {
			return c.Status(ctx, &pb.StatusRequest{Shards: true})
		}
		deadline, progress := time.Now().Add(*wait), s.progress()
		regions := statuses(askEach(s, ask))
		for !regions.well() && time.Now().Before(deadline) && clock.Sleep(s.ctx, 250*time.Millisecond) {
			progress("%s", regions.headline())
			regions = askEach(s, ask)
		}
		if !slices.ContainsFunc(regions, func(r regionStatus) bool { return r.err == nil }) {
			return failures(regions)
		}
		if err := regions.print(s, *shards); err != nil {
			return err
		}
		if *wait > 0 && !regions.well() {
			return errors.New("stopped waiting; the regions are not yet well")
		}
		return nil
	})
}

type (
	regionStatus = answer[*pb.StatusResponse]
	statuses     []regionStatus
)

// A finding is a way in which a region can be unwell. In its words, %[2]s is the other region.
type finding struct {
	// applies is given nil for a region that did not answer.
	applies        func(r, other *pb.StatusResponse) bool
	words, runbook string
}

// findings has the gravest first, and a cause before what follows from it.
var findings = []finding{
	{func(r, other *pb.StatusResponse) bool {
		return other == nil && r.GetDeposed().Valid() && r.Deposed != r.Region && !r.GetLink().GetUp()
	}, "%s has taken over from %s, which has not come back.", "region-died"},
	{func(r, other *pb.StatusResponse) bool { return r == nil && other.GetLink().GetUp() },
		"%s does not answer here, but %s still hears it. Do not fail over; check the addresses in the cluster's file.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return r == nil }, "%[1]s does not answer.", "region-died"},
	{func(r, _ *pb.StatusResponse) bool { return r.ShardsSilent > 0 && len(r.NodesSilent) > 0 }, "%[1]s has nodes down, and shards with no leader.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return r.State == "fenced" }, "%[1]s is fenced, and takes no writes.", "region-back"},
	{func(r, _ *pb.StatusResponse) bool { return r.State == "rejoining" }, "%[1]s is rejoining; it needs only time.", "region-back"},
	{func(r, _ *pb.StatusResponse) bool { return diskFull(r) }, "%[1]s has a full disk, and refuses some writes.", "disk-filling"},
	{func(r, _ *pb.StatusResponse) bool { return !r.GetLink().GetUp() }, "%s cannot reach %s. If both serve, do not fail over.", "link-cut"},
	{func(r, _ *pb.StatusResponse) bool { return r.Deposed.Valid() }, "%s and %s are finishing a rejoin; they need only time.", "region-back"},
	{func(r, _ *pb.StatusResponse) bool { return r.ShardsSilent > 0 }, "%[1]s has shards with no leader.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return halted(r) }, "%[1]s has a shard that has halted.", "shard-halted"},
	{func(r, _ *pb.StatusResponse) bool { return r.GetLink().GetLagSeconds() > caughtUp }, "%s is behind %s.", "link-cut"},
}

// risks cost clients nothing yet, but leave no room for a second fault.
var risks = []finding{
	{func(r, _ *pb.StatusResponse) bool { return len(r.NodesSilent) > 0 }, "But not every node of %[1]s answers.", "disk-lost"},
	{func(r, _ *pb.StatusResponse) bool { return r.Witness == "down" }, "But %[1]s cannot reach the witness.", "witness-gone"},
}

func halted(r *pb.StatusResponse) bool {
	return slices.ContainsFunc(r.Shards, func(s *pb.ShardStatus) bool { return s.State == "halted" })
}

func diskFull(r *pb.StatusResponse) bool {
	return slices.ContainsFunc(r.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "the disk of ") })
}

// first returns the first of these that applies to either region, if any does.
func (regions statuses) first(of []finding) (words, runbook string) {
	for _, f := range of {
		for i, r := range regions {
			var other *pb.StatusResponse
			if len(regions) == 2 {
				other = regions[1-i].value
			}
			if f.applies(r.value, other) {
				return fmt.Sprintf(f.words, r.region.Name(), r.region.Other().Name()), f.runbook
			}
		}
	}
	return "", ""
}

func (regions statuses) well() bool {
	words, _ := regions.first(findings)
	return words == ""
}

func (regions statuses) headline() string {
	if words, _ := regions.first(findings); words != "" {
		return words
	}
	well := "Both regions serve, and have caught up."
	if len(regions) == 1 {
		well = regions[0].region.Name() + " serves, and has caught up."
	}
	risk, _ := regions.first(risks)
	return strings.TrimSpace(well + " " + risk)
}

func (regions statuses) next() string {
	if _, runbook := regions.first(slices.Concat(findings, risks)); runbook != "" {
		return "What to do: docs/runbooks/" + runbook + ".md"
	}
	for _, r := range regions {
		var away uint64
		for _, shard := range r.value.Shards {
			away += shard.TenantsAway
		}
		if home := r.region.Other().Name(); away > 0 {
			return fmt.Sprintf("%s owns %s of %s. When you trust %[3]s again: homeport failback --to %[3]s", r.region.Name(), count(away, "tenant"), home)
		}
	}
	return ""
}

// silence is the JSON of a region that gave no status.
type silence struct {
	Region string `json:"region"`
	State  string `json:"state"`
	Error  string `json:"error"`
}

func (regions statuses) print(s *session, shards bool) error {
	s.say("%s\n", regions.headline())
	table := s.table("REGION", "STATE", "OWNS", "TERM", "LINK", "LAG", "BACKLOG", "WITNESS", "STRANDED")
	var notes []string
	for _, a := range regions {
		if a.err != nil {
			table.row(silence{a.region.Name(), "unreachable", a.err.Error()}, a.region, "unreachable", "", "", "", "", "", "", "")
			notes = append(notes, fmt.Sprintf("  %s: %v", a.region.Name(), a.err))
			continue
		}
		r, link := a.value, "down"
		if r.Link.GetUp() {
			link = "up"
		}
		summary := r.CloneVT()
		if !shards {
			summary.Shards = nil
		}
		table.row(summary, a.region, r.State, number(r.TenantsOwned)+" of "+number(r.Tenants), r.Term,
			link, seconds(r.Link.GetLagSeconds()), number(r.Link.GetBacklogEvents()), r.Witness, number(r.StrandedOpen))
		if len(r.NodesSilent) > 0 {
			notes = append(notes, fmt.Sprintf("  %s: no answer from %s", a.region.Name(), strings.Join(r.NodesSilent, ", ")))
		}
		for _, alarm := range r.Alarms {
			if i := slices.Index(notes, "  east: "+alarm); i >= 0 && a.region == pb.West {
				notes[i] = "  both: " + alarm
			} else {
				notes = append(notes, fmt.Sprintf("  %s: %s", a.region.Name(), alarm))
			}
		}
	}
	if err := table.end("", nil); err != nil {
		return err
	}
	if len(notes) > 0 {
		s.say("\nNeeds attention:\n%s", strings.Join(notes, "\n"))
	}
	if next := regions.next(); next != "" {
		s.say("\n%s", next)
	}
	if shards && !s.json {
		return regions.printShards(s)
	}
	return nil
}

func (regions statuses) printShards(s *session) error {
	s.say("")
	table := s.table("REGION", "SHARD", "LEADER", "STATE", "OWNS", "TERM", "LAG", "BACKLOG", "STRANDED")
	for _, a := range regions {
		for _, r := range a.value.GetShards() {
			table.row(r, a.region, r.Shard, r.Leader, r.State, number(r.TenantsOwned)+" of "+number(r.Tenants), r.Term,
				seconds(r.LagSeconds), number(r.BacklogEvents), number(r.StrandedOpen))
		}
	}
	return table.end("No shard reported.", nil)
}
