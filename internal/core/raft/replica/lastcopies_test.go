package replica

import (
	"maps"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// standingIn is a state each of whose values stands in for a record with the same text.
type standingIn struct {
	storage.Reader
	values map[string]string
}

func (standingIn) MayHaveStandIns() bool  { return true }
func (standingIn) MayStandIn([]byte) bool { return true }

func (standingIn) StandsInFor(key, stored []byte) *engine.Damage {
	return &engine.Damage{Key: key, Checksum: engine.ChecksumOf(stored)}
}

func (s standingIn) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(s.values)) {
		if string(start) <= key && key < string(end) && !visit([]byte(key), []byte(s.values[key])) {
			break
		}
	}
	return nil
}

func TestOnlyALastCopyWithNoStandInIsNeedless(t *testing.T) {
	const id = GroupID(3)
	copyOf := func(text string) string { return string(id.lastCopyKey(engine.ChecksumOf([]byte(text)))) }
	keys := standingIn{values: map[string]string{
		string(id.Prefix()) + "a": "sought",
		copyOf("sought"):          "sought",
		copyOf("deleted"):         "deleted",
	}}
	needless, err := id.needlessLastCopies(keys, keys)
	if err != nil || !slices.Equal(needless, []string{copyOf("deleted")}) {
		t.Errorf("it would drop %q, and failed with %v", needless, err)
	}
}
