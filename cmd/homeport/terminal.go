package main

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/system/userfile"
)

// terminal is a command's input and output. Results go to standard output, as words or as JSON.
// Plans, questions and progress go to standard error, so that a pipe gets only results.
type terminal struct {
	in   io.Reader
	out  *bufio.Writer // keeps its first error for flush
	side io.Writer
	json bool
}

func newTerminal(command *cobra.Command, asJSON bool) terminal {
	return terminal{command.InOrStdin(), bufio.NewWriter(command.OutOrStdout()), command.ErrOrStderr(), asJSON}
}

func (t *terminal) flush() error { return t.out.Flush() }

// say prints a line of a result, unless that is to be JSON.
func (t *terminal) say(format string, args ...any) {
	if !t.json {
		fmt.Fprintf(t.out, format+"\n", args...)
	}
}

// lineBreaks can stand in JSON only between tokens, so removing them changes no value. To parse and
// compact an answer instead would fail on a document that is nested as deep as the server allows.
var lineBreaks = strings.NewReplacer("\n", "", "\r", "")

// result prints a value as JSON, or says it in words.
func (t *terminal) result(value any, format string, args ...any) {
	t.say(format, args...)
	if t.json {
		fmt.Fprintf(t.out, "%s\n", lineBreaks.Replace(string(encode(value))))
	}
}

// note prints a line that is no part of the result.
func (t *terminal) note(format string, args ...any) {
	_ = t.flush()
	fmt.Fprintf(t.side, format+"\n", args...)
}

// progress returns a note that prints at most once in two seconds, and only what is news. A task
// that is done before then prints nothing. It is safe from any goroutine.
func (t *terminal) progress() func(format string, args ...any) {
	var mu sync.Mutex
	at, last := time.Now(), ""
	return func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(at) < 2*time.Second {
			return
		}
		if line := fmt.Sprintf(format, args...); line != last {
			fmt.Fprintln(t.side, "  "+line)
			at, last = time.Now(), line
		}
	}
}

// outBeside returns where a command prints if it also writes these files, one of which may be its standard output.
func outBeside(command *cobra.Command, paths ...string) io.Writer {
	if slices.ContainsFunc(paths, userfile.IsStdout) {
		return command.ErrOrStderr()
	}
	return command.OutOrStdout()
}
