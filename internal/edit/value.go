package edit

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// value is a patch, or what a condition expects.
type value struct {
	text    []byte
	members []member
}

type member struct {
	name   string
	quoted []byte
	value  *value
}

// kind is the value's first character.
func (v *value) kind() byte { return v.text[0] }

// brackets are those of the containers that are taken apart. A patch sets an array whole.
type brackets string

const (
	objects          brackets = "{"
	objectsAndArrays brackets = "{["
)

func (b brackets) has(kind byte) bool { return strings.IndexByte(string(b), kind) >= 0 }

func (p *parser) parseValue(text []byte, opened brackets) (*value, error) {
	// Like a put, it may have the escape of half a surrogate pair.
	valid := jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if !valid || !utf8.Valid(text) {
		return nil, fmt.Errorf("the value %w", errNotJSON)
	}
	v := &value{}
	return v, p.readValue(&scanner{text: text}, v, opened)
}

func (p *parser) readValue(s *scanner, v *value, opened brackets) (err error) {
	if !opened.has(s.peek()) {
		v.text, err = s.next()
		return err
	}
	given := map[string]bool{}
	v.text, err = s.container(func(_ int, quoted []byte) error {
		m := member{name: string(appendName(nil, quoted, len(v.members))), quoted: quoted, value: &value{}}
		if given[m.name] {
			return fmt.Errorf("the name %.100q is given twice", m.name)
		}
		given[m.name] = true
		v.members = append(v.members, m)
		err := p.take(1)
		if err != nil {
			return err
		}
		return p.readValue(s, m.value, opened)
	})
	return err
}

// appendName appends what a path calls a member: its name, or if it has none its index.
func appendName(to, quoted []byte, index int) []byte {
	if quoted == nil {
		return strconv.AppendInt(to, int64(index), 10)
	}
	return appendUnquoted(to, quoted)
}
