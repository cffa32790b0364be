package folder

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/system/userfile"
)

// A file is frames of Zstandard: its blocks of lines, a line that is its index, and a line that is its Summary. It ends
// with a frame that decoders skip, which has the sizes of the last two.

const (
	format = 1
	// blockBytes of lines are compressed together. A reader of one tenant decodes at least that much of each file.
	blockBytes = 256 << 10

	skippableMagic = 0x184d2a50
	footerBytes    = 16
)

// Summary says where a file belongs, and how far its generation had come with it. Times are Unix milliseconds.
type Summary struct {
	Format int    `json:"homeport_archive"`
	Name   string `json:"name"`
	// After is the number of the file before it, or zero.
	After uint64 `json:"after"`
	// Cluster and Host name what was read, and who wrote the file.
	Cluster string `json:"cluster"`
	Host    string `json:"host"`
	// Started is when the generation began to copy. It has no tenant that was deleted before then.
	Started int64 `json:"started_ms"`
	// Copied is when it had all of its copy, or zero. It can restore the times from then until Through.
	Copied int64 `json:"copied_ms"`
	// Parts has one for each partition of the feed.
	Parts []Part `json:"parts"`
	// Damaged has the tenants that the feed leaves out, each with the time until which the archive has it whole.
	Damaged map[string]int64 `json:"damaged,omitempty"`
	// SettingsChanges counts the generation's events so far that may have changed a tenant's settings. A later write
	// shows whether a lost file had writes of its tenant, but only this shows whether it had such an event.
	SettingsChanges int64 `json:"settings_changes"`
	// Replays spares a restore the files that have no replay after its time. It is nil in a generation that
	// release 0.4.0 began.
	Replays *Replays `json:"replays,omitempty"`
	// Busiest is the most bytes of lines that one tenant has in the file.
	Busiest int64 `json:"busiest_bytes"`
	// CopyDue says that the generation has a flaw, which only a new one mends.
	CopyDue bool `json:"copy_due,omitempty"`
	// Abandoned has the last number of each chain that was given up for a hole, in order to read its writes again. The
	// logs may no longer have had them all, so such a chain is kept for as long as its generation.
	Abandoned []uint64 `json:"abandoned,omitempty"`
}

// Replays tells of a generation's replays of stranded writes so far.
type Replays struct {
	Count int64 `json:"count"`
	// Latest is a time that none of them is later than.
	Latest int64 `json:"latest_ms"`
}

// Frozen reports whether an abandoned chain may need a file, which must then be neither merged nor deleted.
func (s Summary) Frozen(name Name) bool {
	return slices.ContainsFunc(s.Abandoned, func(last uint64) bool { return name.Number <= last })
}

// Part is how far one partition of the feed has been read.
type Part struct {
	Cursor string `json:"cursor"`
	// Through is a time by which no write was acknowledged that the generation lacks, or zero.
	Through int64 `json:"through_ms"`
}

// Through returns the earliest of the parts'.
func (s Summary) Through() int64 {
	through := s.Parts[0].Through
	for _, p := range s.Parts {
		through = min(through, p.Through)
	}
	return through
}

// Reaches reports whether a generation can restore every time until the next one can.
func (s Summary) Reaches(next Summary) bool { return next.Copied != 0 && s.Through() >= next.Copied }

// block is an entry of the index. A tenant's lines may go on in the next block.
type block struct {
	First  string `json:"first"`
	Last   string `json:"last"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
}

var encoder = sync.OnceValue(func() *zstd.Encoder {
	// Only a bad option is an error.
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20),
		zstd.WithEncoderLevel(zstd.SpeedFastest))
	return e
})

// Writer fills a file.
type Writer struct {
	to     io.Writer
	offset int64
	index  []block
	// open is the block that lines are going into.
	open         block
	lines, frame []byte
	// tenantBytes counts the lines of the last tenant, and busiest those of the one that had most.
	tenantBytes, busiest int64
}

// Write makes a file durable, with the lines that fill adds. It fails with fs.ErrExist if the name is taken.
func Write(dir string, name Name, summary Summary, fill func(*Writer) error) (*File, error) {
	summary.Format, summary.Name = format, name.String()
	f := &File{Name: name, Summary: summary, path: filepath.Join(dir, name.String())}
	err := userfile.WriteOnce(f.path, 0o600, func(file io.Writer) error {
		buffered := bufio.NewWriterSize(file, blockBytes)
		w := &Writer{to: buffered}
		if err := fill(w); err != nil {
			return err
		}
		if err := w.finish(f); err != nil {
			return err
		}
		return buffered.Flush()
	})
	return f, err
}

// Add takes whole lines of a tenant. Tenants must come in the order of their names.
func (w *Writer) Add(tenant string, lines []byte) error {
	if tenant != w.open.Last {
		w.tenantBytes = 0
	}
	w.tenantBytes += int64(len(lines))
	w.busiest = max(w.busiest, w.tenantBytes)
	for len(lines) > 0 {
		if len(w.lines) == 0 {
			w.open.First = tenant
		}
		w.open.Last = tenant
		taken := min(blockBytes-len(w.lines), len(lines))
		taken += bytes.IndexByte(lines[taken-1:], '\n')
		w.lines = append(w.lines, lines[:taken]...)
		lines = lines[taken:]
		if len(w.lines) >= blockBytes {
			if err := w.endBlock(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) endBlock() (err error) {
	if len(w.lines) == 0 {
		return nil
	}
	w.open.Offset = w.offset
	w.open.Size, err = w.writeFrame(w.lines)
	w.index = append(w.index, w.open)
	w.lines = w.lines[:0]
	return err
}

func (w *Writer) writeFrame(lines []byte) (size int64, _ error) {
	w.frame = encoder().EncodeAll(lines, w.frame[:0])
	n, err := w.to.Write(w.frame)
	w.offset += int64(n)
	return int64(n), err
}

func (w *Writer) writeJSON(value any) (size int64, _ error) {
	line, err := json.Marshal(value)
	if err != nil {
		return 0, err
	}
	return w.writeFrame(append(line, '\n'))
}

func (w *Writer) finish(f *File) (err error) {
	if err := w.endBlock(); err != nil {
		return err
	}
	f.index.Offset = w.offset
	f.index.Size, err = w.writeJSON(w.index)
	if err != nil {
		return err
	}
	f.Busiest = w.busiest
	summarySize, err := w.writeJSON(f.Summary)
	if err != nil {
		return err
	}
	f.Size = w.offset + footerBytes
	return binary.Write(w.to, binary.LittleEndian,
		[...]uint32{skippableMagic, footerBytes - 8, uint32(f.index.Size), uint32(summarySize)})
}
