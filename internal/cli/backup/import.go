package backup

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/system/userfile"
)

func ImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Create tenants and put records, from JSON lines",
		Long: `Reads FILE, or standard input. A line with a home creates its tenant if that is missing; a line with a
key puts a record, over any that is there. Nothing is deleted, and it is safe to repeat.

  {"tenant": "acme", "home": "east"}
  {"tenant": "acme", "key": "order-1", "value": {"crates": 12}}

A key may be a JSON integer. It is fastest with each tenant's lines together. The input may be gzipped.`,
		Example: "  homeport import acme.jsonl\n  homeport export acme --cluster old.json | homeport import --cluster new.json",
		Args:    cobra.MaximumNArgs(1),
	}
	dryRun := command.Flags().Bool("dry-run", false, "list every line that would be refused, and write nothing")
	return session.Remote(command, func(s *session.Session, args []string) error {
		input := s.In
		if len(args) == 1 && args[0] != "-" {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		text, err := userfile.Text(input)
		if err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
		if *dryRun {
			return dryImport(s, text)
		}
		totals, err := wholeCluster(s).Import(s.Ctx, text)
		if err != nil {
			return fmt.Errorf("the import stopped after %s; mend the cause and run it again: %w",
				session.Count(totals.Records, "record"), err)
		}
		s.Result(totals, "Imported %s.", describeTotals(totals))
		return nil
	})
}

func dryImport(s *session.Session, text io.Reader) error {
	refused := 0
	totals, err := wholeCluster(s).DryImport(s.Ctx, text, func(bad *archive.BadLine) {
		refused++
		s.Result(map[string]any{"line": bad.Number, "detail": bad.Why.Error()}, "%v", bad)
	})
	switch {
	case err != nil:
		return fmt.Errorf("the dry run stopped, and wrote nothing: %w", err)
	case refused > 0:
		return fmt.Errorf("%s would be refused; nothing was written", session.Count(refused, "line"))
	}
	s.Result(totals, "It would import %s. Nothing was written.", describeTotals(totals))
	return nil
}
