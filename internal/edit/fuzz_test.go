package edit

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	jsonpatch "github.com/evanphx/json-patch/v5"
	"github.com/go-json-experiment/json/jsontext"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// plain is JSON on whose meaning all parsers agree: it repeats no name, and has no half of a surrogate pair.
func plain(text string) bool { return jsontext.Value(text).IsValid() }

func decoded(t *testing.T, text string) (v any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	if !json.Valid([]byte(text)) || decoder.Decode(&v) != nil {
		t.Fatalf("%q is not JSON", text)
	}
	return v
}

// wrapped is for the library, which takes only an object or an array for a whole document.
func wrapped(text string) []byte { return []byte(`{"v":` + text + `}`) }

// mergePatch is the function in RFC 7396.
func mergePatch(target, patch any) any {
	members, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	object, isObject := target.(map[string]any)
	if !isObject {
		object = map[string]any{}
	}
	for name, value := range members {
		if value == nil {
			delete(object, name)
		} else {
			object[name] = mergePatch(object[name], value)
		}
	}
	return object
}

func checkMerge(t *testing.T, document, patch string) {
	after, err := apply(document, merge(patch))
	if !json.Valid([]byte(document)) {
		return
	}
	if !plain(document) || !plain(patch) {
		if err == nil {
			decoded(t, after)
		}
		return
	}
	if err != nil || !reflect.DeepEqual(decoded(t, after), mergePatch(decoded(t, document), decoded(t, patch))) {
		t.Fatalf("%s made %s into %s (%v)", patch, document, after, err)
	}
	again, _ := apply(after, merge(patch))
	if again != after {
		t.Fatalf("%s made %s into %s, and that into %s", patch, document, after, again)
	}
	if strings.Contains(patch, "[") && strings.Contains(patch, "null") {
		return // Unlike the RFC, the library takes nulls out of the objects in an array.
	}
	if decoded(t, patch) == nil {
		return // Once it is wrapped, it means a removal.
	}
	want, err := jsonpatch.MergePatch(wrapped(document), wrapped(patch))
	if err != nil || !reflect.DeepEqual(decoded(t, string(wrapped(after))), decoded(t, string(want))) {
		t.Fatalf("%s made %s into %s, and the library into %s (%v)", patch, document, after, want, err)
	}
}

func FuzzMerge(f *testing.F) {
	f.Add(`{"a": {"b": 1, "c": [1]}, "d": 1e400}`, `{"a":{"b":null,"c":{"x":"\n"}},"e":[{}]}`)
	f.Add(`{"a":1,"a":"\ud800"}`, `{"b":null}`)
	f.Fuzz(checkMerge)
}

// patched has the library apply one operation of a JSON Patch to a wrapped document.
func patched(document string, operation map[string]any) (string, error) {
	text, _ := json.Marshal([]any{operation})
	patch, err := jsonpatch.DecodePatch(text)
	if err != nil {
		return "", err
	}
	after, err := patch.ApplyWithOptions(wrapped(document), &jsonpatch.ApplyOptions{})
	return string(after), err
}

// The library takes "+1", "-0" and "01" for indexes, and an empty name for no step at all.
func libraryIsLax(pointer string) bool {
	return strings.ContainsAny(pointer, "+-") || strings.Contains(pointer+"/", "//") ||
		strings.Count(pointer, "/0") > strings.Count(strings.ReplaceAll(pointer, "/", "//")+"/", "/0/")
}

func checkAdd(t *testing.T, document, pointer string, by int64) {
	after, err := apply(document, add(pointer, by))
	_, invalid := Parse(ops{add(pointer, by)})
	if invalid != nil || libraryIsLax(pointer) || !plain(document) {
		return
	}
	sum, isInteger := new(big.Int), false
	copied, missing := patched(document, map[string]any{"op": "copy", "from": "/v" + pointer, "path": "/was"})
	if missing == nil {
		was, _ := decoded(t, copied).(map[string]any)["was"].(json.Number)
		_, isInteger = sum.SetString(string(was), 10)
	}
	fits := isInteger && sum.Add(sum, big.NewInt(by)).IsInt64()
	if fits != (err == nil) {
		t.Fatalf("adding %d at %q of %s: %v", by, pointer, document, err)
	}
	if !fits {
		return
	}
	want, _ := patched(document, map[string]any{"op": "replace", "path": "/v" + pointer, "value": sum})
	if !reflect.DeepEqual(decoded(t, string(wrapped(after))), decoded(t, want)) {
		t.Fatalf("adding %d at %q made %s into %s, and the library into %s", by, pointer, document, after, want)
	}
	for i := range len(after) {
		rest, found := strings.CutPrefix(after[i:], sum.String())
		if found && strings.HasPrefix(document, after[:i]) && strings.HasSuffix(document, rest) {
			return
		}
	}
	t.Fatalf("adding %d at %q changed other bytes of %s: %s", by, pointer, document, after)
}

