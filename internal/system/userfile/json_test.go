package userfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBadJSONIsNamedByItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	for text, want := range map[string]string{
		"{\n\"a\": 1\n}\n":            "<nil>",
		"{\n\"a\": 1,\n// note\n}\n":  path + ":3: ",
		"{\n\"a\": 1,\n\"a\": 2\n}\n": path + ":3: ",
		"{}\n{}":                      path + ":2: ",
		"{\n\"a\": [":                 path + ":2: ",
		"\n":                          path + " is empty",
	} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadJSON(path); !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("%q gave %v, want %s", text, err, want)
		}
	}
}
