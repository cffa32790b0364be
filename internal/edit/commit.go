package edit

import (
	"errors"
	"fmt"
	"unicode/utf8"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Commit is a commit's operations, ready to be worked out once.
type Commit struct {
	Ops []Op
	// Records come in the order of their first operations.
	Records []*Record
	// Fields counts those that it names.
	Fields int
}

// Op is an operation, and what has come of it.
type Op struct {
	*pb.Op
	Index int
	// Sum is the integer that an add has left, or the number that a next was given.
	Sum *int64
	// Failure says why the record does not allow it, as the end of a sentence that begins with the record's key.
	Failure error

	path       path
	patch      *value
	conditions []condition
}

// condition is one member of an `if`.
type condition struct {
	pointer string
	path    path
	holds   *value
}

// Parse refuses operations that no record could allow. It does not look at the documents of puts.
func Parse(ops []*pb.Op) (*Commit, *pb.Error) {
	c := &Commit{Ops: make([]Op, len(ops))}
	records := make(map[string]*Record, len(ops))
	p := parser{room: limits.CommitFields}
	for i, asked := range ops {
		op := &c.Ops[i]
		op.Op = asked
		op.Index = i
		err := p.parseOp(op)
		if errors.Is(err, errTooManyFields) {
			return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "%v", errTooManyFields)
		}
		if err != nil {
			return nil, pb.Errorf(pb.Code_CODE_INVALID, "operation %d: %.300v", i, err)
		}
		if op.Key == "" && op.Next != nil {
			continue
		}
		record := records[op.Key]
		if record == nil {
			record = &Record{Key: op.Key}
			records[op.Key] = record
			c.Records = append(c.Records, record)
		}
		record.Ops = append(record.Ops, op)
	}
	c.Fields = limits.CommitFields - p.room
	return c, nil
}

var errTooManyFields = fmt.Errorf("a commit's paths, patches and conditions may name %d fields in all; "+
	"split it, or put the whole document", limits.CommitFields)

// parser counts the fields that a commit names, since each takes far more memory than its text.
type parser struct{ room int }

func (p *parser) take(fields int) error {
	p.room -= fields
	if p.room < 0 {
		return errTooManyFields
	}
	return nil
}

func (p *parser) parseOp(op *Op) (err error) {
	hasValue := len(op.Value) > 0
	switch add := op.Add; {
	case op.Next != nil:
		err = p.parseNext(op)
	case op.Check && (op.Merge || add != nil), op.Merge && add != nil:
		return errors.New("it can be only one of add, merge and check")
	case hasValue && (op.Check || add != nil):
		return errors.New("an add or a check takes no value")
	case op.Merge && !hasValue:
		return errors.New("a merge needs its patch as the value")
	case op.Merge:
		op.patch, err = p.parseValue(op.Value, objects)
	case add != nil && add.Min != nil && add.Max != nil && *add.Min > *add.Max:
		return errors.New("min is above max")
	case add != nil && !utf8.ValidString(add.Path):
		return errors.New("the path is not UTF-8")
	case add != nil:
		op.path, err = p.parsePath(add.Path)
	}
	if err != nil || len(op.If) == 0 {
		return err
	}
	op.conditions, err = p.parseConditions(op.If)
	if err != nil {
		return fmt.Errorf(`in "if": %w`, err)
	}
	return nil
}

func (p *parser) parseConditions(text []byte) ([]condition, error) {
	object, err := p.parseValue(text, objectsAndArrays)
	if err != nil {
		return nil, err
	}
	if object.kind() != '{' || len(object.members) == 0 {
		return nil, errors.New(`give an object with at least one path and its value, such as {"/status": "open"}`)
	}
	conditions := make([]condition, len(object.members))
	for i, m := range object.members {
		at, err := p.parsePath(m.name)
		if err != nil {
			return nil, err
		}
		conditions[i] = condition{pointer: m.name, path: at, holds: m.value}
	}
	return conditions, nil
}
