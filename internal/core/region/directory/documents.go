package directory

import (
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
)

// Document returns a document as this node's replica of the directory has it. Version 0 means that it
// is absent, or that the node has no replica. No version is used twice. The value must not be changed.
func (s *Service) Document(name string) (value []byte, version uint64) {
	if s.state == nil {
		return nil, 0
	}
	d := s.state.documents[name]
	return d.GetValue(), d.GetVersion()
}

// Documents returns the names that start with prefix, sorted.
func (s *Service) Documents(prefix string) (names []string) {
	if s.state == nil {
		return nil
	}
	for name := range s.state.documents {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Swap replaces a document if it still has this version where the change is applied. A nil value
// deletes it. done always runs, and not before Swap has returned.
func (s *Service) Swap(name string, version uint64, value []byte, done func(error)) {
	s.propose(&directorypb.Command{Swap: &directorypb.Swap{Name: name, Version: version, Value: value}}, done)
}

// Stalled reports whether this node leads the directory, and has for some seconds been unable to commit.
func (s *Service) Stalled() bool { return s.controller != nil && s.state.group.Stalled() }

// Barrier runs done once this node has applied all that was committed before the call, and a quorum
// has confirmed since that it leads.
func (s *Service) Barrier(done func(error)) {
	if s.controller == nil {
		s.m.Soon(func() { done(ErrNotLeader) })
		return
	}
	s.state.group.Barrier(done)
}
