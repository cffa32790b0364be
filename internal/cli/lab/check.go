package lab

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/test/history"
)

func CheckCommand() *cobra.Command {
	var tenant string
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Judge a recorded history against the promises",
		Long: `Check judges a record of what clients sent and got back against each of the promises P1 to P6,
and prints the least evidence for each violation. "homeport record" makes such a record.`,
		Example: `  homeport check history.jsonl
  homeport check history.jsonl --show shop-3    # every call to one tenant, and every fault`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			h, err := history.Read(file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			if command.Flags().Changed("show") {
				return h.Show(command.OutOrStdout(), tenant)
			}
			return printVerdict(command.OutOrStdout(), history.Check(h))
		},
	}
	command.Flags().StringVar(&tenant, "show", "",
		`instead of judging, list this tenant's calls ("" for the calls that name none)`)
	return command
}

func printVerdict(out io.Writer, report *history.Report) error {
	fmt.Fprintln(out, report)
	for i, name := range []string{"Saved", "One writer", "One order", "Cuts", "Convergence", "Faults cost only time"} {
		promise, verdict := fmt.Sprintf("P%d", i+1), "no violation"
		if !report.Holds(promise) {
			verdict = "BROKEN"
		}
		fmt.Fprintf(out, "%s %-22s %s\n", promise, name, verdict)
	}
	if err := report.Err(); err != nil {
		fmt.Fprintf(out, "\n%v\n\n", err)
		return errors.New("the history does not show that the promises held")
	}
	return nil
}
