package edit

import (
	"bytes"
	"cmp"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Record is a commit's operations on one key, in order.
type Record struct {
	Key string
	Ops []*Op
	// ReplacedArrays are those that Apply has overwritten, because a patch had an object in their place.
	ReplacedArrays []Field
	// Visited counts the members that Apply has gone through, in the containers that the operations pass.
	Visited int
}

// ErrAbsent is the failure of an operation that needs its record.
var ErrAbsent = Failf(pb.ReasonMissing, "does not exist")

// LastChange returns the last operation that is no check, or nil if the commit does not write the record.
func (r *Record) LastChange() *Op {
	for _, op := range slices.Backward(r.Ops) {
		if !op.Check {
			return op
		}
	}
	return nil
}

// Edited reports whether the commit changes the record only by adds, merges and nexts.
func (r *Record) Edited() bool {
	return r.LastChange() != nil && !slices.ContainsFunc(r.Ops, (*Op).Replaces)
}

// NeedsDocument reports whether Apply looks at the document that the record had.
func (r *Record) NeedsDocument() bool {
	replaced := false
	for _, op := range r.Ops {
		if op.conditions != nil || op.Edits() && !replaced {
			return true
		}
		replaced = replaced || op.Replaces()
	}
	return false
}

// Apply returns the document that the operations leave, and gives each its Sum or its Failure. An empty document is an
// absent record. Every `if` sees the document as it was, and a change sees what the changes before it have left.
func (r *Record) Apply(before []byte) (after []byte) {
	d := &document{text: before}
	for _, op := range r.Ops {
		d.plan(op)
	}
	for _, op := range r.Ops {
		if op.conditions != nil {
			op.Failure = cmp.Or(op.Failure, d.judge(op))
		}
	}
	for _, op := range r.Ops {
		op.Failure = cmp.Or(op.Failure, r.change(d, op))
	}
	r.Visited = d.visited
	return d.bytes()
}

func (r *Record) change(d *document, op *Op) error {
	if op.Replaces() {
		d.text = op.Value
		d.stage = unread
	}
	if !op.Edits() {
		return nil
	}
	err := d.read()
	if err != nil {
		return err
	}
	d.stage = changed
	if op.Merge {
		return r.merge(&d.root, op.patch)
	}
	if op.Next != nil {
		return d.root.setNumber(op)
	}
	return d.root.add(op)
}

// document is read only once an operation needs to look into it.
type document struct {
	text    []byte
	stage   stage
	root    place
	visited int
	// margins are the white space around the root.
	margins part
}

type stage int

const (
	unread stage = iota
	unchanged
	changed
)

// plan adds the places that an operation names.
func (d *document) plan(op *Op) {
	for _, c := range op.conditions {
		d.root.reach(c.path...).cover(c.holds, objectsAndArrays)
	}
	if op.Merge {
		d.root.cover(op.patch, objects)
	}
	d.root.reach(op.path...)
}

func (d *document) read() error {
	if d.stage != unread {
		return nil
	}
	rest := bytes.TrimLeft(d.text, whiteSpace)
	value := bytes.TrimRight(rest, whiteSpace)
	if len(value) == 0 {
		return ErrAbsent
	}
	d.margins = part{lead: d.text[:len(d.text)-len(rest)], trail: rest[len(value):]}
	d.root.in = &d.margins
	s := scanner{text: value}
	err := d.root.read(&s)
	d.visited += s.members
	if err != nil {
		return err
	}
	d.stage = unchanged
	return nil
}

func (d *document) judge(op *Op) error {
	err := d.read()
	if err != nil {
		return err
	}
	return d.root.judge(op.conditions)
}

func (d *document) bytes() []byte {
	if d.stage != changed {
		return d.text
	}
	const roomToGrow = 32
	b := append(make([]byte, 0, len(d.text)+roomToGrow), d.margins.lead...)
	b = d.root.appendTo(b)
	return append(b, d.margins.trail...)
}
