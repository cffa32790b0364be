package rest

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

type ops []op

func (o *ops) decode(decoder *json.Decoder) (err error) {
	*o, err = decodeArray[op](decoder, limits.CommitOps, validate.TooManyOps)
	return err
}

// op is one operation of a commit. It names its key under its verb, but a next names its sequence there.
type op struct {
	Put    *exactText `json:"put,omitempty"`
	Delete *exactText `json:"delete,omitempty"`
	Add    *exactText `json:"add,omitempty"`
	Merge  *exactText `json:"merge,omitempty"`
	Check  *exactText `json:"check,omitempty"`
	Next   *exactText `json:"next,omitempty"`
	Into   *exactText `json:"into,omitempty"`

	Value json.RawMessage `json:"value,omitempty"`
	Path  *exactText      `json:"path,omitempty"`
	By    json.RawMessage `json:"by,omitempty"`
	Min   json.RawMessage `json:"min,omitempty"`
	Max   json.RawMessage `json:"max,omitempty"`

	If          json.RawMessage `json:"if,omitempty"`
	IfMatch     condition       `json:"if_match,omitempty" minLength:"1" maxLength:"256" doc:"As the header If-Match."`
	IfNoneMatch condition       `json:"if_none_match,omitempty" enum:"*" doc:"As the header If-None-Match."`
}

// condition is a string that can be neither null nor empty: the ETag of a read that failed must not make a write
// unconditional.
type condition string

func (c *condition) UnmarshalJSON(value []byte) error {
	if json.Unmarshal(value, (*string)(c)) != nil || *c == "" {
		return validate.Invalid(
			`"if_match" and "if_none_match" cannot be %.50s; give a condition a value or leave it out`, value)
	}
	return nil
}

const pointerPattern = `^(/([^~/]|~[01])*)*$`

func (op) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	type members = map[string]*huma.Schema
	form := func(title string, required, optional members) *huma.Schema {
		all := members{
			"if_match": s.Properties["if_match"], "if_none_match": s.Properties["if_none_match"],
			"if": {
				Type: "object", MinProperties: new(1), AdditionalProperties: true,
				Description: "Only if the record holds each value at its JSON Pointer.",
				Extensions:  map[string]any{"propertyNames": map[string]any{"pattern": pointerPattern}},
			},
		}
		maps.Copy(all, required)
		maps.Copy(all, optional)
		names := slices.Sorted(maps.Keys(required))
		return &huma.Schema{Title: title, Type: "object", Properties: all, Required: names, AdditionalProperties: false}
	}
	integer := func(about string) *huma.Schema {
		return &huma.Schema{Type: "integer", Format: "int64", Description: about}
	}
	path := &huma.Schema{
		Type: "string", Pattern: pointerPattern, MaxLength: new(limits.PathBytes),
		Description: "A JSON Pointer (RFC 6901) to an integer.",
	}
	member := &huma.Schema{
		Type: "string", Pattern: pointerPattern, MinLength: new(1), MaxLength: new(limits.PathBytes),
		Description: "A JSON Pointer (RFC 6901) to the member that is set to the number.",
	}
	number := integer("Only in the ledger: the number that the write was given, which its replay keeps.")
	number.ReadOnly = true
	// One form, since a type checker takes a form that has more members for a kind of the one that has fewer.
	next := form("NextOp", members{"next": keySchema("order-no")},
		members{"into": keySchema("order-1"), "path": member, "number": number})
	next.DependentRequired = map[string][]string{
		"into": {"path"}, "path": {"into"}, "if": {"into"}, "if_match": {"into"}, "if_none_match": {"into"},
	}
	return &huma.Schema{OneOf: []*huma.Schema{
		form("PutOp", members{"put": keySchema("order-1"), "value": documentSchema()}, nil),
		form("DeleteOp", members{"delete": keySchema("cart-1")}, nil),
		form("AddOp", members{"add": keySchema("stock-1"), "path": path, "by": integer("What to add.")},
			members{"min": integer("The least sum allowed."), "max": integer("The greatest sum allowed.")}),
		form("MergeOp",
			members{"merge": keySchema("order-1"), "value": {Description: "A JSON Merge Patch (RFC 7396)."}}, nil),
		form("CheckOp", members{"check": keySchema("buyer-1")}, nil),
		next,
	}}
}

// operations leaves to package validate all that a gRPC request could get wrong too.
func (in *input) operations(list ops) []*pb.Op {
	translated := make([]*pb.Op, len(list))
	for i := range list {
		translated[i] = in.operation(i, &list[i])
	}
	return translated
}

