package directory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
)

const (
	// clusterMapsFile holds clusterMapsFormat, an encoded Saved, and the CRC-32 of both.
	clusterMapsFile   = "charts"
	clusterMapsFormat = "homeport charts 1\n"
	keepGap           = time.Second
)

// clusterMapFile keeps a node's last cluster maps on its disk, so that after a restart it can find its peers and
// the directory even if the founders are gone, and tell that directory from another (allegiance.go).
type clusterMapFile struct {
	m    machine.Machine
	fs   vfs.FS
	path string

	kept, latest *directorypb.Saved
	busy         bool
}

func (f *clusterMapFile) load() *directorypb.Saved {
	saved, err := f.read()
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			f.m.Log().Warn("ignoring the saved cluster maps", "error", err)
		}
		saved = &directorypb.Saved{}
	}
	f.kept, f.latest = saved, saved
	return saved
}

func (f *clusterMapFile) read() (*directorypb.Saved, error) {
	data, err := durable.ReadFile(f.fs, f.path)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errors.New("the file is damaged")
	}
	body, ok := bytes.CutPrefix(data[:end], []byte(clusterMapsFormat))
	if !ok {
		return nil, errors.New("the file is of another format")
	}
	saved := &directorypb.Saved{}
	return saved, saved.UnmarshalVT(body)
}

// keep saves the cluster maps soon, unless they differ from the last only in what the controller observed.
func (f *clusterMapFile) keep(near, remote *clusterMap) {
	f.latest = &directorypb.Saved{Near: near, Remote: remote}
	f.flush()
}

func (f *clusterMapFile) flush() {
	saved := f.latest
	sameNear := continues(saved.Near, f.kept.Near) && continues(f.kept.Near, saved.Near)
	if f.busy || sameNear && saved.Remote.GetVersion() == f.kept.Remote.GetVersion() {
		return
	}
	f.busy = true
	var err error
	f.m.Go(func() { err = f.write(saved) }, func() {
		if err == nil {
			f.kept = saved
		} else {
			f.m.Log().Warn("cannot save the cluster maps", "error", err)
		}
		gap := keepGap
		if err == nil && len(saved.Remote.GetGroups()) == 0 {
			gap = 0 // A process that restarts without the other region's map cannot ask that whether it may go on.
		}
		f.m.After(gap, func() {
			f.busy = false
			f.flush()
		})
	})
}

func (f *clusterMapFile) write(saved *directorypb.Saved) error {
	data := append([]byte(clusterMapsFormat), codec.Encode(saved)...)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	return durable.WriteFile(f.fs, f.path, data)
}
