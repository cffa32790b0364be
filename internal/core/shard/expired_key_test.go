package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/test/knownissue"
)

// outlastAMisusedKey strands a write to a, at the oldest level, and has West write a record under its key. That key
// then expires. West drops its record of the key, and East has yet to.
func outlastAMisusedKey(t *testing.T, record string) (east, west *lone) {
	east, west = peerShardsAt(t, release.Identities)
	east.ask("misused", putOp("a", "1"))
	west.takeOver()
	west.ask("misused", putOp(record, "2"))
	east.rejoin(west)
	exchange(east, west)
	bothSay(t, east, west, rules.ConflictKey)
	west.forgetKeys(east)
	exchange(east, west)
	return east, west
}

func TestAnExpiredKeyHidesNoOtherConflictAtTheOldestLevel(t *testing.T) {
	east, west := outlastAMisusedKey(t, "a")
	bothSay(t, east, west, rules.ConflictWritten)
}

func TestAnExpiredKeyIsNoConflictInEitherRegionAtTheOldestLevel(t *testing.T) {
	knownissue.Expect(t, 2201, `east lists the conflicts \[STRANDED_CONFLICT_KEY\]`)
	east, west := outlastAMisusedKey(t, "b")
	bothSay(t, east, west, rules.NoConflict)
}
