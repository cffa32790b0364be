package replica

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"path/filepath"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/vfs"
)

var errUnfiledDamaged = errors.New("a write fails its checksum")

// readUnfiled returns some of a file's writes from an offset on, and the offset after them. It blocks.
func readUnfiled(from vfs.FS, path string, offset int64) (writes []*replicapb.GivenUp, next int64, _ error) {
	file, err := from.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	r := bufio.NewReader(io.NewSectionReader(file, offset, info.Size()-offset))
	for next = offset; next < info.Size() && next-offset < rescueBytes; {
		size, err := binary.ReadUvarint(r)
		if err != nil || size <= crc32.Size || size > uint64(info.Size()-next) {
			return writes, next, errors.Join(errUnfiledDamaged, err)
		}
		field := make([]byte, size)
		if _, err := io.ReadFull(r, field); err != nil ||
			binary.LittleEndian.Uint32(field) != crc32.ChecksumIEEE(field[crc32.Size:]) {
			return writes, next, errors.Join(errUnfiledDamaged, err)
		}
		write, err := parseSetAside(field[crc32.Size:])
		if err != nil {
			return writes, next, err
		}
		writes = append(writes, write)
		next += int64(len(binary.AppendUvarint(nil, size))) + int64(size)
	}
	return writes, next, nil
}

// unfinished ends the name of a fieldFile until it is durable.
const unfinished = ".new"

// fieldFile writes a file of fields, each after its length as a varint. It is created with the first. Its methods
// block.
type fieldFile struct {
	fs   vfs.FS
	path string
	file vfs.File
	w    *bufio.Writer
	err  error
}

func (f *fieldFile) create() {
	f.err = durable.MakeFolder(f.fs, filepath.Dir(f.path))
	if f.err != nil {
		return
	}
	if file, err := f.fs.Create(f.path + unfinished); err != nil {
		f.err = err
	} else {
		f.file, f.w = file, bufio.NewWriter(file)
	}
}

func (f *fieldFile) add(field []byte) {
	if f.file == nil && f.err == nil {
		f.create()
	}
	if f.err == nil {
		_, f.err = f.w.Write(codec.AppendBytes(nil, field))
	}
}

func (f *fieldFile) addChecked(write []byte) {
	f.add(append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(write)), write...))
}

// finish makes the file durable under its name, or removes it if there has been an error.
func (f *fieldFile) finish(err error) error {
	err = errors.Join(err, f.err)
	if f.file == nil {
		return err
	}
	if err := errors.Join(err, f.w.Flush(), f.file.Sync(), f.file.Close()); err != nil {
		return errors.Join(err, f.fs.Remove(f.path+unfinished))
	}
	return durable.Switch(f.fs, f.path)
}
