package recorder

import (
	"cmp"
	"encoding/json"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func opObject(op *pb.Op) object {
	o := object{op.Verb(): op.Key}
	if next := op.Next; next != nil {
		o["next"] = next.Sequence
		if op.Key != "" {
			o["into"], o["path"] = op.Key, next.Path
		}
	}
	if len(op.Value) > 0 {
		o["value"] = json.RawMessage(op.Value)
	}
	if add := op.Add; add != nil {
		o["path"] = add.Path
		for name, number := range map[string]*int64{"by": &add.By, "min": add.Min, "max": add.Max} {
			if number != nil {
				o[name] = number
			}
		}
	}
	if len(op.If) > 0 {
		o["if"] = json.RawMessage(op.If)
	}
	if op.GetIfMatch() != "" {
		o["if_match"] = `"` + op.GetIfMatch() + `"`
	}
	if op.IfAbsent {
		o["if_none_match"] = "*"
	}
	return o
}

// fillOp is the inverse of opObject.
func fillOp(op *pb.Op, data []byte) error {
	var o struct {
		Put, Delete, Add, Merge, Check, Path string
		Next, Into                           string
		Number                               uint64
		Value, If                            json.RawMessage
		By                                   int64
		Min, Max                             *int64
		IfMatch                              string `json:"if_match"`
		IfNoneMatch                          string `json:"if_none_match"`
	}
	err := json.Unmarshal(data, &o)
	proto.Merge(op, &pb.Op{
		Key: cmp.Or(o.Put, o.Delete, o.Add, o.Merge, o.Check, o.Into), Value: o.Value, Merge: o.Merge != "",
		Check: o.Check != "",
		If:    o.If, IfMatch: pb.NilIfEmpty(unquote(o.IfMatch)), IfAbsent: o.IfNoneMatch != "",
	})
	if o.Add != "" {
		op.Add = &pb.Add{Path: o.Path, By: o.By, Min: o.Min, Max: o.Max}
	}
	if o.Next != "" {
		op.Next = &pb.Next{Sequence: o.Next, Path: o.Path, Number: o.Number}
	}
	return err
}
