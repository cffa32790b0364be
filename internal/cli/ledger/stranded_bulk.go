package ledger

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/operate/reconcile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func strandedSummaryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "summary",
		Short: "Count each tenant's open writes, and those that would replay without force",
		Long: `A write is clean if "homeport stranded replay" would make it again now, after those before it.
It is superseded if that would close it as a repeat of another. The others conflict, and need a decision.`,
		Example: "  homeport stranded summary\n  homeport stranded summary --tenant acme",
		Args:    cobra.NoArgs,
	}
	filter := new(reconcile.Filter)
	session.TenantsFlag(command, &filter.Tenants)
	return session.Remote(command, func(s *session.Session, _ []string) error {
		caveat := ledgerCaveat(s, filter)
		warnOfCut(s)
		table := s.Table("TENANT", "OPEN", "CLEAN", "CONFLICTING", "UNJUDGED", "SUPERSEDED")
		for _, tenant := range filter.EachTenant() {
			for t, err := range s.Client.StrandedSummary(s.Ctx, tenant) {
				if err != nil {
					return table.End("", err)
				}
				table.Row(t, t.Tenant, session.Number(t.Open), session.Number(t.Clean), session.Number(t.Conflicting),
					session.Number(t.Unjudged), session.Number(t.Superseded))
			}
		}
		if caveat != "" && table.Rows > 0 {
			defer s.Note("%s", caveat)
		}
		return table.End(cmp.Or(caveat, "No stranded writes are open."), nil)
	})
}

// serversCanReplay reports whether the filter chooses whole tenants, and the token may begin an operation.
func serversCanReplay(s *session.Session, filter *reconcile.Filter) bool {
	if filter.KeyPrefix != "" || filter.Term != 0 {
		return false
	}
	response, err := s.Client.Do(s.Ctx, &pb.Request{Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}})
	return err != nil || response.GetCaller().GetRole() == auth.Admin // The order meets the same trouble, and reports it.
}

// replayOnTheServers follows one operation for each of the filter's tenants, or one for them all.
func replayOnTheServers(s *session.Session, filter *reconcile.Filter, yes bool) error {
	if caveat := ledgerCaveat(s, filter); caveat != "" {
		s.Note("%s", caveat)
	}
	whose := cmp.Or(strings.Join(filter.EachTenant(), ", "), "every tenant")
	s.Note("This will replay the stranded writes of %s, leaving open those whose records have changed since.", whose)
	if err := s.Confirm(yes, "replay"); err != nil {
		return err
	}
	var tally reconcile.Tally
	for _, tenant := range filter.EachTenant() {
		o, err := s.Client.ReplayClean(s.Ctx, tenant)
		o, err = session.Follow(s, o, err)
		if err != nil {
			return err
		}
		tally.Replayed += int(o.Done)
		tally.Refused += int(o.Conflicting)
	}
	err := tally.ExplainConflicts(s.Ctx, s.Client, *filter)
	return errors.Join(reportTally(s, tally), err)
}
