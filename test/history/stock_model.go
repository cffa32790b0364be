package history

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strconv"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// StockPrefix begins the key of every record that has an add, a merge, a check or an `if`. What a commit leaves in
// such a record depends on where in the order it is made. So it must also put a unique document elsewhere, by which
// it is known. The documents are objects, and paths lead through objects only.
const StockPrefix = "stock-"

func isStock(key string) bool { return strings.HasPrefix(key, StockPrefix) }

// onStock counts a next as stock too, since its number depends on the order.
func onStock(op *pb.Op) bool { return isStock(op.Key) || op.Next != nil }

// decode keeps each number as it is spelt. It returns nil for an absent record.
func decode(document []byte) (object map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	_ = decoder.Decode(&object) // What is no object compares unequal to any that is.
	return object
}

// parentOf returns the object that a path ends in, or nil, and the last name.
func parentOf(object map[string]any, path string) (parent map[string]any, name string) {
	names := strings.Split(strings.TrimPrefix(path, "/"), "/")
	for _, name := range names[:len(names)-1] {
		object, _ = object[name].(map[string]any)
	}
	return object, names[len(names)-1]
}

// worked is what a commit comes to on one record, but for its ETags. Both maps are by the operation's index.
type worked struct {
	document map[string]any
	sums     map[int]int64
	failed   map[int]bool
}

func workOut(ops []*pb.Op, key string, before []byte) worked {
	w := worked{decode(before), map[int]int64{}, map[int]bool{}}
	for i, op := range ops {
		switch {
		case op.Key != key || key == "":
		case !holds(decode(before), op), op.Edits() && w.document == nil:
			w.failed[i] = true
		case op.Add != nil:
			w.add(i, op.Add)
		case op.Next != nil:
			parent, name := parentOf(w.document, op.Next.Path)
			if parent == nil {
				w.failed[i] = true
				break
			}
			parent[name] = json.Number(strconv.FormatUint(op.Next.Number, 10))
		case op.Merge:
			w.document = merged(w.document, decode(op.Value))
		case !op.Check:
			w.document = decode(op.Value)
		}
	}
	return w
}

func holds(document map[string]any, op *pb.Op) bool {
	for path, want := range decode(op.If) {
		parent, name := parentOf(document, path)
		if got, found := parent[name]; !found || !reflect.DeepEqual(got, want) {
			return false
		}
	}
	return !op.Check || op.IfAbsent == (document == nil)
}

func (w worked) add(i int, add *pb.Add) {
	parent, name := parentOf(w.document, add.Path)
	number, _ := parent[name].(json.Number)
	was, err := number.Int64()
	sum := was + add.By
	if err != nil || add.Min != nil && sum < *add.Min || add.Max != nil && sum > *add.Max {
		w.failed[i] = true
		return
	}
	parent[name] = json.Number(strconv.FormatInt(sum, 10))
	w.sums[i] = sum
}

func merged(target any, patch map[string]any) map[string]any {
	object, isObject := target.(map[string]any)
	if !isObject {
		object = map[string]any{}
	}
	for name, value := range patch {
		switch value := value.(type) {
		case nil:
			delete(object, name)
		case map[string]any:
			object[name] = merged(object[name], value)
		default:
			object[name] = value
		}
	}
	return object
}

// fieldsSet returns the paths that an operation sets, each with a slash at its end.
func fieldsSet(op *pb.Op) []string {
	switch {
	case op.Check:
		return nil
	case op.Add != nil:
		return []string{op.Add.Path + "/"}
	case op.Next != nil:
		return []string{op.Next.Path + "/"}
	case op.Merge:
		return leaves("/", decode(op.Value))
	}
	return []string{"/"}
}

func leaves(path string, patch any) (paths []string) {
	object, isObject := patch.(map[string]any)
	if !isObject {
		return []string{path}
	}
	for name, value := range object {
		paths = append(paths, leaves(path+name+"/", value)...)
	}
	return paths
}

// clashes reports whether a stranded commit conflicts with another on a record. Only adds can share a field.
func clashes(stranded, other []*pb.Op, key string) bool {
	for _, a := range stranded {
		fields, adds := fieldsSet(a), a.Add != nil
		if !a.Check && a.GetIfMatch() != "" && a.GetIfMatch() != "*" {
			fields, adds = []string{"/"}, false
		}
		overlaps := func(set string) bool {
			return slices.ContainsFunc(fields, func(f string) bool {
				return strings.HasPrefix(f, set) || strings.HasPrefix(set, f)
			})
		}
		for _, b := range other {
			if a.Key == key && b.Key == key && (!adds || b.Add == nil) && slices.ContainsFunc(fieldsSet(b), overlaps) {
				return true
			}
		}
	}
	return false
}
