package session

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// Misuse follows an error in a command line with examples of how it goes.
func Misuse(command *cobra.Command, err error) error {
	return fmt.Errorf("%w. For example:\n%s\n`%s --help` says more", err, command.Example, command.CommandPath())
}

// Parent makes a command that only holds others. Its examples are the first of each of theirs.
func Parent(command *cobra.Command, children ...*cobra.Command) *cobra.Command {
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	var examples []string
	for _, child := range children {
		first, _, _ := strings.Cut(child.Example, "\n")
		examples = append(examples, first)
	}
	command.Example = strings.Join(examples, "\n")
	command.AddCommand(children...)
	return command
}
