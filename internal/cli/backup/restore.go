package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/past"
)

type restoreFlags struct {
	tenants []string
	as      string
	at      string
	dryRun  bool
	yes     *bool
}

func RestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE|DIR",
		Short: "Make tenants what they are in a backup, or were at a time in an archive",
		Long: `Checks the whole file, says what it will do, and asks. Then it puts the records that differ and deletes
those made since, as new writes that replicate like any others. Each tenant gets the saved indexes and
quota, and loses any others. No epoch goes back: the saved tenant keeps the one it has, and any other
gets one far above the backup's.

A tenant is restored in several commits, so stop its writers first. It is safe to repeat. To fetch a
few records back, restore the tenant under another name with --as, and copy them.

A tenant that was deleted after the backup is skipped and listed, unless --tenant names it.
If the cluster has deleted a tenant of its name, and cannot tell whether that was the saved one,
the command fails until --tenant names it.
Another tenant that has a saved tenant's name is overwritten only if --tenant names it.
A tenant that cannot be restored is named, and the command fails, but only after restoring the others.
For "-", the backup is read from standard input into a temporary file; that needs --yes.

With the folder of "homeport backup --follow", --at names the time. Each tenant becomes what it was after
one write, whose seq is printed: the last before any that is dated later. A time that the archive does
not have is refused. The records pass through a file in $TMPDIR.`,
		Example: `  homeport restore monday.backup --dry-run
  homeport restore monday.backup --tenant acme
  homeport restore monday.backup --tenant acme --as acme.monday
  homeport restore /mnt/archive --at 2027-01-10T14:05:00Z --tenant acme --as acme.before`,
		Args: cobra.ExactArgs(1),
	}
	var f restoreFlags
	session.TenantsFlag(command, &f.tenants)
	command.Flags().StringVar(&f.as, "as", "", "restore the one tenant under this `name`")
	command.Flags().StringVar(&f.at, "at", "", "with an archive: the `time` to go back to, in RFC 3339, or end")
	// This checks a backup without using it. Off, since the command is given to restore. Turn it on to test your
	// backups. Gain not measured. Backups are in journal/decisions/backups-from-outside.md.
	command.Flags().BoolVar(&f.dryRun, "dry-run", false, "check the file, say what would happen, and change nothing")
	f.yes = session.YesFlag(command)
	return session.Remote(command, func(s *session.Session, args []string) error { return f.run(s, args[0]) })
}

func (f *restoreFlags) run(s *session.Session, path string) error {
	if f.as != "" && len(f.tenants) != 1 {
		return errors.New("--as needs exactly one --tenant")
	}
	src, err := f.open(s, path)
	if err != nil {
		return err
	}
	defer src.file.Close()
	backup, err := archive.Check(src.file, f.tenants...)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if src.moment != nil {
		backup.ExactTime = true
		backup.LaterReplays = src.moment.LaterReplays
	}
	plan, outlook, err := f.plan(s, backup)
	if err != nil {
		return err
	}
	planned := archive.Totals{Tenants: len(plan.Targets), Skipped: plan.Skipped}
	for tenant := range plan.Targets {
		planned.Records += backup.Records[tenant]
	}
	described := describeRestore(src, backup, plan.Targets, planned)
	leftOut := errors.Join(append(plan.Refused, unusable(backup), src.leftOut())...)
	described += describeNotes(outlook.Notes)
	if f.as != "" {
		described += "\nThe copy is a tenant like any other, so the change feed's consumers will get its records."
	}
	if outage := outlook.Outage(); outage != nil {
		s.Note("Warning: the restore would fail just now: %v", outage)
	}
	if f.dryRun {
		planned.Notes = outlook.Notes
		planned.Seqs = src.seqsOf(plan.Targets, nil)
		saySeqs(s, planned.Seqs)
		s.Result(planned, "%s\nThis was a dry run; nothing was changed.", described)
		return errors.Join(leftOut, outlook.Err(), f.checkArchive(s, src))
	}
	s.Note("%s", described)
	if foreseen := errors.Join(leftOut, outlook.Err()); foreseen != nil {
		s.Note("Warning: %v", foreseen)
	}
	if err := s.Confirm(*f.yes, "restore"); err != nil {
		return err
	}
	totals, err := wholeCluster(s).Restore(s.Ctx, backup, plan)
	if err != nil {
		return fmt.Errorf("%s of %s restored; mend the cause and run it again for the rest:\n%w%s%s",
			session.Number(totals.Tenants), session.Count(planned.Tenants, "tenant"), errors.Join(err, leftOut),
			describeSkipped(totals.Skipped), describeNotes(totals.Notes))
	}
	totals.Seqs = src.seqsOf(plan.Targets, totals.Skipped)
	saySeqs(s, totals.Seqs)
	s.Result(totals, "Restored %s: %s put, %s deleted.%s%s", session.Count(totals.Tenants, "tenant"),
		session.Count(totals.Records, "record"), session.Number(totals.Deleted), describeSkipped(totals.Skipped),
		describeNotes(totals.Notes))
	if totals.Token != "" && !s.JSON {
		s.Say("To be sure that you read what was restored, give --after %s", totals.Token)
	}
	return leftOut
}

