// Audit judges a running Homeport cluster against its documented promises, from the outside.
//
// It was written from the documents alone, speaks plain HTTP and gRPC, and imports nothing of the project but
// the generated messages, so that it cannot share a mistake with the server or with the project's other checker.
// It trusts one clock: its own machine's. See docs/development/testing.md.
//
//	audit load   CLUSTER.JSON RECORD [RATE]   send load until interrupted, while someone makes faults
//	audit finish CLUSTER.JSON RECORD          with the faults undone, read all that both regions hold
//	audit check  RECORD FAULTS                judge the record; fault.go describes the second file
//
// With BULK=1000 in the environment of both load and finish, documents are longer by that many bytes on average.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	usage := errors.New("usage: audit load CLUSTER.JSON RECORD [RATE] | finish CLUSTER.JSON RECORD | check RECORD FAULTS")
	if len(args) < 3 {
		return usage
	}
	switch args[0] {
	case "load":
		rate, err := strconv.Atoi(append(args, "500")[3])
		if err != nil || rate < 1 {
			return usage
		}
		stop, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer cancel()
		return record(args[1], args[2], func(c *client) error { return load(stop, c, rate) })
	case "finish":
		calls, err := readRecord(args[2])
		if err != nil {
			return err
		}
		return record(args[1], args[2], func(c *client) error { return finish(c, calls) })
	case "check":
		calls, err := readRecord(args[1])
		if err != nil {
			return err
		}
		faults, err := readFaults(args[2])
		if err != nil {
			return err
		}
		return check(calls, faults).report(os.Stdout)
	}
	return usage
}
