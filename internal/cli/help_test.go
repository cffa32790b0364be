package cli

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// invocation matches a command line in an example or a document, up to where the shell or the prose takes over.
var invocation = regexp.MustCompile("(?m)(?:^ *|[`(|&] *|bin/)homeport ([a-z][^`|&<>#)\\\\\n]*)")

var word = regexp.MustCompile(`'[^']*'|"[^"]*"?|\S+`)

// checkInvocations fails on a command or a flag that does not exist.
func checkInvocations(t *testing.T, where, text string) (found int) {
	for _, match := range invocation.FindAllStringSubmatch(text, -1) {
		command, rest, err := Root().Find(word.FindAllString(match[1], -1))
		if err != nil {
			t.Errorf("%s: %q: %v", where, match[0], err)
			continue
		}
		if command.HasSubCommands() && len(rest) > 0 && !strings.HasPrefix(rest[0], "-") {
			t.Errorf("%s: %q: %s has no %s", where, match[0], command.Name(), rest[0])
		}
		for _, arg := range rest {
			if name, isFlag := strings.CutPrefix(arg, "--"); isFlag && name != "help" && command.Flag(strings.Split(name, "=")[0]) == nil {
				t.Errorf("%s: %q: %s has no %s", where, match[0], command.Name(), arg)
			}
		}
		found++
	}
	return found
}

func TestEveryCommandHasExamplesThatExist(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		if checkInvocations(t, command.CommandPath(), command.Example) == 0 {
			t.Errorf("%s has no example", command.CommandPath())
		}
		for _, child := range command.Commands() {
			if command.Name() != "completion" { // those of each shell are cobra's, and say how in their text
				visit(child)
			}
		}
	}
	visit(Root())
}

func TestTheDocumentsNameCommandsThatExist(t *testing.T) {
	root, found := os.DirFS("../.."), 0
	for _, pattern := range []string{"README.md", "docs/*.md", "docs/*/*.md", "test/promises/*.md", "deploy/prometheus/alerts.yml"} {
		names, _ := fs.Glob(root, pattern)
		for _, name := range names {
			text, err := fs.ReadFile(root, name)
			if err != nil {
				t.Fatal(err)
			}
			found += checkInvocations(t, name, string(text))
		}
	}
	if found == 0 {
		t.Error("no document names a command")
	}
}
