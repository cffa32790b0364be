package admin

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/cli/session"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func OperationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "operations",
		Short:   "List recent moves, failovers, failbacks, replays and deletions, oldest first",
		Example: "  homeport operations",
		Args:    cobra.NoArgs,
	}
	return session.Remote(command, func(s *session.Session, _ []string) error {
		answers := session.AskEach(s, (*client.Client).Operations)
		table := s.Table("STARTED", "REGION", "ID", "KIND", "STATE", "PROGRESS", "DETAIL")
		for _, item := range session.InTimeOrder(answers, (*pb.Operation).GetStartedUnixMs) {
			o := item.Value
			table.Row(session.OfRegion(item.Region, o), session.Moment(o.StartedUnixMs), item.Region,
				o.Id, o.Kind, stateOf(o), session.Number(o.Done)+" of "+session.Number(o.Total), o.Detail)
		}
		return table.End("There have been no operations.", session.Failures(answers))
	})
}

// stateOf tells a deletion that is purged from one that is only done.
func stateOf(o *pb.Operation) string {
	if o.GetPurged() {
		return "purged"
	}
	return o.State
}
