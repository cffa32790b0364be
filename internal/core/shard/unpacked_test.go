package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/reads"
)

// Its answer is thrown away, but what it has unpacked would be kept for every later read.
func TestAReadThatIsDisturbedUnpacksNothing(t *testing.T) {
	for name, disturb := range map[string]func(*cache.View){
		"interrupted": func(v *cache.View) { v.Interruptions++ },
		"purged":      func(v *cache.View) { v.Purges++ },
	} {
		east, _ := peerShards(t)
		east.put("a", "1")
		east.Look(func(r *reads.Reading) {
			stored := r.Get(r.Record("acme", "a"))
			if r.Unpack(nil, stored, 1000) == nil || r.Unpack(nil, stored, len(stored)-1) != nil {
				t.Error("a record that fits was not unpacked, or one that does not was")
			}
			disturbed := *east.Ahead.Load()
			disturb(&disturbed)
			east.Ahead.Store(&disturbed)
			if r.Unpack(nil, stored, 1000) != nil {
				t.Errorf("a read that was %s unpacked a record", name)
			}
		})
	}
}
