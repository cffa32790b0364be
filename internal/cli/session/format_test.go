package session

import (
	"encoding/json"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnExportedItemHasItsDocumentsExactly(t *testing.T) {
	op := &pb.StrandedOp{Key: "a", Before: []byte(" 1"), Value: []byte("{\r\n  \"crates\": 12\n}\n"), Current: []byte("2")}
	line := lineBreaks.Replace(string(Encode(&pb.StrandedWrite{IdempotencyKey: `"ops":[]`, Ops: []*pb.StrandedOp{op, op}})))
	var item struct{ Ops []map[string]any }
	if err := json.Unmarshal([]byte(line), &item); err != nil || len(item.Ops) != 2 {
		t.Fatalf("%s: %v", line, err)
	}
	if got := item.Ops[1]; got["before_text"] != string(op.Before) || got["value_text"] != string(op.Value) || got["current_text"] != nil || got["value"] == nil {
		t.Fatalf("the line is %s", line)
	}
}
