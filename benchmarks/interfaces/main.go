// Interfaces times every way into Homeport, on small and large inputs: plain HTTP, unary gRPC and the Go client, each
// at a node and through a gateway, and the commands import, export, backup and restore.
//
// It starts local clusters of each binary that it is given, in turn. Callers are closed-loop and flat out, so the
// figures are rates and costs; `homeport bench` measures waits. A wrong answer ends the run.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
	"time"
)

var (
	basePort = flag.Int("base-port", 8100, "the first of the 1,000 ports that a cluster may use")
	length   = flag.Duration("for", 3*time.Second, "how long each kind of request is sent, in whole seconds")
	rounds   = flag.Int("rounds", 1, "how often each binary is measured")
	chosen   = regexp.MustCompile("")
)

func main() {
	flag.TextVar(chosen, "only", chosen, "measure only the rows whose names match this `pattern`")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := measureAll(ctx, flag.Args())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "interfaces:", err)
		os.Exit(1)
	}
}

func measureAll(ctx context.Context, binaries []string) error {
	if len(binaries) == 0 {
		return errors.New("name at least one homeport binary")
	}
	if *length < time.Second {
		return errors.New("-for must be a second or more")
	}
	for range *rounds {
		for _, binary := range binaries {
			printHeading(binary)
			if err := measure(ctx, binary); err != nil {
				return fmt.Errorf("%s: %w", binary, err)
			}
		}
	}
	return nil
}

func measure(ctx context.Context, binary string) error {
	for _, data := range []*dataset{orders, catalogues, oneTenant, mixedLines, tinyTenants} {
		if err := measureCommands(ctx, binary, data); err != nil {
			return fmt.Errorf("%s: %w", data.name, err)
		}
	}
	for _, kind := range requestKinds {
		if err := measureRequests(ctx, binary, kind); err != nil {
			return fmt.Errorf("%s: %w", kind.name, err)
		}
	}
	return nil
}
