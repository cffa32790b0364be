package event

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"unicode/utf8"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// FuzzLines demands that a write's lines are JSON, and come back as they were given. It also parses any bytes.
func FuzzLines(f *testing.F) {
	f.Add("order-\"1\"", "shop\n", []byte("{\"crates\":\n12}"), uint64(42), int64(1_800_000_000_000))
	f.Add("é", "", []byte(`{"tenant":"acme","key":"k","deleted":true}`), uint64(0), int64(-1))
	f.Fuzz(func(t *testing.T, key, by string, value []byte, seq uint64, unixMs int64) {
		_, _, _ = Parse("acme", value)
		if !utf8.ValidString(key) || !utf8.ValidString(by) || key == "" || !json.Valid(value) || !utf8.Valid(value) {
			return
		}
		ops := []*pb.Op{{Key: key, Value: value}, {Key: key}}
		write := &pb.Change{Kind: pb.ChangeWrite, Tenant: "acme", Seq: seq, UnixMs: unixMs, By: by, Ops: ops}
		lines := slices.Collect(bytes.Lines(Append(nil, write, Arrival{})))
		if len(lines) != 3 {
			t.Fatalf("%v was spelled as %q", write, lines)
		}
		for i, line := range lines {
			e, record, err := Parse("acme", line)
			right := record.Key == key && record.Deleted == (i == 2)
			if i == 0 {
				right = e != nil && e.Lines == 2 && e.Seq == seq && e.UnixMs == unixMs && e.By == by
			}
			if err != nil || !right || !json.Valid(line) || string(TenantOf(line)) != "acme" {
				t.Fatalf("%q of %v was read as %+v, %+v (%v)", line, write, e, record, err)
			}
		}
	})
}
