package cli

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/admin"
	"tidewell.dev/homeport/internal/cli/backup"
	"tidewell.dev/homeport/internal/cli/data"
	"tidewell.dev/homeport/internal/cli/lab"
	"tidewell.dev/homeport/internal/cli/ledger"
	"tidewell.dev/homeport/internal/cli/recovery"
	"tidewell.dev/homeport/internal/cli/serve"
	"tidewell.dev/homeport/internal/cli/session"
)

func Root() *cobra.Command {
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
		lab.LocalCommand(), serve.Serving(serve.NodeCommand(admin.MemberCommands()...)), serve.Serving(serve.WitnessCommand()), serve.Serving(serve.GatewayCommand()), serve.CertsCommand(),
		recovery.InitCommand())

	group(root, "Operate it:",
		admin.StatusCommand(), recovery.RecoverCommand(), admin.TenantCommand(), admin.MoveCommand(), recovery.FailoverCommand(), recovery.FailbackCommand(),
		recovery.VouchCommand(), admin.OperationsCommand(), ledger.TakeoversCommand(), ledger.LossesCommand(), ledger.StrandedCommand(), admin.VerifyCommand(),
		admin.CredentialCommand(), admin.AuditCommand(), backup.BackupCommand(), backup.RestoreCommand(), backup.HistoryCommand(),
		serve.RehearseCommand(),
		admin.ShardCommand(), admin.UpgradeCommand(), admin.VersionCommand())

	group(root, "Read and write:",
		data.GetCommand(), data.PutCommand(), data.DeleteCommand(), data.AddCommand(), data.MergeCommand(), data.CommitCommand(),
		data.NextCommand(), data.ListCommand(), data.IndexCommand(), data.ChangesCommand(), data.LogCommand(), backup.ImportCommand(), backup.ExportCommand())

	group(root, "Measure and check it:",
		lab.BenchCommand(), lab.RecordCommand(), lab.CheckCommand())
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"})
	completion.Example = "  source <(homeport completion bash)"
	root.SetFlagErrorFunc(session.Misuse)
	session.MakeFlagsStrict(root)
	return root
}

// group lists commands under a heading in the root's help.
func group(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
