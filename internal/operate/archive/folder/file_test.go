package folder

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
)

// FuzzSpoiledFile replaces some bytes of a file. Whatever is then read without an error must be what was written.
func FuzzSpoiledFile(f *testing.F) {
	name, tenants := Name{Generation: 1, Number: 2}, []string{"acme", "bolt", "cord"}
	linesOf := func(tenant string) []byte { return []byte(`{"tenant":"` + tenant + `","key":"k","value":1}` + "\n") }
	written, err := Write(f.TempDir(), name, Summary{After: 1, Parts: []Part{{Cursor: "c", Through: 7}}}, func(w *Writer) error {
		for _, tenant := range tenants {
			if err := w.Add(tenant, linesOf(tenant)); err != nil {
				return err
			}
			if err := w.endBlock(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
	sound, err := os.ReadFile(written.path)
	if err != nil {
		f.Fatal(err)
	}
	for at := 0; at < len(sound); at += 23 {
		f.Add(uint(at), uint(1), []byte{0xff})
	}
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, at, length uint, with []byte) {
		from := at % uint(len(sound))
		spoiled := slices.Concat(sound[:from], with, sound[from+min(length, uint(len(sound))-from):])
		if err := os.WriteFile(filepath.Join(dir, name.String()), spoiled, 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := Describe(dir, name)
		if err != nil {
			return
		}
		if !reflect.DeepEqual(file.Summary, written.Summary) {
			t.Fatalf("the summary was read as %+v", file.Summary)
		}
		reader, err := file.Open()
		if err != nil {
			t.Fatal(err)
		}
		defer reader.Close()
		for _, tenant := range tenants {
			var got []byte
			err := reader.Read(tenant, func(lines []byte) error {
				got = append(got, lines...)
				return nil
			})
			if err == nil && !bytes.Equal(got, linesOf(tenant)) || err != nil && file.Verify() == nil {
				t.Fatalf("%s was read as %q (%v), and the whole file as %v", tenant, got, err, file.Verify())
			}
		}
	})
}
