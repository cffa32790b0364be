package serve

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"tidewell.dev/homeport/internal/cli/session"
)

func FuzzSettings(f *testing.F) {
	f.Add([]byte("name: east-0\nshards: 8\nmemory: 2GiB\nreplace-after: 5m\ninsecure: true\nfar: &far [a:1, b:2]\nfounders: *far\n"))
	path := filepath.Join(f.TempDir(), "node.yaml")
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := readSettings(path, NodeCommand().Flags()); err != nil && !strings.HasPrefix(err.Error(), path) {
			t.Fatalf("the error does not name the file: %v", err)
		}
	})
}

func readText(t *testing.T, text string) (*pflag.FlagSet, error) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	command := NodeCommand()
	session.MakeFlagsStrict(command)
	return command.Flags(), readSettings(path, command.Flags())
}

func TestASettingThatWouldBeMisreadIsRefusedByName(t *testing.T) {
	for text, want := range map[string]string{
		"lease: 3s\n---\nmanual-failover: true": "second document has manual-failover",
		"lease: 3s\nlease: 4s":                  `"lease" already defined`,
		"default-quota: 1,5GiB":                 "default-quota: ",
		"default-quota: 0.5":                    "default-quota: ",
		"memory: 12EiB":                         "memory: ",
		"zone: null":                            "zone: has no value",
		"witness:":                              "witness: has no value",
		"far: [a:1, ~]":                         "far: has no value",
		"far: |\n  a:1\n  b:2":                  "only the first line",
		"zone: !env ZONE":                       "zone: the tag !env",
		"zone: [a]":                             "zone: takes one value",
		"shards: 010":                           "octal",
	} {
		if _, err := readText(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestASettingMeansWhatYAMLMeans(t *testing.T) {
	for _, c := range []struct{ text, flag, want string }{
		{"# nothing", "shards", "48"},
		{"---\nshards: 10\n---\n# the end", "shards", "10"},
		{"default-quota: 1.5GiB", "default-quota", "1.5GiB"},
		{`zone: "null"`, "zone", "null"},
		{"zone: 010", "zone", "010"},
		{"name: &own east-0\nzone: *own", "zone", "east-0"},
		{"<<: {zone: a}", "zone", "a"},
		{"far:\n  - a:1\n  - b:2", "far", "[a:1,b:2]"},
	} {
		flags, err := readText(t, c.text)
		if got := flags.Lookup(c.flag).Value.String(); err != nil || got != c.want {
			t.Errorf("%q gives %s, %v", c.text, got, err)
		}
	}
}
