package index

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"

	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// largeExponent matches a number that math/big would take too long over.
var largeExponent = regexp.MustCompile(`[eE][-+]?\d{5}`)

// decoded takes only JSON on whose meaning all parsers agree.
func decoded(text string) (v any, ok bool) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	ok = jsontext.Value(text).IsValid() && !largeExponent.MatchString(text) && decoder.Decode(&v) == nil
	return v, ok
}

// rank puts the types of scalars in their order, and gives zero for anything else.
func rank(v any) int {
	switch v := v.(type) {
	case nil:
		return 1
	case bool:
		return map[bool]int{false: 2, true: 3}[v]
	case json.Number:
		return 4
	case string:
		return 5
	}
	return 0
}

func compare(a, b any) int {
	if rank(a) != rank(b) {
		return cmp.Compare(rank(a), rank(b))
	}
	switch a := a.(type) {
	case json.Number:
		x, _ := new(big.Rat).SetString(string(a))
		y, _ := new(big.Rat).SetString(string(b.(json.Number)))
		return x.Cmp(y)
	case string:
		return strings.Compare(a, b.(string))
	}
	return 0
}

// scalarAt follows a JSON Pointer, as RFC 6901 says.
func scalarAt(v any, pointer string) (_ any, found bool) {
	for _, step := range strings.Split(pointer, "/")[1:] {
		name := strings.NewReplacer("~1", "/", "~0", "~").Replace(step)
		members, _ := v.(map[string]any)
		if items, isArray := v.([]any); isArray {
			members = map[string]any{}
			for i, item := range items {
				members[strconv.Itoa(i)] = item
			}
		}
		if v, found = members[name]; !found {
			return nil, false
		}
	}
	return v, rank(v) != 0
}

// FuzzRows demands that a record has a row, and that a query finds it, just when encoding/json and math/big say so.
func FuzzRows(f *testing.F) {
	f.Add(`{"a": [1, {"b/": -7.50}]}`, "/a/1/b~1", `-75e-1`, "key")
	f.Add(`{"\u0061": "x\u0000y", "b": {}}`, "/a", `"x"`, "k/é")
	f.Add(`{"a": 1e200}`, "/a", `null`, "k")
	f.Fuzz(func(t *testing.T, document, pointer, bound, record string) {
		definition, picker := &pb.IndexDefinition{Fields: []string{pointer}}, &edit.Picker{}
		fields, err := FieldsOf(definition, picker)
		if err != nil || !json.Valid([]byte(document)) || record == "" || strings.Contains(record, "\x00") {
			return
		}
		values, err := fields.AppendValues(nil, picker.Pick(nil, []byte(document)))
		whole, isPlain := decoded(document)
		if err != nil || !isPlain {
			return
		}
		held, found := scalarAt(whole, pointer)
		if found != (values != nil) {
			t.Fatalf("%q of %s is %v, and its row has %x", pointer, document, held, values)
		}
		from, err := SpanOf(&pb.ListRequest{Start: &bound})
		asked, isPlain := decoded(bound)
		if isPlain && len(bound) < 100 && (err == nil) != (rank(asked) != 0) {
			t.Fatalf("starting at %s: %v", bound, err)
		}
		if !found || !isPlain || err != nil {
			return
		}
		row, value := RowOf(definition, values, record)
		equal, err := SpanOf(&pb.ListRequest{Eq: new("[" + bound + "]")})
		order := compare(held, asked)
		if from.Has(row) != (order >= 0) || err == nil && equal.Has(row) != (order == 0) {
			t.Fatalf("%v is %d to %s, but its row %x is judged by %x and %x", held, order, bound, row, from, equal)
		}
		if !bytes.Equal(RecordOf(row, value), []byte(record)) {
			t.Fatalf("the row of %q names %q", record, RecordOf(row, value))
		}
	})
}
