package archive

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/index"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// indexRows works out the rows that a shard would make of some records in one index.
type indexRows struct {
	definition *pb.IndexDefinition
	picker     edit.Picker
	fields     index.Fields
	picked     [][]byte

	// bytes is what the rows that were added count toward a quota.
	bytes uint64
	// taken has a hash of the values of each, if the index is unique.
	taken map[xxh3.Uint128]struct{}
}

// newIndexRows takes a definition that the API has accepted.
func newIndexRows(d *pb.IndexDefinition) *indexRows {
	r := &indexRows{definition: d, taken: map[xxh3.Uint128]struct{}{}}
	r.fields, _ = index.FieldsOf(d, &r.picker)
	return r
}

// valuesOf returns nil for a record that is not in the index.
func (r *indexRows) valuesOf(key string, document []byte) ([]byte, error) {
	if len(document) == 0 || !strings.HasPrefix(key, r.definition.Prefix) {
		return nil, nil
	}
	r.picked = r.picker.Pick(r.picked, document)
	return r.fields.AppendValues([]byte{0}, r.picked) // A row begins with a byte for its index.
}

// add says why the index cannot have a record beside those that came before.
func (r *indexRows) add(key string, document []byte) error {
	values, err := r.valuesOf(key, document)
	if err == nil && values != nil {
		err = r.addRow(key, values)
	}
	if err != nil {
		return fmt.Errorf("the record %q: %w", key, err)
	}
	return nil
}

func (r *indexRows) addRow(key string, values []byte) error {
	if r.definition.Unique {
		hash := xxh3.Hash128(values)
		if _, taken := r.taken[hash]; taken {
			return errors.New("another has the same values")
		}
		r.taken[hash] = struct{}{}
	}
	rowKey, rowValue := index.RowOf(r.definition, values, key)
	r.bytes += uint64(len(rowKey) + len(rowValue))
	return nil
}

// differ reports whether two documents of a record have different rows.
func (r *indexRows) differ(key string, a, b []byte) bool {
	ofA, _ := r.valuesOf(key, a)
	ofB, _ := r.valuesOf(key, b)
	return !bytes.Equal(ofA, ofB)
}

// addAll stops at the first record that the index cannot have.
func (r *indexRows) addAll(records map[string][]byte) error {
	for key, document := range records {
		if err := r.add(key, document); err != nil {
			return err
		}
	}
	return nil
}

// only returns the rows of just some records.
func (r *indexRows) only(records documents) (*indexRows, error) {
	rows := newIndexRows(r.definition)
	return rows, rows.addAll(records)
}

// allows reports whether some records that were added may change.
func (r *indexRows) allows(before, after documents) bool {
	freed, _ := r.only(before)
	needed, err := r.only(after)
	for hash := range needed.taken {
		_, taken := r.taken[hash]
		if _, own := freed.taken[hash]; taken && !own {
			return false
		}
	}
	return err == nil
}

// replace makes a change that the index allows.
func (r *indexRows) replace(before, after documents) {
	freed, _ := r.only(before)
	for hash := range freed.taken {
		delete(r.taken, hash)
	}
	r.bytes -= freed.bytes
	_ = r.addAll(after)
}
