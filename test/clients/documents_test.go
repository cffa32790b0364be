package clients

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// blocks returns a document's blocks of code in one language.
func blocks(t *testing.T, document, language string) (code []string) {
	text, err := os.ReadFile(filepath.Join(root, document))
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)\n```"+language+"\n(.*?)```\n").FindAllStringSubmatch(string(text), -1) {
		code = append(code, match[1])
	}
	return code
}

// runCode saves code in a language's folder, runs a program on it there, and returns what that printed.
func runCode(t *testing.T, language, name, code string, program ...string) string {
	t.Helper()
	if err := os.WriteFile(filepath.Join(outside, language, name), []byte(code), 0o600); err != nil {
		t.Fatal(err)
	}
	command := installed(t, language, append(program, name)...)
	command.Env = append(os.Environ(), "HOMEPORT_BIN="+harness.PlainBinary(t))
	output, err := harness.Output(t, command)
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
	return output
}

func TestTheTutorialPrintsWhatItSays(t *testing.T) {
	t.Parallel()
	const page = "docs/tutorial.md"
	prompt := filepath.Join(root, "test/clients/testdata/prompt.py")
	got := runCode(t, "python", "tutorial.py", strings.Join(blocks(t, page, "python"), "\n"), "venv/bin/python", prompt)
	if want := strings.Join(blocks(t, page, "text"), ""); got != want {
		t.Errorf("it prints\n%s\nand not\n%s", got, want)
	}
}

func TestTheManualsOrdersAreRightThroughATakeoverAndAReplay(t *testing.T) {
	t.Parallel()
	printed, err := json.Marshal(map[string]any{
		"tutorial": blocks(t, "docs/tutorial.md", "python"),
		"guide":    blocks(t, "docs/guides/orders.md", "json"),
		"example":  filepath.Join(root, "examples/ordering"),
	})
	if err != nil {
		t.Fatal(err)
	}
	story := filepath.Join(root, "test/clients/testdata/manuals_orders.py")
	runCode(t, "python", "printed.json", string(printed), "venv/bin/python", "-B", story)
}

func TestTheExamplesRun(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Nodes: 1, Shards: 2, Binary: harness.PlainBinary(t)})
	here := strings.NewReplacer(`".homeport/cluster.json"`, strconv.Quote(c.LayoutPath()))
	python, typescript := blocks(t, "sdk/python/README.md", "python"), blocks(t, "sdk/typescript/README.md", "ts")
	for want, got := range map[string]string{
		"order-1 {'crates': 13}": runCode(t, "python", "readme.py", here.Replace(python[0]), "venv/bin/python"),
		"order-1 { crates: 13 }": runCode(t, "typescript", "readme.js", here.Replace(typescript[0]), "node"),
		"pass 1":                 runCode(t, "typescript", "readme-test.js", typescript[1], "node"),
		"1 passed":               runCode(t, "python", "page_test.py", blocks(t, "docs/guides/clients.md", "python")[1], "venv/bin/pytest"),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("an example prints %q, without %q", got, want)
		}
	}
}
