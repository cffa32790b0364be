package edit

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"tidewell.dev/homeport/internal/limits"
)

// Picker finds the values at some paths, in one scan of a document. It never changes once its paths are added.
// It keeps about the text of its paths, and a scan's time follows the document's size, however deep the paths are.
type Picker struct {
	// paths has each path's names, each after its length. So paths that begin with the same names begin with the same
	// bytes.
	paths []string
}

// pathSet has a bit for each of a picker's paths.
type pathSet uint64

const (
	mostPickedPaths = 64
	nameLengthBytes = 2
)

// Add takes a JSON Pointer, and returns where among Pick's results its value will be.
func (k *Picker) Add(pointer string) (slot int, _ error) {
	names, err := (&parser{room: limits.CommitFields}).parsePath(pointer)
	if err != nil {
		return 0, err
	}
	var encoded []byte
	for _, name := range names {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(name)))
		encoded = append(encoded, name...)
	}
	if known := slices.Index(k.paths, string(encoded)); known >= 0 {
		return known, nil
	}
	if len(k.paths) == mostPickedPaths {
		return 0, errors.New("there are too many paths")
	}
	k.paths = append(k.paths, string(encoded))
	return len(k.paths) - 1, nil
}

// Pick returns the text of each value, or nil where the document has none. It reuses the list that it is given. As in a
// condition, a name that a container has twice counts as missing. It is then given as an empty object.
func (k *Picker) Pick(found [][]byte, document []byte) [][]byte {
	found = append(found[:0], make([][]byte, len(k.paths))...)
	all := pathSet(1)<<len(k.paths) - 1
	if err := k.read(&scanner{text: document}, all, 0, found); err != nil {
		clear(found)
	}
	return found
}

// read takes the scanner's next value. The first so many bytes of each of some paths lead to that.
func (k *Picker) read(s *scanner, here pathSet, passed int, found [][]byte) (err error) {
	var deeper pathSet
	for i := range here.each {
		if len(k.paths[i]) > passed {
			deeper |= 1 << i
		}
	}
	var text []byte
	if deeper != 0 && objectsAndArrays.has(s.peek()) {
		text, err = k.readContainer(s, deeper, passed, found)
	} else {
		text, err = s.next()
	}
	(here &^ deeper).set(found, text)
	return err
}

func (k *Picker) readContainer(s *scanner, deeper pathSet, passed int, found [][]byte) ([]byte, error) {
	var room [64]byte
	var met pathSet
	index := 0
	return s.container(func(_ int, quoted []byte) error {
		name := appendName(room[:0], quoted, index)
		index++
		named := k.goingOnWith(name, deeper, passed)
		if named&^met != 0 {
			met |= named
			return k.read(s, named, passed+nameLengthBytes+len(name), found)
		}
		named.set(found, emptyObject)
		_, err := s.next()
		return err
	})
}

// goingOnWith returns those of some paths that have a name next, after so many bytes.
func (k *Picker) goingOnWith(name []byte, among pathSet, passed int) (named pathSet) {
	for i := range among.each {
		rest := k.paths[i][passed:]
		length := int(rest[0])<<8 | int(rest[1])
		if rest[nameLengthBytes:][:length] == string(name) {
			named |= 1 << i
		}
	}
	return named
}

func (p pathSet) each(yield func(slot int) bool) {
	for p != 0 && yield(bits.TrailingZeros64(uint64(p))) {
		p &= p - 1
	}
}

func (p pathSet) set(found [][]byte, text []byte) {
	for i := range p.each {
		found[i] = text
	}
}
