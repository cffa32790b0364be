package edit

import "errors"

const whiteSpace = " \t\r\n"

// The classes of byte that a scanner looks for.
const (
	space = 1 << iota
	endOfScalar
	quoteOrBracket
)

var classes = [256]byte{
	' ': space | endOfScalar, '\t': space | endOfScalar, '\r': space | endOfScalar, '\n': space | endOfScalar,
	',': endOfScalar, '}': endOfScalar | quoteOrBracket, ']': endOfScalar | quoteOrBracket,
	'"': quoteOrBracket, '{': quoteOrBracket, '[': quoteOrBracket,
}

// scanner finds where the values of valid JSON begin and end. Given anything else it fails or finds nonsense, but never
// panics. A library would check a document again at every edit, which takes 1.7 times as long:
// see journal/decisions/the-owner-works-changes-out.md.
type scanner struct {
	text   []byte
	offset int
	// members counts those that it has visited one by one.
	members int
}

var errNotJSON = errors.New("is not JSON in UTF-8")

func (s *scanner) afterSpace() int {
	i := s.offset
	for i < len(s.text) && classes[s.text[i]]&space != 0 {
		i++
	}
	return i
}

// peek passes any white space, and returns the next byte, or zero at the end.
func (s *scanner) peek() byte {
	s.offset = s.afterSpace()
	if s.offset == len(s.text) {
		return 0
	}
	return s.text[s.offset]
}

func (s *scanner) expect(separator byte) error {
	if s.peek() != separator {
		return errNotJSON
	}
	s.offset++
	return nil
}

// next returns the whole of the next value.
func (s *scanner) next() ([]byte, error) {
	first := s.peek()
	start, end := s.offset, s.offset
	switch first {
	case '"':
		end = afterString(s.text, start)
	case '{', '[':
		end = afterContainer(s.text, start)
	default:
		for end < len(s.text) && classes[s.text[end]]&endOfScalar == 0 {
			end++
		}
	}
	if end == start || end > len(s.text) {
		return nil, errNotJSON
	}
	s.offset = end
	return s.text[start:end:end], nil
}

// afterString takes the offset of an opening quote. Like afterContainer, it passes the end if nothing closes it.
func afterString(text []byte, i int) int {
	for i++; i < len(text) && text[i] != '"'; i++ {
		if text[i] == '\\' {
			i++
		}
	}
	return i + 1
}

func afterContainer(text []byte, i int) int {
	for depth := 0; i < len(text); i++ {
		switch c := text[i]; {
		case classes[c]&quoteOrBracket == 0:
		case c == '"':
			i = afterString(text, i) - 1
		case c == '{' || c == '[':
			depth++
		case depth == 1:
			return i + 1
		default:
			depth--
		}
	}
	return len(text) + 1
}

// container goes through the object or array that peek has found, and returns its text. It tells readValue where each
// member starts, just after a bracket or a comma, and its name, which an array's element lacks.
func (s *scanner) container(readValue func(start int, quotedName []byte) error) (_ []byte, err error) {
	first := s.offset
	s.offset++
	start := s.offset
	for s.peek() != '}' && s.peek() != ']' {
		var name []byte
		if s.text[first] == '{' {
			name, err = s.name()
		}
		if err == nil {
			err = readValue(start, name)
		}
		if err != nil {
			return nil, err
		}
		s.members++
		if s.peek() == ',' {
			s.offset++
			start = s.offset
		}
	}
	s.offset++
	return s.text[first:s.offset], nil
}

func (s *scanner) name() ([]byte, error) {
	if s.peek() != '"' {
		return nil, errNotJSON
	}
	quoted, err := s.next()
	if err != nil {
		return nil, err
	}
	return quoted, s.expect(':')
}
