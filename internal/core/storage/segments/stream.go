package segments

import (
	"errors"
	"hash/crc32"
	"sync"
	"tidewell.dev/homeport/internal/lab"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

const (
	// segmentBytes ends a segment. A compaction copies what is live in whole segments, so they must not be large.
	segmentBytes = 8 << 20
	// strideBytes is written in one system call, which costs more than a few values do.
	strideBytes = 128 << 10
	// writeBackBytes is how much may wait in the kernel's cache. A sync of Raft's log queues behind what is written
	// back at once.
	writeBackBytes = 512 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var strides = sync.Pool{New: func() any { return new([strideBytes]byte) }}

// stream writes things of a like lifetime, into one segment after another.
type stream struct {
	space    *Space
	mirrored bool
	files    []vfs.File // the segment and any mirror; none between segments
	segment  uint64
	size     int    // with what is in the buffer
	sum      uint32 // without it
	buffer   []byte
	// coldBytes is about how much of the segment will probably not be read.
	coldBytes int
}

func (s *stream) begin() error {
	s.segment = s.space.lastSegment.Add(1)
	s.size = 0
	s.sum = 0
	s.coldBytes = 0
	s.buffer = strides.Get().(*[strideBytes]byte)[:0]
	for _, path := range s.space.segmentPaths(s.segment, s.mirrored) {
		file, err := s.space.store.fs.Create(path)
		if err != nil {
			return errors.Join(err, s.close())
		}
		s.files = append(s.files, file)
	}
	return nil
}

// append adds data to a segment that has been begun. The location leaves out the label, with which the data may begin.
func (s *stream) append(data []byte, labelBytes int) (location, error) {
	sum := engine.ChecksumOf(data[labelBytes:])
	at := location{segment: s.segment, offset: uint32(s.size + labelBytes), size: sum.Size, crc: sum.CRC}
	return at, s.write(data)
}

func (s *stream) write(data []byte) error {
	for len(data) > 0 {
		n := min(len(data), strideBytes-len(s.buffer))
		s.buffer = append(s.buffer, data[:n]...)
		s.size = s.size + n
		data = data[n:]
		if len(s.buffer) == strideBytes {
			if err := s.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stream) flush() error {
	stride := s.buffer
	s.buffer, s.sum = stride[:0], crc32.Update(s.sum, castagnoli, stride)
	for _, file := range s.files {
		s.space.store.written.Add(uint64(len(stride)))
		_, err := file.Write(stride)
		if err == nil && (s.size%writeBackBytes == 0 || lab.On("wb")) {
			err = file.WriteBack(int64(s.size))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checksum is of all that has been appended to the segment.
func (s *stream) checksum() uint32 { return crc32.Update(s.sum, castagnoli, s.buffer) }

// end adds a footer, if there is one, and makes the segment's contents durable, but not yet its name.
func (s *stream) end(footer []byte) error {
	err := s.write(footer)
	if err == nil {
		err = s.flush()
	}
	for _, file := range s.files {
		if err == nil {
			err = file.SyncData()
		}
	}
	s.evictUnread()
	return errors.Join(err, s.close())
}

// evictUnread leaves the kernel's cache to the files that will be read: never a mirror, nor a segment that is nearly
// all cold.
func (s *stream) evictUnread() {
	unread := s.files[1:]
	if s.coldBytes > s.size/8*7 && !s.mirrored {
		unread = s.files
	}
	for _, file := range unread {
		if cached, can := file.(vfs.Evicter); can {
			cached.Evict()
		}
	}
}

func (s *stream) close() (err error) {
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	strides.Put((*[strideBytes]byte)(s.buffer[:strideBytes]))
	s.files, s.buffer = nil, nil
	return err
}
