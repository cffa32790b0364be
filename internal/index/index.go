// Package index says what the rows of a secondary index are. It knows nothing of shards or stores.
//
// A record that has a scalar in each of an index's fields has one row in it. The row's key is those values, in a form
// whose bytes sort as they do. In a unique index that is all, and the row's value names the record, so one look tells
// whether the values are taken. In any other, a zero and the record's key follow, and the row has no value.
//
// Rows are stored, and every replica works them out for itself. So no change here may alter a row.
// shard/apply/indexes.go says how they are kept equal to the records.
package index

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Fields are the fields of one index, as they are found among the results of an edit.Picker.
type Fields []int

// FieldsOf adds a definition's fields to a picker, or says what is wrong with them.
func FieldsOf(d *pb.IndexDefinition, picker *edit.Picker) (fields Fields, _ error) {
	if len(d.GetFields()) == 0 || len(d.Fields) > limits.IndexFields {
		return nil, fmt.Errorf(`"fields" must have 1 to %d JSON Pointers, such as "/status"`, limits.IndexFields)
	}
	if d.Expire && len(d.Fields) > 1 {
		return nil, errors.New(`an index with "expire" must have one field, whose numbers are Unix seconds`)
	}
	for _, pointer := range d.Fields {
		slot, err := picker.Add(pointer)
		switch {
		case err != nil:
			return nil, err
		case pointer == "":
			return nil, errors.New(`a field must name a member of the document, such as "/status"`)
		case slices.Contains(fields, slot):
			return nil, fmt.Errorf("the field %.100q is given twice", pointer)
		}
		fields = append(fields, slot)
	}
	return fields, nil
}

// ErrTooLong is for a record that no row can stand for.
var ErrTooLong = fmt.Errorf("its values may take %d bytes together", limits.IndexedBytes)

// AppendValues appends a record's values. It returns nil if the record is not in the index.
func (f Fields) AppendValues(to []byte, picked [][]byte) ([]byte, error) {
	for _, slot := range f {
		if !edit.IsScalar(picked[slot]) {
			return nil, nil
		}
	}
	start := len(to)
	for _, slot := range f {
		var ok bool
		to, ok = edit.AppendOrdered(to, picked[slot])
		if !ok || len(to)-start > limits.IndexedBytes+len(f)*mostFramingBytes {
			return nil, ErrTooLong
		}
	}
	return to, nil
}

// mostFramingBytes is what a value's form takes beside a string's bytes, or the digits of a number of ordinary size.
const mostFramingBytes = 3

// RowOf completes the row that begins with a record's values.
func RowOf(d *pb.IndexDefinition, values []byte, record string) (key, value []byte) {
	if d.Unique {
		return values, []byte(record)
	}
	return append(append(values, 0), record...), nil
}

// RecordOf returns the key of the record that a row stands for. No such key has a zero.
func RecordOf(key, value []byte) []byte {
	if len(value) > 0 {
		return value
	}
	return key[bytes.LastIndexByte(key, 0)+1:]
}

// Same reports whether two definitions give the same rows, and do the same with them.
func Same(a, b *pb.IndexDefinition) bool {
	return a.Prefix == b.Prefix && a.Unique == b.Unique && a.Expire == b.Expire && slices.Equal(a.Fields, b.Fields)
}

// Tag is a short hash of a definition. A cursor begins with it, so that it is not taken for one of another index.
func Tag(d *pb.IndexDefinition) string {
	return fmt.Sprintf(TagStart+"%08x", uint32(xxh3.HashString(fmt.Sprint(d.Unique, d.Prefix, "\x00", strings.Join(d.Fields, "\x00")))))
}

// TagOf returns the tag that a cursor's key begins with.
func TagOf(key string) string {
	const tagBytes = len(TagStart) + 8
	return key[:min(len(key), tagBytes)]
}

// TagStart begins every tag, and no record's key. So neither a plain list nor an index takes the other's cursor.
const TagStart = "\x01"
