package history

import (
	"bytes"
	"io"
	"testing"
)

// FuzzFile reads any bytes as a history, and judges what it can read.
func FuzzFile(f *testing.F) {
	h, err := newStory().observed()
	var file bytes.Buffer
	if err != nil || h.Write(&file) != nil {
		f.Fatal("the story cannot be written: ", err)
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, text []byte) {
		h, err := Read(bytes.NewReader(text))
		if err != nil {
			return
		}
		_ = Check(h).String()
		if err := h.Write(io.Discard); err != nil {
			t.Fatal(err)
		}
	})
}
