package session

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

// Terminal is a command's input and output. Results go to standard output, as words or as JSON.
// Plans, questions and progress go to standard error, so that a pipe gets only results.
type Terminal struct {
	In   io.Reader
	Out  *bufio.Writer // keeps its first error for flush
	Side io.Writer
	JSON bool
}

func NewTerminal(command *cobra.Command, asJSON bool) Terminal {
	return Terminal{command.InOrStdin(), bufio.NewWriter(command.OutOrStdout()), command.ErrOrStderr(), asJSON}
}

func (t *Terminal) Flush() error { return t.Out.Flush() }

// Say prints a line of a result, unless that is to be JSON.
func (t *Terminal) Say(format string, args ...any) {
	if !t.JSON {
		fmt.Fprintf(t.Out, format+"\n", args...)
	}
}

// lineBreaks can stand in JSON only between tokens, so removing them changes no value. To parse and
// compact an answer instead would fail on a document that is nested as deep as the server allows.
var lineBreaks = strings.NewReplacer("\n", "", "\r", "")

// WithoutLineBreaks puts JSON on one line.
func WithoutLineBreaks(text []byte) string { return lineBreaks.Replace(string(text)) }

// Result prints a value as JSON, or says it in words.
func (t *Terminal) Result(value any, format string, args ...any) {
	t.Say(format, args...)
	if t.JSON {
		fmt.Fprintf(t.Out, "%s\n", WithoutLineBreaks(Encode(value)))
	}
}

// Note prints a line that is no part of the result.
func (t *Terminal) Note(format string, args ...any) {
	_ = t.Flush()
	fmt.Fprintf(t.Side, format+"\n", args...)
}

// Progress returns a note that prints at most once in two seconds, and only what is news. A task
// that is done before then prints nothing. It is safe from any goroutine.
func (t *Terminal) Progress() func(format string, args ...any) {
	var mu sync.Mutex
	at, last := time.Now(), ""
	return func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(at) < 2*time.Second {
			return
		}
		if line := fmt.Sprintf(format, args...); line != last {
			fmt.Fprintln(t.Side, "  "+line)
			at, last = time.Now(), line
		}
	}
}

// OutBeside returns where a command prints if it also writes these files, one of which may be its standard output.
func OutBeside(command *cobra.Command, paths ...string) io.Writer {
	if slices.ContainsFunc(paths, userfile.IsStdout) {
		return command.ErrOrStderr()
	}
	return command.OutOrStdout()
}
