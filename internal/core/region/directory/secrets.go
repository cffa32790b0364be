package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
)

// secrets finds credentials by their secrets' hashes. It is never changed once shared. It is divided by the hashes' first
// bytes, so that a change of one name copies little, however many there are.
type secrets struct {
	// list is the credentials that it was made of.
	list []*credential
	// bytes is their encoded size.
	bytes int
	// parts have the effective entries, by hash and then by name.
	parts [256][]*credential
}

func byHashAndName(a, b *credential) int {
	return cmp.Or(bytes.Compare(a.SecretHash, b.SecretHash), cmp.Compare(a.Name, b.Name))
}

// following returns the secrets of another list. The receiver may be nil.
func (s *secrets) following(list []*credential) *secrets {
	next := &secrets{}
	if s != nil {
		if identical(s.list, list) {
			return s
		}
		*next = *s
	}
	changed, gone := replaced(next.list, list)
	if len(gone) > 0 {
		*next, changed = secrets{}, list
	}
	for _, c := range changed {
		next.bytes += c.SizeVT()
		if at, had := slices.BinarySearchFunc(next.list, c, byNameAndHash); had {
			next.bytes -= next.list[at].SizeVT()
		}
	}
	var entries [len(next.parts)][]*credential
	for i, c := range changed {
		if i > 0 && changed[i-1].Name == c.Name {
			continue
		}
		for _, e := range effective(entriesOf(list, c.Name)) {
			entries[e.SecretHash[0]] = append(entries[e.SecretHash[0]], e)
		}
	}
	for i := range entries {
		next.parts[i] = overlay(next.parts[i], entries[i], byHashAndName)
	}
	next.list = list
	return next
}

// replaced is compare for two editions of one list of credentials, which share the entries that have not changed.
func replaced(list, next []*credential) (changed, gone []*credential) {
	return compare(list, next, byNameAndHash, func(_, _ *credential) bool { return false })
}

// withHash returns the entries that have a secret. There are several only if both regions put it in a cut, under
// different names.
func (s *secrets) withHash(hash [sha256.Size]byte) []*credential {
	if s == nil {
		return nil
	}
	part := s.parts[hash[0]]
	first, _ := slices.BinarySearchFunc(part, hash, func(c *credential, hash [sha256.Size]byte) int {
		return bytes.Compare(c.SecretHash, hash[:])
	})
	end := first
	for end < len(part) && bytes.Equal(part[end].SecretHash, hash[:]) {
		end++
	}
	return part[first:end]
}

// find returns no credential for a secret that is unknown, or that is revoked under any name.
func (s *secrets) find(hash [sha256.Size]byte) (valid *credential, listed bool) {
	entries := s.withHash(hash)
	if len(entries) == 0 || slices.ContainsFunc(entries, (*credential).GetRevoked) {
		return nil, len(entries) > 0
	}
	return entries[len(entries)-1], true
}
