// Command homeport is the whole product: a node, a witness, a cluster on one machine, and the
// tools that operate them. The commands are in internal/cli.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"tidewell.dev/homeport/internal/cli"
	"tidewell.dev/homeport/internal/system/threads"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		threads.SlowMonitor()
	}
}

func main() {
	// Each sample of the allocation profile walks a stack. At Go's own rate that is 1 to 2% of a busy node.
	runtime.MemProfileRate = 4 << 20

	// The first signal asks the command to stop; a second ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	if err := cli.Root().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "homeport:", cli.Describe(err))
		if advice := cli.Advise(err); advice != "" {
			fmt.Fprintln(os.Stderr, advice)
		}
		os.Exit(1)
	}
}
