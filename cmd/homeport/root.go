package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false // they are listed in the order that one needs them
	root := &cobra.Command{
		Use:   "homeport",
		Short: "Two-region replication with one writer for each tenant",
		Long: `Homeport keeps every tenant's records in two regions. One region owns a tenant and takes its
writes; both serve its reads; ownership moves on request, or when a region dies.

In an incident, start with "homeport status": it says what is wrong and what to do next.`,
		Example: `  homeport local up --detach
  homeport tenant create acme --home east
  homeport put acme order-1 '{"crates": 12}'
  homeport get acme order-1 --region west`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}

	group(root, "Run a cluster:",
		localCommand(), serving(nodeCommand()), serving(witnessCommand()), serving(gatewayCommand()), certsCommand(),
		initCommand())

	group(root, "Operate it:",
		statusCommand(), recoverCommand(), tenantCommand(), moveCommand(), failoverCommand(), failbackCommand(),
		vouchCommand(), operationsCommand(), takeoversCommand(), lossesCommand(), strandedCommand(), verifyCommand(),
		credentialCommand(), auditCommand(), backupCommand(), restoreCommand(), rehearseCommand(),
		shardCommand(), upgradeCommand(), versionCommand())

	group(root, "Read and write:",
		getCommand(), putCommand(), deleteCommand(), addCommand(), mergeCommand(), commitCommand(),
		listCommand(), changesCommand(), logCommand(), importCommand(), exportCommand())

	group(root, "Measure and check it:",
		benchCommand(), recordCommand(), checkCommand())
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Example = "  source <(homeport completion bash)"
	root.SetFlagErrorFunc(misuse)
	makeFlagsStrict(root)
	return root
}

// misuse follows an error in a command line with examples of how it goes.
func misuse(command *cobra.Command, err error) error {
	return fmt.Errorf("%w. For example:\n%s\n`%s --help` says more", err, command.Example, command.CommandPath())
}

// parent makes a command that only holds others. Its examples are the first of each of theirs.
func parent(command *cobra.Command, children ...*cobra.Command) *cobra.Command {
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

// group lists commands under a heading in the root's help.
func group(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
