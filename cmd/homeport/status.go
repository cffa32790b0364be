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

func statusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show both regions, what is wrong, and what to do next",
		Long: `Asks each region how it is. A region is serving, fenced (it may not write), or rejoining (it was taken
over and is catching up). Lag is the age of what it has received from the other, and is unknown
to a region that has restarted and not yet heard from it; backlog is the events that it has yet to
send. The command fails only if no region answers.`,
		Example: `  homeport status
  homeport status --wait 5m && homeport failback --to east
  homeport status --region west --shards`,
		Args: cobra.NoArgs,
	}
	wait := command.Flags().Duration("wait", 0,
		"first wait, at most this long, until the regions serve, are linked and have caught up")
	// Off, since there may be thousands. Give it to find the shard behind an alarm. Gain not measured; no journal
	// entry.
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

// silence is the JSON of a region that gave no status.
type silence struct {
	Region string `json:"region"`
	State  string `json:"state"`
	Error  string `json:"error"`
}

func (regions statuses) print(s *session, shards bool) error {
	s.say("%s\n", regions.headline())
	if err := regions.printRegions(s, shards); err != nil {
		return err
	}
	if versions := regions.versions(); versions != "" {
		s.say("\n%s", versions)
	}
	if concerns := regions.concerns(); len(concerns) > 0 {
		s.say("\nNeeds attention:\n  %s", strings.Join(concerns, "\n  "))
	}
	if next := regions.next(); next != "" {
		s.say("\n%s", next)
	}
	if shards && !s.json {
		return regions.printShards(s)
	}
	return nil
}

// printRegions prints a row for each region. With shards, its JSON has them too.
func (regions statuses) printRegions(s *session, shards bool) error {
	table := s.table("REGION", "STATE", "OWNS", "TERM", "LINK", "LAG", "BACKLOG", "WITNESS", "STRANDED")
	for _, a := range regions {
		if a.err != nil {
			table.row(silence{a.region.Name(), "unreachable", a.err.Error()}, a.region, "unreachable", "", "", "", "",
				"", "", "")
			continue
		}
		r, link := a.value.CloneVT(), "down"
		if r.Link.GetUp() {
			link = "up"
		}
		if !shards {
			r.Shards = nil
		}
		table.row(r, a.region, r.State, number(r.TenantsOwned)+" of "+number(r.Tenants), r.Term,
			link, lag(r.Link.GetLagSeconds()), number(r.Link.GetBacklogEvents()), r.Witness,
			bounded(r.ItemsOpen(), r.StrandedComplete))
	}
	return table.end("", nil)
}

// concerns lists what is wrong in each region. An alarm that both raise is listed once.
func (regions statuses) concerns() (lines []string) {
	for _, a := range regions {
		if a.err != nil {
			lines = append(lines, fmt.Sprintf("%s: %v", a.region.Name(), a.err))
			continue
		}
		if silent := a.value.NodesSilent; len(silent) > 0 {
			lines = append(lines, fmt.Sprintf("%s: no answer from %s", a.region.Name(), strings.Join(silent, ", ")))
		}
		if unused := a.value.NodesUnused; len(unused) > 0 {
			lines = append(lines, fmt.Sprintf("%s: these nodes hold nothing: %s", a.region.Name(),
				strings.Join(unused, ", ")))
		}
		if a.value.WitnessKeepsNoFile {
			lines = append(lines, a.region.Name()+": the witness forgets retired histories when it restarts; give it --data")
		}
		for _, alarm := range a.value.Alarms {
			if i := slices.Index(lines, "east: "+alarm); i >= 0 && a.region == pb.West {
				lines[i] = "both: " + alarm
			} else {
				lines = append(lines, a.region.Name()+": "+alarm)
			}
		}
	}
	return lines
}

func (regions statuses) printShards(s *session) error {
	s.say("")
	table := s.table("REGION", "SHARD", "LEADER", "STATE", "OWNS", "TERM", "LAG", "BACKLOG", "STRANDED")
	for _, a := range regions {
		for _, r := range a.value.GetShards() {
			table.row(r, a.region, r.Shard, r.Leader, r.State, number(r.TenantsOwned)+" of "+number(r.Tenants), r.Term,
				lag(r.LagSeconds), number(r.BacklogEvents),
				bounded(r.StrandedOpen+r.CreationsOpen, r.StrandedComplete && !a.value.Deposed.Valid()))
		}
	}
	return table.end("No shard reported.", nil)
}
