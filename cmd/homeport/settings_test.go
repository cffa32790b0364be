package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func FuzzSettings(f *testing.F) {
	f.Add([]byte("name: east-0\nshards: 8\nmemory: 2GiB\nreplace-after: 5m\ninsecure: true\nfar: &far [a:1, b:2]\nfounders: *far\n"))
	path := filepath.Join(f.TempDir(), "node.yaml")
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := readSettings(path, nodeCommand().Flags()); err != nil && !strings.HasPrefix(err.Error(), path) {
			t.Fatalf("the error does not name the file: %v", err)
		}
	})
}
