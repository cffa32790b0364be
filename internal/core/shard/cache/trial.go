package cache

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
)

// Trial holds in memory the changes that are only being tried, and reads them over a snapshot.
type Trial struct {
	Beneath storage.Reader
	changed btree.Map[string, []byte] // nil for a key that is deleted
	dropped []engine.Range
	Bytes   int
	Stints  machine.Stints
}

// trialKeyBytes is what a changed key takes beside its own bytes and its value's.
const trialKeyBytes = 80

func (t *Trial) Set(key, value []byte) { t.change(key, append([]byte{}, value...)) }
func (t *Trial) Delete(key []byte)     { t.change(key, nil) }

func (t *Trial) change(key, value []byte) {
	old, had := t.changed.Set(string(key), value)
	t.Bytes += cap(value) - cap(old)
	if !had {
		t.Bytes += trialKeyBytes + len(key)
	}
}

func (t *Trial) DeleteRange(start, end []byte) {
	span := engine.Range{Start: bytes.Clone(start), End: bytes.Clone(end)}
	t.dropped = append(t.dropped, span)
	for _, changed := range t.changesIn(span.Start, span.End) {
		t.Delete(changed.key)
	}
}

func (t *Trial) isDropped(key []byte) bool {
	return slices.ContainsFunc(t.dropped, func(span engine.Range) bool { return span.Contains(key) })
}

// Get implements storage.Reader, as do the scans.
func (t *Trial) Get(key []byte) ([]byte, error) {
	if value, changed := t.changed.Get(string(key)); changed || t.isDropped(key) {
		return value, nil
	}
	return t.Beneath.Get(key)
}

type visitor = func(key, value []byte) bool

func (t *Trial) Scan(start, end []byte, visit visitor) error {
	beneath := func(visit visitor) error { return t.Beneath.Scan(start, end, visit) }
	return t.merge(t.changesIn(start, end), beneath, 1, visit)
}

func (t *Trial) ScanBackward(start, end []byte, visit visitor) error {
	changes := t.changesIn(start, end)
	slices.Reverse(changes)
	beneath := func(visit visitor) error { return t.Beneath.ScanBackward(start, end, visit) }
	return t.merge(changes, beneath, -1, visit)
}

type changedKey struct{ key, value []byte }

func (t *Trial) changesIn(start, end []byte) (changes []changedKey) {
	t.changed.Ascend(string(start), func(key string, value []byte) bool {
		within := key < string(end)
		if within {
			changes = append(changes, changedKey{[]byte(key), value})
		}
		return within
	})
	return changes
}

// merge visits some changes among the keys beneath them. Both ascend if direction is 1, and descend if it is -1.
func (t *Trial) merge(changes []changedKey, beneath func(visitor) error, direction int, visit visitor) error {
	more := true
	visitNextChange := func() {
		more = changes[0].value == nil || visit(changes[0].key, changes[0].value)
		changes = changes[1:]
	}
	err := beneath(func(key, value []byte) bool {
		hidden := t.isDropped(key)
		for more && len(changes) > 0 && direction*bytes.Compare(changes[0].key, key) <= 0 {
			hidden = hidden || bytes.Equal(changes[0].key, key)
			visitNextChange()
		}
		more = more && (hidden || visit(key, value))
		return more
	})
	for more && err == nil && len(changes) > 0 {
		visitNextChange()
	}
	return err
}
