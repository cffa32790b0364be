package direct

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

// Two files are appended to as the log does it: in any sizes, some with a stride of zeros after them,
// and from the start again. Reads in between fill the kernel's cache with pages that then go stale.
func TestWhatWasAppendedReadsBack(t *testing.T) {
	type log struct {
		vfs.File
		path    string
		content []byte
	}
	fs, source := New(osfs.FS{}), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var logs []*log
	for _, name := range []string{"1.log", "2.log"} {
		path := filepath.Join(t.TempDir(), name)
		file, err := fs.OpenReadWrite(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		logs = append(logs, &log{File: file, path: path})
	}
	for step := range 400 {
		l := logs[step/7%2]
		data := make([]byte, 1+random.IntN([]int{100, 5000, 20000}[step%3]))
		switch step % 100 {
		case 20:
			data = make([]byte, 5<<20)
		case 30, 37:
			l.content = nil
		case 31, 32:
			data = make([]byte, 4096-len(l.content)%4096)
		}
		_, _ = source.Read(data)
		offset := int64(len(l.content))
		l.content = append(l.content, data...)
		if step%10 == 0 {
			data = append(data, make([]byte, 256<<10)...)
		}
		if n, err := l.WriteAt(data, offset); n != len(data) || err != nil || l.SyncData() != nil {
			t.Fatalf("step %d: wrote %d of %d bytes: %v", step, n, len(data), err)
		}
		if step%4 != 0 {
			continue
		}
		if found, err := os.ReadFile(l.path); err != nil || !bytes.HasPrefix(found, l.content) {
			t.Fatalf("step %d: the file differs from what was written (%v)", step, err)
		}
	}
}
