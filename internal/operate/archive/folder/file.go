package folder

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync"
	"syscall"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/operate/archive/event"
)

// Hole is the error for lines that are gone, or that the disk cannot read. Any other failure to read may pass,
// and says nothing of the archive.
type Hole struct {
	// File is a name, or a pattern that the name fits.
	File string
	// Flaw is nil if the file is missing.
	Flaw error
}

func (h *Hole) Error() string {
	if h.Flaw == nil {
		return fmt.Sprintf("the file %s is missing", h.File)
	}
	return fmt.Sprintf("the file %s is damaged or cut short (%v)", h.File, h.Flaw)
}

// File is one whose summary is sound. It never changes.
type File struct {
	Name Name
	Summary
	Size int64

	path  string
	index block
}

// largestFrame is more than a block with the longest line, or than the index of the largest file.
const largestFrame = 64 << 20

var decoder = sync.OnceValue(func() *zstd.Decoder {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(largestFrame)) // Only a bad option is an error.
	return d
})

// Describe reads a file's summary.
func Describe(dir string, name Name) (*File, error) {
	f := &File{Name: name, path: filepath.Join(dir, name.String())}
	r := &Reader{File: f}
	if err := r.open(); err != nil {
		return nil, err
	}
	defer r.Close()
	info, err := r.file.Stat()
	if err != nil {
		return nil, r.orDamaged(err)
	}
	f.Size = info.Size()
	footer, err := r.read(block{Offset: f.Size - footerBytes, Size: footerBytes})
	if err != nil {
		return nil, err
	}
	word := func(i int) int64 { return int64(binary.LittleEndian.Uint32(footer[4*i:])) }
	if word(0) != skippableMagic {
		return nil, r.damaged(errors.New("it has no end"))
	}
	summary := block{Offset: f.Size - footerBytes - word(3), Size: word(3)}
	f.index = block{Offset: summary.Offset - word(2), Size: word(2)}
	err = r.decodeJSON(summary, &f.Summary)
	switch {
	case err != nil:
		return nil, err
	case f.Format > format:
		return nil, fmt.Errorf("%s is of a later release", name)
	case f.Summary.Name != name.String() || f.After >= name.Number || len(f.Parts) == 0:
		return nil, r.damaged(errors.New("it was written under another name"))
	}
	return f, nil
}

// StillExists returns a Hole only if the file's folder is there.
func (f *File) StillExists() error {
	_, err := os.Stat(f.path)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := os.Stat(filepath.Dir(f.path)); err != nil {
		return err
	}
	return &Hole{File: f.Name.String()}
}

// Reader reads a file's tenants. It is quickest if they are asked for in the order of their names.
type Reader struct {
	*File
	file *os.File
	// blocks is the index, once it has been read.
	blocks  []block
	indexed bool
	// runs has the lines of the block that was decoded last, whose place in blocks is held-1.
	held         int
	runs         []run
	frame, lines []byte
}

// run is one tenant's lines in a block.
type run struct {
	tenant string
	lines  []byte
}

// Open returns a reader. On a disk, it can go on reading a file that is deleted meanwhile.
func (f *File) Open() (*Reader, error) {
	r := &Reader{File: f}
	return r, r.open()
}

func (r *Reader) open() (err error) {
	r.file, err = os.Open(r.path)
	if errors.Is(err, fs.ErrNotExist) {
		return &Hole{File: r.Name.String()}
	}
	return r.orDamaged(err)
}

// orDamaged makes a Hole of the errors by which a disk or a file system tells of damage.
func (r *Reader) orDamaged(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		return r.damaged(err)
	}
	return err
}

// Fork returns a reader for another goroutine, which lasts until this one is closed.
func (r *Reader) Fork() *Reader {
	return &Reader{File: r.File, file: r.file, blocks: r.blocks, indexed: r.indexed}
}

// FirstOfEachBlock returns a tenant for each. It returns none if the index cannot be read, which a Read reports.
func (r *Reader) FirstOfEachBlock() (tenants []string) {
	if _, err := r.blockFrom(""); err != nil {
		return nil
	}
	for _, b := range r.blocks {
		tenants = append(tenants, strings.TrimSuffix(b.First, digestSuffix))
	}
	return tenants
}

