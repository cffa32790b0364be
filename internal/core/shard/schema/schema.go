// Package schema declares the tables of a shard, each once and with all that must be decided about it.
//
// Whatever treats all tables alike ranges over these declarations: the digest, a re-seed, and the labels in the store.
// So a new table is one declaration in tables.go, and cannot be left out of any of them.
package schema

import (
	"fmt"
	"iter"
)

// Table is the byte that begins a table's keys. It is stored, so it never changes.
type Table byte

// A table is a printable character. That leaves a bit for the bank, and room on either side for other keys.
const (
	First Table = ' '
	Last  Table = '~'
)

// Scope says how a table compares between the regions. The replicas of one region agree on all.
type Scope int

const (
	// Derived follows from the logs, but each region adds to it or drops from it in its own time.
	// A re-seed copies it, and the digest leaves it out.
	Derived Scope = iota
	// Shared is the same in both regions whenever they have the same entries, so to retract an entry restores it.
	// A re-seed copies it, and the digest covers it.
	Shared
	// Regional means nothing in the other region. A re-seed leaves it empty.
	Regional
)

// Keying says whether a tenant's part of a table is one range of keys.
type Keying bool

const (
	// ByTenant keys are a tenant's name, alone or followed by a zero.
	ByTenant Keying = true
	// Mixed keys do not begin with a tenant, though they may concern one.
	Mixed Keying = false
)

// Labelling says whether a table's values can be found in the store's files when its index is destroyed.
type Labelling bool

const (
	// Labelled is for what may be the only copy of a write or of a decision.
	Labelled Labelling = true
	// Unlabelled saves the room of a key and 17 bytes for each value.
	Unlabelled Labelling = false
)

// Need says whether a shard can go on when damage has taken one of a table's values from every replica.
type Need bool

const (
	// Dispensable values cost nothing but themselves. A re-seed sends a stand-in or a note in the place of one.
	Dispensable Need = true
	// Essential values decide what becomes of commands. A shard that has lost one cannot seed the other region.
	Essential Need = false
)

type declaration struct {
	name      string
	scope     Scope
	keying    Keying
	labelling Labelling
	need      Need
}

var declared [256]declaration

// declare takes each property as an argument of its own type, so that none can be left out or mistaken for another.
func declare(t Table, name string, scope Scope, keying Keying, labelling Labelling, need Need) Table {
	if t < First || t > Last || t.Declared() {
		panic(fmt.Sprintf("table %s cannot be %q", name, byte(t)))
	}
	declared[t] = declaration{name, scope, keying, labelling, need}
	return t
}

// Tables yields those of a scope, in the order of their keys.
func Tables(scope Scope) iter.Seq[Table] {
	return func(yield func(Table) bool) {
		for t := First; t <= Last; t++ {
			if t.Declared() && t.Scope() == scope && !yield(t) {
				return
			}
		}
	}
}

// OfTenants yields the tables that are keyed by tenant, in the order of their keys.
func OfTenants(yield func(Table) bool) {
	for t := First; t <= Last; t++ {
		if t.ByTenant() && !yield(t) {
			return
		}
	}
}

// Declared reports whether there is such a table.
func (t Table) Declared() bool { return declared[t].name != "" }

// String returns the name that a digest shows.
func (t Table) String() string { return declared[t].name }

// Scope returns the table's.
func (t Table) Scope() Scope { return declared[t].scope }

// ByTenant reports whether the table is declared so.
func (t Table) ByTenant() bool { return declared[t].keying == ByTenant }

// Labelled reports whether the table is declared so.
func (t Table) Labelled() bool { return declared[t].labelling == Labelled }

// Dispensable reports whether the table is declared so.
func (t Table) Dispensable() bool { return declared[t].need == Dispensable }
