package oracle

import "fmt"

// Version says which document a key holds: that of the write with this serial, or one of these.
type Version uint32

const (
	// Absent is no document.
	Absent Version = 0
	// Loaded is the document that the load saved.
	Loaded = earlier | 1

	// earlier marks a document from before this run. The low 16 bits tell such documents apart.
	earlier Version = 1 << 31
	// unseen is whatever an earlier run left, before anyone has looked.
	unseen = earlier

	pinnedAbsent = 1<<16 - 1
)

func (v Version) String() string {
	switch {
	case v == Absent:
		return "no document"
	case v == Loaded:
		return "the loaded document"
	case v&earlier != 0:
		return fmt.Sprintf("an earlier run's document %04x", uint16(v))
	}
	return fmt.Sprintf("the document of write %d", uint32(v))
}

// Start is a tenant as the run found it.
type Start struct {
	At Position
	// No key from Next on exists.
	Next uint32
	// Used says that an earlier run has changed the loaded records. The first sight of each key from
	// Oldest on then fixes what it held, which spares a scan of all the data.
	Used   bool
	Oldest uint32

	pins []uint16 // from Oldest; 0 until seen
}

func (s *Start) version(key uint32) Version {
	switch {
	case key >= s.Next:
		return Absent
	case !s.Used:
		return Loaded
	case key < s.Oldest || s.pins == nil:
		return unseen
	case s.pins[key-s.Oldest] == pinnedAbsent:
		return Absent
	}
	return earlier | Version(s.pins[key-s.Oldest])
}

// pin fixes what an unseen key held at the start, and reports whether it can have held that.
func (s *Start) pin(key uint32, v Version) bool {
	if v != Absent && v&earlier == 0 {
		return false
	}
	if key >= s.Oldest {
		if s.pins == nil {
			s.pins = make([]uint16, s.Next-s.Oldest)
		}
		s.pins[key-s.Oldest] = uint16(v)
		if v == Absent {
			s.pins[key-s.Oldest] = pinnedAbsent
		}
	}
	return true
}
