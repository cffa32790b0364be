package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/node/api"
	pb "tidewell.dev/homeport/proto/homeportv1"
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

// result prints a value as JSON, or says it in words.
func (t *terminal) result(value any, format string, args ...any) {
	if t.say(format, args...); t.json {
		fmt.Fprintf(t.out, "%s\n", oneLine(encode(value)))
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

// confirm has the operator type a word before something that cannot be undone.
func (s *session) confirm(yes bool, word string) error {
	if yes {
		return nil
	}
	fmt.Fprintf(s.side, "Type %q to go ahead: ", word)
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(s.in).ReadString('\n')
		typed <- line
	}()
	select {
	case line := <-typed:
		if strings.TrimSpace(line) == word {
			return nil
		}
		if line != "" {
			return errors.New("not confirmed; nothing was changed")
		}
	case <-s.ctx.Done():
	}
	s.note("")
	return errors.New("not confirmed; nothing was changed. In a script, add --yes")
}

// table prints rows as columns, or each row's value as JSON.
type table struct {
	*terminal
	columns *tabwriter.Writer
	heading []string
	rows    int
}

// rowsAligned bounds the rows that wait in memory for their columns' widths.
const rowsAligned = 1000

func (t *terminal) table(heading ...string) *table {
	return &table{terminal: t, columns: tabwriter.NewWriter(t.out, 0, 0, 2, ' ', 0), heading: heading}
}

func (t *table) row(value any, cells ...any) {
	if t.rows++; t.json {
		t.result(value, "")
		return
	}
	if t.rows == 1 {
		fmt.Fprintln(t.columns, strings.Join(t.heading, "\t"))
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		switch cell := cell.(type) {
		case pb.Region:
			texts[i] = cell.Name()
		default:
			texts[i] = cmp.Or(fmt.Sprint(cell), "-")
		}
	}
	if fmt.Fprintln(t.columns, strings.Join(texts, "\t")); t.rows%rowsAligned == 0 {
		_ = t.columns.Flush()
	}
}

// end prints the rows that there are, even if err cut them short, and returns err.
func (t *table) end(ifEmpty string, err error) error {
	if t.rows == 0 && err == nil && !t.json {
		t.note("%s", ifEmpty)
	}
	return cmp.Or(err, t.columns.Flush(), t.flush())
}

// labelled is a message whose JSON has one more member, to say where it came from.
type labelled struct {
	name, value string
	message     proto.Message
}

func ofRegion(region pb.Region, message proto.Message) labelled {
	return labelled{"region", region.Name(), message}
}

// encode gives a message the JSON that it has over HTTP.
func encode(value any) []byte {
	switch value := value.(type) {
	case proto.Message:
		return api.JSON(value)
	case labelled:
		return fmt.Appendf(nil, `{%q:%q,%s`, value.name, value.value, api.JSON(value.message)[1:])
	}
	encoded, err := json.Marshal(value)
	cobra.CheckErr(err)
	return encoded
}

func oneLine(document []byte) string {
	var line bytes.Buffer
	if json.Compact(&line, document) != nil {
		return string(document)
	}
	return line.String()
}

func number[N int | uint32 | uint64](n N) string { return humanize.Comma(int64(n)) }

// count returns such as "1 tenant" or "20,000 tenants".
func count[N int | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n) + " " + noun
}

func seconds(s float64) string {
	switch {
	case s < 1:
		return fmt.Sprintf("%.0f ms", s*1000)
	case s < 60:
		return fmt.Sprintf("%.1f s", s)
	}
	return (time.Duration(s) * time.Second).String()
}

func moment(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04:05Z") }
