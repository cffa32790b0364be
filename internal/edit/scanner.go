package edit

import (
	"bytes"
	"errors"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

const whiteSpace = " \t\r\n"

// scanner reads JSON, and returns parts of the very text that it was given.
type scanner struct {
	jsontext.Decoder
	source bytes.Buffer // which the decoder does not copy
	text   []byte
}

var scanners = sync.Pool{New: func() any { return &scanner{} }}

// anyDocument allows what a put does: repeated names, and escapes of half a surrogate pair.
var anyDocument = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// scan has read take one value, which must be all of the text.
func scan(text []byte, read func(*scanner) error) error {
	s := scanners.Get().(*scanner)
	s.reset(text)
	err := read(s)
	if err == nil && s.skipSpace(s.offset()) < len(text) {
		err = errors.New("there is more after the JSON value")
	}
	s.reset(nil)
	scanners.Put(s)
	return err
}

func (s *scanner) reset(text []byte) {
	s.text = text
	s.source = *bytes.NewBuffer(text[:len(text):len(text)])
	s.Reset(&s.source, anyDocument...)
}

// offset is where the last token ended.
func (s *scanner) offset() int { return int(s.InputOffset()) }

func (s *scanner) skipSpace(from int) int {
	return len(s.text) - len(bytes.TrimLeft(s.text[from:], whiteSpace))
}

// next returns the next name, in its quotes, or the whole of the next value.
func (s *scanner) next() ([]byte, error) {
	raw, err := s.ReadValue()
	end := s.offset()
	return s.text[end-len(raw) : end : end], err
}

// container goes through the object or array that comes next, and returns its text. It tells readValue where each member
// starts, just after a bracket or a comma, and its name, which an array's element lacks.
func (s *scanner) container(readValue func(start int, quotedName []byte) error) ([]byte, error) {
	opening, err := s.ReadToken()
	if err != nil {
		return nil, err
	}
	named := opening.Kind() == '{'
	first := s.offset()
	for start := first; s.PeekKind() != '}' && s.PeekKind() != ']'; start = s.skipSpace(s.offset()) + 1 {
		var name []byte
		if named {
			name, err = s.next()
		}
		if err == nil {
			err = readValue(start, name)
		}
		if err != nil {
			return nil, err
		}
	}
	_, err = s.ReadToken()
	return s.text[first-1 : s.offset()], err
}
