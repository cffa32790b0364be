package storage

import (
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// ErrWouldWait ends a read that was to be prompt, and needs the disk.
var ErrWouldWait = segments.ErrWouldWait

// Live is a space as clients read it. Its Get, and an Unpacking's reads of it, can be made prompt: they then never wait
// for the disk, on a store that ReadsPromptly. It is for one goroutine.
type Live struct {
	*Space
	prompt *segments.Prompt // or nil
	room   segments.Prompt
}

// Open has it stand for a space.
func (l *Live) Open(s *Space, promptly bool) {
	l.Space, l.prompt = s, nil
	if promptly {
		l.prompt = &l.room
	}
}

// IsPrompt reports how it was opened.
func (l *Live) IsPrompt() bool { return l.prompt != nil }

// Get implements Reader.
func (l *Live) Get(key []byte) ([]byte, error) { return l.get(committed, key, l.prompt) }

// ReadsPromptly reports whether the store's files can be read without a wait for the disk. It does not block.
func (s *Store) ReadsPromptly() bool { return s.engine.ReadsPromptly() }