func (in *input) operation(i int, o *op) *pb.Op {
	translated := &pb.Op{
		Value: o.Value, Merge: o.Merge != nil, Check: o.Check != nil,
		If: o.If, IfMatch: pb.NilIfEmpty(unquoteETag(string(o.IfMatch))), IfAbsent: o.IfNoneMatch != "",
	}
	verbs := 0
	for _, key := range []*exactText{o.Put, o.Delete, o.Add, o.Merge, o.Check} {
		if key != nil {
			translated.Key = string(*key)
			verbs++
		}
	}
	if o.Next != nil {
		translated.Next = &pb.Next{Sequence: string(*o.Next)}
		verbs++
	}
	switch {
	case verbs != 1:
		in.refuse(validate.Invalid(
			`operation %d must have one of "put", "delete", "add", "merge", "check" and "next"`, i))
	case (o.Put != nil || o.Merge != nil) != (o.Value != nil):
		in.refuse(validate.Invalid(`operation %d: a put or a merge needs a "value", and no other takes one`, i))
	case o.Add == nil && (o.Path != nil && o.Next == nil || o.By != nil || o.Min != nil || o.Max != nil):
		in.refuse(validate.Invalid(`operation %d: only an add takes "by", "min" and "max", and only it or a next "path"`, i))
	case o.Next == nil && o.Into != nil:
		in.refuse(validate.Invalid(`operation %d: only a next takes "into"`, i))
	case o.Next != nil && (o.Into != nil || o.Path != nil):
		if o.Into == nil || o.Path == nil || *o.Into == "" {
			in.refuse(validate.Invalid(`operation %d: to set a member, a next needs a key in "into", and a "path"`, i))
			break
		}
		translated.Key, translated.Next.Path = string(*o.Into), string(*o.Path)
	case o.Add != nil && (o.Path == nil || o.By == nil):
		in.refuse(validate.Invalid(`operation %d: an add needs "path" and "by"`, i))
	case o.Add != nil:
		translated.Add = &pb.Add{
			Path: string(*o.Path), By: *in.integer(i, "by", o.By), Min: in.integer(i, "min", o.Min),
			Max: in.integer(i, "max", o.Max),
		}
	}
	in.refuse(validate.That(o.IfNoneMatch == "" || o.IfNoneMatch == "*", `"if_none_match" can only be "*"`))
	return translated
}

// integer returns nil for a member that was left out. It refuses null, which would drop a bound.
func (in *input) integer(i int, name string, value json.RawMessage) *int64 {
	if value == nil {
		return nil
	}
	n, err := strconv.ParseInt(string(value), 10, 64)
	if err != nil {
		in.refuse(validate.Invalid("operation %d: %q must be a 64-bit integer, not %.50s", i, name, value))
	}
	return &n
}

// appendOp makes an operation look as it does in a commit.
func appendOp(b []byte, o *pb.Op) []byte {
	b = appendName(append(b, '{'), o.Verb())
	if o.Next != nil {
		b = appendNext(b, o)
	} else {
		b = appendString(b, o.Key)
	}
	if len(o.Value) > 0 {
		b = append(appendName(b, "value"), o.Value...)
	}
	if add := o.Add; add != nil {
		b = appendString(appendName(b, "path"), add.Path)
		b = appendInteger(b, "by", &add.By)
		b = appendInteger(b, "min", add.Min)
		b = appendInteger(b, "max", add.Max)
	}
	if len(o.If) > 0 {
		b = append(appendName(b, "if"), o.If...)
	}
	if o.GetIfMatch() == "*" {
		b = appendString(appendName(b, "if_match"), o.GetIfMatch())
	} else if o.GetIfMatch() != "" {
		b = appendString(appendName(b, "if_match"), quoteETag(o.GetIfMatch()))
	}
	if o.IfAbsent {
		b = appendString(appendName(b, "if_none_match"), "*")
	}
	return append(b, '}')
}

func appendNext(b []byte, o *pb.Op) []byte {
	b = appendString(b, cmp.Or(o.Next.Sequence, "(all, for a restore)"))
	if o.Key != "" {
		b = appendString(appendName(b, "into"), o.Key)
		b = appendString(appendName(b, "path"), o.Next.Path)
	}
	if number := cmp.Or(o.Next.Number, o.Next.RestoresAbove); number != 0 {
		b = strconv.AppendUint(appendName(b, "number"), number, 10)
	}
	return b
}

func appendInteger(b []byte, name string, n *int64) []byte {
	if n == nil {
		return b
	}
	return strconv.AppendInt(appendName(b, name), *n, 10)
}
