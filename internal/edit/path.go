package edit

import (
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/limits"
)

// path is the names in a JSON Pointer (RFC 6901). An array's index is a name too. None at all is the whole document.
type path []string

var unescaper = strings.NewReplacer("~1", "/", "~0", "~")

func (p *parser) parsePath(pointer string) (path, error) {
	tildes := strings.Count(pointer, "~")
	switch {
	case pointer == "":
		return nil, nil
	case len(pointer) > limits.PathBytes:
		return nil, fmt.Errorf("a path may have %d bytes", limits.PathBytes)
	case pointer[0] != '/':
		return nil, fmt.Errorf(`the path %.100q is no JSON Pointer, which starts with "/"`, pointer)
	case tildes != strings.Count(pointer, "~0")+strings.Count(pointer, "~1"):
		return nil, fmt.Errorf(`the path %.100q is no JSON Pointer, in which "~" is written "~0"`, pointer)
	}
	names := strings.Split(pointer[1:], "/")
	if tildes > 0 {
		for i, name := range names {
			names[i] = unescaper.Replace(name)
		}
	}
	return names, p.take(len(names))
}

// Field is a hash of a path. Two fields of a record that share one can only seem to conflict.
type Field uint64

// Root is the whole document.
const Root Field = 0

func (f Field) child(name string) Field { return Field(xxh3.HashStringSeed(name, uint64(f))) }

// Fields visits each field that an edit sets, and with set false each that it passes on the way there.
func (op *Op) Fields(visit func(f Field, set bool)) {
	switch {
	case op.Merge:
		op.patch.fields(Root, visit)
	case op.Edits():
		op.path.fields(visit)
	}
}

// Compared visits each field on the way to one that the operation's `if` compares, and with last true that field.
func (op *Op) Compared(visit func(f Field, last bool)) {
	for _, c := range op.conditions {
		c.path.fields(visit)
	}
}

// Bounded is Compared for the field of an add that goes toward its min or its max, and so can be made only so often.
func (op *Op) Bounded(visit func(f Field, last bool)) {
	if add := op.Add; add != nil && (add.By <= 0 && add.Min != nil || add.By >= 0 && add.Max != nil) {
		op.path.fields(visit)
	}
}

func (p path) fields(visit func(f Field, last bool)) {
	f := Root
	for _, name := range p {
		visit(f, false)
		f = f.child(name)
	}
	visit(f, true)
}

func (v *value) fields(f Field, visit func(f Field, set bool)) {
	visit(f, v.kind() != '{')
	for _, m := range v.members {
		m.value.fields(f.child(m.name), visit)
	}
}
