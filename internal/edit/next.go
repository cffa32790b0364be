package edit

import (
	"errors"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A `next` is given its number, as its Sum, before its record is looked at. From then on it is like a merge that sets one member.

// parseNext takes an operation that has a Next.
func (p *parser) parseNext(op *Op) (err error) {
	conditional := op.IfMatch != nil || op.IfAbsent || op.If != nil
	switch path := op.Next.Path; {
	case op.Check || op.Merge || op.Add != nil || len(op.Value) > 0:
		return errors.New("a next takes no value, and is no add, merge or check")
	case (op.Key == "") != (path == ""):
		return errors.New("to set a member, a next needs both the record's key and a path such as /no")
	case op.Key == "" && conditional:
		return errors.New("a next that names no record takes no condition")
	case !utf8.ValidString(path):
		return errors.New("the path is not UTF-8")
	}
	op.path, err = p.parsePath(op.Next.Path)
	return err
}

// setNumber sets the member at the end of a next's path. An object need not have it yet, but an array must.
func (p *place) setNumber(op *Op) error {
	last := len(op.path) - 1
	container, err := p.find(op.Next.Path, op.path[:last])
	if err != nil {
		return err
	}
	name := op.path[last]
	at := container.within[name]
	switch {
	case at.repeated:
		return errRepeated(name)
	case at.in != nil:
	case container.kind() == '{':
		quoted, _ := jsontext.AppendQuote(nil, name) // The path is UTF-8.
		container.addMember(at, quoted)
	case container.kind() == '[':
		return Failf(pb.ReasonMissing, "has nothing at %.100q", op.Next.Path)
	default:
		return Failf(pb.ReasonType, "has no object to hold %.100q", op.Next.Path)
	}
	number := int64(0) // A write that is only being judged may have none yet.
	if op.Sum != nil {
		number = *op.Sum
	}
	return at.set(strconv.AppendInt(nil, number, 10))
}
