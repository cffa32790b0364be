package directory

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
)

// ancestry says which amendments a cluster map has: the last from each history of a directory, sorted by history.
// A version alone cannot, since every directory counts from one, and a copy counts on from where it was made.
// That of a map which 0.2.0 wrote is empty.
type ancestry []*directorypb.Ancestor

func byHistory(a, b *directorypb.Ancestor) int { return cmp.Compare(a.History, b.History) }

func sameAncestor(a, b *directorypb.Ancestor) bool { return a.Version == b.Version }

// reached returns the last version that it has of a history, or zero.
func (a ancestry) reached(history uint64) uint64 {
	if at, ok := slices.BinarySearchFunc(a, &directorypb.Ancestor{History: history}, byHistory); ok {
		return a[at].Version
	}
	return 0
}

// beyond returns the entries that another lacks.
func (a ancestry) beyond(other ancestry) ancestry {
	return slices.DeleteFunc(slices.Clone(a), func(e *directorypb.Ancestor) bool {
		return e.Version <= other.reached(e.History)
	})
}

// descendant is a cluster map, or a message that describes one.
type descendant interface {
	GetVersion() uint64
	GetAncestry() []*directorypb.Ancestor
}

// continues reports whether one cluster map has every amendment of another.
func continues(later, earlier descendant) bool {
	lacking := ancestry(earlier.GetAncestry()).beyond(later.GetAncestry())
	return len(lacking) == 0 && later.GetVersion() >= earlier.GetVersion()
}

// unrelated reports whether two cluster maps are known to be of directories that were formed apart.
func unrelated(a, b descendant) bool {
	one, other := ancestry(a.GetAncestry()), ancestry(b.GetAncestry())
	shared := func(e *directorypb.Ancestor) bool { return other.reached(e.History) != 0 }
	return len(one) > 0 && len(other) > 0 && !slices.ContainsFunc(one, shared)
}
