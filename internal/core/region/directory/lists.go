package directory

import "slices"

// overlay returns the sorted list with entries added or replaced. It is the same list if there are none.
func overlay[T any](list, entries []*T, order func(a, b *T) int) []*T {
	if len(entries) == 0 {
		return list
	}
	merged := make([]*T, 0, len(list)+len(entries))
	for _, e := range slices.SortedStableFunc(slices.Values(entries), order) {
		at, replaces := slices.BinarySearchFunc(list, e, order)
		merged = append(append(merged, list[:at]...), e)
		if replaces {
			at++
		}
		list = list[at:]
	}
	return append(merged, list...)
}

// compare returns the entries of next that are new or different, and those of list that are gone.
func compare[T any](list, next []*T, order func(a, b *T) int, same func(a, b *T) bool) (changed, gone []*T) {
	if identical(list, next) {
		return nil, nil
	}
	for _, e := range next {
		if len(list) > 0 && list[0] == e {
			list = list[1:]
			continue
		}
		for len(list) > 0 && order(list[0], e) < 0 {
			gone, list = append(gone, list[0]), list[1:]
		}
		known := len(list) > 0 && order(list[0], e) == 0
		if !known || !same(list[0], e) {
			changed = append(changed, e)
		}
		if known {
			list = list[1:]
		}
	}
	return changed, append(gone, list...)
}

// identical reports whether a and b are one list, not merely equal.
func identical[T any](a, b []T) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

// withFirst returns the names with one of them moved to the front.
func withFirst(names []string, first string) []string {
	if at := slices.Index(names, first); at > 0 {
		return slices.Concat([]string{first}, names[:at], names[at+1:])
	}
	return names
}

// without returns the names that are not among the others.
func without(names, others []string) (rest []string) {
	for _, name := range names {
		if !slices.Contains(others, name) {
			rest = append(rest, name)
		}
	}
	return rest
}

func sameNames(a, b []string) bool { return len(a) == len(b) && len(without(a, b)) == 0 }
