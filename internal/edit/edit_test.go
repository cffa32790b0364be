package edit

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func add(path string, by int64) *pb.Op { return &pb.Op{Add: &pb.Add{Path: path, By: by}} }
func merge(patch string) *pb.Op        { return &pb.Op{Merge: true, Value: []byte(patch)} }
func check(conditions string) *pb.Op   { return &pb.Op{Check: true, If: []byte(conditions)} }
func put(document string) *pb.Op       { return &pb.Op{Value: []byte(document)} }

func within(least, by, most int64) *pb.Op {
	return &pb.Op{Add: &pb.Add{By: by, Min: &least, Max: &most}}
}

// apply returns what operations leave of one document, or their first failure.
func apply(document string, ops ...*pb.Op) (string, error) {
	commit, refusal := Parse(ops)
	if refusal != nil {
		return "", refusal
	}
	after := commit.Records[0].Apply([]byte(document))
	for _, op := range commit.Ops {
		if op.Failure != nil {
			return "", op.Failure
		}
	}
	return string(after), nil
}

type ops = []*pb.Op

func TestOnlyTheNamedBytesChange(t *testing.T) {
	const odd = `"big": 123456789012345678901234567890.0E+5,"d":1, "d" :2, "s":"\u00e9\ud800<\/\"}"`
	for _, c := range []struct {
		before string
		ops    ops
		after  string
	}{
		{" {\n" + odd + " ,\t\"n\" : 100 , " + odd + " }\n", ops{add("/n", -3)},
			" {\n" + odd + " ,\t\"n\" : 97 , " + odd + " }\n"},
		{`{"\u006e":9}`, ops{add("/n", 1)}, `{"\u006e":10}`},
		{`{"\ud83d\ude00":9}`, ops{add("/😀", 1)}, `{"\ud83d\ude00":10}`},
		{`{"a/b":{"~1":{"":0}}}`, ops{add("/a~1b/~01/", -1)}, `{"a/b":{"~1":{"":-1}}}`},
		{`[ 1 , [2, 3] ]`, ops{add("/1/1", 4), add("/0", 1), add("/1/1", 1)}, `[ 2 , [2, 8] ]`},
		{" 9007199254740993 ", ops{add("", 2)}, " 9007199254740995 "},
		{`-0`, ops{add("", 0)}, `-0`},
		{`9223372036854775807`, ops{add("", math.MinInt64)}, `-1`},
		{`5`, ops{within(0, -5, 0)}, `0`},
		{`{"z": 1, ` + odd + `, "a": 2 }`, ops{merge(`{"a": [ null, 1.0 ], "\u0062": 1e999}`)},
			`{"z": 1, ` + odd + `, "a": [ null, 1.0 ],"\u0062":1e999 }`},
		{`{"a": 1, "b": 2, "c": 3}`, ops{merge(`{"a":null,"x":null}`)}, `{ "b": 2, "c": 3}`},
		{`{"a": 1, "b": 2, "c": 3}`, ops{merge(`{"b":null}`)}, `{"a": 1, "c": 3}`},
		{`{"a": 1, "b": 2, "c": 3}`, ops{merge(`{"c":null,"b":null}`)}, `{"a": 1}`},
		{`{ }`, ops{merge(`{}`)}, `{ }`},
		{`{"a":[1]}`, ops{merge(`{"a":{"0":{"x":null}}}`)}, `{"a":{"0":{}}}`},
		{`{"a":1}`, ops{merge(` null `)}, `null`},
		{`{"a":{"n":1},"b":0}`, ops{merge(`{"a":null}`), merge(`{"a":{"l":[5]}}`), add("/a/l/0", 1)},
			`{"b":0,"a":{"l":[6]}}`},
		{``, ops{put(`{"n": 1}`), add("/n", 1)}, `{"n": 2}`},
		{`{"n":1}`, ops{add("/n", 1), check(`{"/n":1}`), put(``)}, ``},
	} {
		after, err := apply(c.before, c.ops...)
		if after != c.after || err != nil {
			t.Errorf("%v made %s into %s (%v), want %s", c.ops, c.before, after, err, c.after)
		}
	}
}

