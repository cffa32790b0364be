package directory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// chartsFile holds chartsFormat, an encoded Saved, and the CRC-32 of both.
	chartsFile   = "charts"
	chartsFormat = "homeport charts 1\n"
	keepGap      = time.Second
)

// keeper keeps a node's last charts on its disk, so that after a restart it can find its peers and
// the directory even if the founders are gone. They are only hints: losing them costs time.
type keeper struct {
	m   machine.Machine
	fs  vfs.FS
	dir string

	kept, latest *directorypb.Saved
	busy         bool
}

func (k *keeper) load() *directorypb.Saved {
	saved, err := k.read()
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			k.m.Log().Warn("ignoring the saved charts", "error", err)
		}
		saved = &directorypb.Saved{}
	}
	k.kept, k.latest = saved, saved
	return saved
}

func (k *keeper) read() (*directorypb.Saved, error) {
	f, err := k.fs.Open(k.fs.PathJoin(k.dir, chartsFile))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errors.New("the file is damaged")
	}
	body, ok := bytes.CutPrefix(data[:end], []byte(chartsFormat))
	if !ok {
		return nil, errors.New("the file is of another format")
	}
	saved := &directorypb.Saved{}
	return saved, saved.UnmarshalVT(body)
}

// keep saves the charts soon, unless they differ from the last only in what the steward observed.
func (k *keeper) keep(near, far *chart) {
	k.latest = &directorypb.Saved{Near: near, Far: far}
	k.flush()
}

func (k *keeper) flush() {
	saved := k.latest
	if k.busy || saved.Near.GetVersion() == k.kept.Near.GetVersion() && saved.Far.GetVersion() == k.kept.Far.GetVersion() {
		return
	}
	k.busy = true
	var err error
	k.m.Go(func() { err = k.write(saved) }, func() {
		if err == nil {
			k.kept = saved
		} else {
			k.m.Log().Warn("cannot save the charts", "error", err)
		}
		k.m.After(keepGap, func() {
			k.busy = false
			k.flush()
		})
	})
}

func (k *keeper) write(saved *directorypb.Saved) error {
	data := append([]byte(chartsFormat), codec.Encode(saved)...)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	path := k.fs.PathJoin(k.dir, chartsFile)
	f, err := k.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := k.fs.Rename(path+".new", path); err != nil {
		return err
	}
	dir, err := k.fs.OpenDir(k.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
