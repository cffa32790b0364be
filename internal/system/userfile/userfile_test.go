package userfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatIsKeptElsewhereReplacesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nightly")
	kept := map[string]string{"sunday": path}
	os.WriteFile(path, []byte("sunday"), 0o600)
	for _, night := range []string{"monday", "tuesday", "wednesday"} {
		elsewhere := &Elsewhere{Path: path + ".incomplete"}
		err := Write(path, 0o600, func(to io.Writer) error {
			io.WriteString(to, night)
			return elsewhere
		})
		if err != nil {
			t.Fatal(err)
		}
		kept[night] = elsewhere.Path
	}
	for night, path := range kept {
		if text, err := os.ReadFile(path); string(text) != night {
			t.Errorf("%s has %q, and had %q: %v", path, text, night, err)
		}
	}
}
