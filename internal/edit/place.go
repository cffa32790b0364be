package edit

// place is a path that some operation names, and what the document has there now.
type place struct {
	field Field
	// within has the places one step further. Unless it is nil, an object or an array here is taken apart.
	within map[string]*place

	// in is the part of the container that has the value, or nil if there is no value here.
	in *part
	// repeated says that the container has the name more than once. Parsers differ on which counts, so neither does.
	repeated bool
	// text is the value as it was read. If that has been taken apart, only its brackets still hold.
	text []byte
	// parts are what lies between the commas, and tail is the white space before the closing bracket.
	parts []*part
	tail  []byte
	// scalar is the canonical form of text, once a condition has needed that.
	scalar string
}

// part is one member of a container, or a stretch of members that no operation names.
type part struct {
	lead    []byte // all before the value: white space, and the name with its colon
	value   *place // nil for a stretch, which is all lead
	trail   []byte // the white space before the next comma
	removed bool
}

// open has the container at this place taken apart, when it is read.
func (p *place) open() {
	if p.within == nil {
		p.within = map[string]*place{}
	}
}

// reach adds the places along a path, and returns the last.
func (p *place) reach(along ...string) *place {
	for _, name := range along {
		p.open()
		if p.within[name] == nil {
			p.within[name] = &place{field: p.field.child(name)}
		}
		p = p.within[name]
	}
	return p
}

// cover adds a place for each member of a value, and for theirs.
func (p *place) cover(v *value, opened brackets) {
	if opened.has(v.kind()) {
		p.open()
	}
	for _, m := range v.members {
		p.reach(m.name).cover(m.value, opened)
	}
}

func (p *place) kind() byte { return p.text[0] }

func (p *place) takenApart() bool { return p.within != nil && objectsAndArrays.has(p.kind()) }

func (p *place) set(text []byte) error { return p.read(&scanner{text: text}) }

func (p *place) forget() {
	for _, old := range p.parts {
		if old.value != nil {
			old.value.in = nil
			old.value.repeated = false
		}
	}
	p.parts = nil
	p.scalar = ""
}

// read takes the scanner's next value.
func (p *place) read(s *scanner) (err error) {
	p.forget()
	if p.within == nil || !objectsAndArrays.has(s.peek()) {
		p.text, err = s.next()
		return err
	}
	r := containerReader{scanner: s, place: p}
	p.text, err = s.container(r.readMember)
	if err != nil {
		return err
	}
	p.tail = p.text[1 : len(p.text)-1]
	if r.last != nil {
		p.tail = r.last.trail
		r.last.trail = nil
	}
	return nil
}

// containerReader divides a container into its parts.
type containerReader struct {
	*scanner
	place     *place
	index     int
	unquoted  []byte
	last      *part
	lastStart int
}

func (r *containerReader) readMember(start int, quoted []byte) (err error) {
	r.unquoted = appendName(r.unquoted[:0], quoted, r.index)
	r.index++
	named := r.place.within[string(r.unquoted)]
	if named != nil && named.in != nil {
		named.repeated = true
		named = nil
	}
	if named != nil || r.last == nil || r.last.value != nil {
		r.last = &part{value: named}
		r.lastStart = start
		r.place.parts = append(r.place.parts, r.last)
	}
	valueBytes := 0
	if named == nil {
		_, err = r.next()
	} else {
		named.in = r.last
		err = named.read(r.scanner)
		valueBytes = len(named.text)
	}
	if err != nil {
		return err
	}
	end := r.offset
	r.last.lead = r.text[r.lastStart : end-valueBytes]
	r.last.trail = r.text[end:r.afterSpace()]
	return nil
}

// appendTo appends the value as it is now.
func (p *place) appendTo(b []byte) []byte {
	if !p.takenApart() {
		return append(b, p.text...)
	}
	b = append(b, p.kind())
	comma := ""
	for _, part := range p.parts {
		if part.removed {
			continue
		}
		b = append(b, comma...)
		b = append(b, part.lead...)
		if part.value != nil {
			b = part.value.appendTo(b)
		}
		b = append(b, part.trail...)
		comma = ","
	}
	b = append(b, p.tail...)
	return append(b, p.text[len(p.text)-1])
}
