// Command homeport is the whole product: a node, a witness, a cluster on one machine, and the
// tools that operate them.
//
// Each subcommand has a file of its name, and root.go lists them. Those that act on a running cluster
// are wrapped by remote, in session.go, which connects them. They share regions.go to ask both
// regions, and terminal.go, table.go and format.go to print words or JSON.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

func main() {
	// Each sample of the allocation profile walks a stack. At Go's own rate that is 1 to 2% of a busy node.
	runtime.MemProfileRate = 4 << 20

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
