package edit

import "tidewell.dev/homeport/internal/limits"

// Picker finds the values at some paths, in one scan of a document. It never changes once its paths are added.
type Picker struct {
	root   picked
	places int
}

// picked is a path that is wanted, or that leads to one.
type picked struct {
	name   string
	slot   int
	within []*picked
}

// Add takes a JSON Pointer, and returns where among Pick's results its value will be.
func (k *Picker) Add(pointer string) (slot int, _ error) {
	names, err := (&parser{room: limits.CommitFields}).parsePath(pointer)
	at := &k.root
	for _, name := range names {
		next := at.member(name)
		if next == nil {
			k.places++
			next = &picked{name: name, slot: k.places}
			at.within = append(at.within, next)
		}
		at = next
	}
	return at.slot, err
}

func (p *picked) member(name string) *picked {
	for _, m := range p.within {
		if m.name == name {
			return m
		}
	}
	return nil
}

// Pick returns the text of each value, or nil where the document has none. It reuses the list that it is given. As in a
// condition, a name that a container has twice counts as missing. It is then given as an empty object.
func (k *Picker) Pick(found [][]byte, document []byte) [][]byte {
	found = append(found[:0], make([][]byte, k.places+1)...)
	if err := k.root.read(&scanner{text: document}, found); err != nil {
		clear(found)
	}
	return found
}

func (p *picked) read(s *scanner, found [][]byte) (err error) {
	if p.within == nil || !objectsAndArrays.has(s.peek()) {
		found[p.slot], err = s.next()
		return err
	}
	var room [64]byte
	index := 0
	found[p.slot], err = s.container(func(_ int, quoted []byte) error {
		m := p.member(string(appendName(room[:0], quoted, index)))
		index++
		if m != nil && found[m.slot] == nil {
			return m.read(s, found)
		}
		if m != nil {
			m.void(found)
		}
		_, err := s.next()
		return err
	})
	return err
}

func (p *picked) void(found [][]byte) {
	found[p.slot] = emptyObject
	for _, m := range p.within {
		m.void(found)
	}
}