func FuzzAdd(f *testing.F) {
	f.Add(`{"a": [1, {"b/": -7}], "c": 1.50}`, "/a/1/b~1", int64(3))
	f.Add(`9223372036854775807`, "", int64(1))
	f.Fuzz(checkAdd)
}

// FuzzNext demands that a number is set just where the library's "replace" would set it, or its "add" in an object.
func FuzzNext(f *testing.F) {
	f.Add(`{"a": [1, {"b/": -7}], "c": 1.50}`, "/a/1/no")
	f.Add(`{"a": [1, 2]}`, "/a/1")
	f.Fuzz(func(t *testing.T, document, pointer string) {
		next := &pb.Op{Key: "k", Next: &pb.Next{Sequence: "orders", Path: pointer}}
		_, invalid := Parse(ops{next})
		if invalid != nil || !json.Valid([]byte(document)) {
			return
		}
		after, err := apply(document, next)
		if libraryIsLax(pointer) || !plain(document) {
			return
		}
		want, missing := patched(document, map[string]any{"op": "replace", "path": "/v" + pointer, "value": 0})
		parent := "/v" + pointer[:strings.LastIndex(pointer, "/")]
		if copied, err := patched(document, map[string]any{"op": "copy", "from": parent, "path": "/was"}); err == nil {
			if _, isObject := decoded(t, copied).(map[string]any)["was"].(map[string]any); isObject {
				want, missing = patched(document, map[string]any{"op": "add", "path": "/v" + pointer, "value": 0})
			}
		}
		if (err == nil) != (missing == nil) ||
			err == nil && !reflect.DeepEqual(decoded(t, string(wrapped(after))), decoded(t, want)) {
			t.Fatalf("a next at %q made %s into %s (%v), and the library into %s (%v)", pointer, document, after, err, want, missing)
		}
	})
}

func FuzzIf(f *testing.F) {
	f.Add(`{"a": [1, {"b": "\u0041"}], "c": 1.50}`, `{"c":15e-1,"a":[1,{"b":"A"}]}`)
	f.Fuzz(func(t *testing.T, document, value string) {
		_, err := apply(document, check(`{"":`+value+`}`))
		var held, asked any
		if !plain(document) || !plain(value) ||
			json.Unmarshal([]byte(document), &held) != nil || json.Unmarshal([]byte(value), &asked) != nil {
			return
		}
		// Rounded numbers make too much equal, and their spellings too little.
		if err == nil && !reflect.DeepEqual(held, asked) ||
			err != nil && reflect.DeepEqual(decoded(t, document), decoded(t, value)) {
			t.Fatalf("asking %s of %s: %v", value, document, err)
		}
	})
}

// writer makes up documents and paths from so few names that they often meet.
type writer struct{ *rand.Rand }

var fewNames = []string{"a", "b", "0", "1"}

func (w writer) pick(from ...string) string { return from[w.IntN(len(from))] }

func (w writer) spaced(text string) string { return w.pick("", "", " ") + text + w.pick("", "", "\n") }

func (w writer) value(depth int) string {
	if depth == 0 || w.IntN(5) == 0 {
		return w.spaced(w.pick("1", "-20", "0", "7", "null", "1.50", `"}\",["`, "true"))
	}
	brackets := w.pick("{}", "{}", "{}", "[]")
	var members []string
	for _, i := range w.Perm(len(fewNames))[:w.IntN(len(fewNames)+1)] {
		member := w.value(depth - 1)
		if brackets == "{}" {
			member = w.spaced(`"`+fewNames[i]+`"`) + ":" + member
		}
		members = append(members, member)
	}
	return w.spaced(brackets[:1] + w.spaced(strings.Join(members, ",")) + brackets[1:])
}

func (w writer) pointer() (pointer string) {
	for range w.IntN(3) {
		pointer += "/" + w.pick(fewNames...)
	}
	return pointer
}

// Each operation agrees with the library, and several in one commit leave the very bytes that they do one at a time.
func TestMadeUpOperations(t *testing.T) {
	w := writer{rand.New(rand.NewPCG(1, 2))}
	for range 1500 {
		before := w.value(2)
		document, all := before, ops{check(fmt.Sprintf(`{"":%s}`, before))}
		for range 6 {
			op := add(w.pointer(), w.Int64N(7)-3)
			checkAdd(t, document, op.Add.Path, op.Add.By)
			if w.IntN(2) == 0 {
				op = merge(w.value(2))
				checkMerge(t, document, string(op.Value))
				op.Merge = w.IntN(8) > 0
			}
			if after, err := apply(document, op); err == nil {
				document, all = after, append(all, op)
			}
		}
		if after, err := apply(before, all...); after != document {
			t.Fatalf("%v made %q into %q (%v), and one at a time into %q", all, before, after, err, document)
		}
	}
}
