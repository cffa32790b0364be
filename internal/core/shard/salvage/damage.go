package salvage

import (
	"bytes"
	"errors"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Survives reports whether err is nil.
func (a *Audit) Survives(err error) bool {
	d, damaged := errors.AsType[*engine.Damage](err)
	if damaged && !d.Lasting() || errors.Is(err, keyspace.ErrUnknownKind) { // A later try, or a later binary, may read it.
		a.failure = err
	}
	a.partial = a.partial || err != nil
	return err == nil
}

// checked reports whether all has been read since it was last called.
func (a *Audit) checked() bool {
	err := a.Err
	a.Err = nil
	return a.Survives(err)
}

func (a *Audit) scanPastDamage(t schema.Table, visit func(key, value []byte)) {
	start, end := a.Table(t)
	a.scanPastPages(start, end, func(key, value []byte, damage *engine.Damage) bool {
		if damage != nil {
			a.Survives(damage)
		} else {
			visit(key, value)
			a.checked()
		}
		return a.failure == nil
	}, func([]byte) {})
}

// scanPastPages goes on past pages of the index that are destroyed. It tells hole of each, with the key from which it
// goes on, or nil.
func (a *Audit) scanPastPages(
	start, end []byte, visit func(key, value []byte, damage *engine.Damage) bool, hole func(next []byte),
) {
	for start != nil {
		err := storage.ScanPastDamage(a.From, start, end, visit)
		if a.Survives(err) {
			return
		}
		d, _ := errors.AsType[*engine.Damage](err)
		if d != nil && a.failure == nil && bytes.Compare(start, d.PageEnd) < 0 && bytes.Compare(d.PageEnd, end) < 0 {
			start = d.PageEnd
		} else {
			start = nil
		}
		hole(start)
	}
}