// Close ends the reader.
func (r *Reader) Close() { _ = r.file.Close() }

func (r *Reader) damaged(flaw error) error { return &Hole{File: r.Name.String(), Flaw: flaw} }

func (r *Reader) read(b block) ([]byte, error) {
	if b.Offset < 0 || b.Size < 0 || b.Size > largestFrame {
		return nil, r.damaged(errors.New("it has no end"))
	}
	if int64(cap(r.frame)) < b.Size {
		r.frame = make([]byte, b.Size)
	}
	_, err := r.file.ReadAt(r.frame[:b.Size], b.Offset)
	if errors.Is(err, io.EOF) {
		return nil, r.damaged(io.ErrUnexpectedEOF)
	}
	return r.frame[:b.Size], r.orDamaged(err)
}

// decode leaves a frame's text in r.lines.
func (r *Reader) decode(b block) error {
	r.held = 0
	frame, err := r.read(b)
	if err != nil {
		return err
	}
	r.lines, err = decoder().DecodeAll(frame, r.lines[:0])
	if err == nil && !bytes.HasSuffix(r.lines, []byte("\n")) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return r.damaged(err)
	}
	return nil
}

func (r *Reader) decodeJSON(b block, into any) error {
	if err := r.decode(b); err != nil {
		return err
	}
	if err := json.Unmarshal(r.lines, into); err != nil {
		return r.damaged(err)
	}
	return nil
}

// blockFrom returns the place of the first block that has a tenant of this name or a later one.
func (r *Reader) blockFrom(tenant string) (int, error) {
	if !r.indexed {
		if err := r.decodeJSON(r.index, &r.blocks); err != nil {
			return 0, err
		}
		r.indexed = true
	}
	return sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].Last >= tenant }), nil
}

// runFrom returns a block's first run of a tenant with this name or a later one. The block must have one.
func (r *Reader) runFrom(place int, tenant string) (run, error) {
	if r.held != place+1 {
		if err := r.hold(place); err != nil {
			return run{}, err
		}
	}
	return r.runs[sort.Search(len(r.runs), func(i int) bool { return r.runs[i].tenant >= tenant })], nil
}

func (r *Reader) hold(place int) error {
	b := r.blocks[place]
	if err := r.decode(b); err != nil {
		return err
	}
	r.runs = r.runs[:0]
	start, end := 0, 0
	for line := range bytes.Lines(r.lines) {
		if name := event.TenantOf(line); end == 0 || string(name) != r.runs[len(r.runs)-1].tenant {
			r.runs = append(r.runs, run{tenant: string(name)})
			start = end
		}
		end += len(line)
		r.runs[len(r.runs)-1].lines = r.lines[start:end]
	}
	if r.runs[0].tenant != b.First || r.runs[len(r.runs)-1].tenant != b.Last {
		return r.damaged(errors.New("a block is not the one that its index names"))
	}
	r.held = place + 1
	return nil
}

// PastEveryTenant is what follows the last.
const PastEveryTenant = "\xff"

// nameAfter is TenantAfter, but takes a digest for a tenant.
func (r *Reader) nameAfter(name string) (string, error) {
	from := name + "\x00"
	place, err := r.blockFrom(from)
	switch {
	case err != nil || place == len(r.blocks):
		return PastEveryTenant, err
	case r.blocks[place].First >= from:
		return r.blocks[place].First, nil
	}
	next, err := r.runFrom(place, from)
	if err != nil {
		return r.blocks[place].Last, err
	}
	return next.tenant, nil
}

// Read gives a tenant's lines to take, some at a time and in order. They are borrowed. It stops at the first error.
func (r *Reader) Read(tenant string, take func(lines []byte) error) error {
	place, err := r.blockFrom(tenant)
	for ; err == nil && place < len(r.blocks) && r.blocks[place].First <= tenant; place++ {
		var found run
		found, err = r.runFrom(place, tenant)
		if found.tenant == tenant {
			err = take(found.lines)
		}
	}
	return err
}

// Verify reads all of a file.
func (f *File) Verify() error {
	r, err := f.Open()
	if err != nil {
		return err
	}
	defer r.Close()
	_, err = r.blockFrom("")
	for place := 0; err == nil && place < len(r.blocks); place++ {
		err = r.hold(place)
	}
	return err
}
