package repair

import (
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Seek looks for values in a replica's own store, and then wherever a round would. Those that it does not find are nil.
//
// The search is conclusive unless a replica of this region may still have one of those. Replicas are alike, so one that
// has met no damage speaks for all. Otherwise each of its fellows must have searched its store and its log, and no disk
// may have refused a read.
func Seek(
	replica Replica, store *Store, values []*engine.Damage, fellows func() []string, done func(found [][]byte, conclusive bool),
) {
	round := NewRound(replica, store, values)
	round.patient = true
	var unreadable, damaged bool
	noteDamage := func() { damaged = damaged || len(store.Keys.Damage()) > 0 }
	inDoubt := func(node string) bool {
		return round.Replies[node] == nil || round.Replies[node].Unreadable || !slices.Contains(round.searched, node)
	}
	conclusive := func() bool {
		if missing, _ := round.missing(); len(missing) == 0 {
			return true
		}
		noteDamage()
		return !unreadable && (!damaged || !slices.ContainsFunc(fellows(), inDoubt))
	}
	replica.OffLoop(func() error {
		noteDamage() // A repair may end during the search, with a value that the search has missed.
		defer noteDamage()
		for i, d := range values {
			round.Values[i] = store.Recall(d.Key, d.Checksum)
			unreadable = unreadable || round.Values[i] == nil && store.Unreadable(d.Key, d.Checksum)
		}
		return nil
	}, func(error) {
		round.Start(func([]*engine.Damage) bool { return true }, func() { done(round.Values, conclusive()) })
	})
}