func TestWhatCannotBeWorkedOut(t *testing.T) {
	for _, c := range []struct {
		before string
		ops    ops
		why    string
	}{
		{``, ops{add("/n", 1)}, "does not exist"},
		{``, ops{merge(`{}`)}, "does not exist"},
		{``, ops{check(`{"":null}`)}, "does not exist"},
		{`1`, ops{put(``), add("", 1)}, "does not exist"},
		{`{}`, ops{add("/n", 1)}, "has nothing"},
		{`{"n":1}`, ops{add("/n/n", 1)}, "has nothing"},
		{`[1]`, ops{add("/00", 1)}, "has nothing"},
		{`[1]`, ops{add("/-", 1)}, "has nothing"},
		{`{"\ud800":1}`, ops{add("/\ufffd", 1)}, "has nothing"},
		{`{"a":{"n":1}}`, ops{merge(`{"a":2}`), add("/a/n", 1)}, "has nothing"},
		{`1.0`, ops{add("", 1)}, "no 64-bit integer"},
		{`1e2`, ops{add("", 1)}, "no 64-bit integer"},
		{`"1"`, ops{add("", 1)}, "no 64-bit integer"},
		{`9223372036854775808`, ops{add("", -1)}, "no 64-bit integer"},
		{`-9223372036854775808.5`, ops{add("", 1)}, "no 64-bit integer"},
		{`9223372036854775807`, ops{add("", 1)}, "overflow"},
		{`-1`, ops{add("", math.MinInt64)}, "overflow"},
		{`5`, ops{within(0, -3, 9), within(0, -3, 9)}, "min"},
		{`5`, ops{within(0, 5, 9)}, "max"},
		{`{"n":1,"\u006e":2}`, ops{add("/n", 1)}, "twice"},
		{`{"n":1,"n":2}`, ops{merge(`{"n":null}`)}, "twice"},
		{`{"n":1,"n":1}`, ops{check(`{"/n":1}`)}, "twice"},

		{`1`, ops{add("n", 1)}, "invalid"},
		{`1`, ops{add("/~2", 1)}, "invalid"},
		{`1`, ops{add("/~", 1)}, "invalid"},
		{`1`, ops{add("/\xff", 1)}, "invalid"},
		{`1`, ops{add("/"+strings.Repeat("n", limits.PathBytes), 1)}, "invalid"},
		{`1`, ops{within(1, 0, 0)}, "invalid"},
		{`1`, ops{merge(``)}, "invalid"},
		{`1`, ops{merge(`{"a":{"b":1,"b":2}}`)}, "invalid"},
		{`1`, ops{check(`{}`)}, "invalid"},
		{`1`, ops{check(`null`)}, "invalid"},
		{`1`, ops{check(`[1]`)}, "invalid"},
		{`1`, ops{check(`{"":1} 1`)}, "invalid"},
		{`1`, ops{check(`{"":1`)}, "invalid"},
		{`1`, ops{check(` `)}, "invalid"},
		{`1`, ops{check(`{"n":1}`)}, "invalid"},
		{`1`, ops{check(`{"":1,"":2}`)}, "invalid"},
		{`1`, ops{{Check: true, Value: []byte("1")}}, "invalid"},
		{`1`, ops{{Check: true, Add: &pb.Add{}}}, "invalid"},
		{`1`, ops{check(`{"":[` + strings.Repeat("0,", limits.CommitFields) + `0]}`)}, "too_large"},
	} {
		after, err := apply(c.before, c.ops...)
		if err == nil || !strings.Contains(err.Error(), c.why) {
			t.Errorf("%.100v made %s into %s (%v), want %q", fmt.Sprint(c.ops), c.before, after, err, c.why)
		}
	}
}

func TestAConditionComparesValuesAndNotTheirSpelling(t *testing.T) {
	classes := [][]string{
		{`100`, `1e2`, `100.00`, `0.1E+3`, `1000e-01`}, {`-100`}, {`10`}, {`0`, `-0`, `0.0e99999999999999999999`},
		{`9007199254740993`}, {`9007199254740992`}, {`1e99999999999999999999`}, {`1e99999999999999999998`},
		{`"100"`}, {`"1e2"`}, {`"é/"`, `"\u00E9\/"`}, {`"\ud800"`, `"\uD800"`}, {`"\ud801"`}, {`"\ufffd"`},
		{`null`}, {`"null"`}, {`true`}, {`false`}, {`{}`, `{ }`}, {`[]`, `[ ]`}, {`[1,2]`, `[ 1.0, 2 ]`}, {`[2,1]`},
		{`[1]`},
		{`{"0":1}`}, {`{"a":1,"b":[null]}`, `{"b":[null],"\u0061":1}`}, {`{"a":1}`}, {`{"a":1,"c":[null]}`},
		{`{"a":null}`},
	}
	for i, held := range classes {
		for j, asked := range classes {
			for _, document := range held {
				for _, value := range asked {
					_, err := apply(`{"v":`+document+`}`, check(`{"/v":`+value+`}`))
					if (err == nil) != (i == j) {
						t.Errorf("asking %s of %s: %v", value, document, err)
					}
				}
			}
		}
	}
}

// A document of many values, or of one name many times, must take no memory for each.
func TestMemoryFollowsTheRequest(t *testing.T) {
	const values = 100_000
	for _, document := range []string{
		`{"a":[` + strings.Repeat("0,", values) + `0]}`,
		`{` + strings.Repeat(`"a":[0],`, values) + `"b":0}`,
	} {
		allocations := testing.AllocsPerRun(3, func() { _, _ = apply(document, add("/a/7", 1)) })
		if allocations > 100 {
			t.Errorf("%v allocations for %.20s", allocations, document)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	for _, size := range []int{100, 10_000, 1_000_000} {
		document := `{"lines":[` + strings.Repeat(`{"sku":"A-10231","price":1999,"name":"Blue mug"},`,
			size/50) + `0],"n":1}`
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(len(document)))
			for b.Loop() {
				if _, err := apply(document, add("/n", 1)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkWorst times the commits that ask the most work for their size.
func BenchmarkWorst(b *testing.B) {
	for name, c := range map[string]struct {
		document string
		op       *pb.Op
	}{
		"tokens": {"[" + strings.Repeat("0,", limits.RecordBytes/2-2) + "0]", add("/500000", 1)},
		"fields": {"0", check(`{"":[` + strings.Repeat("0,", limits.CommitFields-2) + "0]}")},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = apply(c.document, c.op)
			}
		})
	}
}
