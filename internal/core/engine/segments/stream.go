package segments

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// segmentBytes ends a segment. A compaction copies what is live in whole segments, so they must not be large.
	segmentBytes = 8 << 20
	// strideBytes is written in one system call, which costs more than a few values do.
	strideBytes = 128 << 10
	// writeBackBytes is how much may wait in the kernel's cache. A sync of Raft's log queues behind what is written back at once.
	writeBackBytes = 512 << 10
)

var strides = sync.Pool{New: func() any { return new([strideBytes]byte) }}

// stream writes things of a like lifetime, into one segment after another.
type stream struct {
	space   *space
	file    vfs.File // nil between segments
	segment uint64
	size    int    // with what is in the buffer
	sum     uint32 // without it
	buffer  []byte
}

func (s *stream) begin() (err error) {
	s.segment, s.size, s.sum = s.space.lastSegment.Add(1), 0, 0
	if s.file, err = s.space.store.fs.Create(s.space.segmentPath(s.segment), vfs.WriteCategoryUnspecified); err != nil {
		s.file = nil
		return err
	}
	s.buffer = strides.Get().(*[strideBytes]byte)[:0]
	return nil
}

// append adds data and its checksum to a segment that has been begun.
func (s *stream) append(data []byte) (location, error) {
	at := location{s.segment, uint32(s.size), uint32(len(data))}
	var sum [checksumBytes]byte
	binary.LittleEndian.PutUint32(sum[:], checksum(s.space.id, at, data))
	if err := s.write(data); err != nil {
		return at, err
	}
	return at, s.write(sum[:])
}

func (s *stream) write(data []byte) error {
	for len(data) > 0 {
		n := min(len(data), strideBytes-len(s.buffer))
		s.buffer, s.size, data = append(s.buffer, data[:n]...), s.size+n, data[n:]
		if len(s.buffer) == strideBytes {
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stream) flush() error {
	s.space.store.written.Add(uint64(len(s.buffer)))
	s.sum = crc32.Update(s.sum, castagnoli, s.buffer)
	_, err := s.file.Write(s.buffer)
	if s.buffer = s.buffer[:0]; err == nil && s.size%writeBackBytes == 0 {
		_, err = s.file.SyncTo(int64(s.size))
	}
	return err
}

// end makes the segment's contents durable, but not yet its name.
func (s *stream) end() error {
	err := s.flush()
	if err == nil {
		err = s.file.SyncData()
	}
	return errors.Join(err, s.close())
}

func (s *stream) close() error {
	file := s.file
	strides.Put((*[strideBytes]byte)(s.buffer[:strideBytes]))
	s.file, s.buffer = nil, nil
	return file.Close()
}
