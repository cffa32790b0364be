package pace

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// strideBytes is how much a job reads or writes in one system call. Pebble would make one for each
// block, and the call costs more than a block's bytes do. A stride is still far shorter than a stint.
const strideBytes = 64 << 10

// Tables come and go all the time, and fresh memory is dear.
var (
	writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, strideBytes) }}
	readBuffers  = sync.Pool{New: func() any { return new([strideBytes]byte) }}
)

// strideWriter is a file that is only appended to, and not read before it is closed.
type strideWriter struct {
	vfs.File
	buffer *bufio.Writer
}

func newStrideWriter(file vfs.File) *strideWriter {
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &strideWriter{file, buffer}
}

func (w *strideWriter) Write(p []byte) (int, error) { return w.buffer.Write(p) }
func (w *strideWriter) Sync() error                 { return errors.Join(w.buffer.Flush(), w.File.Sync()) }
func (w *strideWriter) SyncData() error             { return errors.Join(w.buffer.Flush(), w.File.SyncData()) }

// SyncTo only has the kernel start writing, and promises nothing. So it leaves the strides aligned.
func (w *strideWriter) SyncTo(length int64) (full bool, err error) {
	_, err = w.File.SyncTo(length)
	return false, err
}

func (w *strideWriter) Close() error {
	err := w.buffer.Flush()
	writeBuffers.Put(w.buffer)
	w.buffer = nil
	return errors.Join(err, w.File.Close())
}

// Open implements vfs.FS. Pebble opens a table anew, for one goroutine, to read it from end to end.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") || !slices.Contains(options, vfs.SequentialReadsOption) {
		return file, err
	}
	return &strideReader{File: file, held: readBuffers.Get().(*[strideBytes]byte)[:0]}, nil
}

// strideReader is a file that no longer changes.
type strideReader struct {
	vfs.File
	held  []byte
	start int64 // of what is held
}

func (r *strideReader) ReadAt(p []byte, offset int64) (int, error) {
	holds := func() bool { return offset >= r.start && offset+int64(len(p)) <= r.start+int64(len(r.held)) }
	if !holds() && len(p) < strideBytes {
		n, err := r.File.ReadAt(r.held[:strideBytes], offset)
		r.held, r.start = r.held[:n], offset
		if err != nil && !errors.Is(err, io.EOF) {
			r.held = r.held[:0]
		}
	}
	if !holds() {
		return r.File.ReadAt(p, offset)
	}
	return copy(p, r.held[offset-r.start:]), nil
}

func (r *strideReader) Close() error {
	readBuffers.Put((*[strideBytes]byte)(r.held[:strideBytes]))
	r.held = nil
	return r.File.Close()
}
