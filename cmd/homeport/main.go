// Command homeport is the whole product: a node, a witness, a cluster on one machine, and the
// tools that operate them.
//
// Each subcommand has a file of its name. Those that act on a running cluster share a session, which
// asks the regions and prints to a terminal: see remote.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

func main() {
	// The first signal asks the command to stop; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "homeport:", err)
		if advice := advise(err); advice != "" {
			fmt.Fprintln(os.Stderr, advice)
		}
		os.Exit(1)
	}
}
