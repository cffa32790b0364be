package archive

import (
	"hash"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/system/userfile"
)

// part is some lines, ready to be written. Parts are made on all processors.
type part struct {
	lines []byte
	// frame is the lines, compressed. Frames in a row are one file of Zstandard.
	frame   []byte
	records int
}

// compressorsAtOnce bounds their memory on a machine with many processors.
const compressorsAtOnce = 6

var compressor = sync.OnceValue(func() *zstd.Encoder {
	// Only a bad option is an error.
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(compressorsAtOnce), zstd.WithWindowSize(1<<20),
		zstd.WithEncoderLevel(zstd.SpeedFastest))
	return e
})

func (p part) compressed() part {
	p.frame = compressor().EncodeAll(p.lines, make([]byte, 0, len(p.lines)/3))
	return p
}

// output is where an export or a backup goes.
type output struct {
	to io.Writer
	// sum is that of all lines so far. Only a backup has one, and only a backup is compressed.
	sum hash.Cloner
}

func (o *output) isBackup() bool { return o.sum != nil }

func (o *output) write(p part) error {
	written := p.lines
	if o.isBackup() {
		o.sum.Write(p.lines)
		written = p.frame
	}
	_, err := o.to.Write(written)
	return err
}

// writeWhole writes all the compressed parts that fill gives, or none if that fails. They wait in a temporary file in
// the given folder. So a tenant can be begun again, and a slow output does not keep a node holding its moment.
func (o *output) writeWhole(dir string, fill func(write func(part) error) error) error {
	spool, err := userfile.Nameless(dir)
	if err != nil {
		return outputError{err}
	}
	defer spool.Close()
	var sum hash.Cloner
	if o.isBackup() {
		sum, _ = o.sum.Clone() // SHA-256 always can.
	}
	err = fill(func(p part) error {
		if sum != nil {
			sum.Write(p.lines)
		}
		_, err := spool.Write(p.frame)
		return ofOutput(err)
	})
	if err != nil {
		return err
	}
	o.sum = sum
	return ofOutput(o.copyFrames(spool))
}

func (o *output) copyFrames(frames io.ReadSeeker) error {
	_, err := frames.Seek(0, io.SeekStart)
	if err != nil {
		return err
	}
	if o.isBackup() {
		_, err = io.Copy(o.to, frames)
		return err
	}
	lines, err := zstd.NewReader(frames)
	if err != nil {
		return err
	}
	defer lines.Close()
	_, err = lines.WriteTo(o.to)
	return err
}

// outputError is a failure to write, which ends all the work and not only one tenant's.
type outputError struct{ error }

func (e outputError) Unwrap() error { return e.error }

func ofOutput(err error) error {
	if err == nil {
		return nil
	}
	return outputError{err}
}
