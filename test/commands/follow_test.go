package commands

import (
	"bufio"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

// checkFollowing interrupts `homeport changes --follow`, and has another go on from the cursor that it prints.
func checkFollowing(t *testing.T, c *harness.Cluster) {
	homeport(t, c, "tenant", "create", "followed", "--home", "east")
	first := startFollower(t, c, "--region", "east")
	first.sees("reset   followed seq 0")
	homeport(t, c, "put", "followed", "a", "1")
	first.sees(`seq 1: put a, at \S+ \S+ by bootstrap`)
	cursor := first.interrupt()

	homeport(t, c, "put", "followed", "b", "2")
	second := startFollower(t, c, "--region", "west", "--cursor", cursor)
	second.sees(`seq 2: put b, at \S+ \S+ by bootstrap`)
	second.interrupt()
}

type follower struct {
	*testing.T
	command *exec.Cmd
	screen  *bufio.Scanner
	notes   strings.Builder
}

func startFollower(t *testing.T, c *harness.Cluster, flags ...string) *follower {
	args := append([]string{"changes", "--follow", "--tenant", "followed", "--cluster", c.LayoutPath()}, flags...)
	f := &follower{T: t, command: exec.CommandContext(t.Context(), harness.Binary(t), args...)}
	f.command.Stderr = &f.notes
	output, err := f.command.StdoutPipe()
	c.Must(err)
	c.Must(f.command.Start())
	f.screen = bufio.NewScanner(output)
	return f
}

// sees demands that the next line ends in a match of a regular expression.
func (f *follower) sees(ending string) {
	f.Helper()
	f.screen.Scan()
	if !regexp.MustCompile(ending + "$").MatchString(f.screen.Text()) {
		f.Fatalf("the follower printed %q, and not %q", f.screen.Text(), ending)
	}
}

func (f *follower) interrupt() (cursor string) {
	f.Helper()
	err := f.command.Process.Signal(os.Interrupt)
	if err == nil {
		err = f.command.Wait()
	}
	_, cursor, found := strings.Cut(f.notes.String(), "Go on with --cursor ")
	if err != nil || !found {
		f.Fatalf("the follower ended with %v: %s", err, &f.notes)
	}
	return strings.TrimSpace(cursor)
}
