package folder

import (
	"cmp"
	"fmt"
	"os"
	"slices"
)

// Name is that of a file.
type Name struct {
	Generation uint64
	// Number rises with each file that comes from the feed. A merged file has the number of its last part.
	Number uint64
	// Level counts the merges that its lines have been through.
	Level int
}

func (n Name) String() string {
	return fmt.Sprintf("%06d-%010d-%d.zst", n.Generation, n.Number, n.Level)
}

func parseName(text string) (n Name, ok bool) {
	_, err := fmt.Sscanf(text, "%d-%d-%d.zst", &n.Generation, &n.Number, &n.Level)
	return n, err == nil && n.String() == text
}

// Generation is the names of one's files, by number and then by level. It is never empty.
type Generation []Name

// ID is the generation's number.
func (g Generation) ID() uint64 { return g[0].Generation }

// LastNumber is the highest that a file has.
func (g Generation) LastNumber() uint64 { return g[len(g)-1].Number }

// UpTo returns the names that have no higher number. That may be none.
func (g Generation) UpTo(number uint64) Generation {
	for len(g) > 0 && g.LastNumber() > number {
		g = g[:len(g)-1]
	}
	return g
}

// List returns the generations in a folder, oldest first. It ignores files that are not an archive's.
func List(dir string) ([]Generation, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var names []Name
	for _, entry := range entries {
		if name, ok := parseName(entry.Name()); ok {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b Name) int {
		return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Level, b.Level))
	})
	var all []Generation
	for i, name := range names {
		if i == 0 || name.Generation != names[i-1].Generation {
			all = append(all, nil)
		}
		all[len(all)-1] = append(all[len(all)-1], name)
	}
	return all, nil
}

// Size returns the bytes that an archive's files take. It passes over any that cannot be seen.
func Size(dir string) (bytes int64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if _, ours := parseName(entry.Name()); !ours {
			continue
		}
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
