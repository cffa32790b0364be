package serve

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Serving has a command that runs a server outlive the signals that would end it without a word. SIGPIPE comes when
// the reader of its log has gone, and SIGHUP from a terminal that closes or a tool that rotates logs. A wrapper may
// pass on a SIGTERM that the process has had already, and that must not cut its stop short. A second Ctrl-C still does.
func Serving(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		signal.Ignore(syscall.SIGPIPE)
		caught := make(chan os.Signal, 1)
		signal.Notify(caught, syscall.SIGHUP, syscall.SIGTERM)
		go func() {
			for s := range caught {
				if s == syscall.SIGHUP {
					slog.Info("SIGHUP is ignored; settings are read only at a start")
				}
			}
		}()
		return run(command, args)
	}
	return command
}
