package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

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
	tenantsFlag(command, &filter.Tenants)
	return remote(command, func(s *session, _ []string) error {
		caveat := s.ledgerCaveat(filter)
		s.warnOfCut()
		table := s.table("TENANT", "OPEN", "CLEAN", "CONFLICTING", "UNJUDGED", "SUPERSEDED")
		for _, tenant := range filter.EachTenant() {
			for t, err := range s.client.StrandedSummary(s.ctx, tenant) {
				if err != nil {
					return table.end("", err)
				}
				table.row(t, t.Tenant, number(t.Open), number(t.Clean), number(t.Conflicting),
					number(t.Unjudged), number(t.Superseded))
			}
		}
		if caveat != "" && table.rows > 0 {
			defer s.note("%s", caveat)
		}
		return table.end(cmp.Or(caveat, "No stranded writes are open."), nil)
	})
}

// serversCanReplay reports whether the filter chooses whole tenants, and the token may begin an operation.
func (s *session) serversCanReplay(filter *reconcile.Filter) bool {
	if filter.KeyPrefix != "" || filter.Term != 0 {
		return false
	}
	response, err := s.client.Do(s.ctx, &pb.Request{Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}})
	return err != nil || response.GetCaller().GetRole() == auth.Admin // The order meets the same trouble, and reports it.
}

// replayOnTheServers follows one operation for each of the filter's tenants, or one for them all.
func (s *session) replayOnTheServers(filter *reconcile.Filter, yes bool) error {
	if caveat := s.ledgerCaveat(filter); caveat != "" {
		s.note("%s", caveat)
	}
	whose := cmp.Or(strings.Join(filter.EachTenant(), ", "), "every tenant")
	s.note("This will replay the stranded writes of %s, leaving open those whose records have changed since.", whose)
	if err := s.confirm(yes, "replay"); err != nil {
		return err
	}
	var tally reconcile.Tally
	for _, tenant := range filter.EachTenant() {
		o, err := s.client.ReplayClean(s.ctx, tenant)
		o, err = follow(s, o, err)
		if err != nil {
			return err
		}
		tally.Replayed += int(o.Done)
		tally.Refused += int(o.Conflicting)
	}
	err := tally.ExplainConflicts(s.ctx, s.client, *filter)
	return errors.Join(reportTally(s, tally), err)
}
