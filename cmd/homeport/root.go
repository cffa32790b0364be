package main

import "github.com/spf13/cobra"

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "homeport",
		Short: "Two-region replication with one writer for each tenant",
		Long: `Homeport keeps every tenant's records in two regions. One region owns a tenant and takes its
writes; both serve its reads; ownership moves on request, or when a region dies.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}

	group(root, "Run a cluster:", []*cobra.Command{
		localCommand(),
		nodeCommand(),
		witnessCommand(),
		certsCommand(),
	})

	group(root, "Operate it:", []*cobra.Command{
		// status, move, failover, ...
	})

	group(root, "Read and write:", []*cobra.Command{
		// get, put, list, ...
	})

	group(root, "Measure and check it:", []*cobra.Command{
		benchCommand(),
		recordCommand(),
		checkCommand(),
	})
	return root
}

// group lists commands under a heading in the root's help.
func group(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
