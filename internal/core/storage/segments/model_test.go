package segments

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Edit is one Save's changes, in a form that is easy to write down.
type Edit struct {
	Dropped []engine.Range
	// Pairs has nil for a key that is deleted.
	Pairs map[string][]byte
}

// Changes sorts the edit for an engine.
func (e Edit) Changes() engine.Changes {
	keys := slices.Sorted(maps.Keys(e.Pairs))
	c := engine.Changes{Dropped: e.Dropped}
	for key, value := range e.Pairs {
		c.Bytes += len(key) + len(value)
	}
	c.Pairs = func(yield func(key, value []byte) bool) {
		for _, key := range keys {
			if !yield([]byte(key), e.Pairs[key]) {
				return
			}
		}
	}
	return c
}

// model is what a space should hold. It is replaced, never changed.
type model map[string][]byte

func (m model) after(e Edit) model {
	next := model{}
	for key, value := range m {
		if !slices.ContainsFunc(e.Dropped, func(r engine.Range) bool { return r.Contains([]byte(key)) }) {
			next[key] = value
		}
	}
	maps.Copy(next, e.Pairs)
	maps.DeleteFunc(next, func(_ string, value []byte) bool { return value == nil })
	return next
}

func (m model) keysIn(r engine.Range) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool { return !r.Contains([]byte(key)) })
}

func (m model) equal(other model) bool { return maps.EqualFunc(m, other, bytes.Equal) }

// errWrong marks an answer that is not the model's, as opposed to a failure to answer.
var errWrong = errors.New("wrong answer")

func (m model) checkGet(from Reader, key []byte) error {
	got, err := from.Get(key, nil)
	if want, has := m[string(key)]; err == nil && (has != (got != nil) || !bytes.Equal(got, want)) {
		return fmt.Errorf("%w: %q is %.20q (found: %v), want %.20q (%v)", errWrong, key, got, got != nil, want, has)
	}
	return err
}

// checkAt compares an iterator that has just moved with the model's key of this index, if there is one.
func (m model) checkAt(it *Iterator, found bool, keys []string, i int) error {
	switch has := 0 <= i && i < len(keys); {
	case !found && it.Error() != nil:
		return it.Error()
	case !found && has:
		return fmt.Errorf("%w: the iterator ended before %q", errWrong, keys[i])
	case !found:
		return nil
	case !has || string(it.Key()) != keys[i]:
		return fmt.Errorf("%w: the iterator is at %q, want key %d of %.20q", errWrong, it.Key(), i, keys)
	}
	value, err := it.Value()
	if err == nil && !bytes.Equal(value, m[keys[i]]) {
		return fmt.Errorf("%w: the iterator has %.20q for %q, want %.20q", errWrong, value, keys[i], m[keys[i]])
	}
	return err
}

// read returns all that a reader has in a range.
func read(from Reader, r engine.Range) (_ model, err error) {
	it, err := from.Iterate(r)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	m := model{}
	for found := it.First(); found; found = it.Next() {
		value, err := it.Value()
		if err != nil {
			return nil, err
		}
		m[string(it.Key())] = engine.Append(nil, value)
	}
	return m, it.Error()
}
