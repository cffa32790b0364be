package keyspace

import (
	"bytes"
	"slices"
)

// Memo keeps the last few values that a source has got. Whoever writes to the store must have it forget that key.
type Memo struct {
	keys   []byte
	values []memoizedValue
}

// Forget keeps only the memory.
func (m *Memo) Forget() { m.keys, m.values = m.keys[:0], m.values[:0] }

// ForgetKey keeps the values of the other keys.
func (m *Memo) ForgetKey(key []byte) {
	if i := m.find(key); i >= 0 {
		m.values = slices.Delete(m.values, i, i+1)
	}
}

func (m *Memo) find(key []byte) int {
	return slices.IndexFunc(m.values, func(known memoizedValue) bool { return bytes.Equal(known.key, key) })
}

type memoizedValue struct{ key, value []byte }

// mostMemoized keeps the search short. A write of a thousand records gains little anyway.
const mostMemoized = 32

func (s *Source) getMemoized(key []byte) ([]byte, error) {
	m := s.Memo
	if m == nil {
		return s.From.Get(key)
	}
	if i := m.find(key); i >= 0 {
		return m.values[i].value, nil
	}
	value, err := s.From.Get(key)
	if err == nil && len(m.values) < mostMemoized {
		m.keys = append(m.keys, key...)
		m.values = append(m.values, memoizedValue{m.keys[len(m.keys)-len(key):], value})
	}
	return value, err
}
