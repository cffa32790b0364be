package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// overlay returns a flag that has go read a file from elsewhere.
func overlay(t *testing.T, file, from string) string {
	file, _ = filepath.Abs(file)
	from, _ = filepath.Abs(from)
	path := filepath.Join(t.TempDir(), "overlay.json")
	if err := os.WriteFile(path, fmt.Appendf(nil, `{"Replace": {%q: %q}}`, file, from), 0o600); err != nil {
		t.Fatal(err)
	}
	return "-overlay=" + path
}

// rewrite copies a file, with each match of a pattern replaced.
func rewrite(t *testing.T, from, to, pattern, replacement string) {
	text, err := os.ReadFile(from)
	if err == nil {
		err = os.WriteFile(to, regexp.MustCompile("(?m)"+pattern).ReplaceAll(text, []byte(replacement)), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
}
