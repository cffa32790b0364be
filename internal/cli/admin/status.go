package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/verdict"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func StatusCommand() *cobra.Command {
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
	session.WaitFlag(command, "first wait, at most this long, until the regions serve, are linked and have caught up")
	// Off, since there may be thousands. Give it to find the shard behind an alarm. Gain not measured; no journal
	// entry.
	shards := command.Flags().Bool("shards", false, "show every shard too")
	return session.Remote(command, func(s *session.Session, _ []string) error {
		progress := s.Progress()
		regions := askForStatuses(s, *shards)
		for !regions.verdict().Well && s.MayAskAgain() {
			progress("%s", regions.verdict().Headline)
			regions = askForStatuses(s, *shards)
		}
		if !slices.ContainsFunc(regions, func(r regionStatus) bool { return r.Err == nil }) {
			return session.Failures(regions)
		}
		if err := regions.print(s, *shards); err != nil {
			return err
		}
		if !s.WaitUntil.IsZero() && !regions.verdict().Well {
			return errors.New("stopped waiting; the regions are not yet well")
		}
		return nil
	})
}

type (
	regionStatus = session.Answer[*pb.StatusResponse]
	statuses     []regionStatus
)

// askForStatuses tells a region that refuses from one that is silent, even if some of its nodes are down.
func askForStatuses(s *session.Session, shards bool) statuses {
	regions := session.AskEach(s, func(c *client.Client, ctx context.Context) (*pb.StatusResponse, error) {
		return c.Status(ctx, &pb.StatusRequest{Shards: shards})
	})
	for i, r := range regions {
		if client.Code(r.Err) != pb.Code_CODE_UNAVAILABLE || s.Client.Mislabelled() != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
		if refusal := s.Client.RefusalOfStatus(ctx, r.Region); refusal != nil {
			regions[i].Err = refusal
		}
		cancel()
		if strings.Contains(regions[i].Err.Error(), auth.CannotJudge) {
			regions[i] = askOverLink(s, regions[i], shards)
		}
	}
	return regions
}

// askOverLink has the other region judge the token and fetch the status, as the console does. So the verdict does not
// depend on which token asks for it. It returns the refusal if that fails too.
func askOverLink(s *session.Session, refused regionStatus, shards bool) regionStatus {
	ctx, cancel := context.WithTimeout(s.Ctx, session.RegionTimeout)
	defer cancel()
	request := &pb.Request{Far: true, Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: shards}}}
	response, err := s.Client.In(refused.Region.Other()).Do(ctx, request)
	if err != nil || response.GetStatus().GetRegion() != refused.Region {
		return refused
	}
	return regionStatus{Region: refused.Region, Value: response.GetStatus()}
}

// silence is the JSON of a region that gave no status.
type silence struct {
	Region string `json:"region"`
	State  string `json:"state"`
	Error  string `json:"error"`
}

func (regions statuses) verdict() verdict.Verdict {
	reports := make([]verdict.Report, len(regions))
	for i, r := range regions {
		reports[i] = verdict.Report{Region: r.Region, Status: r.Value}
		if r.Err != nil {
			reports[i] = verdict.Report{Region: r.Region, Failure: r.Err.Error()}
		}
	}
	return verdict.Of(reports...)
}

func (regions statuses) print(s *session.Session, shards bool) error {
	v := regions.verdict()
	s.Say("%s\n", v.Headline)
	if err := regions.printRegions(s, v, shards); err != nil {
		return err
	}
	if versions := regions.versions(); versions != "" {
		s.Say("\n%s", versions)
	}
	if len(v.Concerns) > 0 {
		s.Say("\nNeeds attention:")
	}
	for _, concern := range v.Concerns {
		s.Say("  %s: %s", concern.Region, concern.Text)
	}
	if len(v.Advice) > 0 {
		s.Say("\n%s", strings.Join(v.Advice, "\n"))
	}
	if shards && !s.JSON {
		return regions.printShards(s)
	}
	return nil
}

// printRegions prints a row for each region. With shards, its JSON has them too.
func (regions statuses) printRegions(s *session.Session, v verdict.Verdict, shards bool) error {
	table := s.Table("REGION", "STATE", "OWNS", "TERM", "LINK", "LAG", "BACKLOG", "WITNESS", "STRANDED")
	for _, a := range regions {
		if a.Err != nil {
			table.Row(silence{a.Region.Name(), "unreachable", a.Err.Error()}, a.Region, "unreachable", "", "", "", "",
				"", "", "")
			continue
		}
		r, link := a.Value.CloneVT(), "down"
		if r.Link.GetUp() {
			link = "up"
		}
		if !shards {
			r.Shards = nil
		}
		owned := r.TenantsOwned
		if v.TakenOver == a.Region.Name() {
			owned = 0
		}
		table.Row(r, a.Region, r.State, session.Number(owned)+" of "+session.Number(r.Tenants), r.Term,
			link, session.Lag(r.Link.GetLagSeconds()), session.Number(r.Link.GetBacklogEvents()), r.Witness,
			session.Bounded(r.ItemsOpen(), r.StrandedComplete))
	}
	err := table.End("", nil)
	regions.sayLogReach(s)
	return err
}

func (regions statuses) sayLogReach(s *session.Session) {
	var reaches []string
	for _, a := range regions {
		if seconds := a.Value.GetLogReachSeconds(); seconds > 0 {
			reaches = append(reaches, session.Seconds(seconds)+" in "+a.Region.Name())
		}
	}
	if len(reaches) > 0 {
		s.Say("The logs reach back %s.", strings.Join(reaches, " and "))
	}
}

func (regions statuses) printShards(s *session.Session) error {
	s.Say("")
	table := s.Table("REGION", "SHARD", "LEADER", "STATE", "OWNS", "TERM", "LAG", "BACKLOG", "STRANDED")
	for _, a := range regions {
		for _, r := range a.Value.GetShards() {
			table.Row(r, a.Region, r.Shard, r.Leader, r.State, session.Number(r.TenantsOwned)+" of "+session.Number(r.Tenants), r.Term,
				session.Lag(r.LagSeconds), session.Number(r.BacklogEvents),
				session.Bounded(r.StrandedOpen+r.CreationsOpen, r.StrandedComplete && !a.Value.Deposed.Valid()))
		}
	}
	return table.End("No shard reported.", nil)
}
