package edit

import (
	"fmt"
	"slices"
	"strconv"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// find returns the place of a value. RFC 6901 has a pointer fail at a name that is not unique.
func (p *place) find(pointer string, along path) (*place, error) {
	for _, name := range along {
		p = p.within[name]
		if p.in == nil {
			return nil, Failf(pb.ReasonMissing, "has nothing at %.100q", pointer)
		}
		if p.repeated {
			return nil, errRepeated(name)
		}
	}
	return p, nil
}

func errRepeated(name string) error {
	return Failf(pb.ReasonType, "has the name %.100q twice in one object; put the document with only one", name)
}

// judge returns why a condition does not hold of the document at this place, or nil.
func (p *place) judge(conditions []condition) error {
	for _, c := range conditions {
		at, err := p.find(c.pointer, c.path)
		if err != nil {
			return Failf(pb.ReasonIf, "%v", err)
		}
		if !at.equals(c.holds) {
			return Failf(pb.ReasonIf, `has another value at %.100q than "if" asks for`, c.pointer)
		}
	}
	return nil
}

// equals compares as RFC 6902 tests: numbers by their value, strings by their characters, and objects in any order.
// Nothing may have been changed since the place was read.
func (p *place) equals(v *value) bool {
	if p.in == nil || p.repeated {
		return false
	}
	if objectsAndArrays.has(p.kind()) || objectsAndArrays.has(v.kind()) {
		differs := func(m member) bool { return !p.within[m.name].equals(m.value) }
		return p.kind() == v.kind() && len(p.parts) == len(v.members) && !slices.ContainsFunc(v.members, differs)
	}
	if p.scalar == "" {
		p.scalar = canonical(p.text)
	}
	return p.scalar == canonical(v.text)
}

// longerThanAnyInteger is as much of a value as it takes to tell that it is none.
const longerThanAnyInteger = len("-9223372036854775808") + 1

// add changes nothing if it fails.
func (p *place) add(op *Op) error {
	add := op.Add
	at, err := p.find(add.Path, op.path)
	if err != nil {
		return err
	}
	was, err := strconv.ParseInt(string(at.text[:min(len(at.text), longerThanAnyInteger)]), 10, 64)
	if err != nil {
		return Failf(pb.ReasonType, "has no 64-bit integer at %.100q", add.Path)
	}
	sum := was + add.By
	var reason, outcome string
	switch {
	case (sum > was) != (add.By > 0):
		reason, outcome = pb.ReasonOverflow, "overflow 64 bits"
	case add.Min != nil && sum < *add.Min:
		reason, outcome = pb.ReasonMin, fmt.Sprint("leave less than the min of ", *add.Min)
	case add.Max != nil && sum > *add.Max:
		reason, outcome = pb.ReasonMax, fmt.Sprint("leave more than the max of ", *add.Max)
	}
	if outcome != "" {
		return Failf(reason, "has %d at %.100q, and to add %d would %s", was, add.Path, add.By, outcome)
	}
	op.Sum = &sum
	if sum == was {
		return nil // It may be spelt -0.
	}
	return at.set(strconv.AppendInt(nil, sum, 10))
}

var emptyObject = []byte("{}")

// merge is MergePatch of RFC 7396. A new member comes last, with no white space.
func (r *Record) merge(p *place, patch *value) error {
	if patch.kind() != '{' {
		return p.set(patch.text)
	}
	if p.kind() == '[' {
		r.ReplacedArrays = append(r.ReplacedArrays, p.field)
	}
	if p.kind() != '{' {
		p.empty()
	}
	for _, m := range patch.members {
		err := r.mergeMember(p, m)
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Record) mergeMember(object *place, m member) error {
	at := object.within[m.name]
	switch {
	case at.repeated:
		return errRepeated(m.name)
	case m.value.kind() == 'n':
		if at.in != nil {
			at.in.removed = true
			at.in = nil
		}
		return nil
	case at.in == nil:
		object.addMember(at, m.quoted)
	}
	return r.merge(at, m.value)
}

// addMember gives the object at this place a last member, which is an empty object.
func (p *place) addMember(at *place, quotedName []byte) {
	at.empty()
	at.in = &part{lead: slices.Concat(quotedName, []byte{':'}), value: at}
	p.parts = append(p.parts, at.in)
}

// empty replaces the value with an empty object.
func (p *place) empty() {
	p.forget()
	p.text = emptyObject
	p.tail = nil
}