// plan only warns in a dry run if it cannot ask, since checking a file needs no cluster. Its outlook is empty if
// nobody is to see it before the restore, which makes its own.
func (f *restoreFlags) plan(s *session.Session, backup *archive.Backup) (*archive.Plan, *archive.Outlook, error) {
	var plan *archive.Plan
	targets, err := chooseTargets(backup, f.tenants, f.as)
	switch {
	case err != nil:
		return nil, nil, err
	case len(f.tenants) == 0:
		plan, err = wholeCluster(s).PlanAll(s.Ctx, backup)
	default:
		plan, err = wholeCluster(s).PlanNamed(s.Ctx, targets)
	}
	switch {
	case err != nil && f.dryRun:
		s.Note("Warning: only the backup is checked: %v", err)
		return &archive.Plan{Targets: targets}, &archive.Outlook{}, nil
	case err != nil && len(f.tenants) == 0:
		return nil, nil, fmt.Errorf("nothing was changed; try again, or name the tenants with --tenant: %w", err)
	case err != nil:
		return nil, nil, fmt.Errorf("nothing was changed: %w", err)
	case *f.yes && !f.dryRun:
		return plan, &archive.Outlook{}, nil
	}
	outlook, err := wholeCluster(s).Foresee(s.Ctx, backup, plan)
	return plan, outlook, err
}

func describeNotes(notes []string) (text string) {
	for _, note := range notes {
		text += "\nNote: " + note + "."
	}
	return text
}

func describeSkipped(tenants []string) string {
	if len(tenants) == 0 {
		return ""
	}
	return fmt.Sprintf("\nSkipped, since deleted after the backup: %s. --tenant restores one all the same.",
		strings.Join(tenants, ", "))
}

// unusable names the tenants that were asked for and cannot be restored.
func unusable(backup *archive.Backup) error {
	var flaws []error
	for _, tenant := range slices.Sorted(maps.Keys(backup.Unusable)) {
		flaws = append(flaws, fmt.Errorf("tenant %q cannot be restored from this backup: %w", tenant,
			backup.Unusable[tenant]))
	}
	return errors.Join(flaws...)
}

// chooseTargets maps the backup's tenants that are to be restored to the names that they get.
func chooseTargets(backup *archive.Backup, tenants []string, as string) (map[string]string, error) {
	if refusal := validate.Tenant(cmp.Or(as, "unchanged")); refusal != nil {
		return nil, fmt.Errorf("--as: %w", refusal)
	}
	if len(tenants) == 0 {
		tenants = slices.Collect(maps.Keys(backup.Records))
	}
	targets := map[string]string{}
	for _, tenant := range tenants {
		if backup.Unusable[tenant] == nil {
			targets[tenant] = cmp.Or(as, tenant)
		}
	}
	for tenant := range targets {
		if _, saved := backup.Records[tenant]; !saved {
			return nil, fmt.Errorf("the backup has no tenant %q; nothing was changed", tenant)
		}
	}
	return targets, nil
}

func describeRestore(src source, backup *archive.Backup, targets map[string]string, planned archive.Totals) string {
	whom := session.Count(planned.Tenants, "tenant")
	if names := slices.Sorted(maps.Values(targets)); len(names) > 0 && len(names) <= 5 {
		whom = strings.Join(names, ", ")
	}
	whole := "The backup is whole, and was taken at " + session.Moment(backup.Taken.UnixMilli())
	if src.moment != nil {
		whole = "The archive has the time " + past.Spell(backup.Taken.UnixMilli())
	}
	return fmt.Sprintf("%s.\n"+
		"A restore leaves %s with the %s saved then, in both regions. "+
		"Later changes are overwritten, and other records deleted.%s",
		whole, whom, session.Count(planned.Records, "record"), describeSkipped(planned.Skipped))
}
